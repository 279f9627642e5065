#include "server/directories/share_leases.h"

#include <absl/cleanup/cleanup.h>

#include "base/common/safety_rule.h"
#include "protocol/lease_names.h"
#include "routing/reachability.h"
#include "server/service/clock_error.h"
#include "state/namespace/inodes.h"
#include "state/namespace/leases.h"

namespace shoal {
namespace {

// Exceeds a failover, so that one does not change the times of an unchanged directory.
constexpr Duration kAcquisitionTimeout = 3s;
// An outage delays one acquisition, and not one for each directory.
constexpr Duration kOutageMemory = 30s;
constexpr Duration kMaxAttachmentDelay = 250ms;
constexpr std::size_t kScanPageSize = 256;

}  // namespace

struct ShareLeases::UpdateState {
  Status status;
  std::vector<Promise<Status>> waiters;
  bool delays_attachments = false;
  bool has_delayed_attachment = false;
};

ShareLeases::ShareLeases(LeaderContext& context, LeaseManager& leases)
    : context_(context), leases_(leases), last_acquired_at_(context.state.get_identity().last_acquired_at()) {
  tasks_.spawn(watch_inherited_directories());
}

void ShareLeases::handle_applied_command() {
  const Timestamp acquired_at = context_.state.get_identity().last_acquired_at();
  if (std::exchange(last_acquired_at_, acquired_at) != acquired_at)
    tasks_.spawn(watch_inherited_directories());
}

pb::DirectoryState ShareLeases::get_directory_state(InodeId directory_id) {
  if (!context_.state.owns(get_slot(directory_id))) return {};
  const Result<std::optional<pb::Inode>> inode = find_inode(context_.state, directory_id);
  return inode && *inode ? (*inode)->attributes().directory() : pb::DirectoryState();
}

TimeSource ShareLeases::get_source(InodeId directory_id) {
  return get_time_source(get_directory_state(directory_id), context_.state.get_incarnation().id());
}

bool ShareLeases::try_admit_read(const pb::SetRequest& request, const pb::Attributes& attributes) {
  if (!request.has_get_attributes()) return true;
  const TimeSource source = get_time_source(attributes.directory(), context_.state.get_incarnation().id());
  if (source == TimeSource::kClock) watch_busy_directory(attributes.inode_id());
  const bool needs_update =
      source == TimeSource::kShares || (source == TimeSource::kSoleWriter && request.ends_sole_writer());
  // A recovery needs no times.
  return !needs_update || context_.is_fenced();
}

Task<Status> ShareLeases::update_for_read(InodeId directory_id) {
  return join_update(directory_id, determine_times(directory_id));
}

bool ShareLeases::try_attach(const pb::FetchDirectory& request, pb::SetResponse& response) {
  const InodeId directory_id = request.directory_id();
  const pb::DirectoryState directory = get_directory_state(directory_id);
  if (directory.spread() != pb::SPREAD_WIDE) return true;
  if (const auto update = updates_.find(directory_id);
      update != updates_.end() && update->second->delays_attachments) {
    update->second->has_delayed_attachment = true;
    return false;
  }
  const TimeSource source = get_time_source(directory, context_.state.get_incarnation().id());
  const std::uint64_t writer_id = source == TimeSource::kSoleWriter ? directory.share_lease().writer_id() : 0;
  if (source == TimeSource::kInode || (writer_id != 0 && writer_id != request.attaching_session_id()))
    return false;
  directories_[directory_id].attached_shares.add_share(request);
  response.set_sole_writer_id(writer_id);
  if (source == TimeSource::kClock) record_report(directory_id, response);
  return true;
}

Task<Status> ShareLeases::update_for_change(const pb::FetchDirectory& request) {
  return join_update(request.directory_id(),
                     release_lease(request.directory_id(), request.attaching_session_id()));
}

void ShareLeases::record_report(InodeId directory_id, pb::SetResponse& response) {
  const MonotonicTime now = context_.loop.now();
  const bool is_busy = get_source(directory_id) == TimeSource::kClock;
  if (is_busy) watch_busy_directory(directory_id);
  ShareActivity& activity = directories_[directory_id].activity;
  if (!is_busy && !activity.is_contended(now)) return;
  activity.record_change(now);
  response.set_report_delay_ms(activity.schedule_report(now) / 1ms);
}

InodeId ShareLeases::find_ordered_directory(const pb::SetRequest& request) {
  if ((!request.has_set_attributes() && !request.has_set_extended_attribute()) || context_.is_fenced())
    return 0;
  const InodeId inode_id = request.has_set_attributes() ? request.set_attributes().inode_id()
                                                        : request.set_extended_attribute().inode_id();
  const pb::DirectoryState directory = get_directory_state(inode_id);
  if (directory.spread() != pb::SPREAD_WIDE) return 0;
  // The greatest timestamp decides the modification time.
  if (request.set_attributes().has_modification_time())
    return is_enforced(SafetyRule::kLeaseSharesForSetTime) ? inode_id : 0;
  // The change time must exceed the one that the sole writer has reported.
  const std::uint64_t writer_id = directory.share_lease().writer_id();
  return writer_id != 0 && writer_id != request.retry_id().session_id() ? inode_id : 0;
}

Task<Status> ShareLeases::hold_lease(InodeId directory_id, const pb::SetRequest& request, Update& guard) {
  if (!request.set_attributes().has_modification_time()) {
    while (find_ordered_directory(request) != 0) SHOAL_CO_TRY(co_await update_for_read(directory_id));
    co_return {};
  }
  while (updates_.contains(directory_id) || get_source(directory_id) != TimeSource::kInode)
    SHOAL_CO_TRY(co_await join_update(directory_id, acquire_lease(directory_id)));
  // A failed change must not make the directory busy, which would replace the time.
  directories_[directory_id].activity = {};
  guard = start_update(directory_id);
  guard->delays_attachments = true;
  co_return {};
}

ShareLeases::Update ShareLeases::start_update(InodeId directory_id) {
  auto state = std::make_shared<UpdateState>();
  const bool is_first = updates_.emplace(directory_id, state.get()).second;
  SHOAL_CHECK(is_first, "a share lease has two updates: directory_id={}", directory_id);
  return {state.get(), [this, directory_id, state](UpdateState* /*unused*/) {
            updates_.erase(directory_id);
            for (const Promise<Status>& waiter : state->waiters) waiter.set_value(state->status);
          }};
}

Task<Status> ShareLeases::join_update(InodeId directory_id, Task<Status> task) {
  const Promise<Status> result(context_.loop);
  if (const auto running = updates_.find(directory_id); running != updates_.end()) {
    running->second->waiters.push_back(result);
    // Its failure does not concern this caller.
    static_cast<void>(co_await result.get_future());
    co_return {};
  }
  const auto run_update = [](Update update, Task<Status> update_task) -> Task<> {
    update->status = co_await update_task;
  };
  Update update = start_update(directory_id);
  update->waiters.push_back(result);
  tasks_.spawn(run_update(std::move(update), std::move(task)));
  const Status status = co_await result.get_future();
  // The request is repeated, and then finds the removal or the handoff.
  co_return status ? Status() : ErrorCode::kUnavailable;
}

Task<Status> ShareLeases::log_lease(InodeId directory_id, pb::ShareLease::State state,
                                    std::uint64_t writer_id, Timestamp modified_at) {
  const Timestamp acquired_at = last_acquired_at_;
  pb::SetCommand command;
  pb::SetShareLease& update = *command.mutable_set_share_lease();
  update.set_directory_id(directory_id);
  update.set_modified_at(modified_at);
  pb::ShareLease& lease = *update.mutable_lease();
  lease.set_changed_at(get_directory_state(directory_id).share_lease().changed_at());
  lease.set_state(state);
  lease.set_writer_id(writer_id);
  lease.set_incarnation_id(context_.state.get_incarnation().id());
  command.mutable_request()->set_clock(modified_at);
  LeaseManager::RevocationList revocations;
  const std::string key = make_directory_attributes_key(directory_id);
  if (is_enforced(SafetyRule::kRecallExactTimes))
    SHOAL_CO_TRY(co_await leases_.revoke(key, command, revocations));
  // Another owner of the home slot may have granted leases or allowed attachments.
  if (last_acquired_at_ != acquired_at) co_return ErrorCode::kConflict;
  co_return co_await context_.propose_for_slot(get_slot(directory_id), std::move(command));
}

Task<Status> ShareLeases::acquire_lease(InodeId directory_id) {
  SHOAL_CO_TRY(co_await end_busy_state(directory_id));
  UpdateState& update = *updates_.at(directory_id);
  update.delays_attachments = is_enforced(SafetyRule::kDelayAttachments);
  const MonotonicTime start_time = context_.loop.now();
  const Timestamp acquired_at = last_acquired_at_;
  directories_[directory_id].attached_shares.check_home(acquired_at);
  const AttachedShares shares = directories_[directory_id].attached_shares;
  Timestamp last_change = 0;
  const auto end_attachments = [&]() -> Task<Status> {
    SHOAL_CO_ASSIGN(last_change, co_await shares.end_attachments(context_.router, directory_id));
    co_return {};
  };
  const auto is_too_slow = [&, slots = shares.get_slots()] {
    const MonotonicTime now = context_.loop.now();
    if ((now >= start_time + kAcquisitionTimeout || now < outage_end_time_) &&
        has_unreachable_owner(context_.router, slots)) {
      outage_end_time_ = now + kOutageMemory;
      return true;
    }
    return now >= start_time + (update.has_delayed_attachment ? kMaxAttachmentDelay : kAcquisitionTimeout);
  };
  SHOAL_CO_TRY(co_await run_unless_cancelled(context_.loop, is_too_slow, end_attachments()));
  if (last_acquired_at_ != acquired_at) co_return ErrorCode::kConflict;
  SHOAL_CO_TRY(co_await log_lease(directory_id, pb::ShareLease::HELD, /*writer_id=*/0, last_change));
  directories_[directory_id].activity.record_acquisition(context_.loop.now(),
                                                         context_.loop.now() - start_time);
  co_return {};
}

Task<Status> ShareLeases::determine_times(InodeId directory_id) {
  const bool is_changing = context_.loop.now() < directories_[directory_id].activity.get_silence_time();
  if (!is_changing) {
    const Status status = co_await acquire_lease(directory_id);
    if (status.code() != ErrorCode::kUnavailable && status.code() != ErrorCode::kTimeout) co_return status;
  }
  updates_.at(directory_id)->delays_attachments = false;
  co_return co_await begin_busy_state(directory_id);
}

Task<Status> ShareLeases::release_lease(InodeId directory_id, std::uint64_t session_id) {
  if (get_source(directory_id) == TimeSource::kSoleWriter) {
    if (is_enforced(SafetyRule::kOrderAfterSoleWriter)) co_return co_await determine_times(directory_id);
    co_return co_await log_lease(directory_id, pb::ShareLease::NONE);
  }
  if (get_source(directory_id) != TimeSource::kInode) co_return {};
  Directory& directory = directories_[directory_id];
  directory.attached_shares = AttachedShares(last_acquired_at_);
  directory.activity.cancel_reports();
  const bool is_sole_writer = directory.activity.record_writer(session_id);
  if (directory.activity.is_contended(context_.loop.now())) co_return co_await begin_busy_state(directory_id);
  co_return co_await log_lease(directory_id, is_sole_writer ? pb::ShareLease::HELD : pb::ShareLease::NONE,
                               is_sole_writer ? session_id : 0);
}

Task<Status> ShareLeases::begin_busy_state(InodeId directory_id) {
  SHOAL_CO_TRY(co_await log_lease(directory_id, pb::ShareLease::BUSY));
  watch_busy_directory(directory_id);
  co_return {};
}

// Also continues after a former leader.
Task<Status> ShareLeases::end_busy_state(InodeId directory_id) {
  if (get_directory_state(directory_id).share_lease().state() == pb::ShareLease::BUSY)
    SHOAL_CO_TRY(co_await log_lease(directory_id, pb::ShareLease::SETTLING));
  if (get_directory_state(directory_id).share_lease().state() != pb::ShareLease::SETTLING) co_return {};
  if (is_enforced(SafetyRule::kSettleBusyTimes))
    co_await sleep_for(context_.loop, add_clock_error(kBusyTimeLead));
  co_return co_await log_lease(directory_id, pb::ShareLease::NONE);
}

void ShareLeases::watch_busy_directory(InodeId directory_id) {
  if (watched_ids_.insert(directory_id).second) tasks_.spawn(wait_for_silence(directory_id));
}

Task<> ShareLeases::wait_for_silence(InodeId directory_id) {
  const absl::Cleanup finish_watch = [&] { watched_ids_.erase(directory_id); };
  MonotonicTime check_time = context_.loop.now() + ShareActivity::kSilenceTimeout;
  while (get_source(directory_id) == TimeSource::kClock) {
    // After a pause of this process, the reports that have arrived are read during the second half.
    const Duration delay = check_time - context_.loop.now();
    co_await sleep_for(context_.loop, delay / 2);
    co_await sleep_for(context_.loop, delay / 2);
    const Directory& directory = directories_[directory_id];
    check_time = directory.activity.get_silence_time();
    if (check_time > context_.loop.now()) continue;
    // The next read would only fail to acquire the lease.
    if (!has_unreachable_owner(context_.router, directory.attached_shares.get_slots()))
      static_cast<void>(co_await join_update(directory_id, end_busy_state(directory_id)));
    check_time = context_.loop.now() + ShareActivity::kSilenceTimeout;
  }
}

// The holders of read leases send no request that would start the watch.
Task<> ShareLeases::watch_inherited_directories() {
  if (!is_enforced(SafetyRule::kWatchInheritedBusyDirectories)) co_return;
  std::vector<InodeId> directory_ids;
  for (const auto& [key, mark] : context_.state.leases.get_marks()) {
    if (const LeaseKey lease_key = to_lease_key(key); lease_key.name == kDirectoryAttributesName)
      directory_ids.push_back(lease_key.inode_id);
  }
  for (std::size_t index = 0; index < directory_ids.size(); ++index) {
    if (index % kScanPageSize == 0) co_await sleep_for(context_.loop, 1ms);
    if (get_source(directory_ids[index]) == TimeSource::kClock) watch_busy_directory(directory_ids[index]);
  }
}

}  // namespace shoal
