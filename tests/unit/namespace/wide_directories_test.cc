#include "state/namespace/wide_directories.h"

#include <gtest/gtest.h>

#include "server/admission/conflicts.h"
#include "state/namespace/blockers.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

class WideningTest : public testing::Test {
 protected:
  ErrorCode apply_command(const std::string& text) {
    return get_error_code(set_.apply(parse_command(text)).outcome());
  }

  static pb::SetRequest make_create_request(std::string_view name, std::uint64_t sequence) {
    return parse_request(
        fmt::format("retry_id {{ channel: 1 sequence: {} }} execute {{ steps {{ create_entry {{ name {{ "
                    "directory_id: 1 name: '{}' }} "
                    "inode {{ mode: 0100644 }} }} }} }}",
                    sequence, name));
  }

  TestSet set_;
};

TEST_F(WideningTest, AnAbortEndsTheFreezeAlsoAcrossARestart) {
  apply_command("begin_widening: 1");
  EXPECT_EQ(set_.call(make_create_request("file", 1)).get_code(), ErrorCode::kBlocked);
  apply_command("abort_widening: 1");
  set_.reload();
  EXPECT_EQ(set_.call(make_create_request("file", 1)).get_code(), ErrorCode::kOk);
}

TEST_F(WideningTest, CommandsOfAnAbortedAttemptDoNotAffectTheNext) {
  apply_command("begin_widening: 1");
  apply_command("abort_widening: 1");
  EXPECT_EQ(apply_command("finish_widening: 1 removes_one_page: true"), ErrorCode::kConflict);
  apply_command("begin_widening: 1");
  EXPECT_EQ(apply_command("finish_widening: 1 removes_one_page: true"), ErrorCode::kConflict);
  apply_command("abort_widening: 1");
  EXPECT_EQ(find_running_attempt(set_.get_state(), kRootInodeId), 1);
  EXPECT_EQ(apply_command("finish_widening: 1 removes_one_page: true widening_attempt_index: 1"),
            ErrorCode::kOk);
  EXPECT_EQ(set_.call("list_narrow_directory: 1").get_code(), ErrorCode::kDirectoryIsWide);
}

TEST_F(WideningTest, StaleValueInAScanFailsTheExport) {
  ASSERT_EQ(set_.call(make_create_request("file", 1)).get_code(), ErrorCode::kOk);
  apply_command("begin_widening: 1");
  pb::SetRequest request = parse_request("fetch_directory { directory_id: 1 }");
  *request.mutable_fetch_directory()->mutable_entry_slots() = kAllSlots.to_slot_list();
  ASSERT_EQ(set_.call(request, {}, Role::kServer).response.entries_size(), 1);
  pb::Entry stale_entry;
  stale_entry.set_inode_id(99);
  set_.get_store().set_scanned_value(
      make_entry_key(Table::kNarrowEntry, {kRootInodeId, hash_name(kRootInodeId, "file"), "file"}),
      stale_entry.SerializeAsString());
  EXPECT_EQ(set_.call(request, {}, Role::kServer).get_code(), ErrorCode::kCorruption);
}

// A failed index read looks like a missing record.
TEST_F(WideningTest, RemovalOfADirectoryThatCannotBeReadIsBlocked) {
  apply_command("begin_widening: 1");
  apply_command("abort_widening: 1");
  set_.get_state().store.remove(make_inode_key(kRootInodeId));
  EXPECT_TRUE(*find_blocker(set_.get_state(), parse_request("execute { steps { remove_directory: 1 } }")));
}

TEST_F(WideningTest, OnlyARequestThatHasNotRunIsRefusedWithoutLogging) {
  const pb::SetRequest finished = make_create_request("first", 1);
  const pb::SetRequest pending = make_create_request("second", 2);
  ASSERT_EQ(set_.call(finished).get_code(), ErrorCode::kOk);
  pb::Outcome outcome;
  EXPECT_TRUE(check_directory_layouts(set_.get_state(), pending, outcome));
  apply_command("begin_widening: 1");
  apply_command("finish_widening: 1 removes_one_page: true");
  EXPECT_TRUE(check_directory_layouts(set_.get_state(), finished, outcome));
  EXPECT_EQ(check_directory_layouts(set_.get_state(), pending, outcome).code(), ErrorCode::kDirectoryIsWide);
  EXPECT_EQ(outcome.attributes().inode_id(), kRootInodeId);

  // The record of a request that is older than the retry floor may have been removed.
  apply_command("collect_garbage { retry_floor: 1 }");
  EXPECT_TRUE(check_directory_layouts(set_.get_state(), pending, outcome));
}

}  // namespace
}  // namespace shoal
