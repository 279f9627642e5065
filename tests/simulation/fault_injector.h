// Injects random faults and configuration changes. Each seed enables its own subset of the kinds.
//
// It stays within the fault model: in each Raft group only one server ever loses or corrupts durable data.
// The administrator confirms disks only after the faults have ended, in groups that have lost a member.
#pragma once

#include <map>
#include <set>

#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {

enum class FaultType : std::uint8_t {
  kCrash,
  kPowerLoss,
  kInterruptedDiskJob,
  kSetOutage,
  kTotalPowerLoss,
  kConfigStoreOutage,
  kPlannedStop,
  kPause,
  kIsolation,
  kOneWayPartition,
  kUnreliableNetwork,
  kClockJump,
  kSaturatedCore,
  kSlowDisk,
  kFailedSync,
  kFullDisk,
  kUnevenSpace,
  kWipedDisk,
  kRestoredCopy,
  kRestoredSnapshot,
  kBitFlips,
  kCorruptIndex,
  kUnreadableSegment,
  kDestroyedServer,
  kKilledClient,
  kPausedClient,
  kGrowth,
  kDrain,
  kReplacement,
  kConfigServerChange,
  kConcurrentChanges,
};

struct FaultPlan {
  static FaultPlan generate(simulator::Random& random);

  std::vector<FaultType> faults;  // A frequent kind appears several times.
  // Requests of these kinds and their replies are delayed, dropped, repeated, or followed by a crash.
  std::set<pb::SetRequest::OperationCase> disturbed_operations;
  double disturbance_probability = 0;
};

// It must outlive the simulation's last event.
class FaultInjector {
 public:
  FaultInjector(TestBed& test_bed, FaultPlan plan);

  // Most faults end by themselves after a random time.
  void inject_random_fault();
  // Ends every fault, and supplies spares for the destroyed servers. Advances the simulation.
  void end_all_faults();
  [[nodiscard]] bool has_confirmed_disk() const { return has_confirmed_disk_; }

  void save_disk(Node& node);
  // These two have no effect if another server has lost data in the group that `node` belongs to now.
  void restore_disk(Node& node, bool keeps_identity);
  void inject_disk_damage(FaultType fault, Node& node);

 private:
  struct SavedDisk {
    simulator::DiskImage image;
    // The memory of the host that the disk left when it was saved.
    std::optional<simulator::HostMemoryImage> former_host_memory;
  };

  void inject_fault(FaultType fault);
  void inject_node_fault(FaultType fault, Node& node);
  Task<Status> run_configuration_change(FaultType fault);
  Task<Status> change_configuration(FaultType fault);
  Task<Status> change_config_servers(const pb::ClusterStatus& status);
  std::optional<Duration> disturb_packet(const SetPacket& packet);

  Node& choose_node();
  Machine& choose_machine();
  // Returns false if the damage would be a second fault in the node's group.
  bool claim_damage(Node& node);
  void end_process(Node& node, bool loses_power);
  void end_processes(const NodeList& nodes, bool loses_power);
  void stop_process(Node& node);
  void restart_node(Node& node);
  // Only a client that cannot renew its locks may lose them. Has no effect for a server.
  void allow_fencing_of(const Machine& machine);
  void pause_process(Machine& machine);
  void shift_wall_clock(Machine& machine);
  void isolate_machine(Machine& machine);
  void partition_network();
  void degrade_network();
  void roll_back_disk(Node& node, bool keeps_identity);
  void roll_back_beside_lagging_member(Node& node, bool keeps_identity);
  void make_segment_unreadable(Node& node);
  Task<Status> confirm_disks_periodically();
  void fill_disk(Node& node);
  // Leaves the node's set so little free space that new inodes go to other sets.
  void occupy_disks_of_set(const Node& node);
  // Calls `recover` after a random time, or in end_all_faults.
  void schedule_recovery(Callback recover);

  Simulation& simulation_;
  simulator::Random& random_;
  simulator::Network& network_;
  Cluster& cluster_;
  WorkloadDriver& driver_;
  FaultPlan plan_;
  spdlog::logger logger_;
  bool is_active_ = true;
  SetTraffic traffic_;
  std::uint64_t last_recovery_id_ = 0;
  std::map<std::uint64_t, Callback> recoveries_;
  std::map<SetId, Node*> damaged_nodes_;          // kNoSet is the configuration store.
  std::map<std::string, SavedDisk> saved_disks_;  // By node name.
  std::size_t destroyed_count_ = 0;
  std::size_t growth_count_ = 0;
  std::size_t triggered_burst_count_ = 0;
  std::size_t triggered_crash_count_ = 0;
  std::size_t running_change_count_ = 0;
  bool has_confirmed_disk_ = false;
};

}  // namespace shoal::simulation
