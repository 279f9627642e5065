// Production storage and configuration servers on simulated machines, with a supervisor and an administrator.
// The methods that return no Task and wait for something advance the simulation; call them outside events.
#pragma once

#include <deque>
#include <vector>

#include "client/client.h"
#include "control/config/config_server.h"
#include "server/service/storage_server.h"
#include "simulator/simulation.h"
#include "tools/admin/admin_client.h"
#include "tools/admin/disk_confirmation.h"

namespace shoal::simulation {

using simulator::Machine;
using simulator::Simulation;

// No workload creates this many files in the namespace.
constexpr std::uint32_t kNeverWideningThreshold = 100000;

struct ClusterOptions {
  // Sizes are small, so that little data reaches segment reuse, compaction and rebuilds.
  static ClusterOptions generate(simulator::Random& random);

  std::size_t set_count = 2;
  std::size_t spare_count = 0;
  std::size_t host_count = 0;  // The storage servers' addresses name this many hosts in turn; 0: one each.
  std::uint32_t widening_threshold = 0;
  bool has_clock_drift = false;
  bool has_late_member = false;    // The first storage server loses power before the volume is created.
  bool has_short_leases = true;    // For every client. A mount has them, and the library does not.
  bool allows_divergence = false;  // Otherwise any sign of it fails the scenario.
  std::uint64_t disk_capacity_bytes = simulator::DiskConditions().capacity_bytes;
  StorageOptions storage;
  ReplicaOptions replica;
  ControllerOptions controller;
};

struct Node {
  [[nodiscard]] const Address& get_address() const { return machine.get_address(); }
  // Empty while no process runs.
  [[nodiscard]] pb::NodeStatus get_status() const;
  // Empty for a configuration server, and while no process runs.
  [[nodiscard]] pb::ReplicaStatus get_replica_status() const;
  // While no process runs, returns the value that record_set_id saved. kNoSet outside replica sets.
  [[nodiscard]] SetId get_set_id() const;
  // Call it before the process ends.
  void record_set_id() { recorded_set_id = get_set_id(); }

  Machine& machine;
  std::string name;
  bool is_config_server = false;
  bool is_destroyed = false;
  bool is_busy = false;       // Its event loop reports that it works instead of waiting.
  bool is_saturated = false;  // Its event loop reports that it is busy and slow, which moves the leadership.
  // Without either of these, a fatal error of the server fails the scenario.
  bool is_damaged = false;
  bool may_fail_writes = false;
  // It may be refused for its name or data directory, and is then not started again.
  bool is_misconfigured = false;
  std::string refusal;
  std::vector<Address> config_addresses;  // Its setting. Empty: the first three configuration servers.
  SetId recorded_set_id = kNoSet;
  // Valid while the machine runs.
  StorageServer* storage_server = nullptr;
  ConfigServer* config_server = nullptr;
};
using NodeList = std::vector<Node*>;

class Cluster {
 public:
  // Returns once the volume serves.
  Cluster(Simulation& simulation, ClusterOptions options);

  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  NodeList list_nodes();  // Without destroyed nodes, as are the other lists.
  NodeList list_storage_nodes();
  NodeList list_config_nodes();
  // The running nodes that consider themselves members.
  NodeList list_members(SetId set_id);
  // Returns null if no running member leads.
  Node* find_leader(SetId set_id);
  Node* find_node(const Address& address);

  Node& add_node(std::string name, bool is_config_server);  // Does not start it.
  // Has no effect on a running or destroyed node. A node that reports a fatal error is started again, and
  // one whose damaged disk cannot be opened gets an empty disk.
  void start_node(Node& node);
  void start_all_nodes();
  // Hands leadership over, ends the process and calls `on_stopped`. Requires a running node.
  static void stop_node(Node& node, Callback on_stopped);
  static void destroy_node(Node& node);
  // Ends the process.
  static void erase_disk(Node& node);

  // Starts a client process on `machine`. Client::connect has not been called.
  Client& start_client(Machine& machine, Duration request_timeout = RouterOptions().request_timeout);

  // Starts new storage servers and adds them as `set_count` sets and `spare_count` spares.
  Task<Status> add_servers(std::size_t set_count, std::size_t spare_count);
  // Forms a set from the servers of a drained set, or from new servers if there are none.
  Task<Status> add_set_from_spares();
  // Starts a configuration server with an empty disk, whose setting lists it beside the first three.
  Node& start_config_node();
  // As `shoal move-config-server`. With a null argument, as `add-config-server` or `remove-config-server`.
  Task<Status> change_config_node(const Node* removed_node, const Node* added_node);
  Task<Status> drain_set(SetId set_id, bool cancel = false);
  // Sends three different changes of `version` at once, and returns how many succeeded.
  Task<std::size_t> race_changes(std::uint64_t version);
  // As `shoal confirm-disks`.
  Task<std::vector<WaitingGroup>> confirm_disks();
  bool has_revived_set();
  // Fails the scenario unless a revival or allows_recovery explains a recovery.
  void expect_recovery_cause();
  AdminClient& get_admin() { return *admin_; }
  // Runs `task` in the administrator's process.
  void spawn_admin_task(Task<Status> task) { admin_process_.spawn(std::move(task)); }

  pb::ClusterStatus fetch_status();
  // Fails the scenario unless the volume becomes balanced and every set healthy.
  pb::ClusterStatus wait_until_healthy();
  // Fails the scenario unless fsck, with a scrub and a comparison of replicas, finds nothing.
  void expect_clean_fsck();

  bool allows_recovery = false;

 private:
  pb::AddServers start_new_servers(std::size_t set_count, std::size_t spare_count);
  Status open_server(Node& node);
  void handle_fatal_error(Node& node, const Error& error);
  Task<> wait_for_registration(const pb::AddServers& servers);
  bool are_members_running(const pb::ClusterStatus& status);
  void expect_no_divergence();
  NodeList select_nodes(absl::FunctionRef<bool(const Node&)> predicate);

  Simulation& simulation_;
  ClusterOptions options_;
  std::deque<Node> nodes_;
  std::vector<Address> config_addresses_;
  std::size_t storage_node_count_ = 0;
  std::size_t added_config_node_count_ = 0;
  simulator::Process& admin_process_;
  AdminClient* admin_ = nullptr;
};

}  // namespace shoal::simulation
