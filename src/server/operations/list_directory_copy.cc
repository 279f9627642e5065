// Returns all entries of a small wide directory from its home; see server/directories/directory_copy.h.
#include "server/admission/reply_size.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.list_directory_copy().directory_id());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.locks.push_back(
      {.key = make_inode_key(request.list_directory_copy().directory_id()), .is_exclusive = false});
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  const pb::ListDirectoryCopy& request = call.request.list_directory_copy();
  for (bool may_update = true;; may_update = false) {
    SHOAL_CO_TRY(co_await begin_read(leader, call));
    SHOAL_CO_TRY(get_directory(leader.context.state, request.directory_id()));
    if (const DirectoryCopy* copy = leader.share_leases.find_current_copy(request.directory_id())) {
      copy->list_entries(*call.reply.response.mutable_listing_page());
      co_return {};
    }
    if (!may_update) co_return ErrorCode::kDirectoryIsWide;
    co_await leader.share_leases.update_copy(request);
  }
}

Result<std::size_t> estimate_size(const pb::SetRequest& request, SetState& /*state*/) {
  return request.list_directory_copy().is_small() ? DirectoryCopy::kMaxEntryCount * kTypicalEntrySize : 0;
}

}  // namespace

constinit const Operation kListDirectoryCopyOperation{
    .operation_case = pb::SetRequest::kListDirectoryCopy,
    .roles = kReaderRoles,
    .get_slot = get_request_slot,
    .add_reads = add_reads,
    .estimate_reply_size = estimate_size,
    .serve = serve_request,
};

}  // namespace shoal
