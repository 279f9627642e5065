#include "state/history/versioning_store.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "state/history/versions.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

static_assert(int{pb::Entry::kSnapshotEpochFieldNumber} == pb::Inode::kSnapshotEpochFieldNumber &&
              int{pb::Entry::kSnapshotEpochFieldNumber} == pb::Chunk::kSnapshotEpochFieldNumber);

// No reader of a snapshot needs the epoch record of a slot's chunks.
bool has_versions(std::string_view key) {
  return find_version_table(get_table(key)) &&
         (get_table(key) != Table::kChunk || parse_chunk_key(key).index != 0);
}

}  // namespace

void VersioningStore::put(std::string_view key, std::string_view value) {
  if (retentions_.empty() || !has_versions(key)) return store_.put(key, value);
  // The last occurrence of a field wins, so the record need not be parsed.
  pb::Entry stamp;
  stamp.set_snapshot_epoch(preserve_record(key));
  if (get_table(key) == Table::kInode && stamp.snapshot_epoch() > retentions_.get_change_epoch())
    record_late_change(key, parse_record<pb::Inode>(value));
  std::string stamped_value(value);
  stamp.AppendToString(&stamped_value);
  store_.put(key, stamped_value);
}

void VersioningStore::set_access_time(pb::Inode& inode, std::int64_t access_time) {
  google::protobuf::RepeatedPtrField<pb::FormerAccessTime> former_times;
  former_times.Swap(inode.mutable_former_access_times());
  pb::FormerAccessTime& last_time = *former_times.Add();
  last_time.set_end_epoch(retentions_.get_change_epoch());
  last_time.set_access_time(inode.attributes().access_time());
  SnapshotEpoch begin_epoch = inode.snapshot_epoch();
  for (const pb::FormerAccessTime& time : former_times) {
    if (time.end_epoch() <= begin_epoch) continue;
    if (retentions_.needs_version(get_record_project(inode), begin_epoch, time.end_epoch()))
      *inode.add_former_access_times() = time;
    begin_epoch = time.end_epoch();
  }
  inode.mutable_attributes()->set_access_time(access_time);
  put_record(store_, make_inode_key(inode.attributes().inode_id()), inode);
}

// A write to a file does not wait for the intent of a link or an unlink, whose commit may precede it by
// epochs.
void VersioningStore::record_late_change(std::string_view key, const pb::Inode& next) {
  const Result<pb::Inode> previous = get_record_or_default<pb::Inode>(store_, key);
  if (!previous) return;
  const std::uint32_t difference = next.attributes().link_count() - previous->attributes().link_count();
  if (difference == 0) return;
  correct_versions(store_, retentions_, key, retentions_.get_change_epoch(), [&](pb::Attributes& attributes) {
    attributes.set_link_count(attributes.link_count() + difference);
  });
}

void VersioningStore::remove(std::string_view key) {
  if (retentions_.empty()) return store_.remove(key);
  if (is_blob_key(key)) {
    dropped_blob_keys_.emplace_back(key);
    return;
  }
  if (has_versions(key)) preserve_record(key);
  store_.remove(key);
}

void VersioningStore::finish_command() {
  for (const std::string& key : dropped_blob_keys_) store_.remove(key);
  dropped_blob_keys_.clear();
}

SnapshotEpoch VersioningStore::preserve_record(std::string_view key) {
  // After a failed read, the store saves no write.
  const Result<std::optional<std::string>> value = store_.get(key);
  if (!value || !value->has_value()) return retentions_.get_change_epoch();
  if (get_table(key) == Table::kInode) return preserve_record<pb::Inode>(key, **value);
  if (get_table(key) == Table::kChunk) return preserve_record<pb::Chunk>(key, **value);
  return preserve_record<pb::Entry>(key, **value);
}

template <typename Record>
SnapshotEpoch VersioningStore::preserve_record(std::string_view key, const std::string& value) {
  const auto record = parse_record<Record>(value);
  const InodeId project_id = get_record_project(record);
  const SnapshotEpoch epoch = retentions_.get_change_epoch();
  if (retentions_.needs_version(project_id, record.snapshot_epoch(), epoch))
    add_record_version(store_, {project_id, epoch, key}, record.snapshot_epoch(), value);
  if constexpr (std::is_same_v<Record, pb::Inode>)
    preserve_blobs(project_id, *find_record_slot(key, value), record.first_chunk());
  if constexpr (std::is_same_v<Record, pb::Chunk>)
    preserve_blobs(project_id, *find_record_slot(key, value), record);
  return std::max(epoch, record.snapshot_epoch());
}

void VersioningStore::preserve_blobs(InodeId project_id, Slot slot, const pb::Chunk& chunk) {
  const SnapshotEpoch epoch = retentions_.get_change_epoch();
  for (const pb::Extent& extent : chunk.extents()) {
    if (dropped_blob_keys_.empty()) return;
    const std::string blob_key = make_blob_key(slot, extent.blob_id());
    if (std::erase(dropped_blob_keys_, blob_key) == 0) continue;
    if (retentions_.needs_version(project_id, extent.snapshot_epoch(), epoch) &&
        is_enforced(SafetyRule::kKeepSnapshotBlobs)) {
      add_blob_version(store_, {project_id, epoch, blob_key}, extent.snapshot_epoch());
    } else {
      store_.remove(blob_key);
    }
  }
}

}  // namespace shoal
