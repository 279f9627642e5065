// Each workload runs on a local directory. It must pass there, and must fail for an observer whose directory
// lacks the last update.
#include <gmock/gmock.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "promises/checker.h"
#include "promises/data_directory.h"
#include "promises/workload_runner.h"
#include "support/temporary_directory.h"

namespace shoal::promises {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

class WorkloadCheckTest : public testing::Test {
 protected:
  using Factory = std::function<ObjectPointer(std::string directory)>;

  // The observations named `operation` must tell version `version` from its predecessor.
  void expect_stale_observation(const Factory& make_object, Version version, const std::string& operation,
                                void (TestObject::*observe)(const RecordingClient&) = &TestObject::observe) {
    RecordWriter ignored_record(get_path("ignored.tsv"));
    apply_updates(*make_object("object"), make_client("stale", ignored_record), version - 1);
    const ObjectPointer object = make_object("object");
    object->disable_pauses();
    apply_updates(*object, client_, version);
    for (const RecordingClient* client : {&client_, &stale_client_}) {
      const std::size_t earlier_count = count_calls(operation);
      while (count_calls(operation) == earlier_count) std::invoke(observe, *object, *client);
      if (client == &client_) EXPECT_THAT(check_calls(load_calls()), IsEmpty());
    }
    EXPECT_THAT(find_violated_rules(operation), ElementsAre("stale-or-lost"));
  }

  static void apply_updates(TestObject& object, const RecordingClient& client, Version last_version) {
    ASSERT_TRUE(create_directories(client, object.get_directory()));
    for (Version version = 1; version <= last_version; ++version) ASSERT_TRUE(object.update(client, version));
    ASSERT_TRUE(object.finish_updates());
    object.raise_recent_version(last_version);
  }

  [[nodiscard]] fs::path get_path(const std::string& name) const {
    return fs::path(directory_.get_path()) / name;
  }

  RecordingClient make_client(const std::string& name, RecordWriter& record) const {
    umask(0);
    fs::create_directory(get_path(name));
    return {name, open_local_directory(get_path(name)), record};
  }

  std::vector<Call> load_calls() {
    EXPECT_TRUE(record_.flush());
    return *load_record(get_path("calls.tsv"));
  }

  std::size_t count_calls(const std::string& operation) {
    return std::ranges::count(load_calls(), operation, &Call::operation);
  }

  std::set<std::string> find_violated_rules(const std::string& operation) {
    const std::vector<Call> calls = load_calls();
    std::set<std::string> rules;
    for (const Violation& violation : check_calls(calls)) {
      if (violation.evidence[0]->operation == operation) rules.insert(violation.rule);
    }
    return rules;
  }

  TemporaryDirectory directory_;
  RecordWriter record_{get_path("calls.tsv")};
  RecordingClient client_ = make_client("current", record_);
  RecordingClient stale_client_ = make_client("stale", record_);
};

TEST_F(WorkloadCheckTest, ReportsOldBytesFromAHeldDescriptor) {
  expect_stale_observation(make_cached_overwrite_object, 2, "read");
}

TEST_F(WorkloadCheckTest, ReportsAFalseEndOfFileFromSendfile) {
  expect_stale_observation(make_cached_append_object, 2, "sendfile");
}

TEST_F(WorkloadCheckTest, ReportsAMissedTruncation) {
  expect_stale_observation(make_cached_truncate_object, 2, "read");
}

TEST_F(WorkloadCheckTest, ReportsALoadThatMissesAWrite) {
  expect_stale_observation([](auto directory) { return make_mapped_word_object(directory, {"file"}); }, 3,
                           "load");
}

TEST_F(WorkloadCheckTest, ReportsALoadThatMissesAStore) {
  const WriteOptions options{.path = "file", .open_flags = O_RDWR, .access_method = AccessMethod::kMapping};
  expect_stale_observation([&](auto directory) { return make_mapped_word_object(directory, options); }, 3,
                           "load");
}

TEST_F(WorkloadCheckTest, ReportsIncrementsOfTwoCopiesOfAPage) {
  RecordWriter ignored_record(get_path("ignored.tsv"));
  const ObjectPointer object = make_mapped_counter_object("object", 0);
  apply_updates(*object, make_client("stale", ignored_record), 1);
  apply_updates(*object, client_, 1);
  while (count_calls("increment") == 0) object->observe(client_);
  EXPECT_THAT(check_calls(load_calls()), IsEmpty());
  for (const std::size_t earlier_count = count_calls("increment"); count_calls("increment") == earlier_count;)
    object->observe(stale_client_);
  EXPECT_THAT(find_violated_rules("increment"), testing::Contains("lost-update"));
}

TEST_F(WorkloadCheckTest, ReportsAnOpenAfterChmodHasRevokedAccess) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the user id needs root";
  expect_stale_observation(
      [](auto directory) { return make_access_object(directory, {.changes_directory = true}); }, 3,
      "unprivileged-open");
}

TEST_F(WorkloadCheckTest, ReportsAnOpenAfterAnAclHasRevokedAccess) {
  if (geteuid() != 0) GTEST_SKIP() << "changing the user id needs root";
  expect_stale_observation([](auto directory) { return make_access_object(directory, {.uses_acl = true}); },
                           3, "unprivileged-open");
}

TEST_F(WorkloadCheckTest, ReportsTheOldParentOfAMovedDirectory) {
  expect_stale_observation(make_moved_directory_object, 2, "readlink-in-parent");
}

TEST_F(WorkloadCheckTest, ReportsADescriptorOfAFileThatWasAlreadyReplaced) {
  expect_stale_observation([](auto directory) { return make_unlinked_object(directory, 100); }, 2, "open",
                           &TestObject::verify);
}

TEST_F(WorkloadCheckTest, ReportsAPathThroughARenamedAncestor) {
  expect_stale_observation(make_renamed_ancestor_object, 3, "stat");
}

TEST_F(WorkloadCheckTest, ReportsOldPagesOfAQuietFile) {
  expect_stale_observation(
      [](auto directory) { return make_quiet_file_object(directory, ContentChange::kOverwrite, false); }, 2,
      "open-read");
}

TEST_F(WorkloadCheckTest, ReportsOldAttributesInAWalk) {
  expect_stale_observation(make_walk_object, 2, "stat");
}

TEST_F(WorkloadCheckTest, ReportsOldContentInAWalk) {
  expect_stale_observation(make_walk_object, 103, "open-read");
}

TEST_F(WorkloadCheckTest, ReportsAnExtraNameBesideTheHotName) {
  const ObjectPointer object = make_hot_name_object("object", HotNameType::kFile);
  apply_updates(*object, client_, 1);
  std::ofstream(get_path("current/object/extra")) << "extra";
  while (count_calls("list") == 0) object->observe(client_);
  EXPECT_THAT(find_violated_rules("list"), ElementsAre("invalid-state"));
}

TEST_F(WorkloadCheckTest, ReportsDamageInTheLastChunkOfAReplacedFile) {
  const ObjectPointer object = make_replace_object("object", 3 * kMiB);
  apply_updates(*object, client_, 2);
  std::fstream(get_path("current/object/file")).seekp(2 * kMiB) << "damage";
  object->observe(client_);
  EXPECT_THAT(find_violated_rules("open-read"), ElementsAre("invalid-state"));
}

// Each client changes its own directory, so each sees its own overwrite as the last.
TEST_F(WorkloadCheckTest, ReportsClientsThatDisagreeOnTheOrderOfOverwrites) {
  ClientList clients;
  clients.push_back(make_client("current", record_));
  clients.push_back(make_client("stale", record_));
  const ObjectPointer object = make_contended_overwrite_object("object", clients);
  apply_updates(*object, stale_client_, 1);
  apply_updates(*object, client_, 2);
  object->observe(client_);
  EXPECT_THAT(check_calls(load_calls()), IsEmpty());
  object->observe(stale_client_);
  EXPECT_THAT(find_violated_rules("open-read"), ElementsAre("invalid-state"));
}

TEST_F(WorkloadCheckTest, RecordsTheFileTimeOfEachUpdate) {
  apply_updates(*make_file_time_object("object"), client_, 4);
  EXPECT_EQ(count_calls("change-stat"), 4);
  EXPECT_THAT(check_calls(load_calls()), IsEmpty());
}

TEST_F(WorkloadCheckTest, ReturnsAnErrorForSigbus) {
  const auto file = *open_local_directory(get_path("current"))->open_file("empty", O_RDWR | O_CREAT, 0600);
  ASSERT_TRUE(file->set_access_method(AccessMethod::kMapping));
  EXPECT_EQ(file->read(0, sizeof(Word)).code(), ErrorCode::kIo);
  EXPECT_EQ(file->increment_word(0).code(), ErrorCode::kIo);
}

TEST_F(WorkloadCheckTest, RestoresADirectoryWithItsInodes) {
  const auto file_system = open_local_directory(get_path("current"));
  std::ofstream(get_path("stale/changed")) << "old";
  std::ofstream(get_path("current/changed")) << "new";
  EXPECT_NE(hash_files(get_path("current")), hash_files(get_path("stale")));
  std::ofstream(get_path("stale/removed")) << "old";
  std::ofstream(get_path("current/added")) << "new";
  const std::uint64_t expected_inode_id = file_system->get_status("changed")->inode_id;
  restore_in_place(get_path("stale"), get_path("current"));
  EXPECT_EQ(hash_files(get_path("current")), hash_files(get_path("stale")));
  EXPECT_EQ(file_system->get_status("changed")->inode_id, expected_inode_id);
}

}  // namespace
}  // namespace shoal::promises
