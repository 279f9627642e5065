#include <fcntl.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <array>
#include <filesystem>

#include "base/common/units.h"
#include "base/runtime/file_descriptor.h"
#include "storage/index/rocksdb_index.h"
#include "support/temporary_directory.h"

namespace shoal::storage {
namespace {

std::string make_key(int index) { return fmt::format("key{:06}", index); }

void evict_files(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const FileDescriptor file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    ASSERT_EQ(::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  }
}

TEST(PageCacheCheckTest, CachedReadFailsOnlyForAnEvictedPage) {
  const TemporaryDirectory directory;
  const std::filesystem::path& path = directory.get_path();
  struct statfs file_system{};
  ASSERT_EQ(::statfs(path.c_str(), &file_system), 0);
  if (file_system.f_type == TMPFS_MAGIC) GTEST_SKIP() << "tmpfs evicts no page";
  const auto factory = create_rocksdb_index_factory(path, 64 * kMiB);
  const std::shared_ptr<Index> index = *factory->open_index("index");
  const std::string value(500, 'v');
  for (int key_index = 0; key_index < 10000; ++key_index) {
    const std::string key = make_key(key_index);
    ASSERT_TRUE(index->write(std::array{IndexWrite{key, value}}));
  }
  ASSERT_TRUE(index->flush());
  EXPECT_EQ(*index->get_cached(make_key(1000)), value);
  EXPECT_EQ(index->get_miss_count(), 0U);

  evict_files(path / "index");
  EXPECT_EQ(*index->get_cached(make_key(1000)), value);
  EXPECT_EQ(index->get_cached(make_key(5000)).code(), ErrorCode::kWouldBlock);
  EXPECT_EQ(*index->get(make_key(5000)), value);
  EXPECT_EQ(*index->get_cached(make_key(5000)), value);
  EXPECT_EQ(index->get_miss_count(), 2U);
}

}  // namespace
}  // namespace shoal::storage
