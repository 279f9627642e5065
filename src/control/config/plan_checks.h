// Checks of an administrator's plan against facts that the configuration's version does not cover.
#pragma once

#include <set>
#include <string>

#include "base/runtime/task.h"
#include "control/config/server_monitor.h"

namespace shoal {

// Asks the servers that `request` could make members, and returns those that `safe-to-stop` may have
// reserved.
Task<std::set<std::string>> fetch_reserved_spares(Transport& transport, const ServerMonitor& monitor,
                                                  const pb::ConfigRequest& request);
Status check_no_reserved_member(const pb::ChangePlan& plan, const std::set<std::string>& reserved_names);

pb::DryRunPlan describe_dry_run(std::uint64_t version, const pb::ConfigRequest& request,
                                const pb::ChangePlan& plan);
// Fails with kConflict if the dry run of `request` at its expected_version chose other servers.
Status check_dry_run_plan(const pb::DryRunPlanList& dry_runs, const pb::ConfigRequest& request,
                          const pb::ChangePlan& plan);

}  // namespace shoal
