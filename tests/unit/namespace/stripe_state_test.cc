#include <gmock/gmock.h>

#include "protocol/stripes.h"
#include "state/namespace/inodes.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class StripeStateTest : public testing::Test {
 protected:
  SetReply reserve(std::string_view fields) {
    return set_.call("reserve_chunks {{ inode_id: {} begin_index: 1 end_index: 2 {} }}", inode_id_, fields);
  }
  void truncate(std::uint64_t size) {
    ASSERT_TRUE(set_.call("set_attributes {{ inode_id: {} size: {} }}", inode_id_, size).get_status());
  }
  ErrorCode write_chunk(ChunkIndex index, std::uint64_t epoch) {
    const std::string text =
        fmt::format("write_chunk {{ inode_id: {} chunk_index: {} stripes {{ data_epoch: {} }} }}", inode_id_,
                    index, epoch);
    return set_.call(parse_request(text), {Bytes("x")}).get_code();
  }
  ErrorCode trim_slots(const SlotSet& slots, std::string_view fields) {
    pb::SetRequest request =
        parse_request(fmt::format("trim_chunks {{ inode_id: {} {} }}", inode_id_, fields));
    pb::SetCommand command;
    *request.mutable_slots() = slots.to_slot_list();
    request.set_slot_epoch(UINT64_MAX);
    *command.mutable_request() = request;
    return get_error_code(set_.apply(command).outcome());
  }
  pb::StripeState get_stripes() { return get_inode(set_.get_state(), inode_id_)->attributes().stripes(); }

  TestSet set_;
  InodeId inode_id_ = set_.create_file("file");
};

TEST_F(StripeStateTest, TruncationAfterAClosedWriteNeedsNoFence) {
  ASSERT_TRUE(reserve("purpose: PURPOSE_WRITE").get_status());
  ASSERT_TRUE(
      set_.call("write_inode {{ inode_id: {} data_epoch: 0 closes_write: true }}", inode_id_).get_status());
  EXPECT_THAT(set_.list_keys(Table::kTruncated), IsEmpty());
  truncate(0);
  EXPECT_TRUE(get_fenced_chunks(get_stripes()).empty());
}

TEST_F(StripeStateTest, EachFencedWriteLearnsTheSizeAtItsOwnFenceOnce) {
  truncate(100);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(reserve("purpose: PURPOSE_WRITE").get_status());
  truncate(7);
  EXPECT_EQ(get_fenced_chunks(get_stripes()), IntervalSet({1, 2}));
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(reserve("purpose: PURPOSE_WRITE previous_epoch: 0").response.outcome().offset(), 100);
    truncate(9);
  }
  EXPECT_EQ(reserve("purpose: PURPOSE_WRITE previous_epoch: 0").get_code(), ErrorCode::kIo);
}

TEST_F(StripeStateTest, AbandonedWriteRecordsTheClocksOfItsChunks) {
  ASSERT_TRUE(reserve("purpose: PURPOSE_WRITE").get_status());
  const Timestamp clock = set_.get_state().get_clock();
  const std::string chunk_clocks = fmt::format("chunk_clocks {{ set_id: 2 clock: {} }}", clock);
  ASSERT_TRUE(reserve("purpose: PURPOSE_ABANDON previous_epoch: 0 " + chunk_clocks).get_status());
  const auto clocks = set_.get_state().witnessed_clocks.list_clocks();
  ASSERT_THAT(clocks, SizeIs(1));
  EXPECT_EQ(clocks[0].clock(), clock);
  EXPECT_GT(get_stripes().chunks_changed_at(), clock);
}

TEST_F(StripeStateTest, DeadWritersLeaveBoundedState) {
  for (int count = 0; count < 1000; ++count) {
    ASSERT_TRUE(reserve("purpose: PURPOSE_WRITE").get_status());
    truncate(0);
  }
  EXPECT_THAT(get_stripes().fenced_epochs(), SizeIs(256));
}

TEST_F(StripeStateTest, AbandonedWriteIsFencedAndForgotten) {
  ASSERT_TRUE(reserve("purpose: PURPOSE_WRITE").get_status());
  ASSERT_TRUE(reserve("purpose: PURPOSE_ABANDON previous_epoch: 0").get_status());
  EXPECT_EQ(get_visible_length(get_stripes(), 1, 0), 0);
  EXPECT_FALSE(get_stripes().has_open_writes());
  EXPECT_THAT(get_stripes().fenced_epochs(), IsEmpty());
}

TEST_F(StripeStateTest, OpenWriteNeedsALaterChunk) {
  EXPECT_EQ(set_.call("reserve_chunks {{ inode_id: {} end_index: 1 purpose: PURPOSE_WRITE }}", inode_id_)
                .get_code(),
            ErrorCode::kInvalidArgument);
}

TEST_F(StripeStateTest, TrimmedSlotRefusesOldWritesToChunksThatItNeverHad) {
  const Slot slot = get_chunk_slot(inode_id_, 5);
  ASSERT_EQ(trim_slots(SlotSet({slot, slot + 1}), "stripes { data_epoch: 3 }"), ErrorCode::kOk);
  EXPECT_THAT(set_.list_keys(Table::kChunk), SizeIs(1));
  EXPECT_EQ(write_chunk(5, 2), ErrorCode::kStaleDataEpoch);
  EXPECT_EQ(write_chunk(5, 3), ErrorCode::kOk);
}

TEST_F(StripeStateTest, RemovalBySlotProceedsInBoundedSteps) {
  for (ChunkIndex index = 1; index <= 1500; ++index) ASSERT_EQ(write_chunk(index, 0), ErrorCode::kOk);
  EXPECT_EQ(trim_slots(SlotSet(kAllSlots), ""), ErrorCode::kWouldBlock);
  EXPECT_EQ(trim_slots(SlotSet(kAllSlots), ""), ErrorCode::kOk);
  EXPECT_THAT(set_.list_keys(Table::kChunk), IsEmpty());
  EXPECT_THAT(set_.list_keys(Table::kBlob), IsEmpty());
}

}  // namespace
}  // namespace shoal
