#include "state/namespace/retry_records.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "base/common/safety_rule.h"
#include "protocol/outcome.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

// Returns 0 if the channel has no record, and may do so if its record precedes `sequence`. Parses only the
// varints that precede the outcome, which only a repeated request needs.
Result<std::uint64_t> find_last_sequence(SetState& state, const std::string& key, std::uint64_t sequence) {
  const std::uint64_t* bound = state.retry_sequence_bounds.find(key);
  if (bound != nullptr && *bound < sequence) return 0;
  SHOAL_ASSIGN(const std::optional<std::string_view> value, state.store.find(key));
  if (!value) return 0;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(value->data()),
                                               static_cast<int>(value->size()));
  constexpr std::uint32_t kSequenceTag = pb::RetryRecord::kSequenceFieldNumber << 3U;
  std::uint64_t integer = 0;
  for (std::uint32_t tag = 0; tag != kSequenceTag;) {
    tag = input.ReadTag();
    SHOAL_CHECK(tag <= kSequenceTag && input.ReadVarint64(&integer),
                "retry record without a sequence: tag={}", tag);
  }
  return integer;
}

}  // namespace

Result<bool> has_run(SetState& state, const pb::SetRequest& request) {
  const pb::RetryId& retry_id = request.retry_id();
  SHOAL_ASSIGN(const std::uint64_t last_sequence,
               find_last_sequence(state, make_retry_key(retry_id.session_id(), retry_id.channel()),
                                  retry_id.sequence()));
  return last_sequence >= retry_id.sequence();
}

bool may_have_run(SetState& state, const pb::SetRequest& request) {
  const Result<bool> is_repeated = has_run(state, request);
  return !is_repeated || *is_repeated;
}

Status run_once(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome,
                absl::FunctionRef<Status()> mutate) {
  const pb::RetryId& retry_id = request.retry_id();
  const std::string key = make_retry_key(retry_id.session_id(), retry_id.channel());
  SHOAL_ASSIGN(const std::uint64_t last_sequence, find_last_sequence(state, key, retry_id.sequence()));
  if (last_sequence == retry_id.sequence() && is_enforced(SafetyRule::kCheckRetryRecord)) {
    SHOAL_ASSIGN(const pb::RetryRecord record, get_record_or_default<pb::RetryRecord>(state.store, key));
    outcome = record.outcome();
    outcome.set_is_repeated(true);
    return {};
  }
  if (last_sequence > retry_id.sequence() || retry_id.started_at() < state.get_counters().retry_floor()) {
    set_status(outcome, ErrorCode::kRetryExpired);
    return {};
  }
  const Status status = mutate();
  set_status(outcome, status);
  if (status.code() == ErrorCode::kBlocked || status.code() == ErrorCode::kFragmented ||
      status.code() == ErrorCode::kStalePlan || state.store.has_failed()) {
    return {};
  }
  pb::RetryRecord record;
  record.set_slot(request.slot());
  record.set_sequence(retry_id.sequence());
  record.set_recorded_at(std::max(state.get_clock(), retry_id.started_at()));
  record.unsafe_arena_set_allocated_outcome(&outcome);
  put_record(state.store, key, record);
  record.unsafe_arena_release_outcome();
  state.retry_sequence_bounds[key] = retry_id.sequence();
  return {};
}

Status import_retry_record(SetState& state, std::string_view key, std::string_view value) {
  auto record = parse_record<pb::RetryRecord>(value);
  SHOAL_ASSIGN(const std::optional<pb::RetryRecord> existing, get_record<pb::RetryRecord>(state.store, key));
  if (existing && existing->sequence() > record.sequence()) return {};
  record.set_recorded_at(std::max(record.recorded_at(), state.get_clock()));
  state.retry_sequence_bounds.erase(std::string(key));
  put_record(state.store, key, record);
  return {};
}

}  // namespace shoal
