#include "group.h"

#include <cstdlib>

namespace shoal::raft_test {

pb::RaftMember Server::get_member() const {
  pb::RaftMember member;
  member.set_id(member_id);
  member.set_name(get_address());
  member.set_address(get_address());
  return member;
}

Group::Group(std::uint64_t seed, int server_count) : simulation(seed) {
  if (std::getenv("SHOAL_RAFT_LOG") != nullptr) simulation.set_log_level(spdlog::level::debug);
  storage_options.min_segment_bytes = 64 * kKiB;
  storage_options.max_segment_bytes = 64 * kKiB;
  storage_options.index_flush_log_bytes = 128 * kKiB;
  storage_options.max_retained_log_bytes = 256 * kKiB;
  storage_options.scrub_bytes_per_second = 0;
  replica_options.rebuild_batch_bytes = 4 * kKiB;
  for (int index = 0; index < server_count; ++index) {
    servers.push_back({.machine = simulation.add_machine(fmt::format("server-{}:1", index))});
  }
}

void Group::start(Server& server) {
  simulator::Process& process = server.machine.start_process();
  server.engine = &process.adopt(*open_storage_engine(process.get_loop(), process.get_disk(),
                                                      process.get_index_factory(), storage_options));
  server.state_machine = &process.emplace<KeyValueMachine>(*server.engine, checker);
  ReplicaOptions options = replica_options;
  options.host_memory = server.machine.get_host_memory();
  options.sample_loop_usage = server.sample_loop_usage;
  options.on_fatal_error = [&server](const Error&) { server.machine.exit_process(); };
  server.replica = &process.emplace<Replica>(process.get_transport(), *server.engine, std::move(options));
  server.replica->start(*server.state_machine);
  server.member_id = server.get_status().member_id();
  process.get_loop().get_logger().info("test: started: member_id={}", server.member_id);
  if (on_start) on_start(server);
}

void Group::start_and_confirm(Server& server) {
  start(server);
  SHOAL_CHECK(server.get_status().is_unproven() && server.replica->confirm_disk(server.member_id));
}

void Group::start_stopped_servers() {
  for (Server& server : servers) {
    if (!server.is_running()) start(server);
  }
}

void Group::bootstrap_members(int initial_member_count) {
  start_stopped_servers();
  std::vector<pb::RaftMember> initial_members;
  for (int index = 0; index < initial_member_count; ++index) {
    simulation.run_task(servers[index].replica->get_member_id());
    initial_members.push_back(servers[index].get_member());
  }
  for (int index = 0; index < initial_member_count; ++index) {
    SHOAL_CHECK(servers[index].replica->bootstrap_group(kGroupId, initial_members));
  }
  SHOAL_CHECK(wait_until([this] { return is_healthy(); }));
}

void Group::erase_disk(Server& server) {
  server.machine.crash();
  server.machine.get_disk_image() = {};
}

void Group::set_desired_members(std::uint64_t version, const std::vector<Server*>& members) {
  std::vector<pb::RaftMember> desired_members;
  desired_members.reserve(members.size());
  for (const Server* member : members) desired_members.push_back(member->get_member());
  for (Server& server : servers) {
    if (server.is_running()) server.replica->set_desired_members(version, desired_members);
  }
}

bool Group::wait_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Duration deadline = simulation.now() + timeout; !condition(); simulation.run_for(1ms)) {
    if (simulation.now() >= deadline) return false;
  }
  return true;
}

Server* Group::find_leader() {
  Server* leader = nullptr;
  for (Server& server : servers) {
    if (!server.is_running() || !server.replica->has_leader_lease()) continue;
    if (leader != nullptr) checker.report_violation("two replicas hold a lease");
    leader = &server;
  }
  return leader;
}

Server& Group::wait_for_leader() {
  SHOAL_CHECK(wait_until([this] { return find_leader() != nullptr; }));
  return *find_leader();
}

Server* Group::find_server(std::uint64_t member_id) {
  const auto found = std::ranges::find(servers, member_id, &Server::member_id);
  return found != servers.end() && found->is_running() ? &*found : nullptr;
}

std::vector<Server*> Group::list_followers() {
  const Server& leader = wait_for_leader();
  const pb::ReplicaStatus status = leader.get_status();
  std::vector<Server*> followers;
  for (const pb::MemberStatus& member : status.members()) {
    Server* server = find_server(member.member().id());
    if (server != nullptr && server != &leader) followers.push_back(server);
  }
  return followers;
}

bool Group::is_healthy() {
  const Server* leader = find_leader();
  if (leader == nullptr) return false;
  const pb::ReplicaStatus status = leader->get_status();
  return status.applied_index() == status.last_index() &&
         std::ranges::all_of(status.members(), [&](const pb::MemberStatus& member) {
           const Server* server = find_server(member.member().id());
           return server != nullptr && member.is_voter() && member.is_alive() && !member.is_rejoining() &&
                  member.match_index() == status.last_index() &&
                  server->replica->get_high_water_mark().boot_count() != 0;
         });
}

std::string Group::check_convergence() {
  const bool has_recovered = wait_until([this] { return is_healthy(); });
  if (!checker.get_first_violation().empty()) return checker.get_first_violation();
  if (!has_recovered) {
    std::string description = "the group did not become healthy";
    for (const Server& server : servers) {
      if (server.is_running()) description += "\n" + server.get_status().ShortDebugString();
    }
    return description;
  }
  Server& leader = *find_leader();
  if (const Status status = simulation.run_task(read(leader, 0)); !status) return status.error().to_string();
  const auto comparison = simulation.run_task(leader.replica->compare_replicas(/*scrub=*/true));
  if (!comparison) return comparison.error().to_string();
  if (!comparison->is_consistent()) return comparison->ShortDebugString();
  return checker.get_first_violation();
}

Bytes Group::create_payload(std::uint32_t key, std::size_t size) {
  return Bytes(std::string(size, static_cast<char>('a' + key % 26)));
}

Task<Status> Group::write(Server& server, std::uint32_t key, std::size_t payload_size, Urgency urgency) {
  const Command command{++last_command_id_, key};
  const std::uint64_t floor = checker.get_floor();
  std::vector<Bytes> payloads;
  if (payload_size != 0) payloads.push_back(create_payload(key, payload_size));
  SHOAL_CO_ASSIGN(const std::any result,
                  co_await server.replica->propose(command.encode(), std::move(payloads), urgency));
  checker.record_acknowledgement(floor, std::any_cast<std::uint64_t>(result), command);
  co_return Status();
}

Task<Status> Group::read(Server& server, std::uint32_t key) {
  const std::uint64_t floor = checker.get_floor();
  SHOAL_CO_TRY(co_await server.replica->confirm_leadership());
  checker.record_read(floor, server.state_machine->get_sequence_number(), key,
                      server.state_machine->get_counter(key));
  co_return Status();
}

void Group::write_commands(int command_count, std::size_t payload_size) {
  constexpr std::uint32_t kKeyCount = 16;
  for (int index = 0; index < command_count; ++index) {
    const Status status = simulation.run_task(write(wait_for_leader(), index % kKeyCount, payload_size));
    SHOAL_CHECK(status, "{}", status.error().to_string());
  }
}

}  // namespace shoal::raft_test
