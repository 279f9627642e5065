// Marks a record for read leases.
#include "server/service/operation_list.h"
#include "state/namespace/leases.h"

namespace shoal {
namespace {

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  mark_record(context.state, command.mark_record());
  return {};
}

}  // namespace

constinit const MaintenanceOperation kMarkRecordOperation{
    .operation_case = pb::SetCommand::kMarkRecord,
    .space_class = SpaceClass::kRewrite,  // Without the mark, a read gets no lease.
    .apply = apply_command,
};

}  // namespace shoal
