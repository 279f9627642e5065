#include <gtest/gtest.h>

#include "state/namespace/leases.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

class LeaseMarksTest : public testing::Test {
 protected:
  void add_mark(std::uint32_t command_version, std::string_view mark) {
    pb::SetCommand command = parse_command(fmt::format("mark_record {{ mark {{ {} }} }}", mark));
    command.set_version(command_version);
    command.mutable_mark_record()->set_key(key_);
    set_.apply(std::move(command));
  }
  void revoke_mark(std::optional<std::uint64_t> slot_epoch) {
    pb::SetCommand command = parse_command("raise_clock {}");
    command.add_revoked_keys(key_);
    if (slot_epoch) command.add_revoked_slot_epochs(*slot_epoch);
    set_.apply(std::move(command));
  }
  const pb::LeaseMark* find_mark() { return set_.get_state().leases.find(key_); }

  TestSet set_;
  InodeId inode_id_ = set_.create_file("file");
  std::string key_ = make_inode_key(inode_id_);
};

TEST_F(LeaseMarksTest, SharedMarkKeepsItsNamedHolders) {
  add_mark(kCommandVersion, "holders { proxy_set_id: 1 session_id: 7 } lifetime_ms: 9000");
  add_mark(kCommandVersion, "holders { proxy_set_id: 2 session_id: 7 } lifetime_ms: 9000");
  add_mark(kCommandVersion, "holders { proxy_set_id: 1 session_id: 7 } lifetime_ms: 9000");
  EXPECT_EQ(find_mark()->lifetime_ms(), 9000);
  add_mark(kCommandVersion, "max_proxy_set_id: 3");
  set_.reload();
  EXPECT_EQ(find_mark()->holders_size(), 2);
  EXPECT_EQ(find_mark()->max_proxy_set_id(), 3);
  EXPECT_EQ(find_mark()->lifetime_ms(), 0);
}

// Another owner may have granted leases between the recall and its entry.
TEST_F(LeaseMarksTest, RevocationFromBeforeAMoveKeepsTheMark) {
  add_mark(kCommandVersion, "holders { proxy_set_id: 1 session_id: 7 }");
  const std::uint64_t epoch = get_slot_epoch(set_.get_state(), key_);
  const Slot slot = get_slot(inode_id_);
  ASSERT_TRUE(set_.get_state().change_owner(SlotSet({slot, slot + 1}), 2, epoch + 1));
  ASSERT_TRUE(set_.get_state().change_owner(SlotSet({slot, slot + 1}), 1, epoch + 2));
  revoke_mark(epoch);
  EXPECT_NE(find_mark(), nullptr);
  revoke_mark(epoch + 2);
  EXPECT_EQ(find_mark(), nullptr);
}

// Without the lifetime, the leader would forget that the holder may have the file open.
TEST_F(LeaseMarksTest, MarkOfEarlierFormatGetsTheLifetime) {
  add_mark(4, "client_ids: 7 term_ms: 580");
  add_mark(kCommandVersion, "holders { proxy_set_id: 1 session_id: 8 } lifetime_ms: 9000");
  EXPECT_EQ(find_mark()->lifetime_ms(), 9000);
}

TEST_F(LeaseMarksTest, RevocationOfEarlierFormatHasNoEpoch) {
  add_mark(4, "client_ids: 7 term_ms: 580");
  revoke_mark(std::nullopt);
  EXPECT_EQ(find_mark(), nullptr);
}

}  // namespace
}  // namespace shoal
