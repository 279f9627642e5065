#include "fuse/create_conflicts.h"

#include <algorithm>

namespace shoal {
namespace {

constexpr Duration kMinPollInterval = 500us;
constexpr int kElapsedTimePerPollInterval = 16;

}  // namespace

bool CreateConflicts::is_retrying(pid_t thread_id, const NodeLocation& location) {
  const NodeLocation* retried_location = retried_locations_.find(thread_id);
  return retried_location != nullptr && *retried_location == location;
}

Task<Status> CreateConflicts::wait_for_removal(pid_t thread_id, NodeLocation location,
                                               ExistenceCheck check_existence) {
  const Duration timeout = is_retrying(thread_id, location) ? kLastAttemptTimeout : kFirstAttemptTimeout;
  const MonotonicTime start_time = loop_.now();
  for (Duration elapsed{}; elapsed < timeout; elapsed = loop_.now() - start_time) {
    co_await sleep_for(loop_, std::max(kMinPollInterval, elapsed / kElapsedTimePerPollInterval));
    const Status existence = co_await check_existence();
    if (existence.code() == ErrorCode::kNotFound) co_return {};
    SHOAL_CO_TRY(existence);
  }
  retried_locations_[thread_id] = std::move(location);
  co_return ErrorCode::kStaleHandle;
}

void CreateConflicts::record_success(pid_t thread_id, const NodeLocation& location) {
  if (is_retrying(thread_id, location)) retried_locations_.erase(thread_id);
}

}  // namespace shoal
