// Fails the page faults in one file's holes after which a full set would lose the stores. The kernel reports
// no store, so the READ of its page is the last request that the mount can refuse. See
// journal/space-page-faults.md.
#pragma once

#include <map>
#include <optional>

#include "mount/page_cache/kernel_file.h"
#include "routing/router.h"

namespace shoal {

class HoleSpaceChecker {
 public:
  HoleSpaceChecker(KernelCaller& kernel, Router& router, InodeId inode_id)
      : kernel_(kernel), router_(router), inode_id_(inode_id) {}

  // Returns a check that a set has refused for a block of zeros in `content`, which starts at `offset`.
  // `hole_size` is that of the whole file. It does not wait for space.
  Task<std::optional<pb::CheckHoleSpace>> find_shortage(std::uint64_t offset, Bytes content,
                                                        std::uint64_t hole_size);
  // Succeeds at once if the thread has no shared writable mapping of the file. Otherwise it waits for space
  // as a write does, so the caller must have pinned no page.
  Task<Status> admit_page_fault(pid_t thread_id, pb::CheckHoleSpace shortage);

 private:
  Task<Status> send_check(pb::CheckHoleSpace check);
  // False if the set does not answer, because a load from a hole does not need it.
  Task<bool> is_refused(pb::CheckHoleSpace check);
  Task<bool> may_store(pid_t thread_id);

  KernelCaller& kernel_;
  Router& router_;
  InodeId inode_id_;
  std::map<SetId, MonotonicTime> next_check_times_;
};

}  // namespace shoal
