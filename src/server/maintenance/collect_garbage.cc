// Removes the records that are still garbage, and raises the retry floor.
#include "server/service/operation_list.h"
#include "state/namespace/garbage.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  for (const std::string& key : command.collect_garbage().keys()) {
    const Table table = get_table(key);
    if (table == Table::kRetry || table == Table::kOrphan) reads.keys.push_back(key);
    if (table == Table::kOrphan) reads.add_inode(parse_inode_id(key));
    if (table == Table::kOrphan || table == Table::kTruncated) reads.add_block_map(parse_inode_id(key));
  }
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return collect_garbage(context.state, command.collect_garbage());
}

}  // namespace

constinit const MaintenanceOperation kCollectGarbageOperation{
    .operation_case = pb::SetCommand::kCollectGarbage,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
