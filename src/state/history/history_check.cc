#include "state/history/history_check.h"

#include <algorithm>

#include "base/common/escape.h"
#include "state/history/versions.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

// Each takes a few lookups, which delay the set's other requests.
constexpr std::size_t kPageKeyCount = 256;

class HistoryChecker {
 public:
  HistoryChecker(SetState& state, pb::SetResponse& response) : state_(state), response_(response) {}

  Status check_record(const std::string& key, const std::string& value) {
    switch (get_table(key)) {
      case Table::kVersionIndex:
        return check_index_record(key);
      case Table::kInodeVersion:
        return check_version<pb::Inode>(key, value);
      case Table::kChunkVersion:
        return check_version<pb::Chunk>(key, value);
      default:
        return check_version<pb::Entry>(key, value);
    }
  }

 private:
  pb::HistoryFault& add_fault(std::string_view key, std::string_view problem) {
    pb::HistoryFault& fault = *response_.add_history_faults();
    fault.set_message(fmt::format("history record \"{}\" {}", escape_name(key), problem));
    return fault;
  }

  Status check_index_record(const std::string& key) {
    const VersionName name = parse_index_key(key);
    if (state_.retentions.find_retention(name.project_id) == nullptr)
      add_fault(key, "belongs to a project whose history the set does not collect");
    SHOAL_ASSIGN(
        const std::uint64_t size,
        get_integer_record(state_.store, make_key(Table::kHistorySize, name.project_id,
                                                  to_key_field(*find_record_slot(key, std::nullopt)))));
    if (size == 0) add_fault(key, "is missing from the size of its slot's history");
    // The check of the namespace counts a blob's references.
    if (is_blob_key(name.key)) return {};
    SHOAL_ASSIGN(const auto version, state_.store.find(make_version_key(name.key, name.end_epoch)));
    if (!version) add_fault(key, "lists a version that is missing");
    return {};
  }

  template <typename Record>
  Status check_version(const std::string& key, const std::string& value) {
    const auto record = parse_record<Record>(value);
    const std::string live_key = get_live_key(key);
    const VersionName name{get_record_project(record), parse_end_epoch(key), live_key};
    SHOAL_ASSIGN(const auto info, get_record<pb::VersionInfo>(state_.store, make_index_key(name)));
    if (!info || info->begin_epoch() != record.snapshot_epoch())
      add_fault(key, "has no matching index record");

    SHOAL_ASSIGN(std::optional<Record> successor, get_record<Record>(state_.store, live_key));
    SHOAL_TRY(state_.store.scan(key + '\0', get_prefix_end(make_version_prefix(live_key)),
                                [&](std::string_view /*key*/, std::string_view next_value) {
                                  successor = parse_record<Record>(next_value);
                                  return false;
                                }));
    if (record.snapshot_epoch() >= name.end_epoch ||
        (successor && successor->snapshot_epoch() < name.end_epoch))
      add_fault(key, "is empty or overlaps the next version");

    if constexpr (std::is_same_v<Record, pb::Inode>)
      return check_blobs(key, name, record.snapshot_epoch(), parse_inode_id(live_key), record.first_chunk());
    if constexpr (std::is_same_v<Record, pb::Chunk>)
      return check_blobs(key, name, record.snapshot_epoch(), parse_chunk_key(live_key).inode_id, record);
    return {};
  }

  // The blobs of a file are needed only up to its unlink, which the fault's reader checks at its first epoch.
  Status check_blobs(const std::string& key, const VersionName& name, SnapshotEpoch begin_epoch,
                     InodeId inode_id, const pb::Chunk& chunk) {
    if (!state_.retentions.needs_version(name.project_id, begin_epoch, name.end_epoch)) return {};
    const pb::Retention& retention = *state_.retentions.find_retention(name.project_id);
    const auto listed = std::ranges::lower_bound(retention.epochs(), begin_epoch);
    const SnapshotEpoch first_epoch = std::min(std::max(retention.horizon(), begin_epoch),
                                               listed == retention.epochs().end() ? UINT32_MAX : *listed);
    for (const pb::Extent& extent : chunk.extents()) {
      SHOAL_ASSIGN(const std::optional<std::string_view> location,
                   state_.store.find(make_blob_key(*find_record_slot(key, std::nullopt), extent.blob_id())));
      if (location && state_.store.get_blob_size(*location) >= extent.blob_offset() + extent.length())
        continue;
      pb::HistoryFault& fault = add_fault(
          key,
          fmt::format("of inode {} needs blob {}, which is missing or short", inode_id, extent.blob_id()));
      fault.set_inode_id(inode_id);
      fault.set_project_id(name.project_id);
      fault.set_epoch(first_epoch);
    }
    return {};
  }

  SetState& state_;
  pb::SetResponse& response_;
};

}  // namespace

Status check_history_page(SetState& state, const std::string& cursor, pb::SetResponse& response) {
  std::vector<std::pair<std::string, std::string>> records;
  std::size_t key_count = 0;
  const std::string end = get_prefix_end(make_key(Table::kVersionIndex));
  SHOAL_TRY(state.store.scan(std::clamp(cursor, make_key(Table::kChunkVersion), end), end,
                             [&](std::string_view key, std::string_view value) {
                               if (key_count++ == kPageKeyCount) {
                                 response.set_next_key(std::string(key));
                                 return false;
                               }
                               if (state.owns(*find_record_slot(key, value)))
                                 records.emplace_back(key, value);
                               return true;
                             }));
  HistoryChecker checker(state, response);
  for (const auto& [key, value] : records) SHOAL_TRY(checker.check_record(key, value));
  return {};
}

}  // namespace shoal
