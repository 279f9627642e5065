#include "server/set_state_machine.h"

#include "layout/outcome.h"
#include "namespace/blockers.h"
#include "namespace/file_data.h"
#include "namespace/file_locks.h"
#include "namespace/garbage.h"
#include "namespace/inodes.h"
#include "namespace/leases.h"
#include "namespace/page_leases.h"
#include "namespace/privilege_bits.h"
#include "namespace/replacements.h"
#include "namespace/retry_records.h"
#include "namespace/silences.h"
#include "namespace/stripe_state.h"
#include "namespace/transactions.h"
#include "namespace/wide_directories.h"

namespace shoal {

void SetStateMachine::load() {
  counting_store_.load();
  state_.load();
  moves_.load();
}

void SetStateMachine::apply(const pb::SetCommand& command, std::span<const std::uint32_t> payload_sizes,
                            pb::SetResponse& response) {
  const pb::SetRequest& request = command.request();
  pb::Outcome& outcome = *response.mutable_outcome();
  state_.start_command(command);
  state_.command_version = command.version();
  state_.skip_lost_ids(command.revival_version());
  for (const std::string& key : command.revoked_keys()) remove_read_mark(state_, key);
  if (const Status ownership = state_.check_ownership(request); !ownership) {
    set_status(outcome, ownership);
  } else if (command.maintenance_case() != pb::SetCommand::MAINTENANCE_NOT_SET) {
    set_status(outcome, apply_maintenance(command));
  } else if (request.has_retry_id()) {
    const std::uint32_t payload_size = payload_sizes.empty() ? 0 : payload_sizes.front();
    run_once(state_, request, outcome, [&] {
      const Status status = apply_mutation(command, payload_size, outcome);
      if (status) clear_privilege_bits(state_, request, outcome);
      if (status && command.grants_write_lease()) grant_write_lease(state_, request.session_id(), outcome);
      return status;
    });
  } else {
    set_status(outcome, apply_idempotent_request(request, response));
  }
  state_.finish_command();
}

Status SetStateMachine::apply_mutation(const pb::SetCommand& command, std::uint32_t payload_size,
                                       pb::Outcome& outcome) {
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
  switch (request.operation_case()) {
    case pb::SetRequest::kExecute:
      if (command.has_link_drop())
        return execute_replacement(state_, request.execute(), command.link_drop(), outcome);
      return execute_steps(state_, request.execute(), payload_size, outcome);
    case pb::SetRequest::kPrepare:
      return prepare_step(state_, request.prepare(), payload_size, outcome);
    case pb::SetRequest::kWriteInode:
      return write_inode(state_, request.write_inode(), payload_size, outcome);
    case pb::SetRequest::kWriteChunk:
      return write_chunk(state_, request.write_chunk(), payload_size);
    case pb::SetRequest::kAppend:
      if (command.has_staged_append())
        return publish_append(state_, request.append(), command.staged_append(), payload_size, outcome);
      return append_to_file(state_, request.append(), payload_size, outcome);
    case pb::SetRequest::kReserveChunks:
      return reserve_chunks(state_, request.reserve_chunks(), outcome);
    case pb::SetRequest::kSetAttributes:
      return set_attributes(state_, request.set_attributes(), outcome);
    case pb::SetRequest::kChangePageLease:
      return change_page_lease(state_, request, outcome);
    case pb::SetRequest::kListWatcher:
      return list_watcher(state_, request);
    case pb::SetRequest::kSetFileLocks:
      return set_file_locks(state_, request.set_file_locks(), request.retry_id());
    case pb::SetRequest::kSetExtendedAttribute:
      return set_extended_attribute(state_, request.set_extended_attribute());
    default:
      return ErrorCode::kUnsupported;
  }
}

Status SetStateMachine::apply_idempotent_request(const pb::SetRequest& request, pb::SetResponse& response) {
  if (find_blocker(state_, request)) return ErrorCode::kBlocked;
  switch (request.operation_case()) {
    case pb::SetRequest::kResolve:
      resolve_intents(state_, request.resolve());
      return {};
    case pb::SetRequest::kRecoverTransaction:
      *response.mutable_outcome()->mutable_decision() =
          recover_transaction(state_, request.recover_transaction());
      return {};
    case pb::SetRequest::kPinListing:
      state_.pins.add(request.pin_listing(), request.slots(), state_.get_clock());
      return {};
    case pb::SetRequest::kUnpinListing:
      state_.pins.remove(ListingPins::get_pin_id(request.unpin_listing()));
      return {};
    case pb::SetRequest::kDetachDirectory:
      return detach_directory(state_, request.detach_directory(), SlotSet(request.slots()));
    case pb::SetRequest::kTouchDirectories:
      touch_directories(state_, request.touch_directories());
      return {};
    case pb::SetRequest::kTrimChunks:
      return trim_chunks(state_, request.trim_chunks(), get_request_slots(request));
    case pb::SetRequest::kReleaseWriteLease:
      release_write_lease(state_, request.release_write_lease());
      return {};
    case pb::SetRequest::kInitializeSet:
      state_.initialize(request.initialize_set());
      return {};
    case pb::SetRequest::kRunMove:
      return moves_.begin(request.run_move().move());
    case pb::SetRequest::kImportBatch: {
      SHOAL_ASSIGN(*response.mutable_move_status(), moves_.import_batch(request.import_batch()));
      return {};
    }
    default:
      return ErrorCode::kUnsupported;
  }
}

Status SetStateMachine::apply_maintenance(const pb::SetCommand& command) {
  switch (command.maintenance_case()) {
    case pb::SetCommand::kInstallEntries:
      return install_entries(state_, command.install_entries(), SlotSet(command.request().slots()));
    case pb::SetCommand::kBeginWidening:
      begin_widening(state_, command.begin_widening());
      break;
    case pb::SetCommand::kFinishWidening:
      return finish_widening(state_, command.finish_widening(), command.widening_attempt_index(),
                             command.removes_one_page());
    case pb::SetCommand::kRemoveNarrowEntries:
      remove_narrow_entries(state_, command.remove_narrow_entries());
      break;
    case pb::SetCommand::kAbortWidening:
      abort_widening(state_, command.abort_widening(), command.widening_attempt_index());
      break;
    case pb::SetCommand::kDefragmentChunk:
      defragment_chunk(state_, command.defragment_chunk());
      break;
    case pb::SetCommand::kCollectGarbage:
      collect_garbage(state_, command.collect_garbage());
      break;
    case pb::SetCommand::kFinishTruncation:
      finish_truncation(state_, command.finish_truncation());
      break;
    case pb::SetCommand::kExpireOpenWrites:
      expire_open_writes(state_, command.expire_open_writes());
      break;
    case pb::SetCommand::kExpireFileLocks:
      expire_file_locks(state_, command.expire_file_locks());
      break;
    case pb::SetCommand::kAdvanceMove:
      moves_.advance(command.advance_move());
      break;
    case pb::SetCommand::kCountInodes:
      counting_store_.count_next_page();
      break;
    case pb::SetCommand::kMarkRecord:
      mark_record(state_, command.mark_record());
      break;
    case pb::SetCommand::kFenceWriteLease:
      fence_write_lease(state_, command.fence_write_lease());
      break;
    case pb::SetCommand::kRecordSilences:
      record_silences(state_, command.record_silences());
      break;
    case pb::SetCommand::kRaiseClock:
    case pb::SetCommand::MAINTENANCE_NOT_SET:
      break;
  }
  return {};
}

}  // namespace shoal
