#include "control/config/leader_balancer.h"

#include <algorithm>

#include "rpc/address.h"

namespace shoal {
namespace {

constexpr Duration kPlanningInterval = 15s;
constexpr Duration kMinProposalInterval = 1h;

std::string get_host(const pb::Heartbeat& heartbeat) {
  const Result<HostAndPort> address = parse_address(heartbeat.server().address());
  return address ? address->host : "";
}

}  // namespace

LeaderBalancer::LeaderBalancer(EventLoop& loop, const ServerMonitor& monitor)
    : loop_(loop), monitor_(monitor) {
  tasks_.spawn(plan_periodically());
}

std::uint64_t LeaderBalancer::take_successor_id(std::uint64_t member_id) {
  const auto item = successor_ids_.extract(member_id);
  return item ? item.mapped() : 0;
}

Task<> LeaderBalancer::plan_periodically() {
  while (true) {
    co_await sleep_for(loop_, kPlanningInterval);
    successor_ids_.clear();
    std::erase_if(proposal_times_,
                  [this](const auto& item) { return loop_.now() - item.second >= kMinProposalInterval; });
    plan_handovers();
  }
}

void LeaderBalancer::plan_handovers() {
  std::vector<const pb::Heartbeat*> leaders;
  std::map<std::string, int> leader_counts;  // By host.
  for (const auto& [set_id, set] : monitor_.get_configuration().get_sets()) {
    if (const pb::Heartbeat* leader = monitor_.find_leader(set_id)) {
      ++leader_counts[get_host(*leader)];
      if (is_converged(set) && std::ranges::all_of(leader->replica().members(), is_working_voter))
        leaders.push_back(leader);
    }
  }
  const auto get_process_id = [](const pb::Heartbeat& server) {
    return ProcessId(server.server().member_id(), server.high_water_mark().boot_count());
  };
  for (const pb::Heartbeat* leader : leaders) {
    const pb::Heartbeat* successor = leader;
    for (const pb::MemberStatus& member : leader->replica().members()) {
      const pb::Heartbeat* server = monitor_.find_heartbeat(member.member());
      if (server != nullptr && !proposal_times_.contains(get_process_id(*server)) &&
          leader_counts[get_host(*server)] < leader_counts[get_host(*successor)]) {
        successor = server;
      }
    }
    int& source_count = leader_counts[get_host(*leader)];
    int& destination_count = leader_counts[get_host(*successor)];
    if (source_count - destination_count < 2) continue;
    --source_count;
    ++destination_count;
    proposal_times_[get_process_id(*successor)] = loop_.now();
    successor_ids_[leader->server().member_id()] = successor->server().member_id();
  }
}

}  // namespace shoal
