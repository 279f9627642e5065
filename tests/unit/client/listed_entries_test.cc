#include "client/walk/listed_entries.h"

#include <gmock/gmock.h>

namespace shoal {
namespace {

using testing::ElementsAre;

class ListedEntriesTest : public testing::Test {
 protected:
  // The entry with index I has the name 7 * I % 100 and the inode id 13 * I % 100.
  ListedEntriesTest() {
    std::vector<DirectoryEntry> page;
    for (InodeId index = 0; index < 100; ++index) {
      page.push_back({fmt::format("{:02}", index * 7 % 100), index * 13 % 100, S_IFREG});
      if (page.size() == 10) entries_.add_page(std::exchange(page, {}));
    }
  }

  std::vector<std::string> list_names(std::string_view start, WalkOrder order) {
    std::vector<std::string> names;
    for (const ListedEntry& entry : entries_.list_successors(entries_.find_entry(start).value(), order, 3))
      names.push_back(entry.name);
    return names;
  }

  std::optional<WalkOrder> find_order(std::string_view previous, std::string_view name) {
    return entries_.find_order(entries_.find_entry(previous), entries_.find_entry(name).value(),
                               WalkOrder::kListing);
  }

  ListedEntries entries_;
};

TEST_F(ListedEntriesTest, ListsUnvisitedSuccessorsInEachOrder) {
  EXPECT_THAT(list_names("00", WalkOrder::kListing), ElementsAre("07", "14", "21"));
  EXPECT_THAT(list_names("00", WalkOrder::kInodeId), ElementsAre("39", "78", "17"));
  entries_.mark_visited(entries_.find_entry("52").value());
  EXPECT_THAT(list_names("50", WalkOrder::kName), ElementsAre("51", "53", "54"));
  EXPECT_THAT(list_names("98", WalkOrder::kName), ElementsAre("99"));
}

TEST_F(ListedEntriesTest, FindsTheOrderOfTwoLookups) {
  EXPECT_EQ(find_order("49", "56"), WalkOrder::kListing);
  EXPECT_EQ(find_order("49", "88"), WalkOrder::kInodeId);
  EXPECT_EQ(find_order("49", "51"), WalkOrder::kName);
  EXPECT_EQ(find_order("49", "60"), std::nullopt);
}

TEST_F(ListedEntriesTest, FreesVisitedAndExcessPages) {
  for (const ListedEntry& entry :
       entries_.list_successors(entries_.find_entry("00").value(), WalkOrder::kListing, 25))
    entries_.mark_visited(entry);
  EXPECT_EQ(entries_.get_entry_count(), 90);
  EXPECT_FALSE(entries_.limit_entry_count(90));
  EXPECT_TRUE(entries_.limit_entry_count(85));
  EXPECT_EQ(entries_.get_entry_count(), 80);
  EXPECT_FALSE(entries_.find_entry("00").has_value());
}

}  // namespace
}  // namespace shoal
