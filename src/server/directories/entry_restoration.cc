#include "server/directories/entry_restoration.h"

#include "protocol/protocol_limits.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

// Returns once the attempt that `widening` shows as running, if any, has finished or was aborted.
Task<Status> wait_for_attempt_end(LeaderContext& context, InodeId directory_id,
                                  const pb::Widening& widening) {
  if (widening.is_suspended()) co_return {};
  pb::SetRequest request;
  request.mutable_fetch_directory()->set_directory_id(directory_id);
  Backoff backoff(context.loop, 1ms, 200ms);
  while (true) {
    const SetReply reply = co_await context.router.call_slot(get_slot(directory_id), request);
    if (reply.get_code() == ErrorCode::kNotFound) co_return {};
    SHOAL_CO_TRY(reply.get_status());
    if (!reply.response.has_widening_attempt_index() ||
        reply.response.widening_attempt_index() != widening.attempt_index()) {
      co_return {};
    }
    co_await backoff.wait();
  }
}

}  // namespace

Task<Status> restore_entries(LeaderContext& context, InodeId directory_id) {
  if (context.log.get_revival_version() == 0) co_return {};
  const SlotSet slots = context.state.get_owned_slots();
  pb::SetRequest request;
  pb::FetchDirectory& fetch = *request.mutable_fetch_directory();
  fetch.set_directory_id(directory_id);
  fetch.set_reads_obsolete_entries(true);
  *fetch.mutable_entry_slots() = slots.to_slot_list();
  while (true) {
    SetReply reply = co_await context.router.call_slot(get_slot(directory_id), request);
    if (reply.get_code() == ErrorCode::kNotFound) co_return {};
    SHOAL_CO_TRY(reply.get_status());
    pb::SetCommand command;
    pb::InstallEntries& install = *command.mutable_install_entries();
    install.set_is_restoration(true);
    install.mutable_attachment()->set_directory_id(directory_id);
    install.mutable_attachment()->set_requested_at(reply.response.widened_at());
    SHOAL_CO_ASSIGN(const bool is_restorable, has_restorable_slots(context.state, install.attachment()));
    if (!is_restorable || reply.response.widened_at() == 0) co_return {};
    *install.mutable_entries() = std::move(*reply.response.mutable_entries());
    install.set_replaces_earlier_copy(true);
    *install.mutable_start() = fetch.start();
    if (reply.response.has_next_entry_cursor()) *install.mutable_end() = reply.response.next_entry_cursor();
    SHOAL_CO_TRY(limit_replaced_entries(context.state, slots, install));
    const bool is_last_page = !install.has_end();
    *fetch.mutable_start() = install.end();
    *command.mutable_request()->mutable_slots() = fetch.entry_slots();
    command.mutable_request()->set_slot_epoch(UINT64_MAX);
    command.mutable_request()->set_clock(reply.response.clock());
    SHOAL_CO_TRY(to_status((co_await context.propose(command)).outcome()));
    if (is_last_page) co_return {};
  }
}

Task<Status> restore_all_entries(LeaderContext& context) {
  const std::string table_end = get_prefix_end(make_key(Table::kWidening));
  pb::SetRequest request;
  pb::ScanRecords& scan = *request.mutable_scan_records();
  scan.set_begin(make_key(Table::kWidening));
  scan.set_end(table_end);
  scan.set_limit(kMaxListingPageSize);
  while (scan.begin() != table_end) {
    // Addressing slots instead of sets also finds the records that move during the scan.
    SHOAL_CO_ASSIGN(const auto replies, co_await context.router.call_owners(kAllSlots, request));
    std::string page_end = table_end;
    for (const SetReply& reply : replies) {
      if (!reply.response.next_key().empty()) page_end = std::min(page_end, reply.response.next_key());
    }
    for (const SetReply& reply : replies) {
      for (const pb::Record& record : reply.response.records()) {
        if (record.key() >= page_end || record.key().size() != 1 + sizeof(InodeId)) continue;
        const auto directory_id = read_big_endian<InodeId>(record.key(), 1);
        pb::Widening widening;
        if (!widening.ParseFromString(record.value())) co_return ErrorCode::kInvalidArgument;
        // A running attempt may have counted the copy that the revival lost. Every later one copies again.
        SHOAL_CO_TRY(co_await wait_for_attempt_end(context, directory_id, widening));
        SHOAL_CO_TRY(co_await restore_entries(context, directory_id));
      }
    }
    scan.set_begin(page_end);
  }
  co_return {};
}

}  // namespace shoal
