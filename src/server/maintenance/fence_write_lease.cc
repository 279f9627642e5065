// Ends a write lease of disk formats 1 to 3, whose holder cannot connect any more.
#include "server/service/operation_list.h"
#include "state/namespace/legacy_leases.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  reads.add_inode(command.fence_write_lease().inode_id());
  reads.add_block_map(command.fence_write_lease().inode_id());
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return fence_write_mark(context.state, command.fence_write_lease());
}

}  // namespace

constinit const MaintenanceOperation kFenceWriteLeaseOperation{
    .operation_case = pb::SetCommand::kFenceWriteLease,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
