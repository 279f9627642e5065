#include "state/history/versions.h"

#include <algorithm>

#include "state/namespace/file_data.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

struct VersionedTable {
  Table live;
  Table versions;
};
constexpr std::array kVersionedTables{VersionedTable{Table::kInode, Table::kInodeVersion},
                                      VersionedTable{Table::kNarrowEntry, Table::kNarrowEntryVersion},
                                      VersionedTable{Table::kWideEntry, Table::kWideEntryVersion},
                                      VersionedTable{Table::kChunk, Table::kChunkVersion}};

constexpr std::size_t kIndexEpochOffset = 1 + sizeof(InodeId);
constexpr std::size_t kIndexPrefixSize = kIndexEpochOffset + sizeof(SnapshotEpoch) + sizeof(std::uint16_t);

std::uint16_t get_slot_field(const VersionName& name) {
  return to_key_field(*find_record_slot(name.key, std::nullopt));
}

void change_history_size(Store& store, const VersionName& name, std::int64_t difference) {
  const std::string key = make_key(Table::kHistorySize, name.project_id, get_slot_field(name));
  const Result<std::uint64_t> size = get_integer_record(store, key);
  if (!size) return;
  if (const std::uint64_t next_size = *size + difference; next_size != 0) {
    store.put(key, encode_integer(next_size));
  } else {
    store.remove(key);
  }
}

void index_version(Store& store, const VersionName& name, SnapshotEpoch begin_epoch,
                   std::uint64_t byte_count) {
  const std::string index_key = make_index_key(name);
  pb::VersionInfo info;
  info.set_begin_epoch(begin_epoch);
  info.set_byte_count(index_key.size() + name.key.size() + byte_count);
  put_record(store, index_key, info);
  change_history_size(store, name, static_cast<std::int64_t>(info.byte_count()));
}

void remove_version(Store& store, const VersionName& name, const pb::VersionInfo& info) {
  store.remove(is_blob_key(name.key) ? std::string(name.key) : make_version_key(name.key, name.end_epoch));
  store.remove(make_index_key(name));
  change_history_size(store, name, -static_cast<std::int64_t>(info.byte_count()));
}

template <typename Record>
bool needs_next_version(const SetState& state, const Record& record, SnapshotEpoch begin_epoch) {
  return state.retentions.needs_version(get_record_project(record), begin_epoch,
                                        state.retentions.get_change_epoch());
}

template <typename Record>
bool has_retained_extent(const SetState& state, const Record& record, const pb::Chunk& chunk) {
  return std::ranges::any_of(chunk.extents(), [&](const pb::Extent& extent) {
    return needs_next_version(state, record, extent.snapshot_epoch());
  });
}

template <typename Record>
bool has_listed_extent(const SetState& state, const Record& record, const pb::Chunk& chunk) {
  const pb::Retention* retention = state.retentions.find_retention(get_record_project(record));
  return retention != nullptr && !retention->epochs().empty() &&
         std::ranges::any_of(chunk.extents(), [&](const pb::Extent& extent) {
           return extent.snapshot_epoch() <= *retention->epochs().rbegin();
         });
}

// Calls `visitor` with the state, the record that has the chunk, and the chunk. Returns Value() if the set
// keeps no history.
template <typename Value>
Result<Value> visit_chunk(SetState& state, ChunkId chunk_id, const auto& visitor) {
  if (state.retentions.empty()) return Value();
  const std::string key = make_extent_list_key(chunk_id);
  if (chunk_id.second == 0) {
    SHOAL_ASSIGN(const auto inode, get_record_or_default<pb::Inode>(state.store, key));
    return visitor(state, inode, inode.first_chunk());
  }
  SHOAL_ASSIGN(const auto chunk, get_record_or_default<pb::Chunk>(state.store, key));
  return visitor(state, chunk, chunk);
}

}  // namespace

std::optional<Table> find_version_table(Table table) {
  const auto* found = std::ranges::find(kVersionedTables, table, &VersionedTable::live);
  return found == kVersionedTables.end() ? std::nullopt : std::optional(found->versions);
}

std::optional<Table> find_live_table(Table version_table) {
  const auto* found = std::ranges::find(kVersionedTables, version_table, &VersionedTable::versions);
  return found == kVersionedTables.end() ? std::nullopt : std::optional(found->live);
}

std::string make_version_prefix(std::string_view key) {
  return make_key(*find_version_table(get_table(key))).append(key.substr(1)) + '\0';
}

std::string make_version_key(std::string_view key, SnapshotEpoch end_epoch) {
  std::string version_key = make_version_prefix(key);
  append_big_endian(version_key, end_epoch);
  return version_key;
}

std::string get_live_key(std::string_view version_key) {
  return make_key(*find_live_table(get_table(version_key)))
      .append(version_key.substr(1, version_key.size() - 2 - sizeof(SnapshotEpoch)));
}

SnapshotEpoch parse_end_epoch(std::string_view version_key) {
  return read_big_endian<SnapshotEpoch>(version_key, version_key.size() - sizeof(SnapshotEpoch));
}

std::string make_index_key(const VersionName& name) {
  return make_key(Table::kVersionIndex, name.project_id, name.end_epoch, get_slot_field(name))
      .append(name.key);
}

VersionName parse_index_key(std::string_view index_key) {
  return {read_big_endian<InodeId>(index_key, 1),
          read_big_endian<SnapshotEpoch>(index_key, kIndexEpochOffset), index_key.substr(kIndexPrefixSize)};
}

void add_record_version(Store& store, const VersionName& name, SnapshotEpoch begin_epoch,
                        std::string_view value) {
  store.put(make_version_key(name.key, name.end_epoch), value);
  index_version(store, name, begin_epoch, value.size());
}

void add_blob_version(Store& store, const VersionName& name, SnapshotEpoch begin_epoch) {
  const Result<std::optional<std::string_view>> location = store.find(name.key);
  if (location && location->has_value())
    index_version(store, name, begin_epoch, store.get_blob_size(**location));
}

void correct_versions(Store& store, const RetentionTable& retentions, std::string_view inode_key,
                      SnapshotEpoch epoch, absl::FunctionRef<void(pb::Attributes&)> correct) {
  std::vector<std::pair<SnapshotEpoch, pb::Inode>> versions;
  const auto add_version = [&](std::string_view key, std::string_view value) {
    versions.emplace_back(parse_end_epoch(key), parse_record<pb::Inode>(value));
    return true;
  };
  if (!store.scan(make_version_key(inode_key, epoch + 1), get_prefix_end(make_version_prefix(inode_key)),
                  add_version))
    return;
  for (auto& [end_epoch, inode] : versions) {
    const InodeId project_id = get_record_project(inode);
    const auto add_if_needed = [&](SnapshotEpoch end) {
      if (retentions.needs_version(project_id, inode.snapshot_epoch(), end))
        add_record_version(store, {project_id, end, inode_key}, inode.snapshot_epoch(),
                           inode.SerializeAsString());
    };
    const VersionName name{project_id, end_epoch, inode_key};
    const Result<pb::VersionInfo> info = get_record_or_default<pb::VersionInfo>(store, make_index_key(name));
    if (!info) return;
    remove_version(store, name, *info);
    add_if_needed(epoch);
    inode.set_snapshot_epoch(std::max(epoch, inode.snapshot_epoch()));
    correct(*inode.mutable_attributes());
    add_if_needed(end_epoch);
  }
}

std::uint64_t get_listed_blob_size(std::string_view index_key, const pb::VersionInfo& info) {
  return info.byte_count() - index_key.size() - parse_index_key(index_key).key.size();
}

std::size_t estimate_version_size(const SetState& state, std::string_view key, std::string_view value) {
  const auto is_needed = [&](const auto& record) {
    return needs_next_version(state, record, record.snapshot_epoch());
  };
  bool has_version = false;
  if (get_table(key) == Table::kInode) {
    const auto inode = parse_record<pb::Inode>(value);
    has_version = !inode.attributes().has_directory() && is_needed(inode);
  } else if (get_table(key) == Table::kChunk) {
    has_version = is_needed(parse_record<pb::Chunk>(value));
  } else if (find_version_table(get_table(key))) {
    has_version = is_needed(parse_record<pb::Entry>(value));
  }
  // An index record for the version, and one for a blob.
  return has_version ? 2 * (kIndexPrefixSize + key.size()) + key.size() + value.size() : 0;
}

Result<bool> has_retained_blob(SetState& state, ChunkId chunk_id) {
  return visit_chunk<bool>(state, chunk_id,
                           [](const auto&... arguments) { return has_retained_extent(arguments...); });
}

Result<bool> has_blob_in_listed_snapshot(SetState& state, ChunkId chunk_id) {
  return visit_chunk<bool>(state, chunk_id,
                           [](const auto&... arguments) { return has_listed_extent(arguments...); });
}

Result<InodeId> get_history_project(SetState& state, ChunkId chunk_id) {
  return visit_chunk<InodeId>(state, chunk_id,
                              [](const SetState& /*state*/, const auto& record, const pb::Chunk& /*chunk*/) {
                                return get_record_project(record);
                              });
}

bool is_expired_version(const SetState& state, std::string_view index_key, std::string_view value) {
  const VersionName name = parse_index_key(index_key);
  return !state.retentions.needs_version(name.project_id, parse_record<pb::VersionInfo>(value).begin_epoch(),
                                         name.end_epoch);
}

Status collect_history(SetState& state, const pb::CollectHistory& request) {
  for (const std::string& index_key : request.index_keys()) {
    if (!state.owns(*find_record_slot(index_key, std::nullopt))) continue;
    SHOAL_ASSIGN(const std::optional<std::string> value, state.store.get(index_key));
    if (!value || !is_expired_version(state, index_key, *value)) continue;
    remove_version(state.store, parse_index_key(index_key), parse_record<pb::VersionInfo>(*value));
  }
  return {};
}

Status update_retentions(SetState& state, const pb::UpdateRetentions& request) {
  for (const pb::Retention& limit : request.retentions()) {
    state.retentions.narrow_retention(limit);
    const pb::Retention* retention = state.retentions.find_retention(limit.project_id());
    // A start after the request may belong to a new catalog.
    if (!limit.has_no_catalog() || retention == nullptr || retention->started_at() > request.requested_at())
      continue;
    // The history of slots that are being handed off or imported needs its retention too.
    const SlotSet& slots = state.command_version >= 4 ? kAllSlots : state.get_owned_slots();
    SHOAL_ASSIGN(const std::uint64_t size, get_history_size(state.store, limit.project_id(), slots));
    if (size == 0) state.retentions.stop_history(limit.project_id());
  }
  return {};
}

Result<std::uint64_t> get_history_size(Store& store, InodeId project_id, const SlotSet& slots) {
  std::uint64_t size = 0;
  SHOAL_TRY(scan_prefix(store, make_key(Table::kHistorySize, project_id),
                        [&](std::string_view key, std::string_view value) {
                          if (slots.contains(*find_record_slot(key, value)))
                            size += read_big_endian<std::uint64_t>(value, 0);
                          return true;
                        }));
  return size;
}

}  // namespace shoal
