#include "server/directories/directory_time_collector.h"

#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "server/directories/share_poller.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxDirectCallCount = 2;  // For one poll.

}  // namespace

void DirectoryTimeCollector::Batch::answer_calls(const Result<pb::SetResponse>& result) {
  for (const Promise<Result<pb::SetResponse>>& call : calls) call.set_value(result);
  *this = {};
}

Task<Result<pb::SetResponse>> DirectoryTimeCollector::collect_times(InodeId directory_id) {
  pb::SetResponse response;
  for (bool may_acquire = true;; may_acquire = false) {
    pb::Attributes& attributes = *response.mutable_outcome()->mutable_attributes();
    SHOAL_CO_ASSIGN(attributes, co_await read_attributes(directory_id));
    const TimeSource source = get_time_source(attributes.directory(), context_.state.get_incarnation().id());
    if (source == TimeSource::kInode) co_return response;
    // A poll cannot order a later change after the sole writer's.
    if (source == TimeSource::kSoleWriter ||
        attributes.directory().share_lease().state() == pb::ShareLease::RECALLED) {
      SHOAL_CO_TRY(co_await share_leases_.join_acquisition(directory_id));
    } else if (may_acquire && share_leases_.should_acquire(attributes)) {
      static_cast<void>(co_await share_leases_.join_acquisition(directory_id));
    } else {
      break;
    }
  }
  const Promise<Result<pb::SetResponse>> result(context_.loop);
  const auto [batch, is_new] = next_batches_.try_emplace(directory_id);
  batch->second.calls.push_back(result);
  if (is_new) tasks_.spawn(serve_directory(directory_id));
  co_return co_await result.get_future();
}

Task<> DirectoryTimeCollector::serve_directory(InodeId directory_id) {
  Batch polled;
  while (!polled.calls.empty() || !next_batches_.at(directory_id).calls.empty()) {
    Batch arrived = std::exchange(next_batches_.at(directory_id), {});
    const Status status = co_await run_poll(directory_id, polled, arrived);
    if (!status) {
      // The callers repeat their requests until their own timeouts.
      const Error error{
          status.code() == ErrorCode::kNotFound ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
          status.error().message};
      polled.answer_calls(error);
      arrived.answer_calls(error);
    }
    polled = std::move(arrived);
  }
  next_batches_.erase(directory_id);
}

Task<Status> DirectoryTimeCollector::run_poll(InodeId directory_id, Batch& polled, Batch& arrived) {
  context_.router.observe_clock(polled.timestamp);
  pb::SetRequest request;
  request.mutable_get_directory_time()->set_directory_id(directory_id);
  request.mutable_get_directory_time()->set_timestamp(polled.timestamp);
  const SetReply reply =
      co_await context_.router.call_slot(SharePoller::get_collector_slot(directory_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  polled.answer_calls(polled.response);
  if (arrived.calls.empty()) co_return {};

  // This follows the poll, because a set may have removed its record after reporting it to the home.
  SHOAL_CO_ASSIGN(pb::Attributes attributes, co_await read_attributes(directory_id));
  const pb::Decision& last_change = reply.response.outcome().decision();
  arrived.timestamp = std::max(last_change.timestamp(), get_inode_version(attributes));
  *arrived.response.mutable_outcome()->mutable_attributes() = std::move(attributes);
  *arrived.response.mutable_outcome()->mutable_decision() = last_change;
  arrived.response.set_is_shared(arrived.calls.size() > kMaxDirectCallCount);
  share_leases_.record_poll(directory_id, arrived.timestamp);
  if (reply.response.min_share_clock() >= arrived.timestamp || !is_enforced(SafetyRule::kRaiseShareClocks))
    arrived.answer_calls(arrived.response);
  co_return {};
}

Task<Result<pb::Attributes>> DirectoryTimeCollector::read_attributes(InodeId directory_id) {
  pb::SetRequest request;
  request.set_slot(get_slot(directory_id));
  request.set_slot_epoch(UINT64_MAX);
  request.set_get_attributes(directory_id);
  SHOAL_CO_TRY(co_await gate_.wait_until_runnable(request, /*is_read=*/true));
  SHOAL_CO_ASSIGN(pb::Inode inode, get_directory(context_.state, directory_id));
  co_return std::move(*inode.mutable_attributes());
}

}  // namespace shoal
