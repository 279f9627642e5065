#include "server/directories/share_leases.h"

#include "base/common/safety_rule.h"
#include "protocol/inode_version.h"
#include "routing/reachability.h"
#include "state/namespace/inodes.h"
#include "state/namespace/leases.h"

namespace shoal {
namespace {

constexpr Duration kAcquisitionTimeout = 1500ms;
constexpr Duration kMaxAttachmentDelay = 250ms;

// Returns the timestamp of the modification time, given that of the shares' last change.
Timestamp compute_final_time(const pb::Attributes& attributes, Timestamp last_change) {
  const pb::DirectoryState& directory = attributes.directory();
  if (directory.share_lease().state() != pb::ShareLease::RECALLED ||
      (last_change <= directory.modified_at() && !has_derived_modification_time(attributes)))
    return last_change;
  // The last change may be the sole writer's, although another has followed it.
  return std::max(last_change, directory.modified_at()) + Duration(1us).count();
}

}  // namespace

struct ShareLeases::UpdateState {
  Status status;
  std::vector<Promise<Status>> waiters;
  bool delays_attachments = false;
  bool has_delayed_attachment = false;
};

pb::DirectoryState ShareLeases::get_directory_state(InodeId directory_id) {
  if (!context_.state.owns(get_slot(directory_id))) return {};
  const Result<std::optional<pb::Inode>> inode = find_inode(context_.state, directory_id);
  return inode && *inode ? (*inode)->attributes().directory() : pb::DirectoryState();
}

TimeSource ShareLeases::get_source(InodeId directory_id) {
  return get_time_source(get_directory_state(directory_id), context_.state.get_incarnation().id());
}

bool ShareLeases::should_acquire(const pb::Attributes& attributes) {
  return get_time_source(attributes.directory(), context_.state.get_incarnation().id()) ==
             TimeSource::kShares &&
         !context_.is_fenced() &&
         directories_[attributes.inode_id()].activity.may_acquire(context_.loop.now());
}

Task<Status> ShareLeases::join_acquisition(InodeId directory_id) {
  return join_update(directory_id, acquire_lease(directory_id));
}

void ShareLeases::record_poll(InodeId directory_id, Timestamp last_change) {
  if (context_.estimate_age(last_change) >= ShareActivity::kMinLeaseDuration)
    directories_[directory_id].activity.record_quiet_poll();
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
  return true;
}

Task<Status> ShareLeases::update_for_change(const pb::FetchDirectory& request) {
  const bool is_other_update = updates_.contains(request.directory_id());
  const Status status = co_await join_update(
      request.directory_id(), release_lease(request.directory_id(), request.attaching_session_id()));
  co_return is_other_update ? Status() : status;
}

DirectoryCopy* ShareLeases::find_copy(InodeId directory_id) {
  DirectoryCopy* copy = copies_.find(directory_id);
  return copy != nullptr && copy->is_valid(context_.state.get_identity()) ? copy : nullptr;
}

const DirectoryCopy* ShareLeases::find_current_copy(InodeId directory_id) {
  return get_source(directory_id) == TimeSource::kInode ? find_copy(directory_id) : nullptr;
}

Task<> ShareLeases::update_copy(const pb::ListDirectoryCopy& request) {
  const InodeId directory_id = request.directory_id();
  if (get_directory_state(directory_id).spread() != pb::SPREAD_WIDE || context_.is_fenced() ||
      !directories_[directory_id].activity.may_acquire(context_.loop.now()))
    co_return;
  if (request.is_small() || find_copy(directory_id) != nullptr)
    static_cast<void>(co_await join_update(directory_id, acquire_lease(directory_id, /*makes_copy=*/true)));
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
  const bool has_other_writer = get_source(inode_id) == TimeSource::kSoleWriter &&
                                directory.share_lease().writer_id() != request.retry_id().session_id();
  return has_other_writer ? inode_id : 0;
}

Task<Status> ShareLeases::hold_lease(InodeId directory_id, const pb::SetRequest& request, Update& guard) {
  if (!request.set_attributes().has_modification_time()) {
    while (find_ordered_directory(request) != 0)
      SHOAL_CO_TRY(co_await join_update(directory_id, recall_sole_writer(directory_id)));
    co_return {};
  }
  while (updates_.contains(directory_id) || get_source(directory_id) != TimeSource::kInode)
    SHOAL_CO_TRY(co_await join_acquisition(directory_id));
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
  const auto run_update = [](Update update, Task<Status> update_task) -> Task<> {
    update->status = co_await update_task;
  };
  if (const auto running = updates_.find(directory_id); running != updates_.end()) {
    running->second->waiters.push_back(result);
  } else {
    Update update = start_update(directory_id);
    update->waiters.push_back(result);
    tasks_.spawn(run_update(std::move(update), std::move(task)));
  }
  const Status status = co_await result.get_future();
  // The request is repeated, and then finds the removal, the handoff or the set that was down.
  co_return status ? Status() : ErrorCode::kUnavailable;
}

Task<Status> ShareLeases::log_lease(InodeId directory_id, pb::ShareLease::State state,
                                    std::uint64_t writer_id, Timestamp modified_at) {
  const Timestamp acquired_at = get_acquired_at();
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
  if (get_acquired_at() != acquired_at) co_return ErrorCode::kConflict;
  co_return co_await context_.propose_for_slot(get_slot(directory_id), std::move(command));
}

Task<Status> ShareLeases::acquire_lease(InodeId directory_id, bool makes_copy) {
  UpdateState& update = *updates_.at(directory_id);
  update.delays_attachments = is_enforced(SafetyRule::kDelayAttachments);
  const MonotonicTime start_time = context_.loop.now();
  const Timestamp acquired_at = get_acquired_at();
  directories_[directory_id].attached_shares.check_home(acquired_at);
  AttachedShares shares = directories_[directory_id].attached_shares;
  // After a failure, the lease may have been logged without the copy's update.
  std::optional<DirectoryCopy> copy;
  if (DirectoryCopy* previous_copy = find_copy(directory_id)) {
    copy = std::move(*previous_copy);
  } else if (makes_copy) {
    copy.emplace(directory_id, context_.state.get_identity());
    shares = {};
  }
  copies_.erase(directory_id);
  AttachedShares::Changes changes;
  const auto end_attachments = [&]() -> Task<Status> {
    SHOAL_CO_ASSIGN(changes,
                    co_await shares.end_attachments(context_.router, directory_id, copy.has_value()));
    co_return {};
  };
  const auto is_too_slow = [&, slots = shares.get_slots()] {
    const Duration timeout = update.has_delayed_attachment ? kMaxAttachmentDelay : kAcquisitionTimeout;
    return context_.loop.now() >= start_time + timeout || has_unreachable_owner(context_.router, slots);
  };
  const Status status = co_await run_unless_cancelled(context_.loop, is_too_slow, end_attachments());
  if (!status) directories_[directory_id].activity.record_failure(context_.loop.now());
  SHOAL_CO_TRY(status);
  if (get_acquired_at() != acquired_at || !context_.state.owns(get_slot(directory_id)))
    co_return ErrorCode::kConflict;
  SHOAL_CO_ASSIGN(const pb::Inode inode, get_directory(context_.state, directory_id));
  SHOAL_CO_TRY(co_await log_lease(
      directory_id, pb::ShareLease::HELD, /*writer_id=*/0,
      compute_final_time(inode.attributes(), find_last_change(changes.replies).timestamp())));
  directories_[directory_id].activity.record_acquisition(context_.loop.now());
  if (copy && copy->try_replace_entries(changes.slots, changes.replies))
    copies_[directory_id] = *std::move(copy);
  co_return {};
}

Task<Status> ShareLeases::release_lease(InodeId directory_id, std::uint64_t session_id) {
  if (get_source(directory_id) == TimeSource::kSoleWriter)
    co_return co_await recall_sole_writer(directory_id);
  Directory& directory = directories_[directory_id];
  directory.attached_shares = AttachedShares(get_acquired_at());
  const bool is_sole_writer = directory.activity.record_release(session_id, context_.loop.now());
  co_return co_await log_lease(directory_id, is_sole_writer ? pb::ShareLease::HELD : pb::ShareLease::NONE,
                               is_sole_writer ? session_id : 0);
}

// A change does not wait for a set that is down.
Task<Status> ShareLeases::recall_sole_writer(InodeId directory_id) {
  if (!is_enforced(SafetyRule::kOrderAfterSoleWriter))
    co_return co_await log_lease(directory_id, pb::ShareLease::NONE);
  updates_.at(directory_id)->has_delayed_attachment = true;
  const Status status = co_await acquire_lease(directory_id);
  if (status) co_return {};
  co_return co_await log_lease(directory_id, pb::ShareLease::RECALLED);
}

}  // namespace shoal
