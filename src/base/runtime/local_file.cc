#include "base/runtime/local_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/common/big_endian.h"
#include "base/common/escape.h"
#include "base/common/hash.h"

namespace shoal {

Error make_file_error(std::string_view operation, const std::filesystem::path& path, int error_number) {
  return make_system_error(error_number == EDQUOT ? ENOSPC : error_number,
                           fmt::format("{} {}", operation, escape_name(path.native())));
}

Error make_read_error(const std::filesystem::path& path, int error_number) {
  Error error = make_file_error("read", path, error_number);
  if (std::ranges::count(kUnreadableDataErrors, error_number) != 0) error.code = ErrorCode::kCorruption;
  return error;
}

Status sync_local_directory(const std::filesystem::path& directory) {
  const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor || ::fsync(descriptor.get()) < 0) return make_file_error("sync directory", directory);
  return {};
}

Result<std::size_t> LocalFile::read(std::uint64_t offset, std::span<char> output) {
  std::size_t total_size = 0;
  while (total_size < output.size()) {
    const ssize_t size =
        TEMP_FAILURE_RETRY(::pread(descriptor_.get(), output.data() + total_size, output.size() - total_size,
                                   static_cast<off_t>(offset + total_size)));
    if (size < 0) return make_read_error(path_);
    if (size == 0) break;
    total_size += size;
  }
  return total_size;
}

Status LocalFile::write(std::uint64_t offset, std::string_view content) {
  while (!content.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(
        ::pwrite(descriptor_.get(), content.data(), content.size(), static_cast<off_t>(offset)));
    SHOAL_TRY(check_result("write", size));
    content.remove_prefix(size);
    offset += size;
  }
  return {};
}

Status LocalFile::sync() { return check_result("sync", ::fdatasync(descriptor_.get())); }

Status LocalFile::truncate(std::uint64_t size) {
  return check_result("truncate",
                      TEMP_FAILURE_RETRY(::ftruncate(descriptor_.get(), static_cast<off_t>(size))));
}

Status LocalFile::allocate(std::uint64_t size) {
  struct stat status{};
  SHOAL_TRY(check_result("stat", ::fstat(descriptor_.get(), &status)));
  // XFS needs free space for the whole range, even for the part that the file has already.
  const off_t offset = status.st_blocks * S_BLKSIZE >= status.st_size ? status.st_size : 0;
  const off_t length = static_cast<off_t>(size) - offset;
  if (length <= 0) return {};
  return check_result("allocate", TEMP_FAILURE_RETRY(::fallocate(descriptor_.get(), 0, offset, length)));
}

Status LocalFile::punch_hole(std::uint64_t offset, std::uint64_t length) {
  if (length == 0) return {};
  return check_result("punch hole in", TEMP_FAILURE_RETRY(::fallocate(
                                           descriptor_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                           static_cast<off_t>(offset), static_cast<off_t>(length))));
}

void LocalFile::prefetch(std::uint64_t offset, std::uint64_t length) {
  if (length == 0) return;  // To posix_fadvise, 0 means the rest of the file.
  ::posix_fadvise(descriptor_.get(), static_cast<off_t>(offset), static_cast<off_t>(length),
                  POSIX_FADV_WILLNEED);
}

Result<std::uint64_t> LocalFile::get_size() {
  struct stat attributes{};
  SHOAL_TRY(check_result("stat", ::fstat(descriptor_.get(), &attributes)));
  return static_cast<std::uint64_t>(attributes.st_size);
}

Result<std::uint64_t> LocalFile::get_identity() {
  struct statx attributes{};
  SHOAL_TRY(check_result(
      "stat", ::statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &attributes)));
  std::string identity;
  append_big_endian<std::uint64_t>(identity, attributes.stx_ino);
  append_big_endian<std::uint64_t>(identity, attributes.stx_btime.tv_sec);
  append_big_endian<std::uint32_t>(identity, attributes.stx_btime.tv_nsec);
  return hash_bytes(identity);
}

Status LocalFile::check_result(std::string_view operation, std::int64_t result) const {
  if (result < 0) return make_file_error(operation, path_);
  return {};
}

}  // namespace shoal
