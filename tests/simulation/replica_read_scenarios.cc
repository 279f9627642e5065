#include <set>

#include "control/config/configuration.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

// With three members, each is chosen at least once but for a probability below 1e-10.
constexpr int kReadCount = 60;

// Reads the second chunk of a file, and records the members that return its content.
class ChunkReadProbe {
 public:
  explicit ChunkReadProbe(TestBed& test_bed)
      : test_bed_(test_bed),
        inode_id_(test_bed.create_file({kRootInodeId, "file"})),
        traffic_(test_bed.get_simulation(), [this](const SetPacket& packet) {
          if (packet.is_reply(pb::SetRequest::kReadBlobs) && !packet.packet.message.payloads.empty())
            sources_.insert(packet.packet.get_source());
          return Duration::zero();
        }) {}

  void write_content(std::string content) {
    content_ = std::move(content);
    test_bed_.expect_success(
        {.type = kWrite, .inode_id = inode_id_, .offset = kChunkSize, .content = content_});
  }

  // Every read must return the last write. Returns the number of members that served content.
  std::size_t read_repeatedly() {
    sources_.clear();
    for (int index = 0; index < kReadCount; ++index) {
      const Operation& read = test_bed_.expect_success(
          {.type = kRead, .inode_id = inode_id_, .offset = kChunkSize, .length = content_.size()});
      expect_true(read.content == content_, "expected content {}: {}", content_, read.describe());
    }
    return sources_.size();
  }

 private:
  TestBed& test_bed_;
  InodeId inode_id_;
  std::string content_;
  std::set<Address> sources_;
  SetTraffic traffic_;
};

// One follower misses an overwrite. It either still answers clients or has lost power.
template <bool kIsReachable>
void run_stale_follower(Simulation& simulation) {
  ClusterOptions options = ClusterOptions::generate(simulation.get_random());
  options.set_count = 1;
  options.spare_count = 0;
  TestBed test_bed(simulation, options, {0, 0});
  Cluster& cluster = test_bed.get_cluster();
  ChunkReadProbe probe(test_bed);
  probe.write_content("old");
  simulation.run_for(1s);
  expect_true(probe.read_repeatedly() == kReplicaCount, "a member of a healthy set served no content");

  const NodeList members = cluster.list_members(1);
  Node& follower = *members[members[0] == cluster.find_leader(1) ? 1 : 0];
  if (kIsReachable) {
    for (const Node* member : members)
      simulation.get_network().block_link(member->get_address(), follower.get_address());
  } else {
    follower.machine.lose_power();
  }
  probe.write_content("new");
  simulation.run_for(1s);
  const Duration start_time = simulation.now();
  expect_true(probe.read_repeatedly() == kReplicaCount - 1, "not exactly the current members served content");
  expect_true(simulation.now() - start_time < 1s, "{} reads took {} ms", kReadCount,
              (simulation.now() - start_time) / 1ms);

  simulation.get_network().heal();
  cluster.start_all_nodes();
  cluster.wait_until_healthy();
  const Duration deadline = simulation.now() + 15s;
  while (probe.read_repeatedly() != kReplicaCount) {
    expect_true(simulation.now() < deadline, "the recovered follower served no content");
    simulation.run_for(1s);
  }
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"read-with-lagging-follower", run_stale_follower<true>},
                                   {"read-with-dead-follower", run_stale_follower<false>}};

}  // namespace
}  // namespace shoal::simulation
