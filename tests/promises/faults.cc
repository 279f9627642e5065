#include "promises/faults.h"

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "promises/data_directory.h"
#include "promises/test_object.h"

namespace shoal::promises {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr Duration kFaultDuration = 3s;
constexpr Duration kMountPauseDuration = 12s;  // Longer than a lease term.
constexpr Duration kLockExpiryDuration = 19s;  // A lock has expired by then.

// Flips one bit in every `interval` bytes.
void flip_bits(const fs::directory_entry& entry, std::uint64_t interval) {
  std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
  for (std::uint64_t offset = generate_random(interval); offset < entry.file_size(); offset += interval) {
    const int byte = file.seekg(offset).get();
    file.seekp(offset).put(static_cast<char>(byte ^ (1 << generate_random(8))));
  }
}

void flip_segment_bits(const Node& node) {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(node / "data" / "segments"))
    flip_bits(entry, 64 * kKiB);
}

void flip_index_bits(const Node& node) {
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(node / "data")) {
    if (entry.path().extension() == ".sst") flip_bits(entry, 16 * kKiB);
  }
}

class FaultInjector {
 public:
  FaultInjector(std::string name, TestCluster& cluster, RecordWriter& record, json status)
      : name_(std::move(name)), cluster_(cluster), record_(record), status_(std::move(status)) {}

  Status run_without_fault() {
    return record_fault([] { return wait_for(kFaultDuration); });
  }
  Status kill_leader() { return interrupt_nodes({choose_node(get_leaders())}, SIGKILL); }
  Status stop_leader() { return interrupt_nodes({choose_node(get_leaders())}, SIGTERM); }
  Status pause_leader() { return interrupt_nodes({choose_node(get_leaders())}, SIGSTOP); }
  Status kill_all_leaders() { return interrupt_nodes(get_leaders(), SIGKILL); }
  Status kill_follower() { return interrupt_nodes({choose_node(get_followers())}, SIGKILL); }
  Status stop_follower() { return interrupt_nodes({choose_node(get_followers())}, SIGTERM); }
  Status pause_follower() { return interrupt_nodes({choose_node(get_followers())}, SIGSTOP); }
  Status kill_config_leader() { return interrupt_nodes({get_config_leader()}, SIGKILL); }
  Status stop_config_leader() { return interrupt_nodes({get_config_leader()}, SIGTERM); }
  Status pause_config_leader() { return interrupt_nodes({get_config_leader()}, SIGSTOP); }

  Status remove_majorities() {
    const Nodes followers = get_followers();
    SHOAL_ASSIGN(const RecordingClient client, connect_client());
    SHOAL_TRY(TestCluster::stop_nodes(followers, SIGKILL));
    // The workloads' calls are already blocked, so this one starts during the outage.
    std::future<Status> update_status;
    SHOAL_TRY(record_fault(
        [&] {
          const std::string path = generate_unique_path();
          update_status = std::async(std::launch::async, [&client, path] {
            return client.record_change(
                {.kind = CallKind::kUpdate, .operation = "mkdir", .object = path, .path = path, .version = 1},
                [&](FileSystem& file_system) { return file_system.create_directory(path); });
          });
          return wait_for(kFaultDuration);
        },
        kNoMajority));
    SHOAL_TRY(cluster_.restart_nodes(followers));
    return update_status.get();
  }

  Status kill_config_store() {
    const Nodes nodes = cluster_.get_config_servers();
    SHOAL_TRY(TestCluster::stop_nodes(nodes, SIGKILL));
    SHOAL_TRY(record_fault(
        [&]() -> Status {
          SHOAL_TRY(kill_mount());
          SHOAL_ASSIGN(const RecordingClient client, connect_client());
          const std::string path = generate_unique_path();
          SHOAL_TRY(client.record_change({.operation = "mkdir", .path = path}, [&](FileSystem& file_system) {
            return file_system.create_directory(path);
          }));
          return wait_for(kFaultDuration);
        },
        kNoConfigStore));
    return cluster_.restart_nodes(nodes);
  }

  Status kill_mount() { return restart_mount(SIGKILL); }
  Status stop_mount() { return restart_mount(SIGTERM); }
  Status pause_mount() {
    return pause_mount_during([] { return wait_for(kMountPauseDuration); });
  }

  Status pause_mount_until_locks_expire() {
    return pause_mount_during([] { return wait_for(kLockExpiryDuration); });
  }

  Status pause_mount_during_failovers() {
    return pause_mount_during([&]() -> Status {
      for (int failover_index = 0; failover_index < 3; ++failover_index) {
        SHOAL_TRY(kill_all_leaders());
        SHOAL_ASSIGN(status_, cluster_.wait_until_healthy());
      }
      return wait_for(kFaultDuration);
    });
  }

  Status kill_all_processes() { return kill_all_processes_and_wipe({}); }
  Status kill_all_processes_and_wipe_leaders() { return kill_all_processes_and_wipe(get_leaders()); }

  Status wipe_disks() {
    Nodes nodes = get_leaders();
    nodes.push_back(get_config_leader());
    return damage_disks(nodes, [](const Node& node) { fs::remove_all(node / "data"); });
  }

  Status restore_old_disks() {
    Nodes nodes = get_leaders();
    nodes.push_back(get_config_leader());
    SHOAL_TRY(damage_disks(nodes, [](const Node& node) {
      fs::copy(node / "data", node / "old-data", fs::copy_options::recursive);
    }));
    SHOAL_TRY(cluster_.wait_until_healthy());
    std::this_thread::sleep_for(kFaultDuration);
    return damage_disks(nodes, [](const Node& node) {
      fs::remove_all(node / "data");
      fs::rename(node / "old-data", node / "data");
    });
  }

  Status roll_back_disks() { return roll_back_followers(false); }
  Status roll_back_disks_and_reboot() { return roll_back_followers(true); }

  // The leaders of two sets start on each other's data directories. Both must exit and change nothing.
  Status swap_directories() {
    const Nodes nodes = {get_leaders().at(0), get_leaders().at(1)};
    const auto swap_data = [&] {
      fs::rename(nodes[0] / "data", nodes[0] / "swapped-data");
      fs::rename(nodes[1] / "data", nodes[0] / "data");
      fs::rename(nodes[0] / "swapped-data", nodes[1] / "data");
    };
    const auto hash_data = [&] {
      return std::pair(hash_files(nodes[0] / "data"), hash_files(nodes[1] / "data"));
    };
    return record_fault([&]() -> Status {
      SHOAL_TRY(TestCluster::stop_nodes(nodes, SIGKILL));
      swap_data();
      const auto expected_hashes = hash_data();
      if (cluster_.restart_nodes(nodes))
        return make_error(ErrorCode::kIo, "two servers started on each other's data directories");
      SHOAL_TRY(TestCluster::stop_nodes(nodes, 0));
      if (hash_data() != expected_hashes)
        return make_error(ErrorCode::kIo, "a server changed the data directory of another");
      swap_data();
      return cluster_.restart_nodes(nodes);
    });
  }

  Status set_clocks_ahead() { return run_with_clock_offset(24h * 365); }
  Status set_clocks_behind() { return run_with_clock_offset(-5h); }

  // The damaged server is given the chance to lead, and the scrub repairs what reads have not.
  Status corrupt_disk() {
    const json& set = choose_set();
    const Node damaged_node = cluster_.get_server(set.at("leader"));
    SHOAL_TRY(damage_disks({damaged_node}, flip_segment_bits));
    SHOAL_TRY(stop_followers_in_turn(set));
    // Under load, fsck can find no fault but ask for a repetition. Any other failure ends the run.
    Status status;
    SHOAL_TRY(wait_until(kCommandTimeout, "a complete scrub", [&] {
      status = to_status(cluster_.run_admin_command({"fsck", "--scrub", "--require-all-replicas"}));
      return status || status.error().message.find("\nIncomplete: ") == std::string::npos;
    }));
    return status;
  }

  // The server exits when it finds the damage, at the latest in the scrub, and is rebuilt after its restart.
  Status corrupt_index() {
    const Node node = choose_node(get_leaders());
    return record_fault([&]() -> Status {
      SHOAL_TRY(TestCluster::stop_nodes({node}, SIGTERM));
      flip_index_bits(node);
      return wait_until(kCommandTimeout, "a clean scrub after damage to the index", [&] {
        return cluster_.restart_nodes({node}) &&
               cluster_.run_admin_command({"fsck", "--scrub", "--require-all-replicas"});
      });
    });
  }

  // Needs a cluster with a small capacity.
  Status fill_disks() {
    SHOAL_ASSIGN(const RecordingClient client, connect_client());
    return record_fault(
        [&]() -> Status {
          std::vector<std::string> paths;
          while (write_filler(client, paths.emplace_back(generate_unique_path()))) {
          }
          std::this_thread::sleep_for(kFaultDuration);
          for (const std::string& path : paths) {
            SHOAL_TRY(
                client.record_change({.operation = "unlink", .path = path}, [&](FileSystem& file_system) {
                  const Status status = file_system.unlink(path);
                  return path == paths.back() && status.code() == ErrorCode::kNotFound ? Status() : status;
                }));
          }
          SHOAL_TRY(wait_until(kCommandTimeout, "free space", [&] {
            const Result<json> status = cluster_.get_status();
            return status &&
                   2 * status->at("available_bytes").get<std::uint64_t>() > status_.at("available_bytes");
          }));
          return wait_for(kFaultDuration);
        },
        kDiskFull);
  }

  // A leader and the configuration leader are killed during the rebalance, and a mount misses all of it.
  Status grow_cluster() {
    return pause_mount_during([&]() -> Status {
      SHOAL_TRY(cluster_.run_cluster_command("grow", {"--servers", "3"}));
      SHOAL_TRY(interrupt_nodes({choose_node(get_leaders()), get_config_leader()}, SIGKILL));
      return to_status(cluster_.run_admin_command({"rebalance", "wait"}));
    });
  }

  // Two conflicting requests name the same configuration version, and a leader is killed during the drain.
  Status drain_set() {
    SHOAL_TRY(wait_until(kCommandTimeout, "an accepted drain request", [&] {
      const Result<json> status = cluster_.get_status();
      if (!status) return false;
      auto first_request = std::async(std::launch::async, [&] { return request_drain(*status, 0); });
      const bool is_second_accepted = request_drain(*status, 1);
      return first_request.get() || is_second_accepted;
    }));
    SHOAL_TRY(interrupt_nodes({choose_node(get_leaders())}, SIGKILL));
    return record_fault([&] { return to_status(cluster_.run_admin_command({"rebalance", "wait"})); });
  }

  Status replace_dead_server() {
    const std::string name = choose_set().at("leader");
    const Node node = cluster_.get_server(name);
    SHOAL_TRY(record_fault([&]() -> Status {
      SHOAL_TRY(TestCluster::stop_nodes({node}, SIGKILL));
      return wait_until(kCommandTimeout, "a spare to replace " + name, [&] {
        const Result<json> status = cluster_.get_status();
        return status && !status->at("replica_sets").empty() &&
               std::ranges::all_of(status->at("replica_sets"), [&](const json& set) {
                 return set.at("health") == "healthy" &&
                        std::ranges::count(set.at("servers"), json(name)) == 0;
               });
      });
    }));
    return cluster_.restart_nodes({node});
  }

 private:
  static Status wait_for(Duration duration) {
    std::this_thread::sleep_for(duration);
    return {};
  }
  static Node choose_node(const Nodes& nodes) { return nodes[generate_random(nodes.size())]; }
  static std::string generate_unique_path() { return fmt::format("fault-{}", get_record_time().count()); }

  static Status write_filler(const RecordingClient& client, const std::string& path) {
    return client.record_change({.operation = "write", .path = path}, [&](FileSystem& file_system) -> Status {
      SHOAL_ASSIGN(const auto file, file_system.open_file(path, kExclusiveCreateFlags, 0644));
      get_call_timer().start_next_call();
      SHOAL_TRY(file->write(0, std::string(8 * kMiB, 'x')));
      return file->close();
    });
  }

  Status record_fault(const std::function<Status()>& function, std::string_view effect = "",
                      std::string client = "") {
    const auto fault = record_.begin_call({.kind = CallKind::kFault,
                                           .client = std::move(client),
                                           .operation = name_,
                                           .object = std::string(effect)});
    const Status status = function();
    record_.end_call(fault);
    return status;
  }

  Status interrupt_nodes(const Nodes& nodes, int signal_number) {
    SHOAL_TRY(record_fault([&] {
      TestCluster::signal_nodes(nodes, signal_number);
      return wait_for(kFaultDuration);
    }));
    if (signal_number == SIGSTOP) {
      TestCluster::signal_nodes(nodes, SIGCONT);
      return {};
    }
    SHOAL_TRY(TestCluster::stop_nodes(nodes, 0));
    return cluster_.restart_nodes(nodes);
  }

  Status damage_disks(const Nodes& nodes, const std::function<void(const Node&)>& damage_disk) {
    return record_fault([&]() -> Status {
      SHOAL_TRY(TestCluster::stop_nodes(nodes, SIGKILL));
      std::ranges::for_each(nodes, damage_disk);
      return cluster_.restart_nodes(nodes);
    });
  }

  // Gives the former leader of `set` the chance to lead again.
  Status stop_followers_in_turn(const json& set) {
    for (const json& name : set.at("servers")) {
      SHOAL_TRY(cluster_.wait_until_healthy());
      if (name != set.at("leader")) SHOAL_TRY(interrupt_nodes({cluster_.get_server(name)}, SIGTERM));
    }
    return to_status(cluster_.wait_until_healthy());
  }

  // In every set, one follower misses some changes, and the other loses them in a rollback. With the leader
  // paused, the two must not form a majority.
  Status roll_back_followers(bool erases_host_marks) {
    const Nodes followers = get_followers();
    Nodes restored_nodes;
    Nodes lagging_nodes;
    for (std::size_t index = 0; index < followers.size(); ++index)
      (index % 2 == 0 ? restored_nodes : lagging_nodes).push_back(followers[index]);
    std::vector<fs::path> erased_paths;
    for (const Node& node : restored_nodes) {
      SHOAL_ASSIGN(const fs::path host_mark, TestCluster::find_host_mark(node));
      if (erases_host_marks) erased_paths.push_back(host_mark);
      TestCluster::signal_nodes({node}, SIGSTOP);
      std::this_thread::sleep_for(200ms);  // Lets the system calls in progress finish.
      fs::copy(node / "data", erased_paths.emplace_back(node / "old-data"), fs::copy_options::recursive);
      TestCluster::signal_nodes({node}, SIGCONT);
    }
    SHOAL_TRY(cluster_.wait_until_healthy());
    SHOAL_TRY(TestCluster::stop_nodes(lagging_nodes, SIGKILL));
    std::this_thread::sleep_for(2s);
    SHOAL_TRY(TestCluster::stop_nodes(restored_nodes, SIGKILL));
    TestCluster::signal_nodes(get_leaders(), SIGSTOP);
    for (const Node& node : restored_nodes) restore_in_place(node / "old-data", node / "data");
    for (const fs::path& path : erased_paths) fs::remove_all(path);
    auto restart_status = std::async(std::launch::async, [&] { return cluster_.restart_nodes(followers); });
    SHOAL_TRY(record_fault([] { return wait_for(2 * kFaultDuration); }, kNoMajority));
    TestCluster::signal_nodes(get_leaders(), SIGCONT);
    return restart_status.get();
  }

  // One server and one mount run with a wrong wall clock, and the status must name the server.
  Status run_with_clock_offset(Duration offset) {
    const json& set = choose_set();
    const auto restart_server = [&] {
      return interrupt_nodes({cluster_.get_server(set.at("leader"))}, SIGTERM);
    };
    cluster_.set_clock_offset(offset);
    SHOAL_TRY(restart_server());
    SHOAL_TRY(stop_mount());
    cluster_.set_clock_offset({});
    SHOAL_TRY(stop_followers_in_turn(set));
    SHOAL_TRY(wait_until(kCommandTimeout, "the status to report the wrong clock", [&] {
      const Result<json> status = cluster_.get_status();
      return status && std::ranges::any_of(status->at("servers"), [&](const json& server) {
               const json& offset_ms = server.at("clock_offset_ms");
               return server.at("name") == set.at("leader") && offset_ms > (offset - 1s) / 1ms &&
                      offset_ms < (offset + 1s) / 1ms;
             });
    }));
    return restart_server();
  }

  Status restart_mount(int signal_number) {
    if (cluster_.get_mount_names().empty()) return {};
    const std::string name = choose_mount();
    return record_fault(
        [&]() -> Status {
          cluster_.signal_mount(name, signal_number);
          std::this_thread::sleep_for(1s);
          cluster_.kill_mount(name);
          SHOAL_TRY(cluster_.start_mount(name));
          return wait_for(kFaultDuration);
        },
        kClientKilled, name);
  }

  Status pause_mount_during(const std::function<Status()>& function) {
    if (cluster_.get_mount_names().empty()) return function();
    const std::string name = choose_mount();
    return record_fault(
        [&]() -> Status {
          cluster_.signal_mount(name, SIGSTOP);
          const Status status = function();
          cluster_.signal_mount(name, SIGCONT);
          SHOAL_TRY(status);
          return wait_for(kFaultDuration);
        },
        kClientIsolated, name);
  }

  Status kill_all_processes_and_wipe(const Nodes& wiped_nodes) {
    const std::vector<std::string> mount_names = cluster_.get_mount_names();
    std::vector<RecordWriter::PendingCall> mount_faults;
    mount_faults.reserve(mount_names.size());
    for (const std::string& name : mount_names) {
      mount_faults.push_back(record_.begin_call({.kind = CallKind::kFault,
                                                 .client = name,
                                                 .operation = name_,
                                                 .object = std::string(kClientKilled)}));
    }
    const Nodes nodes = cluster_.get_all_nodes();
    SHOAL_TRY(TestCluster::stop_nodes(nodes, SIGKILL));
    for (const std::string& name : mount_names) cluster_.kill_mount(name);
    for (const Node& node : wiped_nodes) fs::remove_all(node / "data");
    SHOAL_TRY(cluster_.restart_nodes(nodes));
    for (const std::string& name : mount_names) SHOAL_TRY(cluster_.start_mount(name));
    std::this_thread::sleep_for(kFaultDuration);
    for (const auto fault : mount_faults) record_.end_call(fault);
    return {};
  }

  // Only accepted requests are recorded: the controller's own change can make both of them lose.
  bool request_drain(const json& status, std::size_t set_index) {
    const std::string version = status.at("config_version").dump();
    const std::string set_id = status.at("replica_sets").at(set_index).at("id").dump();
    const Duration start_time = get_record_time();
    if (!cluster_.run_admin_command({"drain-set", set_id, "--expected-version", version})) return false;
    record_.write_call({.kind = CallKind::kClaim,
                        .start_time = start_time,
                        .end_time = get_record_time(),
                        .client = "administrator",
                        .operation = "drain-set",
                        .path = "config_version=" + version,
                        .version = set_index});
    return true;
  }

  Result<RecordingClient> connect_client() {
    SHOAL_ASSIGN(auto file_system, connect_library_client(cluster_.get_client_config()));
    return RecordingClient("fault-driver", std::move(file_system), record_);
  }

  [[nodiscard]] const json& choose_set() const {
    return status_.at("replica_sets").at(generate_random(status_.at("replica_sets").size()));
  }

  [[nodiscard]] std::string choose_mount() const {
    const std::vector<std::string> names = cluster_.get_mount_names();
    return names[generate_random(names.size())];
  }

  [[nodiscard]] Nodes select_members(bool is_leader) const {
    Nodes nodes;
    for (const json& set : status_.at("replica_sets")) {
      for (const json& name : set.at("servers")) {
        if ((name == set.at("leader")) == is_leader) nodes.push_back(cluster_.get_server(name));
      }
    }
    return nodes;
  }
  [[nodiscard]] Nodes get_leaders() const { return select_members(true); }
  [[nodiscard]] Nodes get_followers() const { return select_members(false); }

  // A local cluster numbers its configuration servers in the order of their addresses.
  [[nodiscard]] Node get_config_leader() const {
    const json& store = status_.at("config_store");
    const auto is_before_leader = [&](const json& member) {
      return member.at("address") < store.at("leader");
    };
    return cluster_.get_config_servers().at(std::ranges::count_if(store.at("members"), is_before_leader));
  }

  std::string name_;
  TestCluster& cluster_;
  RecordWriter& record_;
  json status_;  // Before the fault.
};

struct Fault {
  std::string_view name;
  Status (FaultInjector::*inject)();
};

constexpr auto kFaults = std::to_array<Fault>({
    {"none", &FaultInjector::run_without_fault},
    {"kill-leader", &FaultInjector::kill_leader},
    {"stop-leader", &FaultInjector::stop_leader},
    {"pause-leader", &FaultInjector::pause_leader},
    {"kill-follower", &FaultInjector::kill_follower},
    {"stop-follower", &FaultInjector::stop_follower},
    {"pause-follower", &FaultInjector::pause_follower},
    {"kill-all-leaders", &FaultInjector::kill_all_leaders},
    {"no-majority", &FaultInjector::remove_majorities},
    {"kill-config-leader", &FaultInjector::kill_config_leader},
    {"stop-config-leader", &FaultInjector::stop_config_leader},
    {"pause-config-leader", &FaultInjector::pause_config_leader},
    {"kill-config-store", &FaultInjector::kill_config_store},
    {"kill-mount", &FaultInjector::kill_mount},
    {"stop-mount", &FaultInjector::stop_mount},
    {"pause-mount", &FaultInjector::pause_mount},
    {"expire-locks", &FaultInjector::pause_mount_until_locks_expire},
    {"pause-mount-failovers", &FaultInjector::pause_mount_during_failovers},
    {"clock-ahead", &FaultInjector::set_clocks_ahead},
    {"clock-behind", &FaultInjector::set_clocks_behind},
    {"grow", &FaultInjector::grow_cluster},
    {"wipe-disks", &FaultInjector::wipe_disks},
    {"old-disks", &FaultInjector::restore_old_disks},
    {"roll-back", &FaultInjector::roll_back_disks},
    {"roll-back-reboot", &FaultInjector::roll_back_disks_and_reboot},
    {"swap-directories", &FaultInjector::swap_directories},
    {"flip-bits", &FaultInjector::corrupt_disk},
    {"flip-index-bits", &FaultInjector::corrupt_index},
    {"full-disk", &FaultInjector::fill_disks},
    {"replace-dead-server", &FaultInjector::replace_dead_server},
    {"drain", &FaultInjector::drain_set},
    {"kill-all", &FaultInjector::kill_all_processes},
    {"kill-all-wipe-leaders", &FaultInjector::kill_all_processes_and_wipe_leaders},
});

}  // namespace

std::vector<std::string> get_fault_names() {
  std::vector<std::string> names;
  names.reserve(kFaults.size());
  for (const Fault& fault : kFaults) names.emplace_back(fault.name);
  return names;
}

Status inject_fault(const std::string& name, TestCluster& cluster, RecordWriter& record) {
  const auto* const fault = std::ranges::find(kFaults, name, &Fault::name);
  SHOAL_CHECK(fault != kFaults.end(), "name={}", name);
  SHOAL_ASSIGN(json status, cluster.wait_until_healthy());
  SHOAL_TRY((FaultInjector(name, cluster, record, std::move(status)).*fault->inject)());
  SHOAL_TRY(cluster.check_processes());
  return to_status(cluster.wait_until_healthy());
}

}  // namespace shoal::promises
