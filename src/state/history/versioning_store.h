// A Store that keeps the history of inodes, entries and later chunks; see state/history/versions.h.
//
// While the set has a retention, each write of such a record stores its epoch, which never decreases. A write
// in a later epoch first copies the record to a version, if a snapshot can need that. A blob whose last
// extent is removed stays in the same case. Without a retention, every call is only passed on.
#pragma once

#include "state/namespace/retention_table.h"
#include "storage/forwarding_store.h"

namespace shoal {

class VersioningStore final : public ForwardingStore {
 public:
  // `retentions` may be constructed later.
  VersioningStore(Store& store, const RetentionTable& retentions)
      : ForwardingStore(store), retentions_(retentions) {}

  void put(std::string_view key, std::string_view value) override;
  // The removal of a blob takes effect with the next write of its chunk's record, or with finish_command.
  void remove(std::string_view key) override;
  void finish_command();
  // Changes only the access time of `inode`, which is the stored record. It makes no version, so that a full
  // set can admit it: the record keeps the former times that snapshots need.
  void set_access_time(pb::Inode& inode, std::int64_t access_time);

 private:
  // Keeps what snapshots need of the present record with `key`. Returns the epoch of its next value.
  SnapshotEpoch preserve_record(std::string_view key);
  template <typename Record>
  SnapshotEpoch preserve_record(std::string_view key, const std::string& value);
  void record_late_change(std::string_view key, const pb::Inode& next);
  void preserve_blobs(InodeId project_id, Slot slot, const pb::Chunk& chunk);

  const RetentionTable& retentions_;
  std::vector<std::string> dropped_blob_keys_;
};

}  // namespace shoal
