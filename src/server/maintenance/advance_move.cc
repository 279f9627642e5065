// Enters the next phase of the outgoing move, or removes one batch of the source's copy.
#include "server/service/operation_list.h"
#include "state/namespace/revival_records.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  reads.keys = {make_key(Table::kOutgoingMove), make_key(Table::kChangeLog), make_verified_revival_key()};
  reads.keys.push_back(make_key(Table::kMoveChecksum));
  reads.ranges.push_back({make_survivor_time_key(0), make_survivor_time_key(UINT64_MAX)});
  if (command.advance_move().has_max_backlog_bytes()) {
    reads.ranges.push_back({make_key(Table::kChangeLog, command.advance_move().sent_change_id()),
                            get_prefix_end(make_key(Table::kChangeLog))});
  }
  for (const Table table : kSlotTables) reads.add_prefix(make_key(table));
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return context.moves.advance(command.advance_move());
}

}  // namespace

constinit const MaintenanceOperation kAdvanceMoveOperation{
    .operation_case = pb::SetCommand::kAdvanceMove,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
