// Changes the home's lease on the shares of a wide directory; see server/directories/share_leases.h.
#include "server/service/operation_list.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  reads.add_inode(command.set_share_lease().directory_id());
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  const pb::SetShareLease& update = command.set_share_lease();
  SHOAL_ASSIGN(pb::Inode inode, get_directory(context.state, update.directory_id()));
  pb::DirectoryState& directory = *inode.mutable_attributes()->mutable_directory();
  if (directory.share_lease().changed_at() != update.lease().changed_at()) return ErrorCode::kConflict;
  if (update.lease().state() == pb::ShareLease::NONE) {
    directory.clear_share_lease();
  } else {
    *directory.mutable_share_lease() = update.lease();
    directory.mutable_share_lease()->set_changed_at(context.state.get_clock());
  }
  update_modification_time(context.state, *inode.mutable_attributes(), update.modified_at());
  put_inode(context.state, inode);
  return {};
}

}  // namespace

constinit const MaintenanceOperation kSetShareLeaseOperation{
    .operation_case = pb::SetCommand::kSetShareLease,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
