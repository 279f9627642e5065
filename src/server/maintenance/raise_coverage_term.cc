// Lets leaders grant a longer coverage to proxies; see server/leases/coverage_ledger.h.
#include "server/service/operation_list.h"

namespace shoal {
namespace {

Status apply_command(const pb::SetCommand& command, const ApplyContext& context) {
  pb::SetCounters counters;
  counters.set_coverage_term_ms(command.raise_coverage_term_ms());
  context.state.raise_counters(counters);
  return {};
}

}  // namespace

constinit const MaintenanceOperation kRaiseCoverageTermOperation{
    .operation_case = pb::SetCommand::kRaiseCoverageTermMs,
    .apply = apply_command,
};

}  // namespace shoal
