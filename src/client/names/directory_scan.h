// Reads one snapshot of a directory from all of its sets in parallel, ahead of the caller.
// Each set's share has its own cursor, which stays valid across failover and migration. Replies are consumed
// in the order of the requests, so the order of an unchanged directory's entries does not depend on timing.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/runtime/async.h"
#include "client/types.h"
#include "routing/router.h"

namespace shoal {

// Fails with kCorruption if the columns of `page` differ in length.
Status append_entries(const pb::ListingPage& page, std::vector<DirectoryEntry>& entries);

class DirectoryScan {
 public:
  // Bounds the entries that have been requested and not yet returned.
  static constexpr std::uint32_t kMaxPrefetchedEntryCount = 32768;

  // Reads at the timestamp of `request`, which its listing has pinned, or without one at the versions of
  // `shares`.
  DirectoryScan(Router& router, const pb::ListWideDirectory& request,
                std::span<const pb::DirectoryShare> shares);

  [[nodiscard]] bool is_finished() const { return active_reads_.empty(); }
  // Returns the entries of the next request, which may be none. Requires !is_finished().
  // After an error, the next call repeats that request.
  Task<Result<std::vector<DirectoryEntry>>> read_entries();

 private:
  struct Read {
    SlotSet slots;
    pb::ListWideDirectory request;
  };
  struct Batch {
    std::vector<DirectoryEntry> entries;
    std::vector<Read> next_reads;
  };
  struct ActiveRead {
    Read read;
    std::optional<Future<Result<Batch>>> batch;  // Absent after an error.
  };

  void start_waiting_reads();
  void start_read(ActiveRead& active);
  Task<> complete_read(Read read, Promise<Result<Batch>> promise);
  Task<Result<Batch>> fetch_batch(const Read& read);

  Router& router_;
  std::deque<ActiveRead> active_reads_;
  std::deque<Read> waiting_reads_;
  std::uint32_t active_limit_sum_ = 0;
  TaskScope tasks_;
};

}  // namespace shoal
