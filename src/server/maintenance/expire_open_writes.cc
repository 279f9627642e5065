// Fences a file's open writes after their timeout.
#include "server/service/operation_list.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  reads.add_inode(command.expire_open_writes().inode_id());
  reads.add_block_map(command.expire_open_writes().inode_id());
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return expire_open_writes(context.state, command.expire_open_writes());
}

}  // namespace

constinit const MaintenanceOperation kExpireOpenWritesOperation{
    .operation_case = pb::SetCommand::kExpireOpenWrites,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
