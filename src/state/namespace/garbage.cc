#include "state/namespace/garbage.h"

#include "state/namespace/block_map.h"
#include "state/namespace/file_data.h"
#include "state/namespace/inodes.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

Status collect_orphan(SetState& state, const std::string& key) {
  if (state.command_version >= 4) {
    // A recovery may have undone this unlink, and a later one has its own record and time.
    SHOAL_ASSIGN(const std::optional<std::string_view> record, state.store.find(key));
    if (!record) return {};
  }
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state, parse_inode_id(key)));
  if (inode && inode->attributes().link_count() == 0) {
    // A snapshot between the unlink and now has no name for the file, and must not keep its content.
    const auto unlinked_at = read_big_endian<Timestamp>(key, 1);
    const RetentionTable::Backdating backdating(state.retentions, unlinked_at);
    if (inode->attributes().has_stripes() && !state.retentions.empty())
      inode->mutable_attributes()->mutable_stripes()->set_unlinked_at(unlinked_at);
    SHOAL_TRY(remove_file(state, *std::move(inode)));
  }
  state.store.remove(key);
  return {};
}

Status collect_record(SetState& state, const std::string& key) {
  const Timestamp retry_floor = state.get_counters().retry_floor();
  switch (get_table(key)) {
    case Table::kOrphan:
      return collect_orphan(state, key);
    case Table::kDecision: {
      const DecisionId id = DecisionId::parse_key(key);
      const pb::Decision* decision = state.transactions.find_decision(id);
      if (decision != nullptr && (decision->committed() || decision->timestamp() < retry_floor)) {
        state.transactions.remove_decision(id);
      }
      return {};
    }
    case Table::kRetry: {
      SHOAL_ASSIGN(const std::optional<pb::RetryRecord> record,
                   get_record<pb::RetryRecord>(state.store, key));
      if (record && record->recorded_at() < retry_floor) state.store.remove(key);
      return {};
    }
    case Table::kRemovedEntry:
    case Table::kRemovedNarrowEntry:
      if (is_unpinned(state, key)) state.store.remove(key);
      return {};
    case Table::kTruncated: {
      SHOAL_ASSIGN(const bool is_complete, remove_block_ranges(state, parse_inode_id(key)));
      if (is_complete) state.store.remove(key);
      return {};
    }
    case Table::kListingPin:
      state.pins.remove(
          {read_big_endian<InodeId>(key, 1), read_big_endian<std::uint64_t>(key, 1 + sizeof(InodeId))});
      return {};
    default:
      SHOAL_CHECK(false, "table {} has no garbage", key.front());
  }
  return {};
}

}  // namespace

bool is_unpinned(const SetState& state, std::string_view key) {
  return parse_removal_time(key) <=
         state.pins.find_oldest(parse_entry_key(key).directory_id).value_or(UINT64_MAX);
}

Status collect_garbage(SetState& state, const pb::CollectGarbage& request) {
  pb::SetCounters counters;
  counters.set_retry_floor(request.retry_floor());
  state.raise_counters(counters);
  for (const std::string& key : request.keys()) {
    const std::optional<Slot> slot = find_record_slot(key, std::nullopt);
    if (!slot || state.owns(*slot)) SHOAL_TRY(collect_record(state, key));
  }
  return {};
}

}  // namespace shoal
