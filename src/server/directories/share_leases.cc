#include "server/directories/share_leases.h"

#include <absl/cleanup/cleanup.h>

#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "protocol/share_lease_rules.h"
#include "routing/reachability.h"
#include "routing/share_holders.h"
#include "server/service/clock_error.h"
#include "state/namespace/inodes.h"
#include "state/namespace/leases.h"

namespace shoal {
namespace {

Task<Status> learn_share_clocks(Router& router, InodeId directory_id) {
  co_return to_status(co_await poll_shares(router, directory_id, /*min_clock=*/0));
}

}  // namespace

Task<Result<std::vector<SetReply>>> poll_shares(Router& router, InodeId directory_id, Timestamp min_clock) {
  router.observe_clock(min_clock);
  pb::SetRequest request;
  request.mutable_get_directory_time()->set_directory_id(directory_id);
  request.mutable_get_directory_time()->set_timestamp(min_clock);
  return call_share_holders(router, std::move(request));
}

pb::Decision find_last_change(const std::vector<SetReply>& share_replies) {
  pb::Decision last_change;
  for (const SetReply& reply : share_replies) {
    const pb::Decision& change = reply.response.outcome().decision();
    if (change.timestamp() > last_change.timestamp()) last_change = change;
  }
  return last_change;
}

pb::ShareLease ShareLeases::get_lease(InodeId directory_id) {
  const Result<pb::Inode> inode = get_directory(context_.state, directory_id);
  return inode ? inode->attributes().directory().share_lease() : pb::ShareLease();
}

std::shared_ptr<void> ShareLeases::start_update(InodeId directory_id) {
  updating_ids_.insert(directory_id);
  return {this, [directory_id](ShareLeases* leases) {
            leases->updating_ids_.erase(directory_id);
            leases->update_finished_.notify_all();
          }};
}

Task<Status> ShareLeases::log_lease(InodeId directory_id, pb::ShareLease lease, pb::ShareLease::State state,
                                    Timestamp modified_at) {
  pb::SetCommand command;
  command.mutable_request()->set_clock(std::max(modified_at, context_.router.get_clock()));
  pb::SetShareLease& update = *command.mutable_set_share_lease();
  update.set_directory_id(directory_id);
  lease.set_state(state);
  *update.mutable_lease() = std::move(lease);
  update.set_modified_at(modified_at);
  const Status status = co_await context_.propose_for_slot(get_slot(directory_id), std::move(command));
  // The request is repeated, and then finds the removal, the handoff or the other lease.
  co_return status ? Status() : ErrorCode::kUnavailable;
}

void ShareLeases::start_acquisition(InodeId directory_id, std::uint64_t writer_id) {
  const Result<pb::Inode> inode = get_directory(context_.state, directory_id);
  if (!inode) return;
  const pb::DirectoryState& directory = inode->attributes().directory();
  if (has_share_lease(directory, context_.state.get_incarnation().id(), writer_id) &&
      (writer_id == 0 || context_.router.get_clock() <= get_max_writer_timestamp(directory.share_lease())))
    return;
  if (acquisitions_.try_emplace(directory_id, Acquisition{.writer_id = writer_id}).second)
    tasks_.spawn(acquire_lease(directory_id));
}

Task<Status> ShareLeases::acquire_lease(InodeId directory_id) {
  const Acquisition& acquisition = acquisitions_.at(directory_id);
  const absl::Cleanup finish_acquisition = [&] { acquisitions_.erase(directory_id); };
  const Timestamp acquired_at = context_.state.get_identity().last_acquired_at();
  const std::uint64_t incarnation_id = context_.state.get_incarnation().id();
  if (context_.is_fenced()) co_return {};
  context_.router.observe_clock(context_.state.get_clock());
  pb::SetRequest request;
  request.set_lease_share(directory_id);
  SHOAL_CO_ASSIGN(const std::vector<SetReply> replies, co_await call_share_holders(context_.router, request));
  pb::ShareLease lease = get_lease(directory_id);
  // Another owner of the home slot may have answered an attachment.
  if (acquisition.is_cancelled || updating_ids_.contains(directory_id) ||
      lease.state() > pb::ShareLease::HELD || !context_.state.owns(get_slot(directory_id)) ||
      context_.state.get_identity().last_acquired_at() != acquired_at)
    co_return {};
  // Clients rely on the present lease until its recall, so its replacement must exempt no further session.
  if (lease.state() == pb::ShareLease::HELD && acquisition.writer_id != 0 &&
      acquisition.writer_id != lease.writer_id())
    co_return {};
  const std::shared_ptr<void> update = start_update(directory_id);
  const Timestamp last_change = find_last_change(replies).timestamp();
  lease.set_writer_id(acquisition.writer_id);
  lease.set_incarnation_id(incarnation_id);
  SHOAL_CO_TRY(co_await log_lease(directory_id, lease, pb::ShareLease::HELD, last_change));
  leases_.invalidate_directory_times(directory_id);
  co_return {};
}

bool ShareLeases::try_admit_change(InodeId directory_id, std::uint64_t session_id) {
  if (const auto acquisition = acquisitions_.find(directory_id);
      acquisition != acquisitions_.end() && acquisition->second.writer_id != session_id)
    acquisition->second.is_cancelled = is_enforced(SafetyRule::kCancelShareLease);
  const pb::ShareLease lease = get_lease(directory_id);
  return !updating_ids_.contains(directory_id) && lease.state() != pb::ShareLease::RECALLED &&
         (lease.state() != pb::ShareLease::HELD || lease.writer_id() == session_id);
}

bool ShareLeases::is_sole_writer(InodeId directory_id, std::uint64_t session_id) {
  const auto acquisition = acquisitions_.find(directory_id);
  if (acquisition != acquisitions_.end() && !acquisition->second.is_cancelled &&
      acquisition->second.writer_id == session_id)
    return true;
  const pb::ShareLease lease = get_lease(directory_id);
  return lease.state() == pb::ShareLease::HELD && lease.writer_id() == session_id;
}

bool ShareLeases::has_other_writer(InodeId inode_id, std::uint64_t session_id) {
  const pb::ShareLease lease = get_lease(inode_id);
  return context_.state.owns(get_slot(inode_id)) && lease.writer_id() != 0 && lease.writer_id() != session_id;
}

Task<Status> ShareLeases::recall_lease(InodeId directory_id) {
  if (updating_ids_.contains(directory_id)) {
    co_await update_finished_.wait();
    co_return {};
  }
  const std::shared_ptr<void> update = start_update(directory_id);
  pb::ShareLease lease = get_lease(directory_id);
  if (lease.state() == pb::ShareLease::HELD) {
    SHOAL_CO_TRY(co_await log_lease(directory_id, lease, pb::ShareLease::RECALLED));
    lease = get_lease(directory_id);
  }
  if (lease.state() != pb::ShareLease::RECALLED) co_return {};
  const MonotonicTime period_end_time = context_.loop.now() + kSoleWriterPeriod;
  if (is_enforced(SafetyRule::kRecallExactTimes)) co_await end_attribute_leases(directory_id);
  // The next entry raises this set's clock to the sole writer's last change, and attachments carry that
  // clock.
  Status ordering;
  if (lease.writer_id() != 0 && is_enforced(SafetyRule::kOrderAfterSoleWriter))
    ordering = co_await run_while_reachable(
        context_.router, kAllSlots, learn_share_clocks(context_.router, directory_id), SetAccess::kRead);
  if (!ordering) {
    // Without the wait, the clock would move ahead of the wall time.
    co_await sleep_for(context_.loop, std::max<Duration>(period_end_time - context_.loop.now(), 0s));
    context_.router.observe_clock(get_max_writer_timestamp(lease));
  }
  co_return co_await log_lease(directory_id, lease, pb::ShareLease::NONE);
}

Task<> ShareLeases::end_attribute_leases(InodeId directory_id) {
  pb::SetCommand unused_command;  // The mark stays for the next leases.
  LeaseManager::RevocationList revocations;
  const Promise<bool> finished(context_.loop);
  const auto revoke_leases = [&]() -> Task<> {
    const Status status =
        co_await leases_.revoke(make_directory_attributes_key(directory_id), unused_command, revocations);
    if (status) finished.set_value(true);
  };
  Timer expiry(context_.loop);
  expiry.start(add_clock_error(kBusyDirectoryLifetime), [&finished] { finished.set_value(false); });
  TaskScope revocation;
  revocation.spawn(revoke_leases());
  co_await finished.get_future();
}

}  // namespace shoal
