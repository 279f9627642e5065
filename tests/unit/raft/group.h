// Whole replicas, with the real storage engine, on simulated machines.
#pragma once

#include <deque>
#include <functional>

#include "key_value_machine.h"
#include "raft/replica.h"
#include "simulator/simulation.h"
#include "storage/storage_engine.h"

namespace shoal::raft_test {

constexpr std::uint64_t kGroupId = 7;

// The pointers are valid while the machine runs a process.
struct Server {
  simulator::Machine& machine;
  StorageEngine* engine = nullptr;
  KeyValueMachine* state_machine = nullptr;
  Replica* replica = nullptr;
  std::uint64_t member_id = 0;  // Of the latest start.
  std::function<LoopUsage()> sample_loop_usage;

  [[nodiscard]] bool is_running() const { return machine.is_running(); }
  [[nodiscard]] const Address& get_address() const { return machine.get_address(); }
  [[nodiscard]] simulator::SimulatedEventLoop& get_loop() const { return machine.get_process().get_loop(); }
  [[nodiscard]] pb::ReplicaStatus get_status() const { return replica->get_status(); }
  [[nodiscard]] pb::RaftMember get_member() const;
};

class Group {
 public:
  // Starts no process. The environment variable SHOAL_RAFT_LOG turns logging on.
  Group(std::uint64_t seed, int server_count);

  void start(Server& server);
  // For a restart after a power loss, while another member is absent.
  void start_and_confirm(Server& server);
  void start_stopped_servers();
  // Starts every server, bootstraps the group from the first `initial_member_count`, and waits until it is
  // healthy.
  void bootstrap_members(int initial_member_count);
  static void erase_disk(Server& server);
  void set_desired_members(std::uint64_t version, const std::vector<Server*>& members);

  // Polls `condition` every millisecond of virtual time. Returns false on timeout.
  [[nodiscard]] bool wait_until(const std::function<bool()>& condition, Duration timeout = 60s);
  // Returns the server that holds a lease, or null.
  Server* find_leader();
  Server& wait_for_leader();
  // The running members of the leader's membership, without the leader.
  std::vector<Server*> list_followers();
  // A leader has applied its whole log, and every member is a running voter that has rejoined.
  bool is_healthy();
  // Waits until the group is healthy, and compares the replicas. Returns what is wrong, or nothing.
  std::string check_convergence();

  // Each reports to the checker. `server` must run until the task ends.
  Task<Status> write(Server& server, std::uint32_t key, std::size_t payload_size = 0,
                     Urgency urgency = Urgency::kImmediate);
  Task<Status> read(Server& server, std::uint32_t key);
  // Writes through the leader, one command at a time, and aborts on a failure.
  void write_commands(int command_count, std::size_t payload_size = 0);
  static Bytes create_payload(std::uint32_t key, std::size_t size);

  HistoryChecker checker;
  ReplicaOptions replica_options;
  StorageOptions storage_options;
  std::function<void(Server&)> on_start;
  std::deque<Server> servers;
  simulator::Simulation simulation;

 private:
  Server* find_server(std::uint64_t member_id);

  std::uint64_t last_command_id_ = 0;
};

}  // namespace shoal::raft_test
