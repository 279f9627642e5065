#include "server/directories/entry_restoration.h"

#include "protocol/protocol_limits.h"
#include "state/namespace/wide_directories.h"

namespace shoal {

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

}  // namespace shoal
