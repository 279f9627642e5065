// Decides whether an uncertain election needs a recovery. Until then its set serves no request for a slot.
//
// Every reply names its set's log position. The receiver passes it on in its requests until another set has
// logged it, and a leader logs what it has received with its next command. So if a command depends on an
// entry that an election has dropped, some set has logged the position of a dropped entry.
//
// 1. Every set logs the log ends of all such elections, and compares its positions with them. From then on
//    it evicts a client, and ignores a server, that presents a dropped position.
// 2. If one has evidence of a loss, or all answer and one keeps refusing the check, a recovery starts.
// 3. Otherwise the waiting sets serve again, once the leases of any dropped entries have expired.
//
// The store then records the elections in their SetRecord. Until it has, each leader repeats these steps.
#pragma once

#include "base/runtime/async.h"
#include "control/config/config_store.h"
#include "control/config/server_monitor.h"
#include "routing/router.h"

namespace shoal {

class LossChecker {
 public:
  LossChecker(Transport& transport, ConfigStore& store, const ServerMonitor& monitor)
      : transport_(transport), store_(store), configuration_(store.get_configuration()), monitor_(monitor) {}

  // Starts a check, if a leader reports an uncertain election that its SetRecord lacks.
  void follow_heartbeats();
  // Shows the sets that wait for a check.
  void describe_status(pb::ClusterStatus& status) const;

 private:
  using Elections = std::map<SetId, google::protobuf::RepeatedPtrField<pb::UncertainElection>>;

  // Returns all elections of each set that has an unrecorded one.
  [[nodiscard]] Elections list_elections() const;
  [[nodiscard]] std::vector<SetId> list_initialized_sets() const;
  Task<> run_attempt();
  // Returns `verdict`, or kConflict if the refusals of consecutive attempts have reached their timeout.
  Status limit_refusals(Status verdict);
  // Fails with kConflict if a recovery is needed.
  Task<Status> check_sets(const Elections& elections);
  // Returns the time for which a client may answer calls from its caches.
  Task<Result<Duration>> call_sets(Router& router, std::vector<SetId> set_ids, pb::SetRequest request);
  Task<Status> record_elections(const Elections& elections, bool needs_recovery);

  Transport& transport_;
  ConfigStore& store_;
  const Configuration& configuration_;
  const ServerMonitor& monitor_;
  std::string last_failure_;
  std::optional<MonotonicTime> refusal_deadline_;
  TaskScope task_;
};

}  // namespace shoal
