// Adds monotonic time to the uptime of the set's snapshot catalogs, and runs their policies.
#include "server/service/operation_list.h"
#include "state/history/snapshot_catalog.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& /*command*/, ReadSet& reads) {
  reads.add_prefix(make_key(Table::kSnapshotCatalog));
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return advance_catalogs(context.state, Duration(command.advance_catalogs()));
}

}  // namespace

constinit const MaintenanceOperation kAdvanceCatalogsOperation{
    .operation_case = pb::SetCommand::kAdvanceCatalogs,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
