#include "storage/index/page_cache_check.h"

#include <absl/container/fixed_array.h>
#include <fcntl.h>
#include <rocksdb/file_system.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <span>
#include <system_error>
#include <utility>

#include "base/runtime/file_descriptor.h"
#include "storage/space/ballast_file_system.h"

namespace shoal::storage {
namespace {

thread_local PageCacheCheck* current_check = nullptr;

// The mapping is never accessed; it only names the file's pages for mincore. A read with RWF_NOWAIT would
// start the disk read, and so could fill the device's queue and block.
class CheckedFile final : public rocksdb::FSRandomAccessFileOwnerWrapper {
 public:
  CheckedFile(std::unique_ptr<rocksdb::FSRandomAccessFile> file, std::span<char> mapping)
      : FSRandomAccessFileOwnerWrapper(std::move(file)), mapping_(mapping) {}
  CheckedFile(const CheckedFile&) = delete;
  CheckedFile& operator=(const CheckedFile&) = delete;
  ~CheckedFile() override { ::munmap(mapping_.data(), mapping_.size()); }

  rocksdb::IOStatus Read(std::uint64_t offset, std::size_t length, const rocksdb::IOOptions& options,
                         rocksdb::Slice* result, char* scratch,
                         rocksdb::IODebugContext* debug) const override {
    if (current_check != nullptr && !is_cached(offset, length)) {
      current_check->record_miss();
      if (current_check->refuses_misses()) return rocksdb::IOStatus::IOError("not in the page cache");
    }
    return target()->Read(offset, length, options, result, scratch, debug);
  }

  rocksdb::IOStatus Prefetch(std::uint64_t offset, std::size_t length, const rocksdb::IOOptions& options,
                             rocksdb::IODebugContext* debug) override {
    if (current_check != nullptr && current_check->refuses_misses()) return rocksdb::IOStatus::OK();
    return target()->Prefetch(offset, length, options, debug);
  }

 private:
  [[nodiscard]] bool is_cached(std::uint64_t offset, std::size_t length) const {
    const std::uint64_t page_size = ::getpagesize();
    const std::uint64_t begin = offset / page_size * page_size;
    const std::uint64_t end = std::min(offset + length, mapping_.size());
    if (begin >= end) return true;
    absl::FixedArray<unsigned char> pages((end - begin + page_size - 1) / page_size);
    return ::mincore(mapping_.data() + begin, end - begin, pages.data()) == 0 &&
           std::ranges::all_of(pages, [](unsigned char page) { return (page & 1U) != 0; });
  }

  std::span<char> mapping_;
};

class CheckedFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  CheckedFileSystem() : FileSystemWrapper(create_ballast_file_system()) {}

  [[nodiscard]] const char* Name() const override { return "CheckedFileSystem"; }

  rocksdb::IOStatus NewRandomAccessFile(const std::string& path, const rocksdb::FileOptions& options,
                                        std::unique_ptr<rocksdb::FSRandomAccessFile>* file,
                                        rocksdb::IODebugContext* debug) override {
    rocksdb::IOStatus status = target()->NewRandomAccessFile(path, options, file, debug);
    if (!status.ok()) return status;
    const auto make_map_error = [&path] {
      return rocksdb::IOStatus::IOError("While mapping " + path, std::generic_category().message(errno));
    };
    const FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat attributes{};
    if (!descriptor || ::fstat(descriptor.get(), &attributes) < 0) return make_map_error();
    const auto size = static_cast<std::size_t>(attributes.st_size);
    // RocksDB reports an empty table file as corrupt.
    if (size == 0) return status;
    void* const address = ::mmap(nullptr, size, PROT_NONE, MAP_SHARED, descriptor.get(), 0);
    if (address == MAP_FAILED) return make_map_error();
    *file = std::make_unique<CheckedFile>(std::move(*file), std::span(static_cast<char*>(address), size));
    return status;
  }
};

}  // namespace

PageCacheCheck::PageCacheCheck(bool refuses_misses)
    : outer_check_(std::exchange(current_check, this)), refuses_misses_(refuses_misses) {}

PageCacheCheck::~PageCacheCheck() { current_check = outer_check_; }

rocksdb::Env* get_page_cache_checking_env() {
  // Never destroyed, since RocksDB's threads may use it during the exit.
  static rocksdb::Env* const kEnv = rocksdb::NewCompositeEnv(std::make_shared<CheckedFileSystem>()).release();
  return kEnv;
}

}  // namespace shoal::storage
