#include <gmock/gmock.h>

#include "fake_volume.h"

namespace shoal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

std::vector<std::string_view> get_fault_names(const FsckReport& report) {
  std::vector<std::string_view> names;
  names.reserve(report.faults.size());
  for (const Fault& fault : report.faults) names.push_back(get_fault_name(fault.kind));
  return names;
}

class FsckTest : public testing::Test {
 protected:
  FsckTest() {
    for (int index = 0; index < 100; ++index)
      volume.add_file(index % 2 == 0 ? wide_id : narrow_id, fmt::format("file-{}", index));
    for (ChunkIndex index = 1; index <= 5; ++index) volume.add_chunk(striped_id, index);
  }

  std::vector<std::string_view> find_faults() { return get_fault_names(volume.run_fsck()); }

  void set_link_count(InodeId inode_id, std::uint32_t count) {
    volume.edit_attributes(inode_id,
                           [count](pb::Attributes& attributes) { attributes.set_link_count(count); });
  }

  void edit_directory(InodeId inode_id, const std::function<void(pb::DirectoryState&)>& edit) {
    volume.edit_attributes(inode_id,
                           [&edit](pb::Attributes& attributes) { edit(*attributes.mutable_directory()); });
  }

  void put_entry(Table table, InodeId directory_id, std::uint64_t hash, std::string_view name,
                 InodeId inode_id) {
    pb::Entry entry;
    entry.set_inode_id(inode_id);
    entry.set_file_type(S_IFREG);
    records[make_entry_key(table, {directory_id, hash, name})] = entry.SerializeAsString();
  }

  // Renames one file to a new name, and creates and removes files in both kinds of directory.
  void start_load() {
    const InodeId renamed_id = volume.add_file(wide_id, "renamed-0");
    volume.set_load([this, renamed_id, step = 0, created_id = InodeId{0}]() mutable {
      volume.remove_entry(wide_id, fmt::format("renamed-{}", step));
      volume.add_entry(wide_id, fmt::format("renamed-{}", ++step), renamed_id);
      const InodeId directory_id = (step + 1) % 4 < 2 ? narrow_id : wide_id;
      if (step % 2 == 1) {
        created_id = volume.add_file(directory_id, "temporary");
        return;
      }
      volume.remove_entry(directory_id, "temporary");
      records.erase(volume.get_blob_key(created_id));
      records.erase(make_inode_key(created_id));
    });
  }

  FakeVolume volume;
  std::map<std::string, std::string>& records = volume.get_records();
  InodeId wide_id = volume.add_directory(kRootInodeId, "wide", pb::SPREAD_WIDE);
  InodeId narrow_id = volume.add_directory(wide_id, "narrow", pb::SPREAD_NARROW);
  InodeId leaf_id = volume.add_directory(narrow_id, "leaf", pb::SPREAD_NARROW);
  InodeId file_id = volume.add_file(wide_id, "file");
  InodeId striped_id = volume.add_file(narrow_id, "striped", 0);
};

TEST_F(FsckTest, CountsAConsistentVolumeInOneScan) {
  const FsckReport report = volume.run_fsck();
  EXPECT_TRUE(report.is_clean());
  EXPECT_EQ(report.set_count, FakeVolume::kSetCount);
  EXPECT_EQ(report.directory_count, 4);
  EXPECT_EQ(report.file_count, 102);
  EXPECT_EQ(report.entry_count, 105);
  EXPECT_EQ(report.blob_bytes, 101 * 100 + 5 * kChunkSize);
  EXPECT_EQ(report.scan_count, 1);
}

TEST_F(FsckTest, ReportsASuspectFile) {
  volume.edit_attributes(striped_id, [](pb::Attributes& attributes) { attributes.set_is_suspect(true); });
  const FsckReport report = volume.run_fsck();
  ASSERT_EQ(report.faults.size(), 1);
  EXPECT_EQ(report.faults.front().kind, FaultKind::kSuspectContent);
  EXPECT_EQ(report.faults.front().inode_id, striped_id);
}

TEST_F(FsckTest, AcceptsHardLinksOrphansAndTruncatedBlobs) {
  volume.add_entry(narrow_id, "link", file_id);
  set_link_count(file_id, 2);
  volume.edit_inode(
      file_id, [](pb::Inode& inode) { inode.mutable_first_chunk()->mutable_extents(0)->set_length(10); });
  volume.remove_entry(narrow_id, "striped");
  set_link_count(striped_id, 0);
  records[make_key(Table::kOrphan, Timestamp{5}, striped_id)] = "";
  EXPECT_THAT(find_faults(), IsEmpty());
}

TEST_F(FsckTest, AcceptsTheCopiedEntriesOfAWideningDirectory) {
  edit_directory(narrow_id, [](pb::DirectoryState& directory) { directory.set_spread(pb::SPREAD_WIDENING); });
  put_entry(Table::kWideEntry, narrow_id, hash_name(narrow_id, "striped"), "striped", striped_id);
  EXPECT_THAT(find_faults(), IsEmpty());
}

TEST_F(FsckTest, FindsSlotsWithNoOwnerAndWithTwo) {
  volume.get_description(1).mutable_identity()->mutable_assignments(0)->set_begin(10);
  volume.get_description(2).mutable_identity()->mutable_assignments(0)->set_begin(16000);
  const FsckReport report = volume.run_fsck();
  ASSERT_THAT(get_fault_names(report), ElementsAre("slot_ownership", "slot_ownership"));
  EXPECT_EQ(report.faults[0].message, "slots [0, 10) are recorded for replica set 1 and claimed by sets []");
  EXPECT_EQ(report.faults[1].message,
            "slots [16000, 16384) are recorded for replica set 1 and claimed by sets [1, 2]");
}

TEST_F(FsckTest, FindsAnOwnerThatTheConfigurationDoesNotRecord) {
  volume.get_description(1).mutable_identity()->mutable_assignments(0)->set_end(16000);
  volume.get_description(2).mutable_identity()->mutable_assignments(0)->set_begin(16000);
  EXPECT_THAT(find_faults(), ElementsAre("slot_ownership"));
}

TEST_F(FsckTest, WaitsForAHandoff) {
  pb::SlotAssignment& assignment = *volume.get_description(1).mutable_identity()->mutable_assignments(0);
  assignment.set_begin(10);
  volume.set_load([&assignment, count = 0]() mutable { assignment.set_begin(++count < 30 ? 10 : 0); });
  EXPECT_THAT(find_faults(), IsEmpty());
}

TEST_F(FsckTest, FindsAnEntryInTheWrongSlot) {
  volume.remove_entry(wide_id, "file");
  put_entry(Table::kWideEntry, wide_id, ~hash_name(wide_id, "file"), "file", file_id);
  EXPECT_THAT(find_faults(), ElementsAre("misplaced_record"));
}

TEST_F(FsckTest, FindsAChunkInTheWrongSlot) {
  records[make_key(Table::kChunk, to_key_field(get_chunk_slot(striped_id, 6) + 1), striped_id,
                   ChunkIndex{6})] = "";
  EXPECT_THAT(find_faults(), ElementsAre("misplaced_record"));
}

TEST_F(FsckTest, FindsAnInodeUnderAnotherKey) {
  records[make_inode_key(file_id + 1000)] = records[make_inode_key(file_id)];
  EXPECT_THAT(find_faults(), ElementsAre("misplaced_record"));
}

TEST_F(FsckTest, FindsUndecodableRecords) {
  records[make_inode_key(77)] = "\xff\xff";
  records[make_key(Table::kNarrowEntry, std::uint32_t{1})] = "";
  EXPECT_THAT(find_faults(), ElementsAre("malformed_record", "malformed_record"));
}

TEST_F(FsckTest, FindsOverlappingExtents) {
  volume.edit_inode(file_id, [](pb::Inode& inode) {
    const pb::Extent extent = inode.first_chunk().extents(0);
    *inode.mutable_first_chunk()->add_extents() = extent;
  });
  EXPECT_THAT(find_faults(), ElementsAre("malformed_record"));
}

TEST_F(FsckTest, FindsAnIdCounterThatWouldRepeatIds) {
  volume.set_last_id(3);
  EXPECT_THAT(find_faults(), testing::Contains("id_counter"));
}

TEST_F(FsckTest, FindsAnEntryWithoutInodeAndEscapesItsName) {
  volume.add_entry(wide_id, "new\nline", 12345);
  const FsckReport report = volume.run_fsck();
  ASSERT_THAT(get_fault_names(report), ElementsAre("missing_inode"));
  EXPECT_THAT(report.faults[0].message, HasSubstr("new\\x0"));
}

TEST_F(FsckTest, FindsAMissingRoot) {
  records.clear();
  EXPECT_THAT(find_faults(), ElementsAre("missing_inode"));
}

TEST_F(FsckTest, FindsAnEntryOfTheWrongType) {
  volume.add_entry(wide_id, "file", file_id, S_IFLNK);
  EXPECT_THAT(find_faults(), ElementsAre("file_type"));
}

TEST_F(FsckTest, FindsARenameThatLeftBothNames) {
  volume.add_entry(narrow_id, "second", file_id);
  EXPECT_THAT(find_faults(), ElementsAre("link_count"));
}

TEST_F(FsckTest, FindsARenameThatLeftNeitherName) {
  volume.remove_entry(wide_id, "file");
  EXPECT_THAT(find_faults(), ElementsAre("link_count"));
}

TEST_F(FsckTest, FindsADirectoryWithTwoEntries) {
  volume.add_entry(narrow_id, "second", leaf_id, S_IFDIR);
  EXPECT_THAT(find_faults(), ElementsAre("link_count"));
}

TEST_F(FsckTest, FindsADirectoryWithoutEntry) {
  volume.remove_entry(wide_id, "narrow");
  EXPECT_THAT(find_faults(), ElementsAre("unreachable_directory"));
}

TEST_F(FsckTest, FindsAWrongParent) {
  edit_directory(leaf_id, [](pb::DirectoryState& directory) { directory.set_parent_id(kRootInodeId); });
  EXPECT_THAT(find_faults(), ElementsAre("parent"));
}

TEST_F(FsckTest, FindsACycleOnce) {
  volume.remove_entry(kRootInodeId, "wide");
  volume.add_entry(leaf_id, "wide", wide_id, S_IFDIR);
  edit_directory(wide_id, [this](pb::DirectoryState& directory) { directory.set_parent_id(leaf_id); });
  const FsckReport report = volume.run_fsck();
  ASSERT_THAT(get_fault_names(report), ElementsAre("unreachable_directory"));
  EXPECT_THAT(report.faults[0].message, HasSubstr("cycle_length=3"));
}

TEST_F(FsckTest, FindsEntriesOfMissingDirectories) {
  for (const pb::Spread spread : {pb::SPREAD_NARROW, pb::SPREAD_WIDE}) {
    const InodeId directory_id = volume.add_directory(wide_id, "removed", spread);
    volume.add_file(directory_id, "stranded");
    volume.remove_entry(wide_id, "removed");
    records.erase(make_inode_key(directory_id));
  }
  EXPECT_THAT(find_faults(), ElementsAre("missing_directory", "missing_directory"));
}

TEST_F(FsckTest, FindsEntriesInTheWrongTable) {
  volume.remove_entry(wide_id, "file");
  put_entry(Table::kNarrowEntry, wide_id, hash_name(wide_id, "file"), "file", file_id);
  volume.remove_entry(narrow_id, "striped");
  put_entry(Table::kWideEntry, narrow_id, hash_name(narrow_id, "striped"), "striped", striped_id);
  EXPECT_THAT(find_faults(), ElementsAre("entry_table", "entry_table"));
}

TEST_F(FsckTest, FindsAWrongEntryCount) {
  edit_directory(leaf_id, [](pb::DirectoryState& directory) { directory.set_entry_count(1); });
  EXPECT_THAT(find_faults(), ElementsAre("entry_count"));
}

TEST_F(FsckTest, FindsMissingShortAndUnreferencedBlobs) {
  records.erase(volume.get_blob_key(volume.add_file(wide_id, "missing")));
  records[volume.get_blob_key(file_id)] = "99";
  records[make_blob_key(9, 3)] = "1";
  EXPECT_THAT(find_faults(), UnorderedElementsAre("missing_blob", "short_blob", "blob_reference_count"));
}

TEST_F(FsckTest, FindsAChunkOutsideTheReservedRanges) {
  records[make_chunk_key(striped_id, 6)] = "";
  EXPECT_THAT(find_faults(), ElementsAre("unreserved_chunk"));
}

TEST_F(FsckTest, FindsAnUnlinkedInodeWithoutOrphanRecord) {
  volume.remove_entry(wide_id, "file");
  set_link_count(file_id, 0);
  EXPECT_THAT(find_faults(), ElementsAre("missing_orphan_record"));
}

TEST_F(FsckTest, ReportsChunksOfARemovedInodeAsLeakedSpace) {
  volume.remove_entry(narrow_id, "striped");
  records.erase(make_inode_key(striped_id));
  const FsckReport report = volume.run_fsck();
  EXPECT_TRUE(report.is_clean());
  EXPECT_EQ(report.leaked_chunk_count, 5);
}

TEST_F(FsckTest, WaitsUntilAPendingIntentIsResolved) {
  volume.add_entry(narrow_id, "new-name", file_id);
  const std::string intent_key = volume.add_intent();
  const MonotonicTime resolution_time = volume.get_loop().now() + 30s;
  volume.set_load([&] {
    if (volume.get_loop().now() >= resolution_time && records.erase(intent_key) > 0)
      volume.remove_entry(wide_id, "file");
  });
  const FsckReport report = volume.run_fsck();
  EXPECT_TRUE(report.is_clean());
  EXPECT_EQ(report.unverified_count, 0);
}

TEST_F(FsckTest, WaitsUntilAnAbortedWideningHasReplacedItsCopies) {
  edit_directory(narrow_id, [](pb::DirectoryState& directory) { directory.set_spread(pb::SPREAD_WIDENING); });
  const std::uint64_t hash = hash_name(narrow_id, "outdated");
  put_entry(Table::kWideEntry, narrow_id, hash, "outdated", striped_id);
  pb::Widening widening;
  widening.set_attempt_index(1);
  records[make_key(Table::kWidening, narrow_id)] = widening.SerializeAsString();
  const MonotonicTime replacement_time = volume.get_loop().now() + 30s;
  volume.set_load([&] {
    if (volume.get_loop().now() >= replacement_time)
      records.erase(make_entry_key(Table::kWideEntry, {narrow_id, hash, "outdated"}));
  });
  const FsckReport report = volume.run_fsck();
  EXPECT_TRUE(report.is_clean());
  EXPECT_EQ(report.unverified_count, 0);
}

TEST_F(FsckTest, ReportsAnIntentThatIsNeverResolved) {
  volume.add_entry(narrow_id, "new-name", file_id);
  volume.add_intent();
  EXPECT_THAT(find_faults(), ElementsAre("stalled_operation"));
}

TEST_F(FsckTest, IsCompleteOnlyAfterAScanWithoutAMove) {
  MonotonicTime end_of_moves = MonotonicTime::max();
  volume.set_load([&] {
    pb::SetIdentity& identity = *volume.get_description(1).mutable_identity();
    if (volume.get_loop().now() < end_of_moves)
      identity.set_last_acquired_at(identity.last_acquired_at() + 1);
  });
  const FsckOptions options{.settle_timeout = 2s, .bucket_count = 64};
  const FsckReport incomplete = volume.run_fsck(options);
  EXPECT_FALSE(incomplete.is_complete());
  end_of_moves = volume.get_loop().now() + 1s;
  const FsckReport complete = volume.run_fsck(options);
  EXPECT_TRUE(complete.is_complete());
  EXPECT_EQ(complete.file_count, incomplete.file_count);
}

TEST_F(FsckTest, ReportsNoFaultUnderLoad) {
  start_load();
  for (int run_index = 0; run_index < 50; ++run_index) ASSERT_THAT(find_faults(), IsEmpty());
}

TEST_F(FsckTest, ARenamedFileThatEveryScanMissesIsUnverifiedAndNotLost) {
  volume.remove_entry(wide_id, "file");
  volume.set_load([&] {
    volume.edit_attributes(file_id,
                           [](pb::Attributes& file) { file.set_change_time(file.change_time() + 1); });
  });
  const FsckReport report = volume.run_fsck();
  EXPECT_THAT(get_fault_names(report), IsEmpty());
  EXPECT_EQ(report.unverified_count, 1);
}

TEST_F(FsckTest, FindsAFaultUnderLoad) {
  start_load();
  volume.remove_entry(wide_id, "file");
  EXPECT_THAT(find_faults(), ElementsAre("link_count"));
}

TEST_F(FsckTest, SplitsManySuspectsAcrossScansAndListsEveryNamedFile) {
  constexpr std::size_t kFaultCount = FsckReport::kMaxListedFaultCount + 500;
  for (std::size_t index = 0; index < kFaultCount; ++index)
    volume.add_entry(wide_id, std::to_string(index), 5000 + index);
  const FsckReport report =
      volume.run_fsck({.page_size = 500, .bucket_count = 256, .max_tracked_object_count = 300});
  EXPECT_EQ(report.fault_count, kFaultCount);
  EXPECT_EQ(report.faults.size(), kFaultCount);
  EXPECT_GT(report.scan_count, kFaultCount / 300);
}

TEST_F(FsckTest, PassesFaultsToTheConsumerInsteadOfKeepingThem) {
  constexpr std::size_t kFaultCount = 3 * FsckReport::kMaxListedFaultCount;
  for (std::size_t index = 0; index < kFaultCount; ++index)
    volume.add_entry(kRootInodeId, std::to_string(index), 5000 + index);
  std::set<std::string> paths;
  const FsckReport report = volume.run_fsck(
      {.page_size = 500,
       .bucket_count = 256,
       .max_tracked_object_count = 300,
       .consume_fault = [&](const Fault& fault) { paths.insert(fault.paths.begin(), fault.paths.end()); }});
  EXPECT_LE(report.faults.size(), FsckReport::kMaxListedFaultCount);
  EXPECT_EQ(paths.size() + report.faults.size(), kFaultCount);
}

TEST_F(FsckTest, LimitsTheListedFaultsOfInodesWithoutAName) {
  constexpr std::size_t kFaultCount = FsckReport::kMaxListedFaultCount + 500;
  for (std::size_t index = 0; index < kFaultCount; ++index) {
    volume.add_file(wide_id, "removed", 0);
    volume.remove_entry(wide_id, "removed");
  }
  const FsckReport report = volume.run_fsck({.page_size = 500, .bucket_count = 256});
  EXPECT_EQ(report.fault_count, kFaultCount);
  EXPECT_EQ(report.faults.size(), FsckReport::kMaxListedFaultCount);
}

}  // namespace
}  // namespace shoal
