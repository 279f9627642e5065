#include "namespace/retry_records.h"

#include <algorithm>

#include "common/safety_rule.h"
#include "layout/outcome.h"
#include "namespace/records.h"

namespace shoal {
namespace {

std::string make_retry_key(const pb::RetryId& retry_id) {
  return make_key(Table::kRetry, retry_id.session_id(), retry_id.lane());
}

}  // namespace

bool has_run(SetState& state, const pb::SetRequest& request) {
  const auto record = get_record<pb::RetryRecord>(state.store, make_retry_key(request.retry_id()));
  return record && record->sequence() >= request.retry_id().sequence();
}

void run_once(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome,
              absl::FunctionRef<Status()> mutate) {
  const pb::RetryId& retry_id = request.retry_id();
  const std::string key = make_retry_key(retry_id);
  pb::RetryRecord record = get_record<pb::RetryRecord>(state.store, key).value_or(pb::RetryRecord());
  if (record.sequence() == retry_id.sequence() && is_enforced(SafetyRule::kCheckRetryRecord)) {
    outcome = std::move(*record.mutable_outcome());
    return;
  }
  if (record.sequence() > retry_id.sequence() || retry_id.started_at() < state.get_counters().retry_floor()) {
    return set_status(outcome, ErrorCode::kRetryExpired);
  }
  const Status status = mutate();
  set_status(outcome, status);
  if (status.code() == ErrorCode::kBlocked || status.code() == ErrorCode::kFragmented) return;
  record.set_slot(request.slot());
  record.set_sequence(retry_id.sequence());
  record.set_recorded_at(std::max(state.get_clock(), retry_id.started_at()));
  record.mutable_outcome()->Swap(&outcome);
  put_record(state.store, key, record);
  record.mutable_outcome()->Swap(&outcome);
}

void import_retry_record(SetState& state, std::string_view key, std::string_view value) {
  auto record = parse_record<pb::RetryRecord>(value);
  const std::optional<pb::RetryRecord> existing = get_record<pb::RetryRecord>(state.store, key);
  if (existing && existing->sequence() > record.sequence()) return;
  record.set_recorded_at(std::max(record.recorded_at(), state.get_clock()));
  put_record(state.store, key, record);
}

}  // namespace shoal
