// The check of a set's history, and the space that versions are charged.
#include <gmock/gmock.h>

#include "protocol/inode_version.h"
#include "server/admission/space_cost.h"
#include "state/history/snapshot_view.h"
#include "state/history/versions.h"
#include "state/namespace/records.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr SnapshotEpoch kFirstEpoch = get_snapshot_epoch(TestSet::kWallTime);

// A file from before the history, whose first epoch is a snapshot.
class HistoryTest : public testing::Test {
 protected:
  HistoryTest() : inode_id_(set_.create_file("file", "old")) {
    set_.apply(parse_command("request { start_history: 0 }"));
    start_epoch(kFirstEpoch + 1);
  }

  void start_epoch(SnapshotEpoch epoch) {
    set_.apply(
        parse_command(fmt::format("request {{ clock: {} }} raise_clock {{}}", get_epoch_end(epoch - 1))));
    set_.apply(parse_command(
        fmt::format("update_retentions {{ retentions {{ horizon: {} epochs: {} }} }}", epoch, kFirstEpoch)));
  }

  std::vector<std::string> list_faults() {
    const SetReply reply = set_.call(parse_request("check_history: ''"), {}, Role::kAdministrator);
    EXPECT_TRUE(reply.get_status());
    std::vector<std::string> messages;
    for (const pb::HistoryFault& fault : reply.response.history_faults()) messages.push_back(fault.message());
    return messages;
  }

  SpaceCost estimate_unlink_cost(const std::string& name) {
    const pb::SetCommand command = parse_command(fmt::format(
        "request {{ retry_id {{ sequence: 1 }} execute {{ steps {{ remove_entry {{ purpose: PURPOSE_UNLINK "
        "name {{ directory_id: 1 name: '{}' }} }} }} }} }}",
        name));
    return estimate_space_cost(command, {set_.get_state(), {}});
  }

  TestSet set_;
  InodeId inode_id_;
};

TEST_F(HistoryTest, KeepsOnlyWhatTheRetentionNeeds) {
  for (SnapshotEpoch epoch = kFirstEpoch + 1; epoch < kFirstEpoch + 4; ++epoch) {
    start_epoch(epoch);
    set_.write_first_chunk(inode_id_, 0, "new");
    set_.write_first_chunk(inode_id_, 0, "end");
  }
  EXPECT_EQ(set_.list_keys(Table::kInodeVersion).size(), 1);
  EXPECT_EQ(set_.list_keys(Table::kBlob).size(), 2);
  EXPECT_THAT(list_faults(), IsEmpty());
}

TEST_F(HistoryTest, CheckFindsEachMissingRecord) {
  set_.write_first_chunk(inode_id_, 0, "new");
  const std::string version_key = set_.list_keys(Table::kInodeVersion).at(0);
  const std::vector<std::pair<std::string, std::string>> faults_by_key{
      {version_key, "lists a version that is missing"},
      {make_index_key({0, kFirstEpoch + 1, make_inode_key(inode_id_)}), "has no matching index record"},
      {set_.list_keys(Table::kHistorySize).at(0), "is missing from the size"}};
  for (const auto& [key, expected_fault] : faults_by_key) {
    const std::string value = set_.get_store().get_records().at(key);
    set_.get_store().remove(key);
    EXPECT_THAT(list_faults(), Contains(HasSubstr(expected_fault)));
    set_.get_store().put(key, value);
  }
  EXPECT_THAT(list_faults(), IsEmpty());
  set_.get_store().remove(set_.list_keys(Table::kBlob).at(0));
  EXPECT_THAT(list_faults(), Contains(HasSubstr("which is missing or short")));
}

TEST_F(HistoryTest, CheckFindsOverlappingVersions) {
  set_.write_first_chunk(inode_id_, 0, "new");
  auto inode = parse_record<pb::Inode>(set_.get_store().get_records().at(make_inode_key(inode_id_)));
  inode.set_snapshot_epoch(kFirstEpoch);
  put_record(set_.get_store(), make_inode_key(inode_id_), inode);
  EXPECT_THAT(list_faults(), Contains(HasSubstr("overlaps the next version")));
}

TEST_F(HistoryTest, LateResolutionCorrectsTheLinkCountOfLaterVersions) {
  const auto raise_clock = [&](SnapshotEpoch epoch) {
    set_.apply(
        parse_command(fmt::format("request {{ clock: {} }} raise_clock {{}}", get_epoch_end(epoch - 1))));
  };
  ASSERT_TRUE(set_.call("prepare {{ transaction {{ session_id: 1 sequence: 1 }} step {{ add_link: {} }} }}",
                        inode_id_)
                  .get_status());
  for (const SnapshotEpoch epoch : {kFirstEpoch + 3, kFirstEpoch + 4}) {
    raise_clock(epoch);
    set_.write_first_chunk(inode_id_, 0, "new");
  }
  set_.apply(parse_command(fmt::format(
      "request {{ resolve {{ resolutions {{ session_id: 1 sequence: 1 committed: true timestamp: {} }} }} }}",
      get_epoch_end(kFirstEpoch + 1))));
  std::vector<std::uint32_t> link_counts;
  for (SnapshotEpoch epoch = kFirstEpoch; epoch <= kFirstEpoch + 4; ++epoch) {
    const auto inode = SnapshotView(set_.get_state(), {0, epoch}).find_inode(inode_id_);
    link_counts.push_back(inode->value_or(pb::Inode()).attributes().link_count());
  }
  EXPECT_THAT(link_counts, testing::ElementsAre(1, 1, 2, 2, 2));
  EXPECT_THAT(list_faults(), IsEmpty());
}

TEST_F(HistoryTest, LateResolutionCorrectsTheTimesOfLaterVersions) {
  ASSERT_TRUE(set_.call("prepare {{ transaction {{ session_id: 1 sequence: 1 }} step {{ add_link: {} }} }}",
                        inode_id_)
                  .get_status());
  ASSERT_TRUE(set_.call("prepare {{ transaction {{ session_id: 1 sequence: 1 }} step_index: 1 step {{ "
                        "insert_entry {{ name {{ directory_id: 1 name: 'link' }} "
                        "entry {{ inode_id: {} file_type: {} }} }} }} }}",
                        inode_id_, S_IFREG)
                  .get_status());
  set_.apply(
      parse_command(fmt::format("request {{ clock: {} }} raise_clock {{}}", get_epoch_end(kFirstEpoch + 3))));
  set_.write_first_chunk(inode_id_, 0, "new");
  set_.create_file("later");
  const Timestamp committed_at = get_epoch_end(kFirstEpoch + 1);
  set_.apply(parse_command(
      fmt::format("version: 4 request {{ resolve {{ resolutions {{ session_id: 1 sequence: 1 committed: true "
                  "timestamp: {} }} }} }}",
                  committed_at)));
  const auto get_attributes = [&](InodeId inode_id, SnapshotEpoch epoch) {
    return SnapshotView(set_.get_state(), {0, epoch}).find_inode(inode_id)->value().attributes();
  };
  // The raised clock has an offset, so only the timestamps behind the file times differ.
  EXPECT_LT(get_inode_version(get_attributes(inode_id_, kFirstEpoch + 1)), committed_at);
  EXPECT_LT(get_attributes(kRootInodeId, kFirstEpoch + 1).directory().modified_at(), committed_at);
  for (const SnapshotEpoch epoch : {kFirstEpoch + 2, kFirstEpoch + 3}) {
    EXPECT_EQ(get_inode_version(get_attributes(inode_id_, epoch)), committed_at);
    EXPECT_EQ(get_inode_version(get_attributes(kRootInodeId, epoch)), committed_at);
    EXPECT_EQ(get_attributes(kRootInodeId, epoch).directory().modified_at(), committed_at);
  }
  EXPECT_THAT(list_faults(), IsEmpty());
}

TEST_F(HistoryTest, UnlinkUnderASnapshotIsChargedAsGrowth) {
  set_.create_file("later", "content");
  EXPECT_EQ(estimate_unlink_cost("later").space_class, SpaceClass::kRemoval);
  EXPECT_EQ(estimate_unlink_cost("file").space_class, SpaceClass::kRewrite);
  EXPECT_GT(estimate_unlink_cost("file").growth_bytes, 0);
}

TEST_F(HistoryTest, RevivalGivesUpTheEpochsAfterAnUnresolvedIntent) {
  ASSERT_TRUE(set_.call("prepare {{ transaction {{ session_id: 1 sequence: 1 }} step {{ add_link: {} }} }}",
                        inode_id_)
                  .get_status());
  set_.apply(
      parse_command(fmt::format("request {{ clock: {} }} raise_clock {{}}", get_epoch_end(kFirstEpoch + 2))));
  set_.apply(parse_command("revival_version: 5 revival_count: 1 raise_clock {}"));
  const pb::Retention& retention = *set_.get_state().retentions.find_retention(0);
  EXPECT_TRUE(retains_epoch(retention, kFirstEpoch));
  EXPECT_FALSE(retains_any_epoch(retention, kFirstEpoch + 1, kFirstEpoch + 3));
}

}  // namespace
}  // namespace shoal
