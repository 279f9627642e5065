#include "tools/fsck/replica_check.h"

#include <gmock/gmock.h>

#include "proto/config.pb.h"
#include "rpc/message_codec.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::Field;
using testing::HasSubstr;

auto match_fault(FaultKind kind, const std::string& text) {
  return AllOf(Field(&Fault::kind, kind), Field(&Fault::message, HasSubstr(text)));
}

// Three nodes, of which the last leads and reports `comparison`.
class ReplicaCheckTest : public testing::Test {
 protected:
  ReplicaCheckTest() {
    for (const Address& address : addresses) {
      pb::MemberDigest& digest = *comparison.add_digests();
      digest.mutable_member()->set_name(address);
      digest.mutable_member()->set_address(address);
      digest.set_digest(7);
      machines.push_back(&simulation.add_machine(address));
      machines.back()->start_process().get_transport().set_handler(
          Service::kNode, [this](const Peer& /*peer*/, Message request, Responder respond) {
            pb::NodeResponse response;
            response.mutable_status()->mutable_replica()->mutable_leader()->set_address(addresses.back());
            *response.mutable_comparison() = comparison;
            has_scrubbed |= decode_body<pb::NodeRequest>(request.body)->compare_replicas().scrub();
            if (has_scrubbed && on_scrub) on_scrub();
            respond(encode_message(response));
          });
    }
  }

  FsckReport check_replicas(FsckOptions options = {}) {
    FsckReport report;
    const auto ask_if_removed = [this]() -> Task<bool> { co_return is_removed; };
    simulation.run_task(
        fsck::check_replicas(transport, {{"replica set 1", addresses, ask_if_removed}}, options, report));
    return report;
  }

  simulator::Simulation simulation{1};
  Transport& transport =
      simulation.add_machine("admin:1", Role::kAdministrator).start_process().get_transport();
  std::vector<Address> addresses{"a:1", "b:1", "c:1"};
  std::vector<simulator::Machine*> machines;
  pb::ReplicaComparison comparison;
  std::function<void()> on_scrub;
  bool has_scrubbed = false;
  bool is_removed = false;
};

TEST_F(ReplicaCheckTest, ScrubsOnlyOnRequest) {
  EXPECT_TRUE(check_replicas().is_clean());
  EXPECT_FALSE(has_scrubbed);
  EXPECT_TRUE(check_replicas({.scrub = true}).is_clean());
  EXPECT_TRUE(has_scrubbed);
}

TEST_F(ReplicaCheckTest, FindsDifferentDigests) {
  comparison.mutable_digests(1)->set_digest(8);
  EXPECT_THAT(check_replicas().faults,
              ElementsAre(match_fault(FaultKind::kReplicaMismatch, "b:1=0000000000000008")));
}

TEST_F(ReplicaCheckTest, FindsARunningReplicaThatKeepsFailing) {
  comparison.mutable_digests(0)->set_error("checksum mismatch");
  EXPECT_THAT(check_replicas().faults,
              ElementsAre(match_fault(FaultKind::kReplicaUnavailable, "a:1: checksum mismatch")));
}

TEST_F(ReplicaCheckTest, ReportsTheRepairsOfAComparisonThatIsRepeated) {
  comparison.mutable_digests(0)->set_error("has not applied index=7");
  comparison.mutable_digests(1)->set_repaired_count(3);
  on_scrub = [this] {
    comparison.mutable_digests(0)->clear_error();
    comparison.mutable_digests(1)->clear_repaired_count();
  };
  const FsckReport report = check_replicas({.scrub = true});
  EXPECT_EQ(report.fault_count, 0);
  EXPECT_THAT(report.repaired_blob_counts, ElementsAre(testing::Pair("b:1", 3)));
}

TEST_F(ReplicaCheckTest, SkipsAStoppedReplicaUnlessAllAreRequired) {
  machines[0]->crash();
  comparison.mutable_digests(0)->set_error("connection refused");
  const FsckReport report = check_replicas();
  EXPECT_TRUE(report.is_clean());
  EXPECT_THAT(report.skipped_replicas, ElementsAre(HasSubstr("a:1")));
  EXPECT_FALSE(check_replicas({.require_all_replicas = true}).is_clean());
}

TEST_F(ReplicaCheckTest, FindsAReplicaThatStopsDuringTheComparison) {
  comparison.mutable_digests(0)->set_error("connection refused");
  on_scrub = [this] { machines[0]->crash(); };
  EXPECT_THAT(check_replicas({.scrub = true}).faults,
              ElementsAre(match_fault(FaultKind::kReplicaUnavailable, "a:1")));
}

TEST_F(ReplicaCheckTest, FindsAGroupWithoutLeaderUnlessItWasRemoved) {
  machines[2]->crash();
  EXPECT_THAT(check_replicas().faults, ElementsAre(match_fault(FaultKind::kReplicaUnavailable, "no leader")));
  is_removed = true;
  EXPECT_TRUE(check_replicas().is_clean());
}

}  // namespace
}  // namespace shoal
