// What the parts of one storage engine share. It belongs to the event loop's thread.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <set>
#include <type_traits>

#include "base/runtime/async.h"
#include "storage/log/sync_latencies.h"
#include "storage/storage_engine.h"

namespace shoal::storage {

// The pause before a write that failed with kNoSpace is repeated.
constexpr Duration kNoSpaceRetryDelay = 100ms;

struct DiskCapacity {
  std::uint64_t total_bytes = 0;
  std::uint64_t segment_bytes = 0;  // The part that segments take or can take.
  // The part that an unfinished or replaced generation takes. It is available, since one of the two will go.
  std::uint64_t other_generation_bytes = 0;
  // The part of segment_bytes that is kept free for the flushes and compactions of the index.
  std::uint64_t index_headroom_bytes = 0;
  // The overwritten values that an overdue compaction of the index will drop. 0 if none is overdue.
  std::uint64_t index_garbage_bytes = 0;

  // Sets segment_bytes, and attributes the difference to the other generations.
  void divide_between_generations(std::uint64_t new_segment_bytes) {
    const std::uint64_t sum = std::min(segment_bytes + other_generation_bytes, total_bytes);
    segment_bytes = std::min(new_segment_bytes, total_bytes);
    other_generation_bytes = sum - std::min(sum, segment_bytes);
  }
};

struct EngineContext {
  EventLoop& loop;
  Disk& disk;
  IndexFactory& index_factory;
  const StorageOptions options;
  StorageCallbacks callbacks;
  StorageStatistics statistics;
  SyncLatencies sync_latencies;
  DiskCapacity capacity;
  // The garbage of all segments whose cleaning has started, and of those whose cleaning has ended.
  std::uint64_t started_cleaning_bytes = 0;
  std::uint64_t ended_cleaning_bytes = 0;
  StorageSpace space;       // As of the last tick, or the last step that freed space.
  bool has_failed = false;  // Once true, nothing more is written.
  // True from a start with data loss until the group has a leader. What looks like garbage may be the last
  // copy of the lost entries.
  bool keeps_garbage = false;
  // See StorageEngine::get_oldest_read_id. Shared with the completions, which may outlive the engine.
  std::shared_ptr<std::set<std::uint64_t>> pending_read_ids = std::make_shared<std::set<std::uint64_t>>();
  std::shared_ptr<std::set<std::uint64_t>> pending_job_ids = std::make_shared<std::set<std::uint64_t>>();
  std::uint64_t last_job_id = 0;

  void report_fatal_error(const Error& error) {
    if (std::exchange(has_failed, true)) return;
    loop.get_logger().error("storage engine stopped: {}", error.to_string());
    if (callbacks.on_fatal_error) callbacks.on_fatal_error(error);
  }

  // Runs `work` on `queue` and returns its result. `work` may outlive the engine, so it must own
  // everything that it uses except the disk and the index factory. It is destroyed off the event loop.
  // `is_long` exempts a job of kRead from StorageEngine::get_oldest_read_id.
  template <typename Work>
  Future<std::invoke_result_t<Work&>> run_on_disk(DiskQueue queue, Work work, bool is_long = false) {
    using Value = std::invoke_result_t<Work&>;
    const Promise<Value> promise(loop);
    auto value = std::make_shared<std::optional<Value>>();
    const std::uint64_t job_id = ++last_job_id;
    pending_job_ids->insert(job_id);
    if (queue == DiskQueue::kRead && !is_long) pending_read_ids->insert(job_id);
    disk.submit(
        queue, [value, work = std::move(work)]() mutable { value->emplace(Work(std::move(work))()); },
        [value, promise, job_id, job_ids = pending_job_ids, read_ids = pending_read_ids,
         registration = disk.register_job()] {
          job_ids->erase(job_id);
          read_ids->erase(job_id);
          promise.set_value(std::move(**value));
        });
    return promise.get_future();
  }
};

}  // namespace shoal::storage
