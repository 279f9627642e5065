// Removes the pages of a file whose watch has expired, although requests keep some locked. For the watchdog.
//
// An invalidation waits at the first locked page. Bisection removes the other pages, and leaves calls waiting
// for each locked one. Once one waits, it skips the pages of the unanswered READs, which are not valid.
#pragma once

#include <map>

#include "mount/kernel/kernel_caller.h"
#include "mount/watchdog/shared_requests.h"
#include "mount/watchdog/watchdog.h"
#include "protocol/page_ranges.h"

namespace shoal {

class ExpiredPageRemover {
 public:
  // `mount_device` is the open device from which the mount reads.
  ExpiredPageRemover(EventLoop& loop, KernelCaller& kernel, SharedRequests& requests, int mount_device)
      : loop_(loop), kernel_(kernel), requests_(requests), mount_device_(mount_device) {}

  // The watch expired at `expiry_time`, at least kPreparationDelay ago. The entry may have a later one.
  Task<> remove_unlocked_pages(const WatchdogEntry& entry, MonotonicTime expiry_time, std::uint64_t begin,
                               std::uint64_t end);
  // Removes the last page if it extends beyond the file's size. Waits for its writeback.
  Task<> remove_padded_page(const WatchdogEntry& entry, MonotonicTime expiry_time);

 private:
  // Returns false if the invalidation waits. It then continues.
  Task<bool> try_remove_pages(const WatchdogEntry& entry, MonotonicTime expiry_time, PageRange pages);
  [[nodiscard]] std::vector<KernelCaller::ByteRange> find_valid_ranges(const WatchdogEntry& entry,
                                                                       MonotonicTime expiry_time,
                                                                       PageRange pages) const;
  [[nodiscard]] bool is_list_current(MonotonicTime expiry_time) const;
  void update_locked_pages(const WatchdogEntry& entry);

  EventLoop& loop_;
  KernelCaller& kernel_;
  SharedRequests& requests_;
  int mount_device_;
  std::map<std::uint64_t, PageRanges> locked_pages_;  // By node id.
  MonotonicTime update_time_;
  std::size_t blocked_call_count_ = 0;  // Since update_time_.
};

}  // namespace shoal
