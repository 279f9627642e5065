#include "server/service/config_link.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/outcome.h"
#include "routing/config_discovery.h"
#include "routing/node_call.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

constexpr Duration kTimeout = 2s;
constexpr Duration kMinInterval = 20ms;
// Well above liveness_timeout, for which a server that changed its address conflicts with its former self.
constexpr Duration kConflictTimeout = 15s;
// Each query opens connections, and every server makes them for as long as the store is down.
constexpr Duration kPeerQueryInterval = 10s;
constexpr int kPeerQueryCount = 2;
// An election causes fewer failures.
constexpr std::size_t kMaxUnloggedFailureCount = 6;

}  // namespace

ConfigLink::ConfigLink(Transport& transport, VolumeLayout& layout, std::vector<Address> configured_addresses,
                       std::vector<Address> learned_addresses, Duration interval,
                       ConfigLinkCallbacks callbacks)
    : transport_(transport),
      loop_(transport.get_loop()),
      layout_(layout),
      configured_addresses_(std::move(configured_addresses)),
      learned_addresses_(std::move(learned_addresses)),
      logged_addresses_(configured_addresses_),
      interval_(interval),
      callbacks_(std::move(callbacks)),
      next_peer_query_time_(loop_.now()),
      heartbeat_requested_(loop_) {
  const std::vector<Address>& addresses =
      learned_addresses_.empty() ? configured_addresses_ : learned_addresses_;
  for (const Address& address : addresses) transport_.prepare_address(address);
  leader_address_ = addresses[loop_.generate_random() % addresses.size()];
  tasks_.spawn(send_heartbeats());
  tasks_.spawn(relay_heartbeats());
}

void ConfigLink::request_heartbeat() {
  is_heartbeat_requested_ = true;
  heartbeat_requested_.notify_all();
}

Task<> ConfigLink::send_heartbeats() {
  while (true) {
    Backoff backoff(loop_, kMinInterval, interval_ / 2);
    for (std::size_t failure_count = 0;; ++failure_count) {
      co_await backoff.wait();
      is_heartbeat_requested_ = false;
      const Status status = co_await send_heartbeat();
      if (!status && failure_count > kMaxUnloggedFailureCount) log_status_change(status);
      track_conflict(status);
      if (status) break;
    }
    if (!is_heartbeat_requested_) co_await heartbeat_requested_.wait_for(interval_);
  }
}

void ConfigLink::handle_reply(const pb::ServerUpdate& update, MonotonicTime send_time) {
  if (update.has_incarnation_id() && !layout_.is_other_volume(update.volume_id()))
    layout_.record_confirmation(update.incarnation_id(), send_time);
  callbacks_.on_update(update);
}

Task<Status> ConfigLink::send_heartbeat() {
  if (leader_address_.empty()) SHOAL_CO_TRY(co_await discover_leader());
  pb::ConfigRequest request;
  *request.mutable_heartbeat() = callbacks_.make_heartbeat();
  const MonotonicTime send_time = loop_.now();
  const Result<Message> reply = co_await transport_.call(leader_address_, Channel::kHeartbeat,
                                                         Service::kConfig, encode_message(request), kTimeout);
  const Result<pb::ConfigResponse> response =
      reply ? decode_body<pb::ConfigResponse>(reply->body) : reply.error();
  const Status status = response ? to_status(response->outcome()) : to_status(response);
  if (status) {
    last_reply_time_ = loop_.now();
    handle_reply(response->update(), send_time);
    log_status_change(status);
    handle_membership(response->config_membership());
  } else {
    leader_address_ = response ? response->leader_address() : Address();
  }
  co_return status;
}

// While the leader is unreachable, another member of the store or of this server's set may reach it.
Task<> ConfigLink::relay_heartbeats() {
  for (std::size_t relay_index = 0;; co_await sleep_for(loop_, interval_)) {
    if (loop_.now() - last_reply_time_ < 2 * interval_) continue;
    pb::NodeRequest request;
    const pb::Heartbeat& heartbeat = *request.mutable_relayed_heartbeat() = callbacks_.make_heartbeat();
    std::vector<Address> relays = learned_addresses_;
    merge_addresses(relays, configured_addresses_);
    for (const pb::MemberStatus& peer : heartbeat.replica().members()) {
      if (peer.member().id() != heartbeat.server().member_id()) relays.push_back(peer.member().address());
    }
    const MonotonicTime send_time = loop_.now();
    const auto response = co_await call_node(transport_, relays[relay_index % relays.size()], request,
                                             kTimeout, Channel::kHeartbeat);
    if (response) {
      handle_reply(response->update(), send_time);
    } else {
      ++relay_index;
    }
  }
}

Task<Status> ConfigLink::discover_leader() {
  ConfigDiscoveryOptions options{.config_addresses = learned_addresses_,
                                 .server_addresses = choose_peers(),
                                 .volume_id = layout_.get_volume_id(),
                                 .channel = Channel::kHeartbeat,
                                 .call_timeout = kTimeout};
  merge_addresses(options.config_addresses, configured_addresses_);
  if (!announced_address_.empty()) options.config_addresses.push_back(std::exchange(announced_address_, {}));
  const ConfigDiscovery discovery = co_await discover_config_store(transport_, std::move(options));
  SHOAL_CO_ASSIGN(leader_address_, discovery.leader_address);
  co_return {};
}

std::vector<Address> ConfigLink::choose_peers() {
  std::vector<Address> peers;
  if (loop_.now() < next_peer_query_time_) return peers;
  next_peer_query_time_ = loop_.now() + kPeerQueryInterval;
  const std::vector<SetId> set_ids = layout_.list_current_sets();
  for (int index = 0; index < kPeerQueryCount && !set_ids.empty(); ++index) {
    const auto& servers = layout_.find_set(set_ids[loop_.generate_random() % set_ids.size()])->servers();
    peers.push_back(servers[static_cast<int>(loop_.generate_random() % servers.size())].address());
  }
  return peers;
}

void ConfigLink::handle_membership(const pb::ConfigMembership& membership) {
  const std::vector<Address> addresses(membership.addresses().begin(), membership.addresses().end());
  if (!std::ranges::is_permutation(addresses, std::exchange(logged_addresses_, addresses)) &&
      !std::ranges::is_permutation(addresses, configured_addresses_)) {
    loop_.get_logger().warn(
        "config_servers differs from the store's members, which this server follows: "
        "config_servers={} members={}",
        fmt::join(configured_addresses_, ","), fmt::join(addresses, ","));
  }
  if (membership.volume_id() == 0) {
    // This store may await a restore, or may have formed at the former addresses of the real one.
    if (layout_.get_volume_id() != 0 || !announced_address_.empty()) leader_address_.clear();
    return;
  }
  next_peer_query_time_ = loop_.now() + kPeerQueryInterval;
  if (std::exchange(learned_addresses_, addresses) == addresses) return;
  for (const Address& address : addresses) transport_.prepare_address(address);
  callbacks_.on_members_change(addresses);
}

void ConfigLink::track_conflict(const Status& status) {
  if (status.code() != ErrorCode::kExists) return conflict_start_time_.reset();
  if (!conflict_start_time_) conflict_start_time_ = loop_.now();
  if (loop_.now() - *conflict_start_time_ >= kConflictTimeout && callbacks_.on_conflict)
    callbacks_.on_conflict({ErrorCode::kConflict, status.error().message});
}

void ConfigLink::log_status_change(const Status& status) {
  // While there is no leader, each configuration server may fail in its own way.
  const bool is_outage = status.code() == ErrorCode::kNotLeader || status.code() == ErrorCode::kTimeout;
  const ErrorCode code = is_outage ? ErrorCode::kUnavailable : status.code();
  if (std::exchange(logged_code_, code) == code) return;
  if (status) {
    loop_.get_logger().info("the configuration store accepts heartbeats: address={}", leader_address_);
  } else {
    loop_.get_logger().warn("a heartbeat to the configuration store failed: {}", status.error().to_string());
  }
}

}  // namespace shoal
