// Freezes a narrow directory for an attempt at widening.
#include "server/service/operation_list.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) { reads.add_inode(command.begin_widening()); }

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return begin_widening(context.state, command.begin_widening());
}

}  // namespace

constinit const MaintenanceOperation kBeginWideningOperation{
    .operation_case = pb::SetCommand::kBeginWidening,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
