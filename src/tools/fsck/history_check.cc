#include "tools/fsck/history_check.h"

#include "base/runtime/async.h"
#include "client/snapshots/snapshot_reader.h"

namespace shoal::fsck {
namespace {

// A snapshot that has expired meanwhile, or that lacks the file, needs none of its blobs.
Task<Result<bool>> is_confirmed(Router& router, const pb::HistoryFault& fault) {
  if (fault.inode_id() == 0) co_return true;
  const SnapshotReader reader(router, {fault.project_id(), fault.epoch()});
  const Result<SnapshotInode> inode = co_await reader.get_inode(fault.inode_id());
  if (inode.code() == ErrorCode::kStaleHandle || inode.code() == ErrorCode::kCorruption) co_return false;
  SHOAL_CO_TRY(inode);
  co_return inode->attributes.link_count != 0;
}

Task<Status> check_set(Router& router, SetId set_id, FsckReport& report) {
  pb::SetRequest request;
  request.set_check_history("");
  do {
    const SetReply reply = co_await router.call_set(set_id, request);
    if (router.get_layout().is_removed(set_id)) co_return {};
    SHOAL_CO_TRY(reply.get_status());
    for (const pb::HistoryFault& fault : reply.response.history_faults()) {
      SHOAL_CO_ASSIGN(const bool is_fault, co_await is_confirmed(router, fault));
      if (is_fault)
        report.add_fault({FaultKind::kHistory, fmt::format("replica set {}: {}", set_id, fault.message())});
    }
    request.set_check_history(reply.response.next_key());
  } while (!request.check_history().empty());
  co_return {};
}

}  // namespace

Task<Status> check_history(Router& router, FsckReport& report) {
  std::vector<Task<Status>> checks;
  for (const SetId set_id : router.get_layout().list_current_sets())
    checks.push_back(check_set(router, set_id, report));
  for (const Status& status : co_await await_all(router.get_loop(), std::move(checks))) SHOAL_CO_TRY(status);
  co_return {};
}

}  // namespace shoal::fsck
