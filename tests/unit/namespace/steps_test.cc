#include <gtest/gtest.h>

#include "test_set/test_set.h"

namespace shoal {
namespace {

std::string format_name(std::string_view name) {
  return fmt::format("name {{ directory_id: 1 name: '{}' }}", name);
}

std::string format_unlink(std::string_view name) {
  return fmt::format("remove_entry {{ {} purpose: PURPOSE_UNLINK }}", format_name(name));
}

std::string format_rename_source(std::string_view name) {
  return fmt::format("remove_entry {{ {} }}", format_name(name));
}

std::string format_insert(std::string_view name, InodeId inode_id) {
  return fmt::format("insert_entry {{ {} entry {{ inode_id: {} file_type: 0100000 }} replace: true }}",
                     format_name(name), inode_id);
}

class StepsTest : public testing::Test {
 protected:
  ErrorCode execute(const std::string& step) {
    return set_.call("execute {{ steps {{ {} }} }}", step).get_code();
  }

  ErrorCode rename(std::string_view source, std::string_view destination) {
    return set_
        .call("execute {{ steps {{ {} }} steps {{ {} }} }}", format_rename_source(source),
              format_insert(destination, 0))
        .get_code();
  }

  ErrorCode prepare(const std::string& step, int step_index = 0) {
    return set_
        .call("prepare {{ transaction {{ sequence: 1 }} step {{ {} }} step_index: {} }}", step, step_index)
        .get_code();
  }

  ErrorCode resolve(bool is_committed) {
    return set_.call("slot: 0 resolve {{ resolutions {{ sequence: 1 committed: {} }} }}", is_committed)
        .get_code();
  }

  // Returns 0 for a missing name.
  InodeId look_up(std::string_view name) {
    return set_.call("lookup {{ directory_id: 1 name: '{}' }}", name).response.outcome().entry().inode_id();
  }

  pb::Attributes get_attributes(InodeId inode_id) {
    return set_.call("get_attributes: {}", inode_id).response.outcome().attributes();
  }

  TestSet set_;
};

TEST_F(StepsTest, RenameOrphansTheReplacedFile) {
  const InodeId source_id = set_.create_file("source", "new");
  const InodeId replaced_id = set_.create_file("destination", "old");
  ASSERT_EQ(rename("source", "destination"), ErrorCode::kOk);
  EXPECT_EQ(look_up("source"), 0);
  EXPECT_EQ(look_up("destination"), source_id);
  EXPECT_EQ(get_attributes(kRootInodeId).directory().entry_count(), 1);
  EXPECT_EQ(set_.read_first_chunk(replaced_id), "old");
  set_.collect_orphans();
  EXPECT_EQ(set_.call("get_attributes: {}", replaced_id).get_code(), ErrorCode::kNotFound);
  EXPECT_EQ(set_.list_keys(Table::kBlob).size(), 1);
}

TEST_F(StepsTest, IntentBlocksItsNameAcrossARestartUntilItIsAborted) {
  set_.create_file("file");
  ASSERT_EQ(prepare(format_rename_source("file")), ErrorCode::kOk);
  set_.reload();
  EXPECT_EQ(execute(format_unlink("file")), ErrorCode::kBlocked);
  ASSERT_EQ(resolve(false), ErrorCode::kOk);
  EXPECT_EQ(execute(format_unlink("file")), ErrorCode::kOk);
}

TEST_F(StepsTest, RecoveredTransactionCannotCommit) {
  const SetReply reply = set_.call(parse_request("recover_transaction { sequence: 1 }"), {}, Role::kServer);
  EXPECT_FALSE(reply.response.outcome().decision().committed());
  EXPECT_EQ(set_.call("execute {{ transaction {{ sequence: 1 }} }}").get_code(), ErrorCode::kConflict);
}

TEST_F(StepsTest, RepeatedUnlinkKeepsANewerFile) {
  const auto unlink = [&](int sequence) {
    return set_
        .call("retry_id {{ session_id: 7 sequence: {} }} execute {{ steps {{ {} }} }}", sequence,
              format_unlink("file"))
        .get_code();
  };
  set_.create_file("file");
  ASSERT_EQ(unlink(2), ErrorCode::kOk);
  const InodeId inode_id = set_.create_file("file");
  EXPECT_EQ(unlink(2), ErrorCode::kOk);
  EXPECT_EQ(unlink(1), ErrorCode::kRetryExpired);
  EXPECT_EQ(look_up("file"), inode_id);
}

// The steps in the remaining tests form no valid operation.

TEST_F(StepsTest, EntryOfAMissingInodeCanBeRenamedReplacedAndRemoved) {
  for (const InodeId missing_id : {0, 999}) {
    ASSERT_EQ(execute(format_insert("dangling", missing_id)), ErrorCode::kOk);
    EXPECT_EQ(rename("dangling", "renamed"), ErrorCode::kOk);
    EXPECT_EQ(execute(format_insert("renamed", missing_id + 1000)), ErrorCode::kOk);
    EXPECT_EQ(execute(format_unlink("renamed")), ErrorCode::kOk);
  }
  EXPECT_EQ(set_.list_keys(Table::kInode).size(), 1);
}

TEST_F(StepsTest, LinkCountStopsAtZero) {
  const InodeId inode_id = set_.create_file("file");
  ASSERT_EQ(execute(fmt::format("drop_link: {}", inode_id)), ErrorCode::kOk);
  ASSERT_EQ(execute(format_unlink("file")), ErrorCode::kOk);
  EXPECT_EQ(get_attributes(inode_id).link_count(), 0);
}

TEST_F(StepsTest, UnlinkDoesNotOrphanADirectory) {
  ASSERT_EQ(execute(format_insert("alias", kRootInodeId)), ErrorCode::kOk);
  ASSERT_EQ(execute(format_unlink("alias")), ErrorCode::kOk);
  set_.collect_orphans();
  EXPECT_EQ(get_attributes(kRootInodeId).link_count(), 1);
}

TEST_F(StepsTest, EntryThatATransactionRemovesTwiceIsRemovedOnce) {
  set_.create_file("file");
  ASSERT_EQ(prepare(format_rename_source("file"), 0), ErrorCode::kOk);
  ASSERT_EQ(prepare(format_rename_source("file"), 1), ErrorCode::kOk);
  EXPECT_EQ(resolve(true), ErrorCode::kOk);
  EXPECT_EQ(get_attributes(kRootInodeId).directory().entry_count(), 0);
}

}  // namespace
}  // namespace shoal
