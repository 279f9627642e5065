#include "mount/operations/create_conflicts.h"

#include <algorithm>

namespace shoal {
namespace {

constexpr Duration kMinPollInterval = 500us;
constexpr int kElapsedTimePerPollInterval = 16;

}  // namespace

CreateConflicts::Retry* CreateConflicts::find_retry(pid_t thread_id, const NodeLocation& location) {
  Retry* retry = retries_.find(thread_id);
  return retry != nullptr && retry->location == location ? retry : nullptr;
}

Task<Status> CreateConflicts::wait_for_removal(pid_t thread_id, NodeLocation location,
                                               ExistenceCheck check_existence) {
  const Duration timeout =
      find_retry(thread_id, location) != nullptr ? kLastAttemptTimeout : kFirstAttemptTimeout;
  const MonotonicTime start_time = loop_.now();
  for (Duration elapsed{}; elapsed < timeout; elapsed = loop_.now() - start_time) {
    co_await sleep_for(loop_, std::max(kMinPollInterval, elapsed / kElapsedTimePerPollInterval));
    const Status existence = co_await check_existence();
    if (existence.code() == ErrorCode::kNotFound) co_return {};
    SHOAL_CO_TRY(existence);
  }
  retries_[thread_id] = {std::move(location)};
  co_return ErrorCode::kStaleHandle;
}

void CreateConflicts::record_found_name(pid_t thread_id, const NodeLocation& location) {
  Retry* retry = find_retry(thread_id, location);
  if (retry != nullptr && ++retry->found_count > kMaxLookupsPerRetry) retries_.erase(thread_id);
}

}  // namespace shoal
