// The records that one request or command reads. It is computed without reading the Store. It decides which
// intents and leases block the request, and names the keys that can be fetched before the request runs.
//
// Invariant: the state machine reads no other key, except those of inodes that it creates or that entries of
// the read set name. It also reads the usage rows of the inodes that it writes. The storage engine also reads
// the keys of the blobs that the chunks of the read set name.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <vector>

#include "state/namespace/transaction_table.h"

namespace shoal {

// How a request uses one inode, and thus which of its leases conflict.
struct InodeAccess {
  InodeId inode_id = 0;
  bool uses_content = false;  // Including the size and the modification time.
  bool changes_attributes = false;
  bool changes_permissions = false;
  bool may_change_directory = false;  // The inode may be a directory, whose attributes have their own lease.
};

// The entries of a wide directory in the request's slots. Intents prepared by `timestamp` block the request.
struct EntryRangeLock {
  InodeId directory_id = 0;
  Timestamp timestamp = UINT64_MAX;
};

struct KeyRange {
  std::string begin;
  std::string end;  // Exclusive.
};

struct ReadSet {
  void add_inode(InodeId inode_id) { keys.push_back(make_inode_key(inode_id)); }
  void add_prefix(const std::string& prefix) { ranges.push_back({prefix, get_prefix_end(prefix)}); }
  void add_block_map(InodeId inode_id) { add_prefix(make_key(Table::kBlockRange, inode_id)); }
  // Adds the locks of `step`, and the records that checking and applying it read.
  void add_step(const pb::Step& step);
  // Adds the tables that SetState loads again when its slots change.
  void add_mirrored_tables();

  // Returns `keys` with those of `locks` and `inode_access`. A key may be repeated.
  [[nodiscard]] std::vector<std::string> list_keys() const;

  // Records that conflicting intents block. An exclusive lock on a directory's inode also conflicts with the
  // intents on its narrow entries.
  LockList locks;
  std::optional<EntryRangeLock> entry_range_lock;
  // The inode that conflicting leases block.
  std::optional<InodeAccess> inode_access;
  // Records that nothing blocks.
  absl::InlinedVector<std::string, 4> keys;
  // The bounds of scans, which may read only a small part of them.
  absl::InlinedVector<KeyRange, 1> ranges;
};

}  // namespace shoal
