#include "tools/admin/disk_confirmation.h"

#include <gmock/gmock.h>

#include "proto/config.pb.h"
#include "rpc/message_codec.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Set 1 has the disks 1 to 3 at the addresses s1 to s3. The first two wait without proof.
class DiskConfirmationTest : public testing::Test {
 protected:
  DiskConfirmationTest() {
    pb::ReplicaStatus replica;
    replica.set_group_id(1);
    replica.set_role(pb::ReplicaStatus::FOLLOWER);
    replica.set_is_unproven(true);
    for (const int member_id : {1, 2, 3}) {
      pb::MemberStatus& voter = *replica.add_members();
      voter.set_is_voter(true);
      voter.mutable_member()->set_id(member_id);
      voter.mutable_member()->set_name(fmt::format("s{}", member_id));
    }
    start_server("s1", 1, replica);
    start_server("s2", 2, replica);
  }

  void start_server(const std::string& name, std::uint64_t member_id, pb::ReplicaStatus replica) {
    replica.set_member_id(member_id);
    pb::NodeResponse response;
    response.mutable_status()->set_name(name);
    *response.mutable_status()->mutable_replica() = replica;
    simulation_.add_machine(name).start_process().get_transport().set_handler(
        Service::kNode,
        [response](const Peer&, const Message&, Responder respond) { respond(encode_message(response)); });
  }

  // The configuration store lists all three servers as alive, with the set's disks.
  WaitingGroup confirm_disks(bool accepts_data_loss) {
    const ConfirmationOptions options{[=](std::uint64_t) { return accepts_data_loss; },
                                      {{"s1", 1}, {"s2", 2}, {"s3", 3}}};
    Transport& transport =
        simulation_.add_machine("admin", Role::kAdministrator).start_process().get_transport();
    return simulation_.run_task(confirm_waiting_disks(transport, {"s1", "s2", "s3"}, options)).at(0);
  }

  simulator::Simulation simulation_{1};
};

TEST_F(DiskConfirmationTest, EmptyDiskThatTheStoreHasNotRecordedIsNoMember) {
  start_server("s3", 4, {});
  const WaitingGroup group = confirm_disks(/*accepts_data_loss=*/true);
  EXPECT_THAT(group.absent_names, ElementsAre("s3"));
  EXPECT_THAT(group.confirmed_names, ElementsAre("s1", "s2"));
}

TEST_F(DiskConfirmationTest, ConfirmsNothingWithoutConsent) {
  start_server("s3", 4, {});
  const WaitingGroup group = confirm_disks(/*accepts_data_loss=*/false);
  EXPECT_TRUE(group.status);
  EXPECT_THAT(group.confirmed_names, ElementsAre());
}

TEST_F(DiskConfirmationTest, LiveMemberThatDoesNotAnswerPreventsTheConfirmation) {
  EXPECT_THAT(confirm_disks(/*accepts_data_loss=*/true).status.error().message,
              HasSubstr("all its members run"));
}

}  // namespace
}  // namespace shoal
