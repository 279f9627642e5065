// A recovery makes the volume consistent after acknowledged changes were lost, and serves no client
// meanwhile.
//
// 1. The store records a new, fenced VolumeIncarnation, in the same change as the revival that causes it.
// 2. Every intact set logs that incarnation, and then every revived set. Until then a revived set answers no
//    request for a slot, so a set that has not logged the fence only sees the outage continue.
// 3. The RepairFunction marks the files that may have lost data, and then repairs the names.
// 4. Every set ends its fence, once the leases of the previous incarnation have expired.
//
// The store records the phase and the progress of its scans, so the next configuration leader continues.
// A further revival starts again from step 1. server/service/recovery_fence.h has the sets' part.
#pragma once

#include "base/runtime/async.h"
#include "control/config/config_store.h"
#include "control/config/server_monitor.h"
#include "routing/repair_request.h"

namespace shoal {

// Adds step 1 to `change`, whose version must be final. A running recovery is superseded.
void plan_recovery(const Configuration& configuration, std::uint64_t incarnation_id, bool checks_all_files,
                   pb::ConfigurationChange& change);

class RecoveryRunner {
 public:
  RecoveryRunner(Transport& transport, ConfigStore& store, RepairFunction repair_volume);

  // Starts to run the configuration's recovery, if it has a new one.
  void follow_configuration();
  // Returns the current step, and why the last attempt has failed.
  [[nodiscard]] std::string describe_progress() const;

 private:
  Task<> run_attempts();
  Task<Status> run_attempt();
  // Returns SetIncarnation.missing_set_id.
  [[nodiscard]] SetId find_missing_set() const;
  // Runs beside the scans, whose own requests wait longer. Repeats `order` while a set is silent.
  Task<> report_missing_sets(pb::SetIncarnation order);
  // Updates silent_since_. Returns the greatest cache lifetime of the replies.
  Task<Result<Duration>> call_sets(pb::SetRequest request);
  // Calls every set. Returns the time for which a client may answer calls from its caches.
  Task<Result<Duration>> send_incarnation(pb::SetIncarnation order);
  // Runs request.recovery.phase from its checkpoint.
  Task<Result<std::uint64_t>> run_phase(RepairRequest request);
  Task<Status> finish_phase(pb::Recovery::Phase finished_phase);

  Transport& transport_;
  ConfigStore& store_;
  const Configuration& configuration_;
  RepairFunction repair_volume_;
  pb::VolumeIncarnation incarnation_;  // Of the recovery that task_ runs.
  std::string step_ = "starting";
  std::map<SetId, MonotonicTime> silent_since_;  // The sets for which the last call_sets timed out.
  std::string last_failure_;
  TaskScope task_;
};

}  // namespace shoal
