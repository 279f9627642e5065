#include <gmock/gmock.h>

#include "server/service/operation.h"
#include "state/migration/export_batch.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

template <typename Descriptor>
void expect_one_descriptor_per_case(const google::protobuf::OneofDescriptor& oneof,
                                    std::span<const Descriptor* const> descriptors) {
  EXPECT_EQ(std::ssize(descriptors), oneof.field_count());
  for (int index = 0; index < oneof.field_count(); ++index) {
    const auto has_case = [&](const Descriptor* descriptor) {
      return descriptor->operation_case == oneof.field(index)->number();
    };
    EXPECT_EQ(std::ranges::count_if(descriptors, has_case), 1) << oneof.field(index)->name();
  }
}

TEST(OperationTest, EveryCaseHasExactlyOneDescriptor) {
  expect_one_descriptor_per_case(*pb::SetRequest::descriptor()->FindOneofByName("operation"),
                                 list_operations());
  expect_one_descriptor_per_case(*pb::SetCommand::descriptor()->FindOneofByName("maintenance"),
                                 list_maintenance_operations());
}

TEST(OperationTest, DescriptorsAreConsistent) {
  for (const Operation* operation : list_operations()) {
    SCOPED_TRACE(pb::SetRequest::descriptor()->FindFieldByNumber(operation->operation_case)->name());
    EXPECT_EQ(operation->get_slot != nullptr, operation->slot_scope == SlotScope::kOneSlot);
    EXPECT_TRUE(operation->read == nullptr || operation->apply == nullptr);
    EXPECT_TRUE(operation->serve != nullptr || (operation->read == nullptr && operation->apply == nullptr));
    EXPECT_TRUE(!operation->needs_retry_id ||
                (operation->apply != nullptr && operation->get_slot != nullptr));
  }
  for (const MaintenanceOperation* operation : list_maintenance_operations())
    EXPECT_NE(operation->apply, nullptr);
}

constexpr std::array kRequests{
    "lookup { directory_id: 1 name: 'file' }",
    "lookup { directory_id: 1 name: 'missing' }",
    "get_attributes: 2",
    "get_inode: 2",
    "read_chunk { inode_id: 2 chunk_index: 1 length: 1 }",
    "list_narrow_directory: 1",
    "find_lock_conflict { inode_id: 2 }",
    "slots { bounds: [0, 1] } get_many_attributes { inode_ids: [1, 2] }",
    "slots { bounds: [0, 1] } detach_directory: 7",
    "execute { steps { create_entry { name { directory_id: 1 name: 'file' } inode { mode: 0100644 } } } }",
    "execute { steps { create_entry { name { directory_id: 1 name: 'new' } inode { mode: 0100644 } } } }",
    "execute { steps { remove_entry { name { directory_id: 1 name: 'file' } purpose: PURPOSE_UNLINK } } }",
    "set_attributes { inode_id: 2 size: 1 }",
    "write_chunk { inode_id: 2 chunk_index: 1 hole_length: 1 }",
    "set_file_locks { inode_id: 2 acquired {} locks {} }",
};

TEST(ReadFailureTest, FailureOfAnyReadMakesTheRequestUnavailable) {
  for (const char* text : kRequests) {
    for (std::size_t read_count = 0;; ++read_count) {
      SCOPED_TRACE(fmt::format("{} read_count={}", text, read_count));
      TestSet set;
      ASSERT_EQ(set.create_file("file", "content"), 2);
      const std::string retry_record = set.get_store().get_records().at(make_retry_key(0, 0));
      set.get_store().fail_after_reads(read_count);
      const SetReply reply = set.call(parse_request(text));
      if (!set.get_store().has_failed()) {
        EXPECT_GT(read_count, 0);
        break;
      }
      EXPECT_EQ(reply.get_code(), ErrorCode::kUnavailable);
      EXPECT_EQ(set.get_store().get_records().at(make_retry_key(0, 0)), retry_record);
    }
  }
}

TEST(ReadFailureTest, MoveDoesNotTakeAFailedScanForItsEnd) {
  TestSet set;
  ASSERT_TRUE(
      set.call(parse_request("run_move { move { epoch: 2 slots { bounds: [0, 1] } } }"), {}, Role::kServer)
          .get_status());
  set.get_store().fail_after_reads(1);
  EXPECT_EQ(build_export_batch(set.get_state(), set.get_moves(), ScanHistory(), {}, kMiB).code(),
            ErrorCode::kUnavailable);
}

// TestSet checks in every test that nothing outside the read set is read.
TEST(ReadSetTest, HasExactlyTheKeysThatAreRead) {
  for (const char* text :
       {"lookup { directory_id: 1 name: 'missing' }", "get_attributes: 2",
        "read_chunk { inode_id: 2 chunk_index: 1 length: 1 }",
        "retry_id { session_id: 5 sequence: 1 } write_chunk { inode_id: 2 chunk_index: 1 hole_length: 1 }",
        "retry_id { session_id: 5 sequence: 1 } holds_file_locks: true write_inode { inode_id: 2 end: 9 }"}) {
    TestSet set;
    set.create_file("file");
    const pb::SetRequest request = parse_request(text);
    set.get_store().clear_read_log();
    const std::vector<std::string> expected_keys = get_read_set(set.get_state(), request).list_keys();
    EXPECT_THAT(set.get_store().get_read_log().keys, testing::IsEmpty());
    set.call(request);
    EXPECT_THAT(set.get_store().get_read_log().keys,
                testing::UnorderedElementsAreArray(std::set(expected_keys.begin(), expected_keys.end())))
        << text;
  }
}

}  // namespace
}  // namespace shoal
