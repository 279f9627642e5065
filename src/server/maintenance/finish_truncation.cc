// Removes from an inode the truncations that every chunk has applied.
#include "server/service/operation_list.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  reads.add_inode(command.finish_truncation().inode_id());
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return finish_truncation(context.state, command.finish_truncation());
}

}  // namespace

constinit const MaintenanceOperation kFinishTruncationOperation{
    .operation_case = pb::SetCommand::kFinishTruncation,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
