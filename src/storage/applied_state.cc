#include "storage/applied_state.h"

#include "storage/index/index_keys.h"

namespace shoal::storage {

std::string encode_applied_position(const AppliedPosition& position) {
  pb::AppliedRecord record;
  record.set_index(position.index);
  record.set_term(position.term);
  record.set_record(position.record);
  return record.SerializeAsString();
}

AppliedState::AppliedState(EngineContext& context, std::shared_ptr<Index> index,
                           std::shared_ptr<SegmentFiles> files, UsageTable usage_table,
                           AppliedPosition position)
    : index_(context, std::move(index), std::move(files)),
      catalog_(index_, std::move(usage_table)),
      position_(std::move(position)),
      frozen_index_(position_.index) {}

void AppliedState::begin_entry(Term term) {
  SHOAL_CHECK(!is_applying());
  applying_term_ = term;
}

void AppliedState::finish_entry() {
  SHOAL_CHECK(applying_term_.has_value());
  ++position_.index;
  position_.term = *applying_term_;
  applying_term_.reset();
  limit_buffered_writes();
}

void AppliedState::limit_buffered_writes() {
  if (index_.should_freeze()) freeze();
}

void AppliedState::freeze() {
  SHOAL_CHECK(!is_applying());
  catalog_.write_usage_records();
  if (std::exchange(frozen_index_, position_.index) != position_.index) {
    index_.put(kAppliedRecordKey, encode_applied_position(position_));
  }
  index_.freeze(position_.index);
}

LayeredSnapshot AppliedState::create_snapshot() {
  freeze();
  return index_.create_snapshot();
}

void AppliedState::store_recovery_point(const pb::RecoveryPoint& point) {
  index_.put(kRecoveryPointKey, point.SerializeAsString());
  freeze();
}

}  // namespace shoal::storage
