// Only the logs of disk formats up to 4 contain this command. Nothing reads the flag that it sets.
#include "server/service/operation_list.h"

namespace shoal {
namespace {

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  context.state.record_proxy_clients(command.record_proxy_clients());
  return {};
}

}  // namespace

constinit const MaintenanceOperation kRecordProxyClientsOperation{
    .operation_case = pb::SetCommand::kRecordProxyClients,
    .apply = apply_command,
};

}  // namespace shoal
