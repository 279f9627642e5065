#include "state/namespace/retention_table.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

// A loss turns this much of the undo window before it into listed epochs.
constexpr SnapshotEpoch kMaxListedWindowEpochCount = 24h / kSnapshotEpochLength;

}  // namespace

Status RetentionTable::load() {
  retentions_.clear();
  return scan_prefix(store_, make_key(Table::kRetention),
                     [this](std::string_view key, std::string_view value) {
                       retentions_.emplace(parse_inode_id(key), parse_record<pb::Retention>(value));
                       return true;
                     });
}

const pb::Retention* RetentionTable::find_retention(InodeId project_id) const {
  const auto position = retentions_.find(project_id);
  return position == retentions_.end() ? nullptr : &position->second;
}

bool RetentionTable::needs_version(InodeId project_id, SnapshotEpoch begin, SnapshotEpoch end) const {
  const pb::Retention* retention = find_retention(project_id);
  return retention != nullptr && retains_any_epoch(*retention, begin, end);
}

SnapshotEpoch RetentionTable::get_change_epoch() const {
  return get_snapshot_epoch(change_time_ == 0 ? counters_.clock()
                                              : std::min(change_time_, counters_.clock()));
}

pb::Retention RetentionTable::make_empty_retention(InodeId project_id) const {
  pb::Retention retention;
  retention.set_project_id(project_id);
  retention.set_horizon(get_snapshot_epoch(counters_.clock()));
  return retention;
}

void RetentionTable::save_retention(const pb::Retention& retention) {
  put_record(store_, make_key(Table::kRetention, retention.project_id()), retention);
}

void RetentionTable::start_history(InodeId project_id) {
  pb::Retention& retention =
      retentions_.try_emplace(project_id, make_empty_retention(project_id)).first->second;
  retention.set_started_at(counters_.clock());
  save_retention(retention);
}

void RetentionTable::stop_history(InodeId project_id) {
  retentions_.erase(project_id);
  store_.remove(make_key(Table::kRetention, project_id));
}

void RetentionTable::narrow_retention(const pb::Retention& limit) {
  const auto position = retentions_.find(limit.project_id());
  if (position != retentions_.end() && intersect_retention(position->second, limit))
    save_retention(position->second);
}

void RetentionTable::merge_handoff(const RetentionList& source_retentions, bool owns_slots) {
  absl::btree_map<InodeId, pb::Retention> merged;
  for (const auto& [project_id, retention] : retentions_)
    merged[project_id] = make_empty_retention(project_id);
  for (const pb::Retention& retention : source_retentions) merged[retention.project_id()] = retention;
  for (auto& [project_id, retention] : merged) {
    const pb::Retention* own = find_retention(project_id);
    if (own != nullptr && !is_enforced(SafetyRule::kMoveRetention)) {
      retention = *own;
    } else if (owns_slots) {
      intersect_retention(retention, own != nullptr ? *own : make_empty_retention(project_id));
    }
    retention.set_started_at(counters_.clock());
    save_retention(retention);
  }
  retentions_ = std::move(merged);
}

void RetentionTable::record_loss(Timestamp lost_after) {
  if (lost_after >= counters_.clock()) return;
  for (const auto& [project_id, retention] : retentions_) {
    pb::Retention limit = make_empty_retention(project_id);
    const SnapshotEpoch end = get_snapshot_epoch(lost_after);
    const SnapshotEpoch begin =
        std::max(retention.horizon(), end - std::min(end, kMaxListedWindowEpochCount));
    for (const SnapshotEpoch epoch : retention.epochs()) {
      if (epoch < std::min(begin, end)) limit.add_epochs(epoch);
    }
    for (SnapshotEpoch epoch = begin; epoch < end; ++epoch) limit.add_epochs(epoch);
    narrow_retention(limit);
  }
}

}  // namespace shoal
