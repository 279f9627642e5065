#include "state/migration/export_batch.h"

#include "state/migration/slot_scan.h"
#include "state/namespace/records.h"
#include "state/namespace/revival_records.h"

namespace shoal {
namespace {

// A batch is one log entry at the destination; these bounds limit how long it delays other commits.
constexpr int kMaxBatchRecordCount = 1024;
constexpr std::size_t kMaxScannedKeyCount = 4096;
constexpr std::uint64_t kMaxExemptBytes = kMiB;

// Returns false once the batch is full.
bool add_record(Store& store, std::uint64_t max_bytes, ExportBatch& output, std::string_view key,
                std::optional<std::string_view> value) {
  pb::Record& record = *output.batch.add_records();
  record.set_key(key.data(), key.size());
  output.byte_count += key.size();
  if (value && is_blob_key(key)) {
    record.set_value("");
    output.blobs.push_back({std::string(key), std::string(*value)});
    output.byte_count += store.get_blob_size(*value);
  } else if (value) {
    record.set_value(value->data(), value->size());
    output.byte_count += value->size();
  }
  return output.byte_count - output.exempt_byte_count < max_bytes &&
         output.batch.records_size() < kMaxBatchRecordCount;
}

Status add_scanned_records(Store& store, const ScanHistory& history, std::uint64_t max_bytes,
                           std::uint64_t max_exempt_count, ExportBatch& output) {
  pb::ImportProgress& next = *output.batch.mutable_next();
  const auto visit_record = [&](std::string_view key, std::string_view value) {
    if (history.is_skipped(key)) return true;
    if (!is_blob_key(key) && output.exempt_record_count < max_exempt_count) {
      ++output.exempt_record_count;
      output.exempt_byte_count += key.size() + value.size();
    }
    return add_record(store, max_bytes, output, key, value) && output.exempt_byte_count < kMaxExemptBytes;
  };
  SHOAL_ASSIGN(const std::optional<std::string> cursor,
               scan_slots(store, SlotSet(output.batch.move().slots()), next.scan_cursor(),
                          kMaxScannedKeyCount, visit_record));
  next.set_scan_cursor(cursor.value_or(""));
  next.set_scan_finished(!cursor);
  return {};
}

Status add_changed_records(Store& store, const ScanHistory& history, std::uint64_t last_change_id,
                           std::uint64_t max_bytes, ExportBatch& output) {
  pb::ImportProgress& next = *output.batch.mutable_next();
  absl::btree_set<std::string> added_keys;
  std::size_t change_count = 0;
  Status read_status;
  SHOAL_TRY(store.scan(
      make_key(Table::kChangeLog, next.change_id() + 1), get_prefix_end(make_key(Table::kChangeLog)),
      [&](std::string_view change_key, std::string_view key) {
        // Change ids are consecutive. After a gap, the next batch fails.
        if (read_big_endian<std::uint64_t>(change_key, 1) != next.change_id() + 1) return false;
        next.set_change_id(next.change_id() + 1);
        // The scan omits a retry record whose channel has since used another slot.
        const bool is_retry_record = get_table(key) == Table::kRetry;
        if ((is_retry_record || !history.has_sent(key, next.change_id())) && added_keys.emplace(key).second) {
          const Result<std::optional<std::string>> value = store.get(key);
          read_status = to_status(value);
          if (!read_status) return false;
          // A retry record expires at the destination by itself.
          const bool is_needed = value->has_value() || !is_retry_record;
          if (is_needed && !add_record(store, max_bytes, output, key, *value)) return false;
        }
        return ++change_count < kMaxScannedKeyCount;
      }));
  if (next.change_id() == output.batch.previous().change_id() && next.change_id() < last_change_id) {
    return make_error(ErrorCode::kCorruption, "the scan of the change log omits change_id={}",
                      next.change_id() + 1);
  }
  return read_status;
}

Status add_handoff(SetState& state, pb::ImportBatch& batch) {
  pb::ImportBatch::Handoff& handoff = *batch.mutable_handoff();
  *handoff.mutable_counters() = state.get_counters();
  // A revived destination needs the time at which the records were last current.
  SHOAL_ASSIGN(const std::optional<std::string> handoff_time, state.store.get(make_handoff_time_key()));
  if (handoff_time && read_big_endian<std::uint64_t>(*handoff_time, 0) == batch.move().epoch())
    handoff.mutable_counters()->set_clock(read_big_endian<Timestamp>(*handoff_time, sizeof(std::uint64_t)));
  for (const std::uint64_t client_id : state.evicted_clients.get_ids())
    handoff.add_evicted_client_ids(client_id);
  for (const auto& [project_id, retention] : state.retentions.get_all())
    *handoff.add_retentions() = retention;
  // The lost history may have cancelled the move, and have changed the slots afterwards.
  if (const pb::SetIdentity& identity = state.get_identity(); identity.has_lost_after()) {
    handoff.set_lost_after(std::min(
        identity.lost_after(), identity.has_uncertain_after() ? get_certain_clock(identity) : kNoKnownLoss));
  }
  *handoff.mutable_witnessed_clocks() = state.witnessed_clocks.list_clocks();
  state.witnessed_positions.get_positions().export_all(*handoff.mutable_witnessed_positions());
  state.witnessed_positions.get_log_ends().export_all(*handoff.mutable_log_ends());
  for (auto [pin_id, pin] : state.pins.get_all()) {
    const SlotSet slots = SlotSet(pin.slots()).intersect(SlotSet(batch.move().slots()));
    *pin.mutable_slots() = slots.to_slot_list();
    if (!slots.empty()) *handoff.add_pins() = std::move(pin);
  }
  return {};
}

}  // namespace

Result<ExportBatch> build_export_batch(SetState& state, const MoveState& moves, const ScanHistory& history,
                                       const pb::ImportProgress& progress, std::uint64_t max_bytes,
                                       std::uint64_t max_exempt_count) {
  const pb::OutgoingMove& outgoing = *moves.get_outgoing();
  ExportBatch output;
  *output.batch.mutable_move() = outgoing.move();
  *output.batch.mutable_previous() = progress;
  *output.batch.mutable_next() = progress;
  output.batch.set_source_revival_version(state.get_counters().revival_version());
  output.batch.set_is_handed_off(outgoing.phase() == pb::MOVE_PHASE_HANDED_OFF);
  if (progress.has_discard_cursor()) return output;
  if (!progress.scan_finished()) {
    SHOAL_TRY(add_scanned_records(state.store, history, max_bytes, max_exempt_count, output));
    return output;
  }
  SHOAL_TRY(add_changed_records(state.store, history, moves.get_last_change_id(), max_bytes, output));
  const bool has_last_change = output.batch.next().change_id() == moves.get_last_change_id();
  if (const auto& checksum = moves.get_checksum(); has_last_change && checksum && checksum->is_complete())
    output.batch.set_expected_checksum(checksum->value());
  if (!output.batch.is_handed_off()) return output;
  // The backlog is larger if a revival of the destination has lost batches.
  SHOAL_ASSIGN(const bool is_bounded, moves.is_backlog_within(progress.change_id(), kMaxHandoffBacklogBytes));
  output.batch.set_uses_reserve(is_bounded);
  if (has_last_change) SHOAL_TRY(add_handoff(state, output.batch));
  return output;
}

}  // namespace shoal
