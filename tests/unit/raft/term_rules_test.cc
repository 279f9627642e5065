// Two rules whose absence the random test does not reveal, because it takes a narrow sequence of faults.
#include "group_fixture.h"
#include "raft/entries.h"
#include "rpc/message_codec.h"

namespace shoal::raft_test {
namespace {

namespace wire = raft::wire;

wire::Envelope decode_envelope(const simulator::Packet& packet) {
  return *decode_body<wire::Envelope>(packet.message.body);
}

class TermRulesTest : public GroupFixture {
 protected:
  void disable_campaigns(Server& server) { simulation.run_task(server.replica->prepare_to_stop()); }
  [[nodiscard]] bool is_leading() const { return leader->get_status().role() == pb::ReplicaStatus::LEADER; }
};

// A candidate with an entry of a term in between could still replace such an entry.
TEST_F(TermRulesTest, EntryOfAnEarlierTermOnAMajorityIsNotCommitted) {
  disable_campaigns(*first_follower);
  disable_campaigns(*second_follower);
  network.isolate(leader->get_address());
  // An entry of this size travels in a batch of its own.
  ASSERT_FALSE(simulation.run_task(group.write(*leader, 0, 2 * kMiB)));
  const LogIndex index = leader->engine->get_last_index();
  const Term old_term = *leader->engine->get_term(index);
  network.set_filter([old_term](const simulator::Packet& packet) -> std::optional<Duration> {
    const bool has_newer_entry = std::ranges::any_of(decode_envelope(packet).append().terms(),
                                                     [&](Term term) { return term > old_term; });
    return has_newer_entry ? std::nullopt : std::optional(0ms);
  });
  network.heal();
  ASSERT_TRUE(group.wait_until([&] { return first_follower->engine->get_durable_index() == index; }));
  simulation.run_for(2s);
  ASSERT_TRUE(is_leading());
  EXPECT_LT(leader->get_status().commit_index(), index);
  network.set_filter(nullptr);
  EXPECT_TRUE(group.wait_until([&] { return leader->get_status().commit_index() > index; }));
}

// The voter could vote again in the same term, so its first vote must not count.
TEST_F(TermRulesTest, VoteThatItsVoterLostDuringTheRoundElectsNobody) {
  const Term election_term = leader->replica->get_term() + 1;
  for (Server& server : group.servers) server.machine.lose_power();
  simulator::DiskImage image = first_follower->machine.get_disk_image().clone();
  std::set<Address> voters;
  network.set_filter([&](const simulator::Packet& packet) {
    const wire::Envelope envelope = decode_envelope(packet);
    const bool is_first_vote = envelope.term() == election_term && envelope.vote_reply().is_granted() &&
                               voters.insert(packet.get_source()).second;
    return is_first_vote && packet.get_source() == second_follower->get_address() ? 2s : 0s;
  });
  group.start_stopped_servers();
  disable_campaigns(*first_follower);
  disable_campaigns(*second_follower);
  ASSERT_TRUE(group.wait_until([&] { return voters.size() == 2; }));
  simulation.run_for(10ms);

  first_follower->machine.crash();
  first_follower->machine.get_disk_image() = std::move(image);
  group.start(*first_follower);
  disable_campaigns(*first_follower);
  ASSERT_TRUE(simulation.run_until([this] { return is_leading(); }, 1min));
  EXPECT_GT(leader->replica->get_term(), election_term);
  network.set_filter(nullptr);
}

}  // namespace
}  // namespace shoal::raft_test
