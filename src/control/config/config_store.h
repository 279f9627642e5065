// The state machine of the configuration store, and its leader's way to change it.
#pragma once

#include <functional>
#include <map>

#include "control/config/configuration.h"
#include "control/config/rollback_detector.h"
#include "raft/replicated_log.h"
#include "storage/store.h"

namespace shoal {

struct ConfigStoreCallbacks {
  std::function<void()> on_start_leading;
  std::function<void()> on_stop_leading;
  std::function<void(const pb::ConfigurationChange&)> on_change;  // Called once it is applied.
};

class ConfigStore final : public StateMachine {
 public:
  // Adds records to an empty change of the current configuration, or refuses.
  using ChangePlanner = std::function<Status(pb::ConfigurationChange&)>;

  ConfigStore(Store& store, ReplicatedLog& log, ConfigStoreCallbacks callbacks);

  // The reference stays valid; references into the configuration do not survive a suspension.
  [[nodiscard]] const Configuration& get_configuration() const { return configuration_; }
  [[nodiscard]] const pb::HighWaterMark* find_high_water_mark(std::uint64_t member_id) const;
  [[nodiscard]] const pb::DryRunPlanList& get_dry_run_plans() const { return dry_run_plans_; }
  // Of the running recovery's phase. Empty if none was saved.
  [[nodiscard]] const std::string& get_scan_state() const { return recovery_checkpoint_.scan_state(); }
  RollbackDetector& get_rollback_detector() { return rollback_detector_; }

  // Commits the planned change, unless it is empty, by a compare-and-swap on the version. If another change
  // wins, calls `plan_change` again. Fails while the store is known to have gone back in time.
  Task<Status> commit_change(ChangePlanner plan_change);
  // Raises the stored marks. Those of disks that belong to no set are dropped.
  Task<Status> commit_high_water_marks(pb::HighWaterMarkList marks);
  // Replaces the plan of the same operation, and drops those of other versions.
  Task<Status> commit_dry_run_plan(pb::DryRunPlan plan);
  // Replaces the checkpoint, unless its phase has ended.
  Task<Status> commit_recovery_checkpoint(pb::RecoveryCheckpoint checkpoint);

  void load_state() override;
  bool prepare_command(const Bytes& command) override;
  std::any apply_command(const Bytes& command, std::span<const std::uint32_t> payload_sizes) override;
  void start_leading() override {
    rollback_detector_ = {};
    callbacks_.on_start_leading();
  }
  void stop_leading() override { callbacks_.on_stop_leading(); }

 private:
  Task<Status> propose_command(pb::ConfigCommand command);
  Status read_records();
  Status apply_change(const pb::ConfigurationChange& change);
  void apply_high_water_marks(const pb::HighWaterMarkList& marks);
  void apply_dry_run_plan(const pb::DryRunPlan& plan);
  void apply_recovery_checkpoint(const pb::RecoveryCheckpoint& checkpoint);
  [[nodiscard]] bool is_current(const pb::RecoveryCheckpoint& checkpoint) const;

  Store& store_;
  ReplicatedLog& log_;
  ConfigStoreCallbacks callbacks_;
  Configuration configuration_;
  RollbackDetector rollback_detector_;
  pb::DryRunPlanList dry_run_plans_;
  pb::RecoveryCheckpoint recovery_checkpoint_;
  std::map<std::uint64_t, pb::HighWaterMark> high_water_marks_;  // By member id.
};

}  // namespace shoal
