// Narrows the set's retentions to those of the projects' homes, and ends those that have become useless.
#include "server/service/operation_list.h"
#include "state/history/versions.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& /*command*/, ReadSet& reads) {
  reads.add_prefix(make_key(Table::kHistorySize));
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return update_retentions(context.state, command.update_retentions());
}

}  // namespace

constinit const MaintenanceOperation kUpdateRetentionsOperation{
    .operation_case = pb::SetCommand::kUpdateRetentions,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
