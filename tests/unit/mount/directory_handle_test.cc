#include "mount/operations/directory_handle.h"

#include <gmock/gmock.h>
#include <linux/fuse.h>

#include "base/runtime/epoll_event_loop.h"

namespace shoal {
namespace {

using testing::ElementsAre;

// Lists the names "0", "1" and so on.
class CountingStream final : public DirectoryStream {
 public:
  CountingStream(std::uint64_t entry_count, std::uint64_t first_index)
      : entry_count_(entry_count), next_index_(first_index) {}

  Task<Result<std::vector<DirectoryEntry>>> read_page() override {
    std::vector<DirectoryEntry> page;
    for (; page.size() < 1000 && next_index_ < entry_count_; ++next_index_) {
      page.push_back({std::to_string(next_index_), next_index_ + 10, S_IFREG});
    }
    co_return page;
  }

 private:
  std::uint64_t entry_count_;
  std::uint64_t next_index_;
};

class DirectoryHandleTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kEntryCount = 3 * DirectoryHandle::kRetainedEntryCount;
  // Of an entry with a name of at most 8 bytes.
  static constexpr std::size_t kEntrySize = FUSE_NAME_OFFSET + 8;

  std::vector<std::string> read_names(std::uint64_t offset, std::size_t max_count) {
    const std::string buffer =
        *loop_.run_until_complete(handle_.read_entries(offset, max_count * kEntrySize));
    std::vector<std::string> names;
    for (std::size_t position = 0; position < buffer.size(); position += kEntrySize) {
      const auto* entry = reinterpret_cast<const fuse_dirent*>(&buffer[position]);
      names.emplace_back(entry->name, entry->namelen);
      EXPECT_EQ(entry->off, offset + names.size());
    }
    return names;
  }

  EpollEventLoop loop_;
  int listing_count_ = 0;
  std::uint64_t first_index_ = 0;
  DirectoryHandle handle_{loop_, 2, 1, [this] {
                            ++listing_count_;
                            return std::make_unique<CountingStream>(kEntryCount, first_index_);
                          }};
};

TEST_F(DirectoryHandleTest, ContinuesAfterAPartlyConsumedReply) {
  EXPECT_THAT(read_names(0, 4), ElementsAre(".", "..", "0", "1"));
  EXPECT_THAT(read_names(3, 2), ElementsAre("1", "2"));
  EXPECT_EQ(listing_count_, 1);
}

TEST_F(DirectoryHandleTest, RewindStartsANewListing) {
  read_names(0, 4);
  EXPECT_THAT(read_names(0, 1), ElementsAre("."));
  EXPECT_EQ(listing_count_, 2);
}

TEST_F(DirectoryHandleTest, SeeksBeyondTheEndAndBeforeTheRetainedEntries) {
  EXPECT_THAT(read_names(kEntryCount + 1, 4), ElementsAre(std::to_string(kEntryCount - 1)));
  EXPECT_THAT(read_names(INT64_MAX, 4), ElementsAre());
  EXPECT_EQ(listing_count_, 1);
  EXPECT_THAT(read_names(7, 1), ElementsAre("5"));
  EXPECT_EQ(listing_count_, 2);
}

TEST_F(DirectoryHandleTest, SeekBeforeTheRetainedEntriesFailsIfTheDirectoryHasChanged) {
  read_names(kEntryCount, 1);
  first_index_ = 1;
  EXPECT_EQ(loop_.run_until_complete(handle_.read_entries(7, kEntrySize)).code(), ErrorCode::kStaleHandle);
  EXPECT_THAT(read_names(0, 3), ElementsAre(".", "..", "1"));
}

}  // namespace
}  // namespace shoal
