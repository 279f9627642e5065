#include "client/data/write_queue.h"

#include "client/data/file_writer.h"
#include "protocol/time_changes.h"

namespace shoal {
namespace {

// A batch of less than a chunk waits this long for further writes.
constexpr Duration kMergeDelay = 10ms;
// The memory that one write takes beside its content.
constexpr std::size_t kWriteOverheadBytes = 96;
// Only the reply to a change reports a nearly full set, so the first write after this long is not buffered.
constexpr Duration kMaxIdleDuration = 2s;

}  // namespace

std::shared_ptr<WriteQueue> WriteQueue::get_instance(Session& session, InodeId inode_id) {
  std::shared_ptr<WriteQueue> queue = session.write_queues[inode_id].lock();
  if (!queue) session.write_queues[inode_id] = queue = std::make_shared<WriteQueue>(session, inode_id);
  return queue;
}

WriteQueue::WriteQueue(Session& session, InodeId inode_id)
    : session_(session),
      inode_id_(inode_id),
      page_lease_(PageLease::get_instance(session, inode_id)),
      batch_due_(session.get_loop()),
      batch_finished_(session.get_loop()) {}

WriteQueue::~WriteQueue() { session_.write_queues.erase(inode_id_); }

std::optional<std::uint64_t> WriteQueue::find_end_offset() const {
  // The expiry of an advisory lock must fail the write itself.
  if (exclusion_count_ != 0 || !session_.watches.may_buffer_writes(inode_id_) ||
      session_.lock_grants.contains(inode_id_) || session_.write_budget.is_suspended())
    return std::nullopt;
  return has_writes() ? end_offset_ : session_.watches.find_leased_size(inode_id_, kMaxIdleDuration);
}

Task<std::optional<std::uint64_t>> WriteQueue::try_add_write(std::optional<std::uint64_t> offset,
                                                             Bytes content) {
  WriteBudget& budget = session_.write_budget;
  const std::size_t charged_bytes =
      content.size() + (content.size() < kChunkSize / 2 ? kWriteOverheadBytes : 0);
  std::optional<std::uint64_t> end_offset;
  for (const std::uint64_t loss_count = loss_count_;;) {
    end_offset = find_end_offset();
    if (!end_offset || offset.value_or(*end_offset) != *end_offset || loss_count != loss_count_ ||
        !check_file_range(*end_offset, content.size()))
      co_return std::nullopt;
    if (budget.has_capacity(charged_bytes) && next_batch_.charged_bytes < budget.get_max_batch_bytes()) break;
    // The other files' batches may be waiting for an unavailable set.
    if (!has_writes()) co_return std::nullopt;
    co_await batch_finished_.wait();
  }
  PageLease::Pin unleased_access = page_lease_->try_start_unleased_access();
  if (!unleased_access) co_return std::nullopt;
  const bool was_idle = !has_writes();
  ++added_count_;
  end_offset_ = *end_offset + content.size();
  budget.acquire_bytes(charged_bytes);
  next_batch_.charged_bytes += charged_bytes;
  next_batch_.length += content.size();
  session_.latest_file_time =
      std::max(session_.latest_file_time, session_.router.estimate_server_time() / 1ns);
  next_batch_.modification_time = session_.latest_file_time;
  next_batch_.content.add_content(*end_offset, std::move(content));
  if (next_batch_.charged_bytes >= kChunkSize && !std::exchange(is_batch_due_, true)) batch_due_.notify_all();
  if (was_idle) session_.start_cleanup(send_batches(shared_from_this(), std::move(unleased_access)));
  co_return end_offset;
}

Task<> WriteQueue::drain_writes() {
  if (next_batch_.length != 0 && !std::exchange(is_batch_due_, true)) batch_due_.notify_all();
  for (const std::uint64_t count = added_count_; finished_count_ < count;) co_await batch_finished_.wait();
}

Task<WriteQueue::Exclusion> WriteQueue::exclude_writes() {
  ++exclusion_count_;
  Exclusion exclusion(this, [self = shared_from_this()](void* /*pointer*/) { --self->exclusion_count_; });
  co_await drain_writes();
  co_return std::move(exclusion);
}

Task<std::optional<pb::Attributes>> WriteQueue::try_save_with_changes(pb::SetAttributes changes) {
  if (next_batch_.length == 0 || end_offset_ > kChunkSize || exclusion_count_ != 0 ||
      !changes_only_times(changes))
    co_return std::nullopt;
  const auto time_changes = std::make_shared<TimeChanges>(TimeChanges{.changes = std::move(changes)});
  next_batch_.time_changes = time_changes;
  const Exclusion exclusion = co_await exclude_writes();
  co_return std::move(time_changes->result);
}

Task<> WriteQueue::send_batches(std::shared_ptr<WriteQueue> self, PageLease::Pin unleased_access) {
  const PageLease::Pin pin = std::move(unleased_access);  // It must end before `self`.
  while (self->has_writes()) {
    if (!self->is_batch_due_) co_await self->batch_due_.wait_for(kMergeDelay);
    co_await self->send_batch();
  }
}

Task<> WriteQueue::send_batch() {
  Batch batch = std::exchange(next_batch_, {});
  is_batch_due_ = false;
  const std::uint64_t count = added_count_;
  const MonotonicTime start_time = session_.get_loop().now();
  PageLease::Access access;
  FileWriter writer(session_, inode_id_, *page_lease_, access);
  const std::shared_ptr<TimeChanges> time_changes = batch.time_changes.lock();
  const pb::SetAttributes* changes = time_changes ? &time_changes->changes : nullptr;
  const Result<pb::Outcome> outcome = co_await writer.append_batch(
      batch.content.take_parts(), end_offset_ - batch.length, batch.modification_time, changes);
  if (outcome && time_changes &&
      (!changes->has_checked_uid() || changes->checked_uid() == outcome->attributes().uid()))
    time_changes->result = outcome->attributes();
  session_.write_budget.record_batch_duration(session_.get_loop().now() - start_time);
  session_.write_budget.release_bytes(batch.charged_bytes);
  finished_count_ = count;
  if (!outcome) discard_writes(outcome.error());
  batch_finished_.notify_all();
}

void WriteQueue::discard_writes(const Error& cause) {
  session_.write_budget.release_bytes(std::exchange(next_batch_, {}).charged_bytes);
  finished_count_ = added_count_;
  ++loss_count_;
  const bool keeps_code = is_space_error(cause.code) || cause.code == ErrorCode::kTimeout;
  last_loss_ = make_error(keeps_code ? cause.code : ErrorCode::kIo,
                          "buffered writes to inode {} were not saved: {}", inode_id_, cause.to_string());
  if (loss_handler_) loss_handler_(last_loss_);
}

Task<> drain_buffered_writes(Session& session, InodeId inode_id) {
  const auto entry = session.write_queues.find(inode_id);
  if (entry == session.write_queues.end()) co_return;
  const std::shared_ptr<WriteQueue> queue = entry->second.lock();
  co_await queue->drain_writes();
}

}  // namespace shoal
