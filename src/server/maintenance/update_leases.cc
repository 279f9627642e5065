// Adds a lease record, or applies releases and revocations.
#include "server/service/operation_list.h"
#include "state/namespace/open_tail.h"

namespace shoal {
namespace {

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  const pb::UpdateLeases& update = command.update_leases();
  LeaseRecords& records = context.state.lease_records;
  for (const pb::LeaseRelease& release : update.releases())
    release_lease(context.state, release.holder_id(), release);
  if (!update.has_added()) return {};
  const InodeId inode_id = update.added().inode_id();
  if (inode_id != kProxyClientsId && !context.state.owns(get_slot(inode_id))) return ErrorCode::kStaleLayout;
  records.add_record(update.added());
  return {};
}

}  // namespace

constinit const MaintenanceOperation kUpdateLeasesOperation{
    .operation_case = pb::SetCommand::kUpdateLeases,
    .apply = apply_command,
};

}  // namespace shoal
