#include "client/file_status.h"

#include <fcntl.h>

#include <algorithm>
#include <chrono>

#include "protocol/inode_number.h"

namespace shoal {
namespace {

constexpr std::uint64_t kStatBlockSize = 512;
constexpr std::uint64_t kFragmentSize = 4 * kKiB;
// The C library sizes the buffer of a directory stream by st_blksize.
constexpr std::uint64_t kDirectoryBlockSize = 64 * kKiB;
// Python fills a buffer of st_blksize after each seek.
constexpr std::uint64_t kReadBlockSize = 16 * kKiB;

// An empty file is about to be written.
std::uint64_t get_block_size(const Attributes& attributes) {
  if (S_ISDIR(attributes.mode)) return kDirectoryBlockSize;
  return attributes.size == 0 ? kChunkSize : kReadBlockSize;
}

timespec to_timespec(std::int64_t time_ns) {
  const std::chrono::nanoseconds time(time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {.tv_sec = seconds.count(), .tv_nsec = (time - seconds).count()};
}

}  // namespace

struct stat to_stat(const Attributes& attributes) {
  struct stat status = {};
  status.st_ino = encode_inode_number(attributes.inode_id);
  status.st_mode = attributes.mode;
  status.st_nlink = attributes.subdirectory_count && attributes.link_count != 0
                        ? 2 + *attributes.subdirectory_count
                        : attributes.link_count;
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = attributes.device;
  status.st_size = static_cast<off_t>(attributes.size);
  status.st_blksize = static_cast<blksize_t>(get_block_size(attributes));
  status.st_blocks =
      static_cast<blkcnt_t>((attributes.size - attributes.hole_size + kStatBlockSize - 1) / kStatBlockSize);
  status.st_atim = to_timespec(attributes.access_time);
  status.st_mtim = to_timespec(attributes.modification_time);
  status.st_ctim = to_timespec(attributes.change_time);
  return status;
}

// There is no inode limit, so each free block counts as a free inode.
struct statvfs to_statvfs(const Capacity& capacity) {
  const pb::VolumeUsage& usage = capacity.usage;
  struct statvfs status = {};
  status.f_bsize = kFragmentSize;
  status.f_frsize = kFragmentSize;
  status.f_blocks = usage.total_bytes() / kFragmentSize;
  status.f_bfree = usage.available_bytes() / kFragmentSize;
  status.f_bavail = usage.usable_bytes() / kFragmentSize;
  status.f_files = capacity.max_inode_count.value_or(usage.inode_count() + status.f_bfree);
  status.f_ffree = status.f_files - std::min(status.f_files, usage.inode_count());
  status.f_favail = status.f_ffree;
  status.f_namemax = kMaxNameLength;
  return status;
}

Result<AllocationMode> parse_allocation_mode(int flags) {
  const bool keeps_size = (flags & FALLOC_FL_KEEP_SIZE) != 0;
  const int operation = flags & ~FALLOC_FL_KEEP_SIZE;
  if (operation != 0 && operation != FALLOC_FL_ZERO_RANGE &&
      (operation != FALLOC_FL_PUNCH_HOLE || !keeps_size))
    return make_error(ErrorCode::kUnsupported, "fallocate mode {:#x} is not supported", flags);
  return AllocationMode{.keeps_size = keeps_size, .zeroes_range = operation != 0};
}

std::int64_t to_nanoseconds(const timespec& time) {
  constexpr std::int64_t kMaxSeconds = INT64_MAX / std::nano::den - 1;
  return std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds) * std::nano::den + time.tv_nsec;
}

}  // namespace shoal
