#include "server/data/open_write_deadlines.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "protocol/file_lock_rules.h"
#include "protocol/protocol_limits.h"
#include "server/service/clock_error.h"
#include "state/namespace/inodes.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

// A request's deadline errs early, and its sender waits for longer.
Duration get_default_write_lifetime() { return add_clock_error(RouterOptions().request_timeout); }

}  // namespace

OpenWriteDeadlines::File& OpenWriteDeadlines::refresh_file(const pb::Attributes& attributes,
                                                           std::uint64_t slot_epoch) {
  if (files_.size() >= sweep_threshold_) remove_idle_files();
  const pb::StripeState& stripes = attributes.stripes();
  File& file = files_[attributes.inode_id()];
  if (!file.slot_epoch || *file.slot_epoch < slot_epoch) {
    file.slot_epoch = slot_epoch;
    file.inherited_data_epoch = stripes.data_epoch();
    // Only the former leader or owner knew the deadlines of these writes, so the default timeout applies.
    if (stripes.has_open_writes() || !stripes.fenced_epochs().empty()) {
      const Duration slot_age = context_.estimate_age(context_.state.get_identity().last_acquired_at());
      const MonotonicTime now = context_.loop.now();
      MonotonicTime& deadline = file.deadlines_by_epoch[0];
      deadline =
          std::max(deadline, now - std::min(slot_age, now - start_time_) + get_default_write_lifetime());
    }
  }
  if (!stripes.has_open_writes() || file.inherited_data_epoch != stripes.data_epoch())
    file.inherited_data_epoch.reset();
  for (Write& write : file.writes) {
    if (write.pending_token.expired())
      write.max_data_epoch = std::min(write.max_data_epoch, stripes.data_epoch());
  }
  std::erase_if(file.writes, [&](const Write& write) {
    return write.pending_token.expired() && (!stripes.has_open_writes() || write.end <= attributes.size() ||
                                             write.max_data_epoch < stripes.data_epoch());
  });
  std::erase_if(file.deadlines_by_epoch,
                [&](const auto& item) { return item.second <= context_.loop.now(); });
  return file;
}

void OpenWriteDeadlines::remove_idle_files() {
  const auto is_pending = [](const Write& write) { return !write.pending_token.expired(); };
  std::erase_if(files_, [&](const auto& item) {
    if (std::ranges::any_of(item.second.writes, is_pending) || item.second.resize_token.use_count() > 1)
      return false;
    const Result<pb::Inode> inode = get_inode(context_.state, item.first);
    if (!inode) return true;
    const pb::StripeState& stripes = inode->attributes().stripes();
    const auto is_overdue = [&](const auto& epoch) { return epoch.second <= context_.loop.now(); };
    return !stripes.has_open_writes() && (stripes.fenced_epochs().empty() ||
                                          std::ranges::all_of(item.second.deadlines_by_epoch, is_overdue));
  });
  sweep_threshold_ = std::max(kMinSweepThreshold, 2 * files_.size());
}

OpenWriteDeadlines::PendingToken OpenWriteDeadlines::record_proposal(const pb::SetRequest& request) {
  const pb::ReserveChunks& reservation = request.reserve_chunks();
  const bool is_resize = request.set_attributes().has_size();
  if (!is_resize && reservation.purpose() != pb::ReserveChunks::PURPOSE_WRITE &&
      reservation.purpose() != pb::ReserveChunks::PURPOSE_HOLE)
    return nullptr;
  const Result<pb::Inode> inode = get_inode(context_.state, find_written_inode(request));
  if (!inode) return nullptr;
  File& file = refresh_file(inode->attributes(), request.slot_epoch());
  if (is_resize) return file.resize_token;
  const pb::StripeState& stripes = inode->attributes().stripes();
  MonotonicTime& epoch_deadline = file.deadlines_by_epoch[stripes.data_epoch()];
  epoch_deadline =
      std::max({epoch_deadline, get_deadline(request), context_.loop.now() + get_default_write_lifetime()});
  if (!stripes.has_open_writes() && file.writes.empty()) file.last_repetition = {};
  if (reservation.has_previous_epoch()) file.last_repetition = {context_.loop.now(), get_deadline(request)};
  PendingToken token = std::make_shared<bool>();
  file.writes.push_back({.begin = reservation.written_range().begin(),
                         .end = reservation.written_range().end(),
                         .deadline = get_deadline(request),
                         .pending_token = token});
  return token;
}

MonotonicTime OpenWriteDeadlines::find_exposure_deadline(const pb::SetRequest& request) {
  const pb::WriteInode& update = request.write_inode();
  const std::uint64_t new_size = std::max(update.end(), request.set_attributes().size());
  MonotonicTime deadline = MonotonicTime::max();
  if (new_size <= kChunkSize || !is_enforced(SafetyRule::kFenceOverdueWrite)) return deadline;
  const Result<pb::Inode> inode = get_inode(context_.state, find_written_inode(request));
  if (!inode) return deadline;
  const pb::Attributes& attributes = inode->attributes();
  if (update.has_data_epoch() && update.data_epoch() != attributes.stripes().data_epoch()) return deadline;

  const File& file = refresh_file(attributes, request.slot_epoch());
  const bool raises_size = new_size > attributes.size();
  const bool has_other_writes =
      attributes.stripes().open_writes().count() > (update.closes_write() ? 1U : 0U);
  if (raises_size && has_other_writes && file.inherited_data_epoch) return MonotonicTime::min();
  // Of several writes to the request's own range, any may have timed out, so the earlier deadlines count.
  const Write* own_write = nullptr;
  for (const Write& write : file.writes) {
    if (update.closes_write() && !file.inherited_data_epoch && write.end == update.end() &&
        write.begin == std::max(update.offset(), kChunkSize) &&
        (own_write == nullptr || write.deadline > own_write->deadline))
      own_write = &write;
  }
  for (const Write& write : file.writes) {
    // A pending reservation can follow a pending truncation, so the present size says nothing about it.
    const bool may_be_hidden = (raises_size && has_other_writes) || !write.pending_token.expired();
    if (&write != own_write && may_be_hidden && write.begin < std::min(write.end, new_size))
      deadline = std::min(deadline, write.deadline);
  }
  return deadline;
}

bool OpenWriteDeadlines::may_drop_fenced_epoch(const pb::SetRequest& request) {
  const bool is_abandonment = request.reserve_chunks().purpose() == pb::ReserveChunks::PURPOSE_ABANDON;
  if (!request.set_attributes().has_size() && !request.has_append() && !is_abandonment) return false;
  const Result<pb::Inode> inode = get_inode(context_.state, find_written_inode(request));
  if (!inode) return false;
  const pb::StripeState& stripes = inode->attributes().stripes();
  if (is_abandonment && request.reserve_chunks().previous_epoch() != stripes.data_epoch()) return false;
  const File& file = refresh_file(inode->attributes(), request.slot_epoch());
  if (!stripes.has_open_writes() && file.writes.empty()) return false;
  // The count includes `request`.
  const auto resize_count = static_cast<int>(file.resize_token.use_count());
  // Open writes also expire, which cannot wait.
  const auto expiry_count = static_cast<int>(get_default_write_lifetime() / kOpenWriteTimeout);
  // Of the pending proposals, one append and one abandonment can fence.
  constexpr int kOtherFenceCount = 2;
  const int dropped_count =
      stripes.fenced_epochs_size() + resize_count + expiry_count + kOtherFenceCount - kMaxFencedEpochCount;
  if (dropped_count <= 0) return false;
  const std::uint64_t last_dropped_epoch = dropped_count > stripes.fenced_epochs_size()
                                               ? UINT64_MAX
                                               : stripes.fenced_epochs(dropped_count - 1).epoch();
  // A reservation can be applied in a later epoch than that of its proposal.
  const auto& deadlines = file.deadlines_by_epoch;
  return std::any_of(deadlines.begin(), deadlines.upper_bound(last_dropped_epoch),
                     [&](const auto& item) { return item.second > context_.loop.now(); });
}

OpenWriteDeadlines::Repetition OpenWriteDeadlines::get_last_repetition(InodeId inode_id) const {
  const auto file = files_.find(inode_id);
  return file == files_.end() ? Repetition() : file->second.last_repetition;
}

// A writer that has returned after a fence needs more than the grace period.
MonotonicTime OpenWriteDeadlines::get_grace_deadline(InodeId inode_id) const {
  return std::max(context_.loop.now() + kOpenWriteGracePeriod,
                  get_last_repetition(inode_id).start_time + kOpenWriteTimeout);
}

Task<Status> OpenWriteDeadlines::fence_open_writes(InodeId inode_id) {
  SHOAL_CO_ASSIGN(const pb::Inode inode, get_inode(context_.state, inode_id));
  if (!inode.attributes().stripes().has_open_writes()) co_return ErrorCode::kUnavailable;
  pb::SetCommand command;
  command.mutable_expire_open_writes()->set_inode_id(inode_id);
  command.mutable_expire_open_writes()->set_started_at(
      inode.attributes().stripes().open_writes().started_at());
  co_return co_await context_.propose_for_slot(get_slot(inode_id), std::move(command));
}

}  // namespace shoal
