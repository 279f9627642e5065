// The former values of inodes, entries and later chunks, and the blobs that only those refer to.
//
// A record stores the epoch of its last change. Its version for the epochs [that, end) has these records:
//   Table::k*Version      the record's key with this table, NUL, end -> the record
//   Table::kVersionIndex  project id, end, slot, the record's key -> VersionInfo
//   Table::kHistorySize   project id, slot -> the sum of VersionInfo.byte_count
// A blob keeps its key, and only gets an index record.
//
// Invariants: the versions of one key are disjoint, and a blob is either in a live chunk or in the index
// once.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

struct VersionName {
  InodeId project_id = 0;
  SnapshotEpoch end_epoch = 0;
  std::string_view key;  // Of the live record or the blob.
};

// Absent for a table without versions.
std::optional<Table> find_version_table(Table table);
// Absent for a table that holds no versions.
std::optional<Table> find_live_table(Table version_table);
// The prefix of all versions of `key`.
std::string make_version_prefix(std::string_view key);
std::string make_version_key(std::string_view key, SnapshotEpoch end_epoch);
// Returns the key of the live record.
std::string get_live_key(std::string_view version_key);
SnapshotEpoch parse_end_epoch(std::string_view version_key);

std::string make_index_key(const VersionName& name);
// The result refers to `index_key`.
VersionName parse_index_key(std::string_view index_key);

// Both ignore a failed read, after which the store saves no write.
void add_record_version(Store& store, const VersionName& name, SnapshotEpoch begin_epoch,
                        std::string_view value);
void add_blob_version(Store& store, const VersionName& name, SnapshotEpoch begin_epoch);

// Applies `correct` to the inode's versions from `epoch` on, and splits the one that has earlier epochs too.
// It ignores a failed read.
void correct_versions(Store& store, const RetentionTable& retentions, std::string_view inode_key,
                      SnapshotEpoch epoch, absl::FunctionRef<void(pb::Attributes&)> correct);

// Returns the size of the blob that an index record lists.
std::uint64_t get_listed_blob_size(std::string_view index_key, const pb::VersionInfo& info);

// Returns about how many bytes a change of this record would add to the history. Directories count as 0:
// their versions do not depend on the number of changes.
std::size_t estimate_version_size(const SetState& state, std::string_view key, std::string_view value);
// True if a snapshot would keep one of the chunk's blobs after its removal.
Result<bool> has_retained_blob(SetState& state, ChunkId chunk_id);
// The same without the undo window, whose history expires by itself.
Result<bool> has_blob_in_listed_snapshot(SetState& state, ChunkId chunk_id);
// Returns the project whose history keeps the chunk's blobs. Requires has_retained_blob.
Result<InodeId> get_history_project(SetState& state, ChunkId chunk_id);

// True if no epoch that the set permits is in the version with this index record.
bool is_expired_version(const SetState& state, std::string_view index_key, std::string_view value);
// Skips the keys of slots that the set no longer owns.
Status collect_history(SetState& state, const pb::CollectHistory& request);
Status update_retentions(SetState& state, const pb::UpdateRetentions& request);

Result<std::uint64_t> get_history_size(Store& store, InodeId project_id, const SlotSet& slots);

// Returns the project whose history has the record's versions.
inline InodeId get_record_project(const pb::Inode& inode) { return inode.attributes().project_id(); }
InodeId get_record_project(const auto& entry_or_chunk) { return entry_or_chunk.project_id(); }

}  // namespace shoal
