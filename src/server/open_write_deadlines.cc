#include "server/open_write_deadlines.h"

#include <algorithm>

#include "common/safety_rule.h"
#include "layout/file_lock_rules.h"
#include "namespace/inodes.h"

namespace shoal {

OpenWriteDeadlines::File& OpenWriteDeadlines::refresh_file(const pb::Attributes& attributes,
                                                           std::uint64_t slot_epoch) {
  if (files_.size() >= sweep_threshold_) remove_idle_files();
  const pb::StripeState& stripes = attributes.stripes();
  File& file = files_[attributes.inode_id()];
  if (!file.slot_epoch || *file.slot_epoch < slot_epoch) {
    file.slot_epoch = slot_epoch;
    file.inherited_data_epoch = stripes.data_epoch();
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
  return file;
}

void OpenWriteDeadlines::remove_idle_files() {
  const auto is_pending = [](const Write& write) { return !write.pending_token.expired(); };
  std::erase_if(files_, [&](const auto& item) {
    if (std::ranges::any_of(item.second.writes, is_pending)) return false;
    const Result<pb::Inode> inode = get_inode(context_.state, item.first);
    return !inode || !inode->attributes().stripes().has_open_writes();
  });
  sweep_threshold_ = std::max(kMinSweepThreshold, 2 * files_.size());
}

OpenWriteDeadlines::PendingToken OpenWriteDeadlines::record_proposal(const pb::SetRequest& request) {
  const pb::ReserveChunks& reservation = request.reserve_chunks();
  if (reservation.purpose() != pb::ReserveChunks::PURPOSE_WRITE &&
      reservation.purpose() != pb::ReserveChunks::PURPOSE_HOLE)
    return nullptr;
  const Result<pb::Inode> inode = get_inode(context_.state, reservation.inode_id());
  if (!inode) return nullptr;
  PendingToken token = std::make_shared<bool>();
  refresh_file(inode->attributes(), request.slot_epoch())
      .writes.push_back({.begin = reservation.written_range().begin(),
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
