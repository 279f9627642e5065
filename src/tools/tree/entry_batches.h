// Splits the entries of a walk into the batches whose inodes one request reads.
#pragma once

#include <span>

#include "base/runtime/semaphore.h"
#include "client/types.h"

namespace shoal::tree {

using EntryBatch = std::span<const DirectoryEntry>;

inline std::vector<InodeId> list_inode_ids(EntryBatch entries) {
  std::vector<InodeId> inode_ids(entries.size());
  std::ranges::transform(entries, inode_ids.begin(), &DirectoryEntry::inode_id);
  return inode_ids;
}

// One for each walk, whose concurrent batches it limits.
class BatchRunner {
 public:
  using BatchFunction = std::function<Task<Status>(EntryBatch)>;

  explicit BatchRunner(EventLoop& loop) : loop_(loop) {}

  // Returns the first error, once all batches have ended.
  Task<Status> run_batches(EntryBatch entries, BatchFunction function) {
    std::vector<Task<Status>> batches;
    for (std::size_t index = 0; index < entries.size(); index += kMaxBatchSize)
      batches.push_back(
          run_batch(entries.subspan(index, std::min(kMaxBatchSize, entries.size() - index)), function));
    for (const Status& status : co_await await_all(loop_, std::move(batches))) SHOAL_CO_TRY(status);
    co_return {};
  }

 private:
  // A leader works on one for a few milliseconds.
  static constexpr std::size_t kMaxBatchSize = 1024;
  static constexpr std::size_t kMaxConcurrentEntryCount = 64 * kMaxBatchSize;

  Task<Status> run_batch(EntryBatch entries, const BatchFunction& function) {
    const Semaphore::Permit permit = co_await permits_.acquire_permit(entries.size());
    co_return co_await function(entries);
  }

  EventLoop& loop_;
  Semaphore permits_{loop_, kMaxConcurrentEntryCount};
};

}  // namespace shoal::tree
