// Ends an attempt at widening, so that the directory can change again.
#include "server/service/operation_list.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  abort_widening(context.state, command.abort_widening(), command.widening_attempt_index());
  return {};
}

}  // namespace

constinit const MaintenanceOperation kAbortWideningOperation{
    .operation_case = pb::SetCommand::kAbortWidening,
    .apply = apply_command,
};

}  // namespace shoal
