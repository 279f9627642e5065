#include "fuse/stat_conversion.h"

#include <algorithm>
#include <chrono>

#include "fuse/libfuse.h"

namespace shoal {
namespace {

constexpr std::int64_t kNanosecondsPerSecond = std::nano::den;
constexpr std::int64_t kMaxSeconds = INT64_MAX / kNanosecondsPerSecond - 1;
constexpr std::uint64_t kStatBlockSize = 512;
// The C library sizes the buffer of a directory stream by st_blksize.
constexpr std::uint64_t kDirectoryBlockSize = 64 * kKiB;

timespec to_timespec(std::int64_t time_ns) {
  const std::chrono::nanoseconds time(time_ns);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return {.tv_sec = seconds.count(), .tv_nsec = (time - seconds).count()};
}

std::int64_t to_nanoseconds(const timespec& time) {
  return std::clamp(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kNanosecondsPerSecond + time.tv_nsec;
}

}  // namespace

struct stat to_stat(const Attributes& attributes) {
  struct stat status = {};
  status.st_ino = attributes.inode_id;
  status.st_mode = attributes.mode;
  status.st_nlink = attributes.link_count;
  status.st_uid = attributes.uid;
  status.st_gid = attributes.gid;
  status.st_rdev = attributes.device;
  status.st_size = static_cast<off_t>(attributes.size);
  status.st_blksize = S_ISDIR(attributes.mode) ? kDirectoryBlockSize : kChunkSize;
  status.st_blocks = static_cast<blkcnt_t>(
      (attributes.size - attributes.unreserved_size + kStatBlockSize - 1) / kStatBlockSize);
  status.st_atim = to_timespec(attributes.access_time);
  status.st_mtim = to_timespec(attributes.modification_time);
  status.st_ctim = to_timespec(attributes.change_time);
  return status;
}

AttributeChanges to_attribute_changes(const struct stat& values, int field_mask) {
  const auto has_field = [field_mask](int field) { return (field_mask & field) != 0; };
  AttributeChanges changes;
  if (has_field(FUSE_SET_ATTR_MODE)) changes.permissions = values.st_mode & ALLPERMS;
  if (has_field(FUSE_SET_ATTR_UID)) changes.uid = values.st_uid;
  if (has_field(FUSE_SET_ATTR_GID)) changes.gid = values.st_gid;
  if (has_field(FUSE_SET_ATTR_SIZE)) changes.size = values.st_size;
  if (has_field(FUSE_SET_ATTR_ATIME)) {
    changes.access_time = has_field(FUSE_SET_ATTR_ATIME_NOW) ? kCurrentTime : to_nanoseconds(values.st_atim);
  }
  if (has_field(FUSE_SET_ATTR_MTIME)) {
    changes.modification_time =
        has_field(FUSE_SET_ATTR_MTIME_NOW) ? kCurrentTime : to_nanoseconds(values.st_mtim);
  }
  return changes;
}

}  // namespace shoal
