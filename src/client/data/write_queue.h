// A session's buffered writes to one file, shared by its handles (journal/write-behind.md).
//
// Invariants:
// - It holds one contiguous range at the end of the file, which it has accepted under the write lease.
// - One batch is in flight. It is an atomic append of whole writes, so the file always has a prefix of them.
// - The failure of a batch discards every later write.
// - While it holds a write, the session starts neither a page lease nor another change of the file.
#pragma once

#include "client/cache/page_lease.h"
#include "client/data/chunked_content.h"

namespace shoal {

class WriteQueue : public std::enable_shared_from_this<WriteQueue> {
 public:
  // No write is buffered while it exists.
  using Exclusion = std::shared_ptr<void>;

  static std::shared_ptr<WriteQueue> get_instance(Session& session, InodeId inode_id);
  WriteQueue(Session& session, InodeId inode_id);
  WriteQueue(const WriteQueue&) = delete;
  WriteQueue& operator=(const WriteQueue&) = delete;
  ~WriteQueue();

  // Returns the only offset at which a write can now be buffered.
  [[nodiscard]] std::optional<std::uint64_t> find_end_offset() const;
  // As OpenFile::try_buffer_write. It returns no value after a loss during the call.
  Task<std::optional<std::uint64_t>> try_add_write(std::optional<std::uint64_t> offset, Bytes content);
  [[nodiscard]] bool has_writes() const { return finished_count_ != added_count_; }
  // Returns once the earlier writes are saved or lost.
  Task<> drain_writes();
  // Also drains.
  Task<Exclusion> exclude_writes();
  // Saves the buffered writes and then `changes` in one commit, and returns the resulting attributes. Returns
  // no value if the caller must send `changes` itself.
  Task<std::optional<pb::Attributes>> try_save_with_changes(pb::SetAttributes changes);

  [[nodiscard]] std::uint64_t get_loss_count() const { return loss_count_; }
  // Fails if writes were lost since get_loss_count returned `loss_count`.
  [[nodiscard]] Status check_losses(std::uint64_t loss_count) const {
    return loss_count == loss_count_ ? Status() : last_loss_;
  }
  void set_loss_handler(std::function<void(const Status&)> handler) { loss_handler_ = std::move(handler); }

 private:
  struct TimeChanges {
    pb::SetAttributes changes;
    std::optional<pb::Attributes> result;
  };

  struct Batch {
    ChunkMerger content;
    std::uint64_t length = 0;
    std::size_t charged_bytes = 0;
    std::int64_t modification_time = 0;       // Of the last write.
    std::weak_ptr<TimeChanges> time_changes;  // Their owner holds an Exclusion, so they follow every write.
  };

  static Task<> send_batches(std::shared_ptr<WriteQueue> self, PageLease::Pin unleased_access);
  Task<> send_batch();
  void discard_writes(const Error& cause);

  Session& session_;
  InodeId inode_id_;
  std::shared_ptr<PageLease> page_lease_;
  Batch next_batch_;
  bool is_batch_due_ = false;
  std::uint64_t end_offset_ = 0;  // Valid while has_writes.
  std::uint64_t added_count_ = 0;
  std::uint64_t finished_count_ = 0;
  std::size_t exclusion_count_ = 0;
  std::uint64_t loss_count_ = 0;
  Status last_loss_;
  std::function<void(const Status&)> loss_handler_;
  Notifier batch_due_;
  Notifier batch_finished_;
};

// As WriteQueue::drain_writes, for an inode that may have no queue.
Task<> drain_buffered_writes(Session& session, InodeId inode_id);

}  // namespace shoal
