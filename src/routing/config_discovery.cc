#include "routing/config_discovery.h"

#include "base/runtime/async.h"
#include "routing/node_call.h"

namespace shoal {
namespace {

constexpr Duration kServerQueryDelay = 250ms;
constexpr Duration kRepeatInterval = 400ms;
constexpr std::size_t kMaxConfigAddressCount = 256;

class DiscoveryRound {
 public:
  DiscoveryRound(Transport& transport, ConfigDiscoveryOptions options)
      : transport_(transport), options_(std::move(options)), finished_(transport.get_loop()) {}

  Task<ConfigDiscovery> run_queries() {
    for (const Address& address : options_.config_addresses) start_config_query(address);
    if (!is_finished()) co_await finished_.wait_for(kServerQueryDelay);
    if (has_found_volume_) co_return result_;
    for (const Address& address : options_.server_addresses) queries_.spawn(query_node(address));
    while (!is_finished()) co_await finished_.wait();
    co_return result_;
  }

 private:
  [[nodiscard]] bool is_finished() const { return has_found_volume_ || pending_count_ == 0; }

  void start_config_query(const Address& address) {
    std::vector<Address>& addresses = result_.config_addresses;
    if (addresses.size() >= kMaxConfigAddressCount || std::ranges::count(addresses, address) > 0) return;
    addresses.push_back(address);
    queries_.spawn(query_node(address));
  }

  Task<> query_node(Address address) {
    ++pending_count_;
    bool may_lead = co_await query_once(address);
    --pending_count_;
    // An election may end long before the call to a silent address does.
    while (may_lead && !is_finished()) {
      co_await sleep_for(transport_.get_loop(), kRepeatInterval);
      may_lead = co_await query_once(address);
    }
    if (is_finished()) finished_.notify_all();
  }

  // Returns true if a member of a configuration store has answered.
  Task<bool> query_once(const Address& address) {
    const Result<pb::NodeStatus> node =
        co_await fetch_node_status(transport_, address, options_.call_timeout, options_.channel);
    if (!node) {
      record_failure(node.error());
      co_return false;
    }
    handle_answer(address, *node);
    co_return node->is_config_server() && node->replica().group_id() != 0;
  }

  void handle_answer(const Address& address, const pb::NodeStatus& node) {
    for (const Address& member : node.config_membership().addresses()) start_config_query(member);
    if (!node.is_config_server() || has_found_volume_) return;
    // A member that is being removed may still lead.
    for (const pb::MemberStatus& member : node.replica().members())
      start_config_query(member.member().address());
    if (node.replica().role() != pb::ReplicaStatus::LEADER)
      return record_failure({ErrorCode::kNotLeader, "the configuration store has no leader"});
    result_.leader_address = address;
    const std::uint64_t volume_id = node.config_membership().volume_id();
    has_found_volume_ = volume_id != 0 && (options_.volume_id == 0 || options_.volume_id == volume_id);
  }

  // Keeps an error that says more than that a node is down.
  void record_failure(Error error) {
    const ErrorCode code = result_.leader_address.code();
    if (code == ErrorCode::kUnavailable || code == ErrorCode::kTimeout)
      result_.leader_address = std::move(error);
  }

  Transport& transport_;
  ConfigDiscoveryOptions options_;
  ConfigDiscovery result_;
  bool has_found_volume_ = false;
  std::size_t pending_count_ = 0;  // Nodes whose first query has not ended.
  Notifier finished_;
  TaskScope queries_;
};

}  // namespace

Task<ConfigDiscovery> discover_config_store(Transport& transport, ConfigDiscoveryOptions options) {
  DiscoveryRound round(transport, std::move(options));
  co_return co_await round.run_queries();
}

}  // namespace shoal
