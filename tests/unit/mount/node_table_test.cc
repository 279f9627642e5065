#include "mount/dentries/node_table.h"

#include <gtest/gtest.h>

#include "mount/dentries/lookup_history.h"

namespace shoal {
namespace {

TEST(NodeTable, AliasesAreDistinctAndDoNotReplaceTheFileNode) {
  NodeTable nodes;
  const InodeId inode_id = get_first_hash(kSlotCount - 1) | 7;
  const NodeId alias_id = nodes.add_alias(inode_id);
  EXPECT_EQ(nodes.get_inode_id(alias_id), inode_id);
  EXPECT_NE(nodes.add_alias(inode_id), alias_id);
  EXPECT_EQ(nodes.add_file(inode_id), inode_id);
}

TEST(NodeTable, FifoKeepsItsAttributesUntilItIsForgotten) {
  NodeTable nodes;
  const NodeId node_id = nodes.add_file(7);
  nodes.update_attributes(node_id, {.inode_id = 7, .mode = S_IFIFO | 0600});
  EXPECT_EQ(nodes.find_last_attributes(node_id).value_or(Attributes()).mode, S_IFIFO | 0600);
  nodes.forget_node(node_id, 1);
  EXPECT_FALSE(nodes.find_last_attributes(node_id));
}

TEST(NodeTable, TemporaryNodeDoesNotReplaceTheNodeOfADirectory) {
  NodeTable nodes;
  const NodeId parent = nodes.add_directory({kRootInodeId, "parent"}, {.inode_id = 10});
  const NodeId node = nodes.add_directory({kRootInodeId, "a"}, {.inode_id = 11});
  EXPECT_EQ(nodes.add_directory({kRootInodeId, "b"}, {.inode_id = 11}), node);
  nodes.set_location(node, {parent, "c"});
  EXPECT_EQ(nodes.add_directory({parent, "c"}, {.inode_id = 11}), node);
  EXPECT_EQ(nodes.get_parent_inode_id(node), 10);

  const NodeId moved_node = nodes.add_directory({kRootInodeId, "d"}, {.inode_id = 11});
  EXPECT_NE(moved_node, node);
  EXPECT_EQ(nodes.get_inode_id(moved_node), 11);
  EXPECT_EQ(nodes.find_node(11), node);
  EXPECT_EQ(nodes.find_directory({kRootInodeId, "d"}), std::nullopt);
}

TEST(NodeTable, NodeLastsUntilEveryLookupIsForgotten) {
  NodeTable nodes;
  const NodeLocation location{kRootInodeId, "a"};
  const NodeId node = nodes.add_directory(location, {.inode_id = 10});
  nodes.add_directory(location, {.inode_id = 10});
  nodes.forget_node(node, 1);
  EXPECT_EQ(nodes.find_directory(location), node);
  nodes.forget_node(node, 1);
  EXPECT_EQ(nodes.find_directory(location), std::nullopt);
  EXPECT_EQ(nodes.get_inode_id(node), 0);
}

TEST(NodeTable, RemovedNodeIsNotReusedAndDoesNotAffectItsSuccessor) {
  NodeTable nodes;
  const NodeLocation location{kRootInodeId, "a"};
  const NodeId removed_node = nodes.add_directory(location, {.inode_id = 10});
  nodes.retire_directory(removed_node);
  const NodeId node = nodes.add_directory(location, {.inode_id = 10});
  EXPECT_NE(node, removed_node);
  nodes.forget_node(removed_node, 1);
  EXPECT_EQ(nodes.find_directory(location), node);
}

const NodeLocation kFirstName{kRootNodeId, "first"};
const NodeLocation kSecondName{kRootNodeId, "second"};

TEST(LookupHistory, IsTakenOnceAndDroppedAfterTwoGenerations) {
  LookupHistory history;
  const auto last_thread_id = static_cast<pid_t>(2 * LookupHistory::kCapacity + 1);
  for (pid_t thread_id = 1; thread_id <= last_thread_id; ++thread_id)
    history.record_lookup({thread_id}, kFirstName, 5);
  EXPECT_EQ(history.take_found_node({1}, kFirstName), std::nullopt);
  EXPECT_EQ(history.take_found_node({last_thread_id - 1}, kFirstName), 5);
  EXPECT_EQ(history.take_found_node({last_thread_id - 1}, kFirstName), std::nullopt);
}

TEST(LookupHistory, OnlyConsecutiveLookupsOfTwoNamesAreARename) {
  LookupHistory history;
  const CallingThread thread{1};
  history.record_lookup(thread, kFirstName, 5);
  EXPECT_EQ(history.find_rename_source(thread, kFirstName), 0);
  EXPECT_EQ(history.find_rename_source({2}, kSecondName), 0);
  EXPECT_EQ(history.find_rename_source(thread, kSecondName), 5);
  history.record_lookup(thread, kSecondName, 5 | kAliasBit);
  EXPECT_EQ(history.find_rename_source(thread, kSecondName), 5);
  history.record_other_request(thread, /*may_be_check=*/true);
  EXPECT_TRUE(history.is_renaming(thread));
  EXPECT_EQ(history.find_rename_source(thread, kFirstName), 0);
}

TEST(LookupHistory, SkippedMoveRestartsOnlyACallThatResolvesAPathAfterIt) {
  LookupHistory history;
  const CallingThread thread{1};
  history.record_skipped_move(thread);
  EXPECT_FALSE(history.must_restart_call(thread, /*is_rename=*/false));
  EXPECT_FALSE(history.must_restart_call(thread, /*is_rename=*/true));
  EXPECT_FALSE(history.must_restart_lookup(thread, /*may_fail=*/true));

  history.record_skipped_move(thread);
  EXPECT_TRUE(history.must_restart_lookup(thread, /*may_fail=*/true));
  EXPECT_TRUE(history.must_restart_lookup(thread, /*may_fail=*/true));
  EXPECT_FALSE(history.must_restart_call(thread, /*is_rename=*/false));
  EXPECT_FALSE(history.must_restart_lookup(thread, /*may_fail=*/true));

  history.record_skipped_move(thread);
  EXPECT_FALSE(history.must_restart_lookup(thread, /*may_fail=*/false));
  EXPECT_TRUE(history.must_restart_call(thread, /*is_rename=*/true));
}

TEST(LookupHistory, ThreadsWithoutAnIdDoNotVouchForEachOther) {
  LookupHistory history;
  history.record_lookup({0}, kFirstName, 5);
  history.record_lookup({0}, kFirstName, 6);
  EXPECT_EQ(history.take_found_node({0}, kFirstName), std::nullopt);
  history.record_lookup({0}, kFirstName, 6);
  EXPECT_EQ(history.take_found_node({0}, kFirstName), 6);
}

}  // namespace
}  // namespace shoal
