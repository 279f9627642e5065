// Repeats the changes of ownership that a revival has lost. A command without moves records that none is
// left, and that the ownership is therefore verified.
#include "server/service/operation_list.h"
#include "state/namespace/records.h"
#include "state/namespace/revival_records.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& /*command*/, ReadSet& reads) {
  reads.keys = {make_key(Table::kOutgoingMove), make_key(Table::kMoveChecksum), make_key(Table::kChangeLog)};
  reads.add_inode(kRootInodeId);
  reads.add_mirrored_tables();
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  if (!command.adopt_moves().moves().empty()) return context.moves.adopt_moves(command.adopt_moves());
  context.state.store.put(make_verified_revival_key(), encode_integer(command.revival_version()));
  return {};
}

}  // namespace

constinit const MaintenanceOperation kAdoptMovesOperation{
    .operation_case = pb::SetCommand::kAdoptMoves,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
