#include "server/set_state_machine.h"

#include "layout/outcome.h"
#include "namespace/blockers.h"
#include "namespace/file_locks.h"
#include "namespace/leases.h"
#include "namespace/page_leases.h"
#include "namespace/privilege_bits.h"
#include "namespace/retry_records.h"
#include "namespace/wide_directories.h"
#include "server/conflicts.h"

namespace shoal {
namespace {

Status apply_operation(const ApplyContext& context) {
  const pb::SetRequest& request = context.command.request();
  const Operation* operation = find_operation(request);
  if (operation == nullptr || operation->apply == nullptr ||
      operation->needs_retry_id != request.has_retry_id())
    return ErrorCode::kUnsupported;
  return operation->apply(request, context);
}

}  // namespace

void SetStateMachine::load() {
  counting_store_.load();
  state_.load();
  moves_.load();
}

void SetStateMachine::apply(const pb::SetCommand& command, std::span<const std::uint32_t> payload_sizes,
                            pb::SetResponse& response) {
  const pb::SetRequest& request = command.request();
  pb::Outcome& outcome = *response.mutable_outcome();
  const ApplyContext context{.state = state_,
                             .moves = moves_,
                             .inode_counter = counting_store_,
                             .command = command,
                             .payload_size = payload_sizes.empty() ? 0 : payload_sizes.front(),
                             .response = response,
                             .outcome = outcome};
  state_.start_command(command);
  state_.command_version = command.version();
  state_.skip_lost_ids(command.revival_version());
  for (const std::string& key : command.revoked_keys()) remove_read_mark(state_, key);
  if (const Status ownership = state_.check_ownership(request); !ownership) {
    set_status(outcome, ownership);
  } else if (const MaintenanceOperation* maintenance = find_maintenance_operation(command)) {
    set_status(outcome, maintenance->apply(command, context));
  } else if (request.has_retry_id()) {
    run_once(state_, request, outcome, [&] {
      const Status status = apply_mutation(context);
      if (status) clear_privilege_bits(state_, request, outcome);
      if (status && command.grants_write_lease()) grant_write_lease(state_, request.session_id(), outcome);
      return status;
    });
  } else {
    set_status(outcome, find_blocker(state_, request) ? ErrorCode::kBlocked : apply_operation(context));
  }
  state_.finish_command();
}

Status SetStateMachine::apply_mutation(const ApplyContext& context) {
  const pb::SetCommand& command = context.command;
  const pb::SetRequest& request = command.request();
  if (command.refusal_code() != 0) return static_cast<ErrorCode>(command.refusal_code());
  for (const pb::Attachment& attachment : command.attachments()) attach_directory(state_, attachment);
  SHOAL_TRY(check_write_lease(state_, request));
  if (find_blocker(state_, request) || !find_lease_conflicts(state_, request).empty() ||
      !find_missing_attachments(state_, request).empty()) {
    return ErrorCode::kBlocked;
  }
  SHOAL_TRY(check_writer_locks(state_, request));
  SHOAL_TRY(check_page_lease(state_, request));
  return apply_operation(context);
}

}  // namespace shoal
