#include "routing/standby_connections.h"

#include "base/runtime/async.h"

namespace shoal {
namespace {

// A short-lived client opens no standby connection. The spread staggers clients that start together.
constexpr Duration kMinStandbyDelay = 3s;
constexpr Duration kStandbyDelaySpread = 5s;
constexpr Duration kRefreshInterval = 30s;
// Without a use for this long after the delay, the delay starts again. Clients that use a set so rarely
// reach its new leader over many seconds.
constexpr Duration kUseTimeout = 8s;

constexpr std::int64_t kMaxSetCountWithoutWindow = 16;
constexpr Duration kWindowPerSet = 250ms;
constexpr Duration kMaxWindow = 30s;

}  // namespace

Duration get_connection_window(std::size_t set_count) {
  return std::clamp(kWindowPerSet * (static_cast<std::int64_t>(set_count) - kMaxSetCountWithoutWindow),
                    Duration::zero(), kMaxWindow);
}

void StandbyConnections::record_use(SetId set_id) {
  const MonotonicTime now = loop_.now();
  const auto [position, is_first_use] = next_connect_times_.try_emplace(set_id);
  MonotonicTime& connect_time = position->second;
  if (is_first_use || now > connect_time + kUseTimeout)
    connect_time = now + kMinStandbyDelay + generate_jitter(loop_, kStandbyDelaySpread);
  if (now < connect_time) return;
  connect_time = now + kRefreshInterval;
  connect_to_members(set_id);
}

void StandbyConnections::connect_to_new_sets(const pb::LayoutDelta& delta) {
  if (layout_.get_version() == 0) return;
  const Duration window = get_connection_window(layout_.list_current_sets().size());
  for (const pb::ReplicaSet& replica_set : delta.replica_sets()) {
    if (window > 0s && layout_.find_set(replica_set.id()) == nullptr)
      tasks_.spawn(connect_after_delay(replica_set.id(), generate_jitter(loop_, window)));
  }
}

Task<> StandbyConnections::connect_after_delay(SetId set_id, Duration delay) {
  co_await sleep_for(loop_, delay);
  connect_to_members(set_id);
}

void StandbyConnections::connect_to_members(SetId set_id) {
  if (const pb::ReplicaSet* replica_set = layout_.find_set(set_id)) {
    for (const pb::ServerEndpoint& server : replica_set->servers())
      transport_.prepare_connection(server.address(), Channel::kDefault);
  }
}

}  // namespace shoal
