// Keeps the content of a direct READ whose buffer is in a shared mapping of this mount.
//
// The kernel pins those pages without locking them, so an invalidation can remove one before the reply is
// copied to it. The mount therefore first stores the content through the caller's mapping.
//
// Most READs need no check. A pinned page is modified, so the kernel writes it back before it removes it.
// Content is lost only if that writeback has taken the page's bytes between the pin and the reply.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <memory>

#include "base/common/bytes.h"
#include "base/common/generation_cache.h"
#include "base/runtime/async.h"
#include "mount/kernel/kernel_caller.h"
#include "protocol/placement.h"

namespace shoal {

struct DirectRead {
  pid_t thread_id = 0;
  InodeId inode_id = 0;
  std::uint64_t offset = 0;
  Bytes content;
};

class ReadBufferWriter {
 public:
  using Registration = std::shared_ptr<void>;

  ReadBufferWriter(EventLoop& loop, KernelCaller& kernel) : loop_(loop), kernel_(kernel), finished_(loop) {}

  // Keep the result while a shared mapping may have modified pages of a file.
  [[nodiscard]] Registration register_mapped_file() const { return registration_; }
  [[nodiscard]] bool has_mapped_files() const { return registration_.use_count() > 1; }
  void record_writeback() { ++writeback_count_; }

  // Write the reply afterwards, before another request is read. Fails with kBusy if the buffer keeps
  // changing.
  Task<Status> store_if_mapped(DirectRead read);

 private:
  struct ThreadState {
    // The thread's next synchronous read pins its pages after this many writebacks.
    std::uint64_t writeback_count = 0;
    bool reads_asynchronously = false;
  };

  Task<> wait_for_store(pid_t thread_id);

  EventLoop& loop_;
  KernelCaller& kernel_;
  Registration registration_ = std::make_shared<int>();
  std::uint64_t writeback_count_ = 0;
  GenerationCache<pid_t, ThreadState> threads_{4096};
  // No direct READ of these threads is answered, because the call could then end before the store.
  absl::flat_hash_set<pid_t> storing_thread_ids_;
  Notifier finished_;
};

}  // namespace shoal
