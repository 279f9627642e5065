// Marks a frozen directory as wide.
#include "server/service/operation_list.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  reads.add_inode(command.finish_widening());
  reads.add_prefix(make_key(Table::kNarrowEntry, command.finish_widening()));
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return finish_widening(context.state, command);
}

}  // namespace

constinit const MaintenanceOperation kFinishWideningOperation{
    .operation_case = pb::SetCommand::kFinishWidening,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
