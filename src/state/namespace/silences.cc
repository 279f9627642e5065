#include "state/namespace/silences.h"

#include "state/namespace/records.h"

namespace shoal {
namespace {

Status record_lock_silence(SetState& state, const pb::Silence& silence) {
  SHOAL_ASSIGN(std::optional<pb::HeldFileLocks> record,
               get_record<pb::HeldFileLocks>(state.store, silence.key()));
  if (!record || record->renewed_at() != silence.record_timestamp()) return {};
  record->set_silence_ms(silence.duration_ms());
  put_record(state.store, silence.key(), *record);
  return {};
}

void record_mark_silence(SetState& state, const pb::Silence& silence) {
  const pb::LeaseMark* existing = state.leases.find(silence.key());
  if (existing == nullptr || existing->marked_at() != silence.record_timestamp()) return;
  pb::LeaseMark mark = *existing;
  mark.set_silence_ms(silence.duration_ms());
  state.leases.put(silence.key(), mark);
}

}  // namespace

void add_silence(pb::SetCommand& command, std::string_view key, Timestamp record_timestamp,
                 Duration duration) {
  pb::Silence& silence = *command.mutable_record_silences()->add_silences();
  silence.set_key(std::string(key));
  silence.set_record_timestamp(record_timestamp);
  silence.set_duration_ms(duration / 1ms);
}

Status record_silences(SetState& state, const pb::RecordSilences& request) {
  for (const pb::Silence& silence : request.silences()) {
    if (!state.owns(*find_record_slot(silence.key(), std::nullopt))) continue;
    if (get_table(silence.key()) == Table::kFileLocks) {
      SHOAL_TRY(record_lock_silence(state, silence));
    } else if (get_table(silence.key()) == Table::kLeaseRecord) {
      state.lease_records.record_silence(read_big_endian<InodeId>(silence.key(), 1),
                                         silence.record_timestamp(), silence.duration_ms());
    } else {
      record_mark_silence(state, silence);
    }
  }
  return {};
}

}  // namespace shoal
