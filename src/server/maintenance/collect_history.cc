// Removes the listed versions that no snapshot needs.
#include "server/service/operation_list.h"
#include "state/history/versions.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  for (const std::string& key : command.collect_history().index_keys()) reads.keys.push_back(key);
  reads.add_prefix(make_key(Table::kHistorySize));
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return collect_history(context.state, command.collect_history());
}

}  // namespace

constinit const MaintenanceOperation kCollectHistoryOperation{
    .operation_case = pb::SetCommand::kCollectHistory,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
