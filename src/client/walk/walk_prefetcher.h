// Detects that a program looks up the entries of a listing one after the other, and fetches them in batches
// ahead of it (journal/directory-walks.md). A listing alone causes no request. A small directory whose
// entries are looked up quickly in any other order is fetched whole.
//
// Invariant: a prediction decides only what is requested. Every answer comes from a short lease.
#pragma once

#include <array>
#include <map>

#include "client/walk/batch_fetcher.h"
#include "client/walk/lookup_predictor.h"

namespace shoal {

class WalkPrefetcher {
 public:
  explicit WalkPrefetcher(Session& session) : batches(session), session_(session) {}

  void record_page(InodeId directory_id, std::span<const DirectoryEntry> page, bool is_first_page);
  // Call it before a lookup. The result is the argument for `batches.wait_for_batch`, if the lookup should
  // wait.
  std::optional<MonotonicTime> prepare_lookup(const Location& location);
  void record_lookup(const Location& location, InodeId inode_id);
  // For a lookup that a server has answered with an entry.
  void count_fetched_entry(const Location& location);

  BatchFetcher batches;

 private:
  struct Directory {
    LookupPredictor predictor;
    MonotonicTime last_use_time;
    bool is_truncated = false;  // Entries of its listing were dropped.
    // While it is truncated: the last lookup, and for each key the unplanned lookups since it last descended.
    DirectoryEntry last_entry;
    std::array<std::uint32_t, 3> ascending_counts{};
  };

  // The recent calls of count_fetched_entry for one version of a directory.
  struct FetchedEntries {
    Timestamp directory_version = 0;
    std::uint32_t count = 0;
    MonotonicTime last_time;
    MonotonicTime next_batch_time;
  };

  Directory* find_directory(InodeId directory_id);
  // Lists a truncated directory again, for a program that reads the whole listing before its first lookup.
  Task<> reload_listing(InodeId directory_id);
  void limit_directories();
  Task<> remove_idle_directories();

  Session& session_;
  std::map<InodeId, Directory> directories_;
  std::size_t added_entry_count_ = 0;                                    // Since the last limit_directories.
  GenerationCache<InodeId, std::shared_ptr<WalkProfile>> visitors_{64};  // Of recently looked up inodes.
  GenerationCache<InodeId, FetchedEntries> fetched_entries_{64};
  TaskScope reload_task_;
  TaskScope removal_task_;
};

}  // namespace shoal
