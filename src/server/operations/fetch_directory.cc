// Returns a directory's attributes to another set, and one page of its entries while it is widening.
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/inodes.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

Status fetch_directory(SetState& state, const pb::FetchDirectory& request, pb::SetResponse& response) {
  SHOAL_ASSIGN(pb::Inode directory, get_directory(state, request.directory_id()));
  if (const std::optional<std::uint32_t> attempt_index =
          find_running_attempt(state, request.directory_id())) {
    response.set_widening_attempt_index(*attempt_index);
    SHOAL_TRY(export_entries(state, request, response));
  } else if (has_obsolete_entries(state, request.directory_id()) &&
             state.widening_directories.at(request.directory_id()).removal_cursor().empty()) {
    // A restoration replaces a set's copy, so it needs all entries. Their removal starts only once every
    // replica has its copy.
    response.set_widened_at(state.widening_directories.at(request.directory_id()).finished_at());
    if (request.reads_obsolete_entries()) SHOAL_TRY(export_entries(state, request, response));
  }
  *response.mutable_outcome()->mutable_attributes() = std::move(*directory.mutable_attributes());
  return {};
}

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.fetch_directory().directory_id());
}

void add_reads(const pb::SetRequest& request, const SetState& state, ReadSet& reads) {
  const InodeId directory_id = request.fetch_directory().directory_id();
  reads.locks.push_back({.key = make_inode_key(directory_id),
                         .is_exclusive = find_running_attempt(state, directory_id).has_value()});
  reads.add_prefix(make_key(Table::kNarrowEntry, directory_id));
}

Status read_state(const pb::SetRequest& request, const ReadContext& context) {
  return fetch_directory(context.state, request.fetch_directory(), context.response);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const pb::FetchDirectory& request = call.request.fetch_directory();
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  while (request.attaching_session_id() != 0 &&
         !leader.share_leases.try_attach(request, call.reply.response)) {
    SHOAL_CO_TRY(co_await leader.share_leases.update_for_change(request));
    SHOAL_CO_TRY(co_await begin_read(leader, call));
  }
  co_return fetch_directory(leader.context.state, request, call.reply.response);
}

}  // namespace

constinit const Operation kFetchDirectoryOperation{
    .operation_case = pb::SetRequest::kFetchDirectory,
    .roles = kServerRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .read = read_state,
    .serve = serve_request,
};

}  // namespace shoal
