// The keys and blobs of one generation, and the log entry that they reflect.
// The index is frozen only between entries, together with the applied position and the segment usage.
#pragma once

#include "proto/storage.pb.h"
#include "storage/blob/blob_catalog.h"
#include "storage/blob/read_pins.h"

namespace shoal::storage {

std::string encode_applied_position(const AppliedPosition& position);

class AppliedState {
 public:
  AppliedState(EngineContext& context, std::shared_ptr<Index> index, std::shared_ptr<SegmentFiles> files,
               UsageTable usage_table, AppliedPosition position);

  BufferedIndex& get_index() { return index_; }
  BlobCatalog& get_catalog() { return catalog_; }
  ReadPins& get_pins() { return pins_; }
  [[nodiscard]] const AppliedPosition& get_position() const { return position_; }
  [[nodiscard]] bool is_applying() const { return applying_term_.has_value(); }

  void begin_entry(Term term);
  void set_record(std::string record) { position_.record = std::move(record); }
  void finish_entry();
  // Call after many writes outside an entry.
  void limit_buffered_writes();

  // Returns the current state, for use on any thread. Acquire a pin to read its blobs.
  LayeredSnapshot create_snapshot();
  // Stores `point` atomically with the current state. get_index().flush() then makes both durable.
  void store_recovery_point(const pb::RecoveryPoint& point);

 private:
  void freeze();

  BufferedIndex index_;
  BlobCatalog catalog_;
  ReadPins pins_;
  AppliedPosition position_;
  LogIndex frozen_index_;
  std::optional<Term> applying_term_;
};

}  // namespace shoal::storage
