// Answers the writeback of a mount that may soon be fenced. For the watchdog (journal/fenced-stores.md).
//
// A modified page stays valid until its WRITE is answered, so sendfile would read it after the fence. The
// mount still gets the WRITE, and saves it if its lease is valid. Until then it delays the requests that the
// kernel would have delayed; see FileState::wait_for_acknowledged_writeback.
//
// A direct read can change a page during its writeback. So the mount also gets the final content of the
// pages, as a second WRITE.
#pragma once

#include <map>
#include <set>

#include "mount/kernel/kernel_caller.h"
#include "mount/watchdog/shared_requests.h"
#include "mount/watchdog/watchdog.h"
#include "protocol/file_cache_rules.h"

namespace shoal {

// Since the expiry of the watch, which a mount renews for 2.4 s.
constexpr Duration kAcknowledgementDelay = kMaxMissedPageRenewalCount * kPageRenewalPeriod / 2;

class WritebackAcknowledger {
 public:
  // `mount_device` is the open device from which the mount reads.
  WritebackAcknowledger(KernelCaller& kernel, SharedRequests& requests, int mount_device)
      : kernel_(kernel), requests_(requests), mount_device_(mount_device) {}

  // For the next call of acknowledge_writeback.
  void add_entry(WatchdogEntry& entry) { entries_[entry.node_id] = &entry; }
  // Call it repeatedly, because a removal writes back one page at a time.
  void acknowledge_writeback(MonotonicTime now);

 private:
  void acknowledge_request(const PageRequest& request);

  KernelCaller& kernel_;
  SharedRequests& requests_;
  int mount_device_;
  std::map<std::uint64_t, WatchdogEntry*> entries_;  // By node id.
  std::set<std::uint64_t> acknowledged_ids_;         // Of the WRITEs that the mount has yet to answer.
  MonotonicTime search_time_;
  MonotonicTime acknowledgement_time_;
};

}  // namespace shoal
