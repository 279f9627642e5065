// The expected values are part of the disk format: with others, existing files could not be found.
#include "protocol/placement.h"

#include <gtest/gtest.h>

namespace shoal {
namespace {

constexpr InodeId kInodeId = 0x1234000000000005;

TEST(Placement, NameHashesAreFixed) {
  EXPECT_EQ(hash_name(kRootInodeId, "a"), 0xd2f6d0996f37a720);
  EXPECT_EQ(hash_name(kRootInodeId, "sample.bam"), 0x48d3500e29c86c0f);
  EXPECT_EQ(hash_name(kInodeId, "sample.bam"), 0x58dd710e621ae71f);
  EXPECT_EQ(hash_name(kInodeId, std::string(kMaxNameLength, '\xff')), 0xfdc7b8fccf663341);
  EXPECT_EQ(hash_name(kInodeId, "sample.bam.tmp"), 0x58dd2e53ef9c4c4c);
}

TEST(Placement, ExactlyTheKnownTemporaryNamesShareTheSlotOfTheFinalName) {
  const Slot final_slot = get_slot(hash_name(kInodeId, "a"));
  for (const char* name : {"a.tmp", "a.temp", "a.part", "a.partial", "a.lock", "a~", ".a.Xy12z9"}) {
    EXPECT_EQ(get_slot(hash_name(kInodeId, name)), final_slot) << name;
  }
  for (const char* name : {"a.new", "a.bak", "a.swp", "a.tmp.tmp", ".a", ".a.tmp", "a.Xy12z9", ".a.Xy12z"}) {
    EXPECT_NE(get_slot(hash_name(kInodeId, name)), final_slot) << name;
  }
}

TEST(Placement, ChunkSlotsAreFixed) {
  EXPECT_EQ(get_chunk_slot(kInodeId, 0), 0x1234);
  EXPECT_EQ(get_chunk_slot(kInodeId, 1), 51512);
  EXPECT_EQ(get_chunk_slot(kInodeId, 1000000), 20424);
  EXPECT_EQ(kChunkSize, 1048576);
}

TEST(Placement, OnlyAWideDirectorySpreadsItsEntries) {
  pb::EntryName name;
  name.set_directory_id(kInodeId);
  name.set_name("sample.bam");
  EXPECT_EQ(get_entry_slot(name), 0x1234);
  name.set_wide(true);
  EXPECT_EQ(get_entry_slot(name), 0x58dd);
}

TEST(Placement, NamesAreBytesWithoutSlashOrNul) {
  EXPECT_TRUE(validate_name(std::string(kMaxNameLength, '\xff')));
  EXPECT_EQ(validate_name(std::string(kMaxNameLength + 1, 'a')).code(), ErrorCode::kNameTooLong);
  for (const std::string_view name :
       std::initializer_list<std::string_view>{"", ".", "..", "a/b", {"a\0b", 3}}) {
    EXPECT_EQ(validate_name(name).code(), ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace shoal
