#include "server/config_link.h"

#include <algorithm>

#include "layout/outcome.h"
#include "rpc/message_codec.h"

namespace shoal {
namespace {

constexpr Duration kTimeout = 2s;
constexpr Duration kMinInterval = 20ms;
// Well above liveness_timeout, for which a server that changed its address conflicts with its former self.
constexpr Duration kConflictTimeout = 15s;

}  // namespace

ConfigLink::ConfigLink(Transport& transport, std::vector<Address> addresses, Duration interval,
                       ConfigLinkCallbacks callbacks)
    : transport_(transport),
      loop_(transport.get_loop()),
      addresses_(std::move(addresses)),
      interval_(interval),
      callbacks_(std::move(callbacks)),
      address_index_(loop_.generate_random() % addresses_.size()),
      heartbeat_requested_(loop_) {
  for (const Address& address : addresses_) transport_.prepare_address(address);
  tasks_.spawn(send_heartbeats());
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
      if (status || failure_count > 2 * addresses_.size()) log_status_change(status);
      track_conflict(status);
      if (status) break;
    }
    if (!is_heartbeat_requested_) co_await heartbeat_requested_.wait_for(interval_);
  }
}

Task<Status> ConfigLink::send_heartbeat() {
  pb::ConfigRequest request;
  *request.mutable_heartbeat() = callbacks_.make_heartbeat();
  const Result<Message> reply = co_await transport_.call(addresses_[address_index_], Channel::kHeartbeat,
                                                         Service::kConfig, encode_message(request), kTimeout);
  const Result<pb::ConfigResponse> response =
      reply ? decode_body<pb::ConfigResponse>(reply->body) : reply.error();
  const Status status = response ? to_status(response->outcome()) : to_status(response);
  if (status) {
    callbacks_.on_update(response->update());
  } else if (!response || status.code() == ErrorCode::kNotLeader) {
    const auto leader =
        response ? std::ranges::find(addresses_, response->leader_address()) : addresses_.end();
    address_index_ =
        leader == addresses_.end() ? (address_index_ + 1) % addresses_.size() : leader - addresses_.begin();
  }
  co_return status;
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
    loop_.get_logger().info("the configuration store accepts heartbeats: address={}",
                            addresses_[address_index_]);
  } else {
    loop_.get_logger().warn("a heartbeat to the configuration store failed: {}", status.error().to_string());
  }
}

}  // namespace shoal
