#include "simulation/linearizability_checker.h"

#include <gmock/gmock.h>

#include "simulation/lookahead.h"

namespace shoal::simulation {
namespace {

using enum ErrorCode;
using enum OperationType;

constexpr InodeId kFileId = 100;

Location locate(std::string name) { return {kRootInodeId, std::move(name)}; }

class LinearizabilityTest : public testing::Test {
 protected:
  LinearizabilityTest() { create(locate("file"), kFileId); }

  Operation& call(Operation operation) { return history_.record_call(std::move(operation), 0s); }
  void finish(Operation& operation, ErrorCode code = kOk) { history_.record_return(operation, code, 0s); }
  void run(Operation operation, ErrorCode code = kOk) { finish(call(std::move(operation)), code); }

  void create(Location location, InodeId inode_id, int client_index = 0, std::uint32_t file_type = S_IFREG) {
    Operation& operation = call({.client_index = client_index,
                                 .type = kCreate,
                                 .location = std::move(location),
                                 .file_type = file_type});
    operation.attributes = {
        .inode_id = inode_id, .mode = file_type | kInitialPermissions, .uid = operation.id, .link_count = 1};
    finish(operation);
  }
  void read(std::uint64_t offset, std::uint64_t length, std::string content) {
    run({.type = kRead,
         .inode_id = kFileId,
         .offset = offset,
         .length = length,
         .content = std::move(content)});
  }
  Operation& call_listing(std::map<std::string, InodeId> entries) {
    return call({.client_index = 9, .type = kList, .inode_id = kRootInodeId, .entries = std::move(entries)});
  }
  bool is_linearizable(bool has_wide_directories = true) {
    return static_cast<bool>(check_linearizability(history_, has_wide_directories));
  }

  History history_;
};

TEST_F(LinearizabilityTest, RejectsMissAfterAcknowledgedCreateAndNamesBothOperations) {
  run({.type = kLookup, .location = locate("file")}, kNotFound);
  const Status status = check_linearizability(history_, true);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message,
              testing::AllOf(testing::HasSubstr("lookup 1/file"), testing::HasSubstr("create 1/file")));
}

TEST_F(LinearizabilityTest, RejectsRemovalThatTakesEffectAfterItsTimeout) {
  run({.type = kUnlink, .location = locate("file")}, kTimeout);
  run({.type = kCreate, .location = locate("file"), .file_type = S_IFREG}, kExists);
  EXPECT_TRUE(is_linearizable());
  create(locate("file"), 101);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, WriteTakesEffectBeforeItsTimeoutOrNever) {
  run({.type = kWrite, .inode_id = kFileId, .content = "a"}, kTimeout);
  run({.type = kWrite, .inode_id = kFileId, .content = "b"}, kTimeout);
  read(0, 1, "a");
  EXPECT_TRUE(is_linearizable());
  read(0, 1, "b");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, IndeterminateOperationTakesEffectAtMostOnce) {
  call({.type = kUnlink, .location = locate("file")});
  run({.type = kCreate, .location = locate("file"), .file_type = S_IFREG}, kExists);
  create(locate("file"), 101);
  EXPECT_TRUE(is_linearizable());
  run({.type = kLookup, .location = locate("file")}, kNotFound);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsReusedInodeId) {
  create(locate("other"), kFileId);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsNeitherNameDuringRename) {
  Operation& rename = call({.type = kRename, .location = locate("file"), .destination = locate("new")});
  run({.type = kLookup, .location = locate("new")}, kNotFound);
  run({.type = kLookup, .location = locate("file")}, kNotFound);
  finish(rename);
  EXPECT_TRUE(is_linearizable());
  rename.return_order = kNeverReturned;
  run({.type = kLookup, .location = locate("new")}, kNotFound);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsTwoCrossingMoves) {
  create(locate("a"), 101, 0, S_IFDIR);
  create(locate("b"), 102, 0, S_IFDIR);
  Operation& first = call({.type = kRename, .location = locate("a"), .destination = {102, "a"}});
  Operation& second = call({.type = kRename, .location = locate("b"), .destination = {101, "b"}});
  finish(first, kInvalidArgument);
  finish(second);
  EXPECT_TRUE(is_linearizable());
  first.code = kOk;
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsListingWithBothOrNeitherNameOfRename) {
  Operation& listing = call_listing({{"file", kFileId}});
  run({.type = kRename, .location = locate("file"), .destination = locate("new")});
  finish(listing);
  EXPECT_TRUE(is_linearizable());
  listing.entries["new"] = kFileId;
  EXPECT_FALSE(is_linearizable());
  listing.entries.clear();
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, OnlyWideListingMayReorderOperationsOfDifferentClients) {
  Operation& listing = call_listing({{"file", kFileId}, {"second", 102}});
  create(locate("first"), 101, 1);
  create(locate("second"), 102, 2);
  finish(listing);
  EXPECT_TRUE(is_linearizable());
  EXPECT_FALSE(is_linearizable(/*has_wide_directories=*/false));
}

TEST_F(LinearizabilityTest, RejectsListingThatReordersOperationsOfOneClient) {
  Operation& listing = call_listing({{"file", kFileId}, {"second", 102}});
  create(locate("first"), 101, 1);
  create(locate("second"), 102, 1);
  finish(listing);
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsListingThatOmitsEarlierOperation) {
  finish(call_listing({}));
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, StripedWriteIsAtomicPerChunk) {
  run({.type = kWrite, .inode_id = kFileId, .offset = kChunkSize - 2, .content = "aaaa"});
  call({.type = kWrite, .inode_id = kFileId, .offset = kChunkSize - 2, .content = "bbbb"});
  read(kChunkSize - 2, 8, "aabb");
  EXPECT_TRUE(is_linearizable());
  read(kChunkSize - 2, 8, "abbb");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsStripedWriteThatIsAppliedTwice) {
  run({.type = kTruncate, .inode_id = kFileId, .offset = 2 * kChunkSize});
  call({.type = kWrite, .inode_id = kFileId, .offset = kChunkSize, .content = "a"});
  read(kChunkSize, 1, "a");
  run({.type = kWrite, .inode_id = kFileId, .offset = kChunkSize, .content = "b"});
  run({.type = kTruncate, .inode_id = kFileId, .offset = 2 * kChunkSize});
  EXPECT_TRUE(is_linearizable());
  read(kChunkSize, 1, "a");
  EXPECT_FALSE(is_linearizable());
}

TEST_F(LinearizabilityTest, RejectsLossOfAReturnedWrite) {
  run({.type = kTruncate, .inode_id = kFileId, .offset = 2 * kChunkSize});
  Operation& write = call({.type = kWrite, .inode_id = kFileId, .offset = kChunkSize, .content = "a"});
  finish(write);
  read(kChunkSize, 1, std::string(1, '\0'));
  EXPECT_FALSE(is_linearizable());
}

// Each pair of concurrent writes doubles the orders, and only the last read shows which one was taken.
TEST_F(LinearizabilityTest, DecidesHistoryWithManyOrdersThatOnlyTheLastReadTellsApart) {
  std::string content;
  for (std::uint64_t offset = 0; offset < 40; ++offset) {
    Operation& first = call({.type = kWrite, .inode_id = kFileId, .offset = offset, .content = "a"});
    run({.type = kWrite, .inode_id = kFileId, .offset = offset, .content = "b"});
    finish(first);
    content += offset % 2 == 0 ? 'a' : 'b';
  }
  read(0, content.size(), content);
  EXPECT_TRUE(is_linearizable());
  read(39, 1, "a");
  EXPECT_THAT(check_linearizability(history_, true).code(), kIo);
}

// Only the last read shows that the indeterminate write precedes the write of "c". The indeterminate appends
// contain every byte of that read, and their orders exceed the search budget.
TEST_F(LinearizabilityTest, DecidesHistoryWithPartlyOverwrittenIndeterminateWrite) {
  run({.type = kWrite, .inode_id = kFileId, .content = "xx"});
  run({.type = kWrite, .inode_id = kFileId, .content = "ab"}, kTimeout);
  run({.type = kWrite, .inode_id = kFileId, .offset = 1, .content = "c"});
  for (int index = 0; index < 100; ++index)
    run({.type = kWrite, .inode_id = kFileId, .offset = 2, .content = "x"});
  for (int index = 0; index < 10; ++index)
    run({.type = kAppend, .inode_id = kFileId, .content = fmt::format("ac{}", index)}, kTimeout);
  read(0, 2, "ac");
  EXPECT_TRUE(is_linearizable());
  read(0, 2, "ab");
  EXPECT_EQ(check_linearizability(history_, true).code(), kIo);
}

TEST_F(LinearizabilityTest, LookaheadKeepsStateWhileAppendCanRestoreOverwrittenByte) {
  const Operation& write = call({.type = kWrite, .inode_id = kFileId, .content = "ab"});
  const Operation& truncation = call({.type = kTruncate, .inode_id = kFileId, .offset = 1});
  const Operation& append = call({.type = kAppend, .inode_id = kFileId, .content = "c"});
  read(0, 2, "ac");
  ASSERT_TRUE(history_.assign_created_inode_ids());
  ReferenceFileSystem file_system;
  file_system.apply(history_.get_operations().front());
  ReferenceInode& inode = file_system.get_inode(kFileId);
  inode.content.write(0, "xc");
  inode.size = 2;
  const Lookahead lookahead(history_.get_operations());
  const auto is_dead_end = [&](const std::vector<const Operation*>& unfinished) {
    return lookahead.is_dead_end(file_system, /*called_count=*/4, unfinished);
  };
  EXPECT_FALSE(is_dead_end({&write, &truncation, &append}));
  EXPECT_TRUE(is_dead_end({&write, &append}));
  EXPECT_TRUE(is_dead_end({&write, &truncation}));
  inode.content = {};
  inode.content.write(0, "a");
  inode.size = 1;
  EXPECT_FALSE(is_dead_end({&append}));
}

TEST_F(LinearizabilityTest, RejectsOldBytesAfterTruncateAndExtend) {
  run({.type = kWrite, .inode_id = kFileId, .offset = kChunkSize, .content = "ab"});
  run({.type = kTruncate, .inode_id = kFileId, .offset = kChunkSize + 1});
  run({.type = kTruncate, .inode_id = kFileId, .offset = kChunkSize + 2});
  read(kChunkSize, 8, std::string("a\0", 2));
  EXPECT_TRUE(is_linearizable());
  read(kChunkSize, 8, "ab");
  EXPECT_FALSE(is_linearizable());
}

}  // namespace
}  // namespace shoal::simulation
