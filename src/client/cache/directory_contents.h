// All entries of narrow directories, each at one version. Every change of an entry raises the version, so
// nothing here is ever invalidated: the caller shows with leased attributes that the version is current.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <string>
#include <vector>

#include "base/common/generation_cache.h"
#include "client/types.h"
#include "proto/set_service.pb.h"

namespace shoal {

class DirectoryContents {
 public:
  struct Target {
    InodeId inode_id = 0;
    std::uint32_t file_type = 0;
  };
  using Entries = absl::flat_hash_map<std::string, Target>;

  // Returns null unless the entries of that version are known. The pointer is valid until the next call.
  const Entries* find_entries(const pb::Attributes& directory);
  // In the order in which a server lists them.
  std::optional<std::vector<DirectoryEntry>> find_listing(const pb::Attributes& directory);
  void add_listing(InodeId directory_id, Timestamp version, std::span<const DirectoryEntry> entries);
  // Applies the steps that have changed `grant.directory()`, if its previous version is known.
  void apply_change(const pb::Execute& change, const pb::ShortLeaseGrant& grant);

  // Counts a lookup that a server has answered with kNotFound. Returns true once a listing is cheaper than
  // further ones.
  bool count_missing_name(const pb::Attributes& directory, MonotonicTime now);

 private:
  struct Directory {
    Timestamp version = 0;
    Entries entries;
  };

  struct RecentMisses {
    std::uint32_t count = 0;
    MonotonicTime last_time;
  };

  absl::flat_hash_map<InodeId, Directory> directories_;
  std::size_t added_count_ = 0;  // Of directories and entries, since `directories_` was last cleared.
  GenerationCache<InodeId, RecentMisses> misses_{256};
};

}  // namespace shoal
