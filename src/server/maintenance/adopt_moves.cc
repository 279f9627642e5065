// Repeats the changes of ownership that a revival has lost.
#include "server/operation_list.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& /*command*/, ReadSet& reads) {
  reads.keys = {make_key(Table::kOutgoingMove), make_key(Table::kChangeLog)};
  reads.add_inode(kRootInodeId);
  reads.add_mirrored_tables();
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return context.moves.adopt_moves(command.adopt_moves());
}

}  // namespace

constinit const MaintenanceOperation kAdoptMovesOperation{
    .operation_case = pb::SetCommand::kAdoptMoves,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
