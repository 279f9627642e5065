#include "server/admission/request_validation.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/protocol_limits.h"
#include "test_set/request_sequence.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

constexpr std::array kClientMutations{"execute { steps { drop_link: 2 } }",
                                      "prepare { transaction { sequence: 1 } step { add_link: 2 } }",
                                      "write_inode { inode_id: 2 end: 5 }",
                                      "write_chunk { inode_id: 2 chunk_index: 1 }",
                                      "append { inode_id: 2 length: 1 }",
                                      "reserve_chunks { inode_id: 2 end_index: 2 }",
                                      "set_attributes { inode_id: 2 size: 0 }",
                                      "advance_access_time { inode_id: 2 }",
                                      "set_extended_attribute { inode_id: 2 name: 'a' value: 'b' }",
                                      "set_file_locks { inode_id: 2 locks { is_exclusive: true end: 1 } }",
                                      "slot: 0 resolve { resolutions { sequence: 1 committed: true } }",
                                      "slots { bounds: [0, 1] } detach_directory: 1",
                                      "announce_move { directory_id: 1 name: 'a' }"};

TEST(RequestValidation, ReadOnlyClientChangesNothing) {
  TestSet set;
  set.create_file("file");
  const MemoryStore::RecordMap records = set.get_store().get_records();
  for (const char* text : kClientMutations) {
    EXPECT_EQ(set.call(parse_request(text), {}, Role::kReadOnlyClient).get_code(), ErrorCode::kReadOnly)
        << text;
  }
  EXPECT_TRUE(set.call(parse_request("get_attributes: 2"), {}, Role::kReadOnlyClient).get_status());
  EXPECT_EQ(set.get_store().get_records(), records);
  const pb::SetRequest shared_lock = parse_request("set_file_locks { inode_id: 2 locks { end: 1 } }");
  EXPECT_TRUE(set.call(shared_lock, {}, Role::kReadOnlyClient).get_status());
}

// With these ids, a read-only client could end the lease or use up the session's retry ids.
TEST(RequestValidation, InodeReplyHasNoLeaseIdOrSessionId) {
  TestSet set;
  const InodeId inode_id = set.create_file("file");
  ASSERT_TRUE(set.call("change_page_lease {{ inode_id: {} lease_id: 7 action: START_WRITABLE }}", inode_id)
                  .get_status());
  ASSERT_TRUE(
      to_status(set.apply(parse_command(fmt::format("request {{ retry_id {{ session_id: 5 sequence: 1 }} "
                                                    "list_watcher {{ inode_id: {} is_listed: true }} }}",
                                                    inode_id)))
                    .outcome()));
  const pb::Inode inode = set.call("get_inode: {}", inode_id).response.inode();
  EXPECT_TRUE(inode.attributes().has_writable_pages());
  EXPECT_EQ(inode.page_leases_size(), 0);
  EXPECT_EQ(inode.watchers_size(), 0);
}

TEST(RequestValidation, OnlyServersSendInternalRequests) {
  TestSet set;
  for (const char* text :
       {"fetch_directory {}", "recover_transaction {}", "pull_entries: 1", "touch_directories {}",
        "trim_chunks {}", "initialize_set {}", "run_move {}", "import_batch {}", "scan_usage: ''"}) {
    for (const Role role :
         {Role::kReadOnlyClient, Role::kRootSquashClient, Role::kClient, Role::kAdministrator}) {
      EXPECT_EQ(set.call(parse_request(text), {}, role).get_code(), ErrorCode::kAccessDenied) << text;
    }
  }
  EXPECT_EQ(set.call("scan_records {{}}").get_code(), ErrorCode::kAccessDenied);
  EXPECT_TRUE(set.call(parse_request("scan_records {}"), {}, Role::kAdministrator).get_status());
}

TEST(RequestValidation, RootSquashClientGivesNothingToRoot) {
  TestSet set;
  const auto call = [&](const char* text) {
    return set.call(parse_request(text), {}, Role::kRootSquashClient);
  };
  for (const char* text :
       {"execute { steps { create_entry { name { directory_id: 1 name: 'a' } inode { mode: 0104755 } } } }",
        "prepare { transaction { sequence: 1 } step { create_inode { inode { mode: 040755 } } } }"}) {
    const pb::Attributes attributes = call(text).response.outcome().attributes();
    EXPECT_EQ(attributes.uid(), 65534) << text;
    EXPECT_EQ(attributes.gid(), 65534) << text;
  }
  EXPECT_EQ(call("set_attributes { inode_id: 2 uid: 0 }").get_code(), ErrorCode::kNotPermitted);
  EXPECT_EQ(call("set_attributes { inode_id: 2 gid: 0 }").get_code(), ErrorCode::kNotPermitted);
}

TEST(RequestValidation, RefusesMalformedRequests) {
  TestSet set;
  for (const char* text : {
           "lookup { directory_id: 1 name: 'a/b' }",
           "execute {}",
           "execute { steps {} }",
           "execute { steps { remove_directory: 1 } }",
           "execute { steps { add_link: 2 } steps { add_link: 2 } }",
           "execute { transaction { sequence: 1 decision_slot: 65536 } }",
           "prepare { transaction {} step { add_link: 2 } }",
           "read_chunk { offset: 4294967295 length: 2 }",
           "write_inode { offset: 18446744073709551615 hole_length: 2 }",
           "write_chunk { chunk_index: 0 }",
           "append { length: 1099511627776 }",
           "append { inode_id: 2 length: 1 time_changes { inode_id: 3 } }",
           "append { inode_id: 2 length: 1 time_changes { inode_id: 2 uid: 5 } }",
           "reserve_chunks { begin_index: 1 end_index: 1048576 }",
           "clock: 18446744073709551615 get_attributes: 1",
           "slot: 0 resolve { resolutions { timestamp: 18446744073709551615 } }",
           "slot: 0 resolve { resolutions { slot: 1 } }",
           "slots { bounds: [5, 3] } ping {}",
           "slots { bounds: [5, 3] } pin_listing {}",
           "slots { bounds: [0, 65537] } pin_listing {}",
           "slots { bounds: [0, 1] } list_wide_directory { limit: 0 }",
       }) {
    EXPECT_EQ(set.call(parse_request(text)).get_code(), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(RequestValidation, RefusesALargeUnknownField) {
  pb::SetRequest request = parse_request("set_file_locks { inode_id: 2 locks { end: 1 } }");
  pb::FileLock& lock = *request.mutable_set_file_locks()->mutable_locks(0);
  pb::FileLock::GetReflection()->MutableUnknownFields(&lock)->AddLengthDelimited(99,
                                                                                 std::string(5 * kMiB, 'x'));
  EXPECT_EQ(TestSet().call(request).get_code(), ErrorCode::kInvalidArgument);
}

Status validate_clock(Timestamp clock, Timestamp wall_time) {
  pb::SetRequest request = parse_request("ping {}");
  request.set_clock(clock);
  return validate_request(request, {}, Role::kClient, wall_time);
}

TEST(RequestValidation, GreatestAcceptedClockLeavesTheSetUsable) {
  TestSet set;
  const Timestamp greatest_clock = kMaxWallTimeNs + TestSet::kWallTime - 1;
  ASSERT_FALSE(validate_clock(greatest_clock + 1, TestSet::kWallTime));
  ASSERT_TRUE(set.call("clock: {} slots {{ bounds: [0, 1] }} pin_listing {{}}", greatest_clock).get_status());
  EXPECT_TRUE(validate_clock(set.get_state().get_clock(), TestSet::kWallTime + Duration(1us).count()));
}

TEST(RequestValidation, WallClockInTheFarFutureLeavesTheSetUsable) {
  TestSet set;
  set.apply(parse_command("wall_time: 9000000000000000000 raise_clock {}"));
  EXPECT_TRUE(validate_clock(set.get_state().get_clock(), TestSet::kWallTime));
}

TEST(RequestValidation, RandomRequestSequencesDoNotAbortTheSet) {
  constexpr std::size_t kSequenceCount = 500;
  std::size_t mutation_count = 0;
  for (std::size_t seed = 0; seed < kSequenceCount; ++seed) {
    std::string input(12 * kKiB, '\0');
    std::ranges::generate(input, std::mt19937(seed));
    mutation_count += run_request_sequence(input);
  }
  EXPECT_GT(mutation_count, 5 * kSequenceCount);
}

}  // namespace
}  // namespace shoal
