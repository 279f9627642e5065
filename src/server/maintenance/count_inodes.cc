// Extends the inode count by one page of existing records.
#include "server/service/operation_list.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& /*command*/, ReadSet& reads) {
  reads.add_prefix(make_key(Table::kInode));
}

Status apply_command(const pb::SetCommand& /*command*/, const ApplyContext& context) {
  return context.inode_counter.count_next_page();
}

}  // namespace

constinit const MaintenanceOperation kCountInodesOperation{
    .operation_case = pb::SetCommand::kCountInodes,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
