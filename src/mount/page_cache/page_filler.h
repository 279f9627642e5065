// Answers the READs that fill the kernel's pages of one open file.
//
// The kernel pads a short reply with zeros, and returns them as data if its size is too great. So a READ that
// reaches the end of the file waits until KernelSize excludes that, or fails with EBUSY.
#pragma once

#include "client/locks/file_locks.h"
#include "mount/page_cache/cache_updater.h"
#include "mount/page_cache/hole_space_checker.h"
#include "mount/syncfs/sync_barrier.h"

namespace shoal {

class PageFiller {
 public:
  PageFiller(FileState& file, KernelSizeUpdater& sizes, GrowthGate& growth, CacheUpdater& updater)
      : file_(file), sizes_(sizes), growth_(growth), updater_(updater) {}

  // No page is filled while `locks` may have expired. They must outlive every fill.
  void set_locks(FileLocks& locks) { locks_ = &locks; }
  // Fails every later fill that a mapping could modify.
  void stop_writable_fills() { are_writable_fills_stopped_ = true; }
  // Fills pages that a mapping could modify only while `barrier` is armed.
  Task<Status> fill_pages(Request& request, OpenFile& file, SyncBarrier& barrier, std::uint64_t offset,
                          std::size_t length);

 private:
  struct Fill {
    Request& request;
    OpenFile& file;
    const SyncBarrier& barrier;
    PageRange pages;
    Duration removal_timeout;
    bool needs_lease = false;
    bool needs_shrink = false;
    // Since then, the caller of the pending extension has been seen only in uninterruptible sleep.
    std::optional<KernelSize::Sequence> writer_sleep_sequence = std::nullopt;
    // The attempt that sets it fails with kNoSpace. Later attempts skip the check.
    std::optional<pb::CheckHoleSpace> space_shortage = std::nullopt;
  };

  // Fails with kWouldBlock if it needs a page lease, and with kStaleDataEpoch if it should be repeated.
  Task<Status> try_fill_pages(Fill& fill);
  // Fails with kStaleDataEpoch if the read has delayed a removal of the pages after `fill.removal_timeout`.
  // The removal then skips them, and the timeout doubles.
  Task<Result<Bytes>> read_pages(Fill& fill);
  // Fails with kStaleDataEpoch unless the kernel's size allows the reply.
  Status send_content(Fill& fill, Bytes content);
  // True if the kernel's size cannot expose the part of the pages beyond the end of the file.
  bool may_pad_pages(Fill& fill);
  // Fails with kBusy if may_pad_pages stays false.
  Task<Status> wait_until_padding_is_safe(Fill& fill);
  // Fails if this mount has shared pages or locks with a holder whose stores to `pages` may have been lost
  // since. Call it after the read of each fill. The kernel repeats a failed read-ahead page by page.
  Status check_lost_stores(PageRange pages);

  FileState& file_;
  KernelSizeUpdater& sizes_;
  GrowthGate& growth_;
  CacheUpdater& updater_;
  HoleSpaceChecker hole_space_{file_.kernel, file_.lease->get_router(), file_.inode_id};
  FileLocks* locks_ = nullptr;
  bool are_writable_fills_stopped_ = false;
  // The earliest start of a lease or of locks under which a page was filled.
  Timestamp shared_since_ = UINT64_MAX;
};

}  // namespace shoal
