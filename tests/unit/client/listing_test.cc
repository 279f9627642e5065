#include <gmock/gmock.h>

#include "client/names/directory_scan.h"

#include "test_set/test_set.h"

namespace shoal {
namespace {

using testing::IsEmpty;
using testing::UnorderedElementsAre;
using testing::UnorderedElementsAreArray;

constexpr std::string_view kAllSlotBounds = "[0, 65536]";

class ListingTest : public testing::Test {
 protected:
  ListingTest() : set_(1, /*widening_threshold=*/0) {}

  static std::string format_name(std::string_view name) {
    return fmt::format("name {{ directory_id: 1 name: '{}' wide: true }}", name);
  }

  void apply_mutation(const std::string& operation) {
    pb::SetCommand command = parse_command(fmt::format(
        "request {{ retry_id {{ sequence: {} }} {} }} attachments {{ directory_id: 1 requested_at: {} }}",
        ++last_sequence_, operation, set_.get_state().get_clock()));
    ASSERT_EQ(get_error_code(set_.apply(std::move(command)).outcome()), ErrorCode::kOk);
  }

  void create_file(std::string_view name) {
    apply_mutation(fmt::format("execute {{ steps {{ create_entry {{ {} inode {{ mode: 0100644 }} }} }} }}",
                               format_name(name)));
  }

  void remove_file(std::string_view name) {
    apply_mutation(fmt::format("execute {{ steps {{ remove_entry {{ {} purpose: PURPOSE_UNLINK }} }} }}",
                               format_name(name)));
  }

  std::vector<std::string> create_files(int file_count) {
    std::vector<std::string> names;
    for (int index = 0; index < file_count; ++index)
      create_file(names.emplace_back(fmt::format("f{}", index)));
    return names;
  }

  pb::DirectoryShare describe_share(std::string_view bounds = kAllSlotBounds) {
    return set_.call("slots {{ bounds: {} }} describe_directory_share: 1", bounds).response.directory_share();
  }

  // Returns the snapshot field of a listing at the present version.
  std::string format_version() {
    return fmt::format("version {{ {} }}", describe_share().version().ShortDebugString());
  }

  // Returns the snapshot field of a listing at the present time.
  std::string pin_directory() {
    EXPECT_EQ(
        set_.call("slots {{ bounds: {} }} pin_listing {{ directory_id: 1 }}", kAllSlotBounds).get_code(),
        ErrorCode::kOk);
    return fmt::format("timestamp: {}", set_.get_state().get_clock());
  }

  Result<std::vector<std::string>> list_names(const std::string& snapshot, std::uint32_t limit = 100,
                                              std::string_view bounds = kAllSlotBounds) {
    pb::SetRequest request =
        parse_request(fmt::format("clock: {} slots {{ bounds: {} }} list_wide_directory {{ listing {{ "
                                  "directory_id: 1 }} {} limit: {} }}",
                                  set_.get_state().get_clock(), bounds, snapshot, limit));
    std::vector<DirectoryEntry> entries;
    while (true) {
      const SetReply reply = set_.call(request);
      SHOAL_TRY(reply.get_status());
      const pb::ListingPage& page = reply.response.listing_page();
      SHOAL_TRY(append_entries(page, entries));
      if (!page.has_next_cursor()) break;
      *request.mutable_slots() = page.remaining_slots();
      *request.mutable_list_wide_directory()->mutable_start() = page.next_cursor();
    }
    std::vector<std::string> names(entries.size());
    std::ranges::transform(entries, names.begin(), &DirectoryEntry::name);
    return names;
  }

  TestSet set_;
  std::uint64_t last_sequence_ = 0;
};

TEST_F(ListingTest, AVersionIsValidUntilAnEntryChanges) {
  create_file("first");
  const std::string version = format_version();
  pin_directory();
  EXPECT_THAT(*list_names(version), UnorderedElementsAre("first"));
  remove_file("first");
  EXPECT_EQ(list_names(version).code(), ErrorCode::kConflict);
  EXPECT_THAT(*list_names(format_version()), IsEmpty());
}

TEST_F(ListingTest, EachSnapshotHasOneOfManyVersionsOfAName) {
  std::vector<std::pair<std::string, std::vector<std::string>>> snapshots;
  for (int round = 0; round < 8; ++round) {
    const std::vector<std::string> names = create_files(3);
    snapshots.emplace_back(pin_directory(), names);
    for (const std::string& name : names) remove_file(name);
    snapshots.emplace_back(pin_directory(), std::vector<std::string>());
  }
  for (const auto& [snapshot, names] : snapshots)
    EXPECT_THAT(*list_names(snapshot, /*limit=*/2), UnorderedElementsAreArray(names));
}

TEST_F(ListingTest, APinWithATimestampKeepsOnlyTheEntriesOfItsSnapshot) {
  create_file("name");
  const std::string snapshot = pin_directory();
  ASSERT_TRUE(set_.call("slots {{ bounds: {} }} pin_listing {{ directory_id: 1 snapshot_{} }}",
                        kAllSlotBounds, snapshot)
                  .get_status());
  for (int round = 0; round < 8; ++round) {
    remove_file("name");
    create_file("name");
  }
  EXPECT_EQ(set_.list_keys(Table::kRemovedEntry).size(), 1);
  EXPECT_THAT(*list_names(snapshot), UnorderedElementsAre("name"));
}

TEST_F(ListingTest, APageIsReusedOnlyUntilAnEntryChanges) {
  create_file("first");
  const std::string version = fmt::format("version {{ set_id: 1 changed_at: {} }}", UINT64_MAX);
  EXPECT_THAT(*list_names(version), UnorderedElementsAre("first"));
  // This bypasses the version, so only a reused page still has the name.
  set_.get_state().store.remove(set_.list_keys(Table::kWideEntry).front());
  EXPECT_THAT(*list_names(version), UnorderedElementsAre("first"));
  create_file("second");
  EXPECT_THAT(*list_names(version), UnorderedElementsAre("second"));
}

TEST_F(ListingTest, ARestartDoesNotValidateAnOutdatedVersion) {
  const std::string version = format_version();
  create_file("first");
  set_.reload();
  EXPECT_EQ(list_names(version).code(), ErrorCode::kConflict);
}

TEST_F(ListingTest, AVersionIsRefusedByAnotherSetAndAfterAnAcquisition) {
  EXPECT_EQ(list_names(fmt::format("version {{ set_id: 2 changed_at: {} }}", UINT64_MAX)).code(),
            ErrorCode::kConflict);
  const std::string version = format_version();
  pin_directory();
  ASSERT_TRUE(set_.get_state().change_owner(SlotSet({0, 1}), 1, 2));
  EXPECT_EQ(list_names(version).code(), ErrorCode::kConflict);
}

TEST_F(ListingTest, AVersionIsRefusedWhileAnEntryIsLocked) {
  create_file("source");
  apply_mutation(fmt::format("prepare {{ transaction {{ sequence: 1 }} step {{ remove_entry {{ {} }} }} }}",
                             format_name("source")));
  EXPECT_EQ(list_names(format_version()).code(), ErrorCode::kConflict);
}

TEST_F(ListingTest, PagesOfEverySizeHoldThePinnedEntriesOnce) {
  const std::vector<std::string> names = create_files(40);
  const std::string timestamp = pin_directory();
  for (std::size_t index = 0; index < 30; ++index) {
    remove_file(names[index]);
    if (index % 3 != 0) create_file(names[index]);
    if (index % 3 == 1) remove_file(names[index]);
    create_file(names[index] + "-later");
  }
  for (std::uint32_t limit = 1; limit <= 80; ++limit) {
    EXPECT_THAT(*list_names(timestamp, limit), UnorderedElementsAreArray(names)) << "limit=" << limit;
  }
}

TEST_F(ListingTest, ComplementarySlotsPartitionTheEntries) {
  const std::vector<std::string> names = create_files(200);
  std::vector<std::string> listed = *list_names(format_version(), 7, "[0, 100, 9000, 30000, 50000, 50001]");
  std::ranges::copy(*list_names(format_version(), 7, "[100, 9000, 30000, 50000, 50001, 65536]"),
                    std::back_inserter(listed));
  EXPECT_THAT(listed, UnorderedElementsAreArray(names));
}

TEST_F(ListingTest, TheEstimateIsExactForASmallShareAndCloseForALargeOne) {
  create_file("first");
  EXPECT_EQ(describe_share().estimated_entry_count(), 1);
  create_files(4000);
  EXPECT_NEAR(describe_share("[0, 16384, 32768, 49152]").estimated_entry_count(), 2000, 700);
}

TEST(ListingPageTest, ColumnsOfDifferentLengthsAreRefused) {
  pb::ListingPage page;
  page.set_names("unterminated");
  page.add_inode_ids(2);
  page.add_file_types(S_IFREG);
  std::vector<DirectoryEntry> entries;
  EXPECT_EQ(append_entries(page, entries).code(), ErrorCode::kCorruption);
  EXPECT_THAT(entries, IsEmpty());
}

}  // namespace
}  // namespace shoal
