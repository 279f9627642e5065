// As fsx: random operations on one file, compared with a model. They alternate at random between two mounts,
// whose descriptors and mappings stay open.
#include <random>

#include "mount/page_cache_test.h"

namespace shoal::mount_test {
namespace {

struct OpenedFile {
  OpenedFile(const path& file_path, std::size_t max_size)
      : reader(open_file(file_path, O_RDONLY)),
        file(open_file(file_path, O_RDWR)),
        appender(open_file(file_path, O_WRONLY | O_APPEND)),
        mapping(file, max_size) {}

  FileDescriptor reader;
  FileDescriptor file;
  FileDescriptor appender;
  Mapping mapping;
};

class RandomIo {
 public:
  RandomIo(std::size_t max_size, unsigned seed) : max_size_(max_size), random_(seed) {}

  std::size_t generate_below(std::size_t limit) { return limit == 0 ? 0 : random_() % limit; }
  [[nodiscard]] const std::string& get_expected() const { return expected_; }

  void change_content(const OpenedFile& opened) {
    const auto [offset, length] = generate_range();
    const std::string content = generate_content(length, random_());
    const auto position = static_cast<off_t>(offset);
    switch (generate_below(8)) {
      case 0:
      case 1:
        write_at(opened.file, position, content);
        return record_write(offset, content);
      case 2:
        if (expected_.size() + length > max_size_) return;
        write_at(opened.appender, 0, content);
        return record_write(expected_.size(), content);
      case 3:
        ASSERT_EQ(get_errno(::ftruncate(opened.file.get(), position)), 0);
        return expected_.resize(offset);
      case 4:
        return allocate_range(opened.file, offset, length);
      case 5: {
        const std::size_t source = generate_below(expected_.size());
        if (source < offset + length && offset < source + length) return;
        const std::string copied = get_slice(source, length);
        ASSERT_EQ(copy_range(opened.reader, static_cast<off_t>(source), opened.file, position, copied.size()),
                  copied.size());
        return record_write(offset, copied);
      }
      default:
        const std::string stored = content.substr(0, get_slice(offset, length).size());
        opened.mapping.store_bytes(offset, stored);
        if (generate_below(4) == 0) ASSERT_EQ(opened.mapping.sync_pages(), 0);
        return record_write(offset, stored);
    }
  }

  void check_content(const OpenedFile& opened) {
    const auto [offset, length] = generate_range();
    const std::string expected = get_slice(offset, length);
    const auto position = static_cast<off_t>(offset);
    const std::size_t method = generate_below(5);
    const std::string actual = method == 0 ? opened.mapping.load_bytes(offset, expected.size())
                               : method == 1
                                   ? read_with_sendfile(opened.reader, position, length)
                                   : read_at(method == 2 ? opened.reader : opened.file, position, length);
    ASSERT_TRUE(actual == expected) << fmt::format(
        "method={} offset={} size={} expected_size={} first_difference={}", method, offset, actual.size(),
        expected.size(), std::ranges::mismatch(actual, expected).in1 - actual.begin());
    if (method == 4) ASSERT_EQ(get_status(opened.file).st_size, expected_.size());
  }

 private:
  std::pair<std::size_t, std::size_t> generate_range() {
    std::size_t offset = generate_below(max_size_);
    if (generate_below(4) == 0) offset -= offset % kPageSize;
    return {offset, 1 + generate_below(std::min(max_size_ - offset, max_size_ >> (1 + generate_below(5))))};
  }

  [[nodiscard]] std::string get_slice(std::size_t offset, std::size_t length) const {
    return expected_.substr(std::min(offset, expected_.size()), length);
  }

  void record_write(std::size_t offset, const std::string& content) {
    if (content.empty()) return;
    expected_.resize(std::max(expected_.size(), offset + content.size()));
    expected_.replace(offset, content.size(), content);
  }

  void allocate_range(const FileDescriptor& file, std::size_t offset, std::size_t length) {
    constexpr std::array kModes{0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_ZERO_RANGE,
                                FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE};
    const int mode = kModes[generate_below(kModes.size())];
    ASSERT_EQ(
        get_errno(::fallocate(file.get(), mode, static_cast<off_t>(offset), static_cast<off_t>(length))), 0);
    if ((mode & FALLOC_FL_KEEP_SIZE) == 0) expected_.resize(std::max(expected_.size(), offset + length));
    if ((mode & ~FALLOC_FL_KEEP_SIZE) != 0)
      record_write(offset, std::string(get_slice(offset, length).size(), '\0'));
  }

  std::size_t max_size_;
  std::mt19937 random_;
  std::string expected_;
};

TEST_P(PageCacheTest, RandomOperationsOnTwoMountsMatchAModel) {
  enable_shared_mappings();
  for (const std::size_t max_size : {10 * kPageSize, 400 * kPageSize}) {
    write_file(get_file_path(0), "");
    const std::array<OpenedFile, 2> files{{{get_file_path(0), max_size}, {get_file_path(1), max_size}}};
    RandomIo io(max_size, GTEST_FLAG_GET(random_seed));
    for (int index = 0; index < 600; ++index) {
      io.change_content(files[io.generate_below(2)]);
      for (std::size_t count = io.generate_below(4); count > 0; --count)
        io.check_content(files[io.generate_below(2)]);
      ASSERT_FALSE(HasFailure()) << "operation " << index << " with max_size " << max_size;
    }
    EXPECT_TRUE(read_file(add_mount() / "file") == io.get_expected());
  }
}

}  // namespace
}  // namespace shoal::mount_test
