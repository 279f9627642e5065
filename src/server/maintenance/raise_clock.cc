// Has only the effect of every command: the set's clock reaches that of the request.
#include "server/service/operation_list.h"

namespace shoal {
namespace {

Status apply_command(const pb::SetCommand& /*command*/, const ApplyContext& /*context*/) { return {}; }

}  // namespace

constinit const MaintenanceOperation kRaiseClockOperation{
    .operation_case = pb::SetCommand::kRaiseClock,
    .apply = apply_command,
};

}  // namespace shoal
