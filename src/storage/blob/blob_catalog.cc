#include "storage/blob/blob_catalog.h"

#include "base/common/escape.h"
#include "base/common/safety_rule.h"
#include "proto/storage.pb.h"
#include "storage/index/index_keys.h"

namespace shoal::storage {

std::string encode_usage(const SegmentUsage& usage) {
  pb::SegmentUsageRecord record;
  record.set_allocated_bytes(usage.allocated_bytes);
  record.set_small_bytes(usage.small_bytes);
  record.set_bulk_bytes(usage.bulk_bytes);
  record.set_tolerated_garbage_bytes(usage.tolerated_garbage_bytes);
  record.set_has_dead_bulk(usage.has_dead_bulk);
  return record.SerializeAsString();
}

Result<UsageTable> load_usage_table(IndexReader& index, std::span<const SegmentId> existing_segment_ids) {
  UsageTable table;
  bool is_valid = true;
  SHOAL_TRY(index.scan(kUsageKeyPrefix, kUsageKeyEnd, [&](std::string_view key, std::string_view value) {
    pb::SegmentUsageRecord record;
    is_valid = record.ParseFromArray(value.data(), static_cast<int>(value.size()));
    table[read_big_endian<SegmentId>(key, kUsageKeyPrefix.size())] = {
        record.allocated_bytes(), record.small_bytes(), record.bulk_bytes(), record.tolerated_garbage_bytes(),
        record.has_dead_bulk()};
    return is_valid;
  }));
  if (!is_valid) return make_error(ErrorCode::kCorruption, "malformed segment usage record in the index");
  for (const SegmentId segment_id : existing_segment_ids) {
    if (table.contains(segment_id) || !is_enforced(SafetyRule::kVerifySegmentUsage)) continue;
    SHOAL_ASSIGN(const std::optional<std::string> record, index.get(make_usage_key(segment_id)));
    if (record)
      return make_error(ErrorCode::kCorruption, "a scan of the index omits the usage record of segment_id={}",
                        segment_id);
  }
  return table;
}

void UsageTotals::add_segment(const SegmentUsage& usage) {
  allocated_bytes += usage.allocated_bytes;
  live_bytes += usage.get_live_bytes();
  charged_bytes += usage.get_charged_bytes();
}

void UsageTotals::subtract_segment(const SegmentUsage& usage) {
  allocated_bytes -= usage.allocated_bytes;
  live_bytes -= usage.get_live_bytes();
  charged_bytes -= usage.get_charged_bytes();
}

BlobCatalog::BlobCatalog(BufferedIndex& index, UsageTable usage_table)
    : index_(index), usage_table_(std::move(usage_table)) {
  if (!usage_table_.empty()) next_pack_id_ = std::max(kFirstPackId, usage_table_.rbegin()->first + 1);
  for (const auto& [segment_id, usage] : usage_table_) other_totals_.add_segment(usage);
}

Result<BlobLocation> BlobCatalog::find_blob(std::string_view key) {
  SHOAL_ASSIGN(const std::optional<std::string_view> value, index_.find(key));
  if (!value) return ErrorCode::kNotFound;
  std::optional<BlobLocation> location = decode_location(*value);
  if (!location) {
    return index_.report_read_error(
        make_error(ErrorCode::kCorruption, "malformed blob location: key={}", escape_name(key)));
  }
  return *std::move(location);
}

void BlobCatalog::put_blob(std::string_view key, const BlobLocation& location) {
  if (const Result<BlobLocation> replaced = find_blob(key)) remove_extent(*replaced);
  add_extent(key, location);
}

void BlobCatalog::remove_blob(std::string_view key) {
  if (const Result<BlobLocation> location = find_blob(key)) {
    remove_extent(*location);
    index_.remove(key);
  }
}

bool BlobCatalog::move_blob(std::string_view key, SegmentPosition source, SegmentPosition destination) {
  Result<BlobLocation> location = find_blob(key);
  if (!location || location->position != source || location->is_inline()) return false;
  remove_extent(*location);
  location->position = destination;
  add_extent(key, *location);
  return true;
}

void BlobCatalog::add_extent(std::string_view key, const BlobLocation& location) {
  index_.put(key, encode_location(location));
  if (location.is_inline()) return;
  index_.put(make_extent_key(location.position), make_extent_value(location.size, key));
  modify_usage(location.position.segment_id).add_blob(location.size);
}

void BlobCatalog::remove_extent(const BlobLocation& location) {
  if (location.is_inline()) return;
  index_.remove(make_extent_key(location.position));
  modify_usage(location.position.segment_id).remove_blob(location.size);
}

UsageTotals BlobCatalog::get_totals() const {
  UsageTotals totals = other_totals_;
  if (modified_segment_id_) totals.add_segment(usage_table_.at(*modified_segment_id_));
  return totals;
}

SegmentUsage& BlobCatalog::modify_usage(SegmentId segment_id) {
  changed_segment_ids_.insert(segment_id);
  SegmentUsage& usage = usage_table_[segment_id];
  if (modified_segment_id_ != segment_id) {
    other_totals_ = get_totals();
    other_totals_.subtract_segment(usage);
    modified_segment_id_ = segment_id;
  }
  return usage;
}

void BlobCatalog::remove_segment(SegmentId segment_id) {
  modify_usage(segment_id);
  modified_segment_id_.reset();
  usage_table_.erase(segment_id);
}

void BlobCatalog::write_usage_records() {
  for (const SegmentId segment_id : changed_segment_ids_) {
    if (const auto usage = usage_table_.find(segment_id); usage != usage_table_.end()) {
      index_.put(make_usage_key(segment_id), encode_usage(usage->second));
    } else {
      index_.remove(make_usage_key(segment_id));
    }
  }
  changed_segment_ids_.clear();
}

}  // namespace shoal::storage
