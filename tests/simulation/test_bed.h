// What every scenario uses: a cluster, workloads, a client of its own, and the checks that end the scenario.
// Its methods advance the simulation; call them outside events.
#pragma once

#include "simulation/workload_driver.h"

namespace shoal::simulation {

inline const WorkloadOptions kNoWorkers{0, 0};

// Returns random options, but for these two.
ClusterOptions generate_cluster_options(Simulation& simulation, std::size_t set_count,
                                        std::uint32_t widening_threshold = 0);

struct ClientConnection {
  Client& client;
  Machine& machine;
  OperationExecutor& executor;
};

class TestBed {
 public:
  static constexpr Duration kOperationTimeout = 4min;

  TestBed(Simulation& simulation, const ClusterOptions& cluster_options,
          const WorkloadOptions& workload_options = {});
  TestBed(const TestBed&) = delete;
  TestBed& operator=(const TestBed&) = delete;
  ~TestBed();

  Simulation& get_simulation() { return simulation_; }
  Cluster& get_cluster() { return cluster_; }
  WorkloadDriver& get_driver() { return driver_; }

  Client& get_client() { return connection_->client; }

  // Returns a connected client on a new machine with the address `name`.
  ClientConnection connect_client(const std::string& name, Duration request_timeout = kOperationTimeout);
  // Starts `operation` in the client's process, and returns its record, which its return completes.
  const Operation& start_operation(const ClientConnection& connection, Operation operation);
  const Operation& wait_for_return(const Operation& operation);
  // Runs `operation` on the test bed's client. It must not time out.
  const Operation& run_operation(Operation operation);
  const Operation& expect_success(Operation operation);
  // Returns the new inode's id. The creation must succeed.
  InodeId create_file(Location location, std::uint32_t file_type = S_IFREG, std::string content = {});
  // Returns a new directory whose content the history does not cover.
  InodeId create_unrecorded_directory();
  InodeId create_unrecorded_file();
  // Returns the location and the id of a new directory whose inode is on `set_id`.
  std::pair<Location, InodeId> create_directory_on_set(SetId set_id);
  // Runs `operation_count` operations on every worker.
  void run_burst(std::uint64_t operation_count);
  SetId find_owner(Slot slot);
  // Returns a name, never returned before, that belongs to `set_id` if the directory is wide.
  Location find_name_on_set(InodeId directory_id, SetId set_id);

  // Waits for the end of a recovery, if one is running, and replaces the clients that a recovery has evicted.
  void wait_for_recovery();
  // Clears all marks, and requires that no name dangles. Even a survivor that has lost nothing cannot prove
  // that for the last changes.
  void accept_losses();
  // Reads every name and file, and checks the history so far.
  void verify_history();
  // Requires that no fault is active. Checks that operations succeed, rebalance ends, the history is
  // linearizable, fsck is clean, and deleting everything frees its space.
  void verify_convergence();

 private:
  // The client has no read cache, so that each of its reads checks the content on the servers.
  std::unique_ptr<ClientConnection> connect_own_client(const std::string& name);
  void expect_linearizable();
  void read_subtree(InodeId directory_id);
  void remove_subtree(InodeId directory_id);
  // Returns an empty string if all space is free.
  std::string describe_unfreed_space();
  void expect_space_freed();

  Simulation& simulation_;
  Cluster cluster_;
  History history_;
  std::size_t name_count_ = 0;
  int last_client_index_ = 0;         // Workers have the positive indexes.
  std::uint64_t incarnation_id_ = 0;  // That of connection_ and the workers.
  std::unique_ptr<ClientConnection> connection_;
  PublishWorkload publish_workload_;
  LockWorkload lock_workload_;
  WorkloadDriver driver_;
};

}  // namespace shoal::simulation
