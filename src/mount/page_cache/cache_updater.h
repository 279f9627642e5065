// Applies a file's newest attributes to the kernel, in passes: each shrinks the size, removes the outdated
// pages, and then raises the size. It also takes the size back from the watchdog; see watchdog.h.
//
// No pass waits for a READ that is waiting. A READ, and a change that delays READs, wait only for a pass,
// never for wait_until_applied (journal/page-cache-deadlocks.md).
#pragma once

#include "mount/page_cache/growth_gate.h"

namespace shoal {

// What the caller of a request does with the size in its reply.
enum class SizeReplyUse : std::uint8_t {
  kUpdateInode,  // LOOKUP, SETATTR and LINK.
  kStat,         // It reports that size, or the kernel's if a truncation has begun meanwhile.
  kFileAccess,   // A GETATTR with a handle. Its caller goes on with the kernel's size.
};

class CacheUpdater {
 public:
  CacheUpdater(FileState& file, KernelSizeUpdater& sizes, PageRemover& remover, GrowthGate& growth)
      : file_(file), sizes_(sizes), remover_(remover), growth_(growth) {}

  // The next pass applies `attributes`.
  void record_attributes(const Attributes& attributes);
  // For a change by this mount, after it has removed the pages from the former size on.
  void record_written_end(std::uint64_t end);
  // For a truncation by this mount. Its reply sets the kernel's size.
  void record_truncation(const Attributes& attributes);
  void schedule_update();

  Task<> wait_until_applied();
  // See FileCache.
  [[nodiscard]] bool has_unapplied_attributes() const {
    return finished_count_ != scheduled_count_ || !file_.kernel_size->is_exact();
  }
  Task<bool> try_wait_until_applied();
  // Waits for a pass after the last schedule_update.
  Task<> wait_for_pass();
  // As wait_for_pass, for a truncation. It holds back the writeback for which the pass's removal may wait.
  Task<> wait_for_unblocked_pass();
  // Waits for the extensions that defer a shrink, if there are any, and then for a pass.
  Task<> wait_for_shrink();

  // Returns the attributes to send to `thread_id`, without suspending again. Fails with kBusy if the caller
  // could get a size that is too great.
  Task<Result<Attributes>> prepare_reply(pid_t thread_id, Attributes attributes, SizeReplyUse use);

  // True for an offset that the kernel has derived from kUnknownFileSize.
  [[nodiscard]] bool is_unknown_offset(std::uint64_t offset) const;
  // Call it before a reply that an append can directly follow: its caller holds the inode's lock, or opens
  // the file with O_APPEND.
  Task<> restore_size_for_appends();
  // Returns the size at the last expiry, if it has changed during that and an append may still use it.
  std::optional<std::uint64_t> find_outdated_size();
  // False if no append whose WRITE arrives now has taken its offset from an expired size.
  bool may_have_outdated_size() { return find_outdated_size() || file_.kernel_file.has_size_expired(); }
  void clear_outdated_size() { outdated_size_.reset(); }

 private:
  // Keep the result while waiting for a pass.
  [[nodiscard]] std::shared_ptr<void> register_waiter();
  [[nodiscard]] bool has_waiter() const { return waiter_registration_.use_count() > 1; }
  Task<> run_passes();
  // Returns false if it has deferred the growth of the size.
  Task<bool> run_pass();
  Task<> fetch_size();
  // Ends the expiry of the size, unless the watch cannot be renewed.
  Task<> restore_expired_size();
  // For the shrink of the watchdog's size. Returns null instead once a call needs the file.
  Task<Semaphore::Permit> acquire_background_permit();
  Task<> shrink_kernel_size();
  Task<> remove_outdated_pages(PageRanges pages);
  Task<Status> apply_attributes_for_reply(Attributes attributes, SizeReplyUse use);
  [[nodiscard]] Attributes make_reply_attributes(Attributes attributes) const;

  FileState& file_;
  KernelSizeUpdater& sizes_;
  PageRemover& remover_;
  GrowthGate& growth_;
  std::uint64_t written_end_ = 0;  // Of this mount's writes since fetch_size sent its request.
  std::uint64_t truncation_count_ = 0;
  std::optional<std::uint64_t> outdated_size_;
  bool is_restoring_size_ = false;  // The running pass has begun with an expired size.
  bool was_size_unknown_ = false;

  // The work of the next pass.
  bool has_outdated_pages_ = false;
  bool has_unleased_change_ = false;
  bool may_have_shrunk_ = false;

  std::uint64_t scheduled_count_ = 0;
  std::uint64_t attempted_count_ = 0;
  std::uint64_t finished_count_ = 0;
  bool is_removing_pages_ = false;
  std::shared_ptr<void> waiter_registration_ = std::make_shared<int>();
  Notifier background_wait_ended_{file_.loop};
  TaskScope passes_;
};

}  // namespace shoal
