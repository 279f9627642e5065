#include "routing/usage_fetcher.h"

#include "base/runtime/async.h"

namespace shoal {
namespace {

constexpr Duration kSkipDuration = 1min;

}  // namespace

Task<Result<pb::VolumeUsage>> UsageFetcher::fetch_usage() {
  EventLoop& loop = router_.get_loop();
  if (loop.now() - skipped_at_ > kSkipDuration) skipped_count_ = 0;
  const std::vector<SetId> set_ids = router_.get_layout().list_current_sets();
  Result<pb::VolumeUsage> usage = Error{ErrorCode::kUnavailable, "the layout has no replica set"};
  std::size_t failure_count = 0;
  Notifier replied(loop);
  const auto ask_set = [&](std::size_t skipped_count) -> Task<> {
    pb::SetRequest request;
    request.set_get_usage(scope_);
    const SetReply reply = co_await router_.call_set(
        set_ids[(preferred_index_ + skipped_count) % set_ids.size()], std::move(request));
    if (usage) co_return;
    if (const Status status = reply.get_status(); status) {
      usage = reply.response.usage();
      has_nearly_full_set_ = reply.response.is_nearly_full();
      if (std::exchange(skipped_count_, skipped_count) != skipped_count) skipped_at_ = loop.now();
    } else {
      usage = status.error();
      ++failure_count;
    }
    replied.notify_all();
  };
  TaskScope calls;
  const std::size_t first_skipped_count = skipped_count_;
  for (std::size_t index = 0; !usage && failure_count < set_ids.size(); ++index) {
    if (index < set_ids.size()) calls.spawn(ask_set(first_skipped_count + index));
    co_await replied.wait_for(hedge_delay_);
  }
  // Every set of an outdated layout may have been removed.
  if (usage.code() == ErrorCode::kNotFound) co_return co_await fetch_usage();
  co_return usage;
}

}  // namespace shoal
