// No step of a change of members lowers the number of failure domains that hold a set's data.
#include <set>

#include "control/config/configuration.h"
#include "rpc/address.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr SetId kSetId = 1;
constexpr int kActionCount = 12;

class OverlappingReplacements {
 public:
  explicit OverlappingReplacements(Simulation& simulation)
      : simulation_(simulation), test_bed_(simulation, generate_options(simulation), kNoWorkers) {}

  void run() {
    test_bed_.create_unrecorded_file();
    // A spare's copy starts only when its links work, so that the copies end in any order.
    NodeList blocked_spares = cluster_.list_storage_nodes();
    std::erase_if(blocked_spares, [](const Node* node) { return node->get_set_id() != kNoSet; });
    for (const Node* spare : blocked_spares) set_links(*spare, &simulator::Network::block_link);
    simulator::Random& random = simulation_.get_random();
    for (int action_index = 0; action_index < kActionCount; ++action_index) {
      if (random.generate_bool(0.5)) {
        replace_random_member();
      } else if (random.generate_bool(0.2)) {
        erase_random_voter();
      } else {
        set_links(*random.choose_element(blocked_spares), &simulator::Network::unblock_link);
      }
      run_checked(random.generate_duration(100ms, 3s));
    }
    simulation_.get_network().heal();
    run_checked(15s);
    const pb::ClusterStatus status = cluster_.wait_until_healthy();
    check_domain_count();
    expect_true(domain_count_ == kReplicaCount && !status.sets(0).shares_failure_domain(),
                "the healthy set shares a failure domain: domain_count={}", domain_count_);
    test_bed_.verify_convergence();
  }

 private:
  static ClusterOptions generate_options(Simulation& simulation) {
    ClusterOptions options = generate_cluster_options(simulation, 1);
    options.spare_count = 5;
    options.host_count = simulation.get_random().generate_between(3, 5);
    options.has_late_member = false;
    return options;
  }

  void set_links(const Node& spare, void (simulator::Network::*set_link)(const Address&, const Address&)) {
    for (const Node* node : cluster_.list_storage_nodes()) {
      if (node != &spare) (simulation_.get_network().*set_link)(node->get_address(), spare.get_address());
    }
  }

  // The voters whose disks exist, without one that is leaving. Empty while the set has no leader.
  NodeList list_intact_voters() {
    const Node* leader = cluster_.find_leader(kSetId);
    if (leader == nullptr) return {};
    const pb::ReplicaStatus replica = leader->get_replica_status();
    NodeList voters;
    for (const pb::MemberStatus& status : replica.members()) {
      Node* node = cluster_.find_node(status.member().address());
      if (status.is_voter() && status.member().id() != replica.outgoing_id() &&
          node->get_replica_status().member_id() == status.member().id())
        voters.push_back(node);
    }
    return voters;
  }

  void check_domain_count() {
    std::set<std::string> domains;
    for (const Node* voter : list_intact_voters()) domains.insert(parse_address(voter->get_address())->host);
    if (domains.empty()) return;
    expect_true(domains.size() >= domain_count_,
                "the voters lost a failure domain: domain_count={} expected={}", domains.size(),
                domain_count_);
    domain_count_ = domains.size();
  }

  // A step takes at least one round trip and a sync, and its result lasts until the next copy ends.
  void run_checked(Duration duration) {
    const Duration deadline = simulation_.now() + duration;
    while (simulation_.now() < deadline) {
      simulation_.run_for(1ms);
      check_domain_count();
    }
  }

  // The store may refuse it.
  void replace_random_member() {
    const pb::ClusterStatus status = cluster_.fetch_status();
    pb::ConfigRequest request;
    request.mutable_replace_server()->set_server_name(
        simulation_.get_random().choose_element(status.sets(0).members()).member().name());
    static_cast<void>(simulation_.run_task(cluster_.get_admin().call(request)));
  }

  void erase_random_voter() {
    check_domain_count();
    const NodeList voters = list_intact_voters();
    if (voters.size() != kReplicaCount || domain_count_ != kReplicaCount ||
        cluster_.find_leader(kSetId)->get_replica_status().outgoing_id() != 0)
      return;
    Node& voter = *simulation_.get_random().choose_element(voters);
    Cluster::erase_disk(voter);
    cluster_.start_node(voter);
    --domain_count_;
  }

  Simulation& simulation_;
  TestBed test_bed_;
  Cluster& cluster_ = test_bed_.get_cluster();
  std::size_t domain_count_ = kReplicaCount;
};

const DirectedScenarios kScenarios{
    {"overlapping-replacements", [](Simulation& simulation) { OverlappingReplacements(simulation).run(); }}};

}  // namespace
}  // namespace shoal::simulation
