// Records which scheduled snapshots every set can serve, and expires those that they replace.
#include "server/service/operation_list.h"
#include "state/history/snapshot_catalog.h"

namespace shoal {
namespace {

void add_reads(const pb::SetCommand& command, ReadSet& reads) {
  for (const pb::VerifySnapshots::Verdict& verdict : command.verify_snapshots().verdicts())
    reads.keys.push_back(make_catalog_key(verdict.project_id()));
}

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  return verify_snapshots(context.state, command.verify_snapshots());
}

}  // namespace

constinit const MaintenanceOperation kVerifySnapshotsOperation{
    .operation_case = pb::SetCommand::kVerifySnapshots,
    .add_reads = add_reads,
    .apply = apply_command,
};

}  // namespace shoal
