#include "state/projects/usage_table.h"

#include "base/common/safety_rule.h"
#include "protocol/slot_complement.h"
#include "state/namespace/records.h"

namespace shoal {

std::string make_usage_key(const pb::Attributes& attributes) {
  return make_key(Table::kProjectUsage, to_key_field(get_slot(attributes.inode_id())),
                  attributes.project_id(), attributes.uid(), attributes.gid());
}

UsageKeyParts parse_usage_key(std::string_view key) {
  constexpr std::size_t kProjectOffset = 1 + sizeof(std::uint16_t);
  constexpr std::size_t kUidOffset = kProjectOffset + sizeof(ProjectId);
  return {read_big_endian<std::uint16_t>(key, 1), read_big_endian<ProjectId>(key, kProjectOffset),
          read_big_endian<std::uint32_t>(key, kUidOffset),
          read_big_endian<std::uint32_t>(key, kUidOffset + sizeof(std::uint32_t))};
}

void UsageTable::clear_sums() {
  slots_ = {};
  for (auto& [project_id, sums] : sums_) sums = {};
}

Status UsageTable::select_slots(const SlotSet& slots) {
  const SlotSet previous_slots = std::exchange(slots_, slots);
  if (is_enforced(SafetyRule::kRecountMovedUsage))
    SHOAL_TRY(add_rows(previous_slots.intersect(get_complement(slots)), -1));
  return add_rows(slots.intersect(get_complement(previous_slots)), 1);
}

Status UsageTable::add_rows(const SlotSet& slots, int factor) {
  if (slots.empty()) return {};
  return scan_owned_records(
      store_, Table::kProjectUsage, slots, [&](std::string_view key, std::string_view value) {
        change_sums(parse_usage_key(key), parse_record<pb::ProjectUsage>(value), factor);
        return true;
      });
}

void UsageTable::record_inode_write(const pb::Attributes& attributes, bool is_removal) {
  if (attributes.project_id() == kNoProject) return;
  // After a failed read, the store saves no write.
  const auto previous = get_record<pb::Inode>(store_, make_inode_key(attributes.inode_id()));
  if (!previous) return;
  const std::string key = make_usage_key(attributes);
  pb::ProjectUsage difference = is_removal ? pb::ProjectUsage() : get_charged_usage(attributes);
  if (previous->has_value()) {
    const pb::Attributes& previous_attributes = (*previous)->attributes();
    const std::string previous_key = make_usage_key(previous_attributes);
    pb::ProjectUsage removal;
    add_usage(previous_key == key ? difference : removal, get_charged_usage(previous_attributes), -1);
    change_row(previous_key, removal);
  }
  change_row(key, difference);
}

const pb::ProjectUsage& UsageTable::get_total(ProjectId project_id) const {
  const auto sums = sums_.find(project_id);
  return sums == sums_.end() ? pb::ProjectUsage::default_instance() : sums->second.total;
}

void UsageTable::change_row(const std::string& key, const pb::ProjectUsage& difference) {
  if (is_zero(difference)) return;
  Result<pb::ProjectUsage> row = get_record_or_default<pb::ProjectUsage>(store_, key);
  if (!row) return;
  add_usage(*row, difference);
  if (is_zero(*row)) {
    store_.remove(key);
  } else {
    put_record(store_, key, *row);
  }
  if (const UsageKeyParts parts = parse_usage_key(key); slots_.contains(parts.slot))
    change_sums(parts, difference, 1);
}

void UsageTable::change_sums(const UsageKeyParts& key, const pb::ProjectUsage& usage, int factor) {
  Sums& sums = sums_[key.project_id];
  add_usage(sums.total, usage, factor);
  const auto owner = sums.by_owner.try_emplace({key.uid, key.gid}).first;
  add_usage(owner->second, usage, factor);
  if (is_zero(owner->second)) sums.by_owner.erase(owner);
  changed_ids.insert(key.project_id);
}

}  // namespace shoal
