// Checks of an administrator's plan against facts that the configuration's version does not cover.
#pragma once

#include <map>
#include <set>
#include <string>

#include "config/server_monitor.h"
#include "runtime/task.h"

namespace shoal {

// Asks the servers that `request` could make members, and returns those that `safe-to-stop` has reserved.
Task<std::set<std::string>> fetch_reserved_spares(Transport& transport, const ServerMonitor& monitor,
                                                  const pb::ConfigRequest& request);
Status check_no_reserved_member(const pb::ChangePlan& plan, const std::set<std::string>& reserved_names);

// The servers that this leader chose in the last dry run of each request. The choice depends on heartbeats.
class DryRunPlans {
 public:
  void record_plan(std::uint64_t version, const pb::ConfigRequest& request, const pb::ChangePlan& plan);
  // Fails with kConflict if the dry run of `request` at its expected_version chose other servers.
  Status check_plan(const pb::ConfigRequest& request, const pb::ChangePlan& plan) const;

 private:
  std::uint64_t version_ = 0;
  std::map<std::string, std::string> servers_by_operation_;
};

}  // namespace shoal
