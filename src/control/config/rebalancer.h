// Brings the sets in line with the configuration: initializes new sets, moves slots and removes drained sets.
// Every request is idempotent and is recorded only after it has succeeded, so a new leader repeats it safely.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "control/config/config_store.h"
#include "control/config/controller_options.h"
#include "control/config/move_monitor.h"
#include "control/config/server_monitor.h"
#include "control/config/usage_survey.h"
#include "routing/router.h"

namespace shoal {

class Rebalancer {
 public:
  // `on_progress` asks for a call of run_pass.
  Rebalancer(Transport& transport, ConfigStore& store, const ServerMonitor& monitor,
             const ControllerOptions& options, std::function<void()> on_progress);

  // Records what has finished, records the next moves, and starts what is due. One call at a time.
  Task<Status> run_pass();
  Task<UsageSample> sample_slot_usage(std::set<SetId> set_ids) {
    return survey_.sample_sets(std::move(set_ids));
  }

  [[nodiscard]] std::vector<pb::MoveProgress> get_move_progress() const;
  void add_warnings(pb::ClusterStatus& status) const;

 private:
  enum class OperationKind : std::uint8_t { kInitialize, kMove, kVerifyEmpty };

  // A set has at most one, from its start until its result has been recorded.
  struct Operation {
    OperationKind kind = OperationKind::kInitialize;
    std::uint64_t move_epoch = 0;
    bool is_cancelled = false;
  };

  void plan_completion(SetId set_id, pb::ConfigurationChange& change) const;
  void plan_next_moves(pb::ConfigurationChange& change);
  void plan_balancing_moves(std::span<const pb::PlannedMove> planned_moves,
                            pb::ConfigurationChange& change) const;
  void plan_leveling_moves(pb::ConfigurationChange& change);
  void add_move(SetId source_id, SetId destination_id, const SlotSet& slots,
                pb::ConfigurationChange& change) const;
  void start_operations();
  Task<> run_operation(SetId set_id, Operation operation);
  // Makes the destination of a cancelled move remove its copy, and records that.
  Task<> discard_copy(pb::Move move);
  // Each makes one attempt, and returns true if the operation has succeeded.
  Task<bool> initialize_set(SetId set_id);
  Task<bool> poll_move(SetId source_id);
  Task<bool> verify_empty(SetId set_id);
  // True if the other sets themselves report that they own every slot.
  Task<bool> verify_other_owners();
  Task<SetReply> call_set(SetId set_id, pb::SetRequest request);

  [[nodiscard]] bool is_due(SetId set_id, const Operation& operation) const;
  [[nodiscard]] bool is_drained(const pb::SetRecord& set) const;
  [[nodiscard]] bool is_rebuilding(SetId set_id) const;
  [[nodiscard]] bool can_start_move(SetId set_id) const;
  [[nodiscard]] bool is_paused(const pb::Move& move) const;
  [[nodiscard]] SlotSet get_owned_slots(SetId set_id) const;

  EventLoop& loop_;
  ConfigStore& store_;
  const Configuration& configuration_;
  const ServerMonitor& monitor_;
  std::function<void()> on_progress_;
  VolumeLayout routing_layout_;  // A copy, because the router merges replies into it.
  Router router_;
  UsageSurvey survey_;
  MoveMonitor move_monitor_;
  std::set<SetId> discarding_set_ids_;
  std::set<SetId> unreachable_set_ids_;              // Their last call has timed out.
  std::map<SetId, MonotonicTime> first_move_times_;  // Of added sets. See get_connection_window.
  std::map<SetId, Operation> operations_;
  std::vector<SetId> finished_set_ids_;
  TaskScope tasks_;
};

}  // namespace shoal
