#include "tools/tree/host_files.h"

#include <absl/strings/str_split.h>
#include <dirent.h>
#include <fcntl.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <array>
#include <cerrno>

// After sys/xattr.h, whose definitions it would repeat.
#include <linux/limits.h>
#include <linux/xattr.h>

#include "base/common/escape.h"
#include "client/file_status.h"

namespace shoal::tree {
namespace {

bool is_opened_for_io(const Attributes& attributes) {
  return S_ISREG(attributes.mode) || S_ISDIR(attributes.mode);
}

Status write_owner(const FileDescriptor& file, const Attributes& source) {
  for (const uid_t uid : {source.uid, static_cast<uid_t>(-1)}) {
    if (::fchownat(file.get(), "", uid, source.gid, AT_EMPTY_PATH) == 0) break;
    if (errno != EPERM || ::geteuid() == 0) return make_system_error(errno, "chown");
  }
  return {};
}

// An empty `acl` removes the one that the file has inherited.
Status write_acl(const std::string& path, const char* name, const std::string& acl) {
  if (!acl.empty()) return check_system_call(::setxattr(path.c_str(), name, acl.data(), acl.size(), 0), name);
  if (::removexattr(path.c_str(), name) == 0 || errno == ENODATA || errno == ENOTSUP) return {};
  return make_system_error(errno, name);
}

}  // namespace

Status check_system_call(long result, std::string_view call_name) {
  return result >= 0 ? Status() : make_system_error(errno, call_name);
}

Result<FileDescriptor> open_host_entry(int directory_descriptor, const std::string& name, int flags) {
  FileDescriptor file(
      ::openat(directory_descriptor, name.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  SHOAL_TRY(check_system_call(file.get(), "open"));
  return file;
}

Result<FileStatus> get_host_status(const FileDescriptor& descriptor, const std::string& name) {
  struct statx status = {};
  SHOAL_TRY(check_system_call(
      ::statx(descriptor.get(), name.c_str(), AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH | AT_NO_AUTOMOUNT,
              STATX_BASIC_STATS | STATX_BTIME, &status),
      "stat"));
  const auto convert_time = [](const statx_timestamp& time) {
    return to_nanoseconds(timespec{time.tv_sec, time.tv_nsec});
  };
  return FileStatus{
      .file_system_id = makedev(status.stx_dev_major, status.stx_dev_minor),
      .attributes = {.inode_id = status.stx_ino,
                     .mode = status.stx_mode,
                     .uid = status.stx_uid,
                     .gid = status.stx_gid,
                     .link_count = status.stx_nlink,
                     .size = status.stx_size,
                     .access_time = convert_time(status.stx_atime),
                     .modification_time = convert_time(status.stx_mtime),
                     .change_time = convert_time(status.stx_ctime),
                     .device = makedev(status.stx_rdev_major, status.stx_rdev_minor)},
      .generation = convert_time((status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : status.stx_ctime)};
}

Result<std::vector<DirectoryEntry>> read_host_entries(const FileDescriptor& directory) {
  alignas(dirent64) std::array<char, 32 * kKiB> buffer;
  std::vector<DirectoryEntry> entries;
  while (entries.empty()) {
    const ssize_t size = ::getdents64(directory.get(), buffer.data(), buffer.size());
    SHOAL_TRY(check_system_call(size, "readdir"));
    if (size == 0) break;
    for (ssize_t offset = 0; offset < size;) {
      const auto* record = reinterpret_cast<const dirent64*>(&buffer[offset]);
      offset += record->d_reclen;
      DirectoryEntry entry{record->d_name, record->d_ino, static_cast<std::uint32_t>(DTTOIF(record->d_type))};
      if (entry.name == "." || entry.name == "..") continue;
      // After a failure the entry counts as a file, whose visit reports the error.
      if (record->d_type == DT_UNKNOWN) {
        if (const Result<FileStatus> status = get_host_status(directory, entry.name))
          entry.file_type = status->attributes.mode & S_IFMT;
      }
      entries.push_back(std::move(entry));
    }
  }
  return entries;
}

std::string get_descriptor_path(const FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

Result<Metadata> read_host_metadata(const FileDescriptor& file, const Attributes& attributes) {
  Metadata metadata{.attributes = attributes};
  std::array<char, XATTR_SIZE_MAX> buffer;
  if (S_ISLNK(attributes.mode)) {
    const ssize_t size = ::readlinkat(file.get(), "", buffer.data(), buffer.size());
    SHOAL_TRY(check_system_call(size, "readlink"));
    metadata.symlink_target.assign(buffer.data(), size);
  }
  // Most files have no attributes, and this call needs neither a path walk nor a buffer in the kernel.
  if (is_opened_for_io(attributes) && ::flistxattr(file.get(), nullptr, 0) == 0) return metadata;
  const std::string path = get_descriptor_path(file);
  const ssize_t list_size = ::listxattr(path.c_str(), buffer.data(), buffer.size());
  if (list_size < 0 && errno == ENOTSUP) return metadata;
  SHOAL_TRY(check_system_call(list_size, "listxattr"));
  const std::vector<std::string> names =
      absl::StrSplit(std::string(buffer.data(), list_size), '\0', absl::SkipEmpty());
  for (const std::string& name : names) {
    const ssize_t size = ::getxattr(path.c_str(), name.c_str(), buffer.data(), buffer.size());
    SHOAL_TRY(check_system_call(size, "getxattr"));
    std::string value(buffer.data(), size);
    if (name == XATTR_NAME_POSIX_ACL_ACCESS) {
      metadata.attributes.access_acl = std::move(value);
    } else if (name == XATTR_NAME_POSIX_ACL_DEFAULT) {
      metadata.attributes.default_acl = std::move(value);
    } else {
      metadata.extended_attributes.emplace_back(name, std::move(value));
    }
  }
  return metadata;
}

// chown clears setuid and file capabilities, and setxattr needs the write permission that chmod may remove.
Result<std::uint64_t> write_host_metadata(const FileDescriptor& file, const Metadata& metadata) {
  const Attributes& source = metadata.attributes;
  const std::string path = get_descriptor_path(file);
  SHOAL_TRY(write_owner(file, source));
  std::uint64_t refused_count = 0;
  for (const auto& [name, value] : metadata.extended_attributes) {
    const std::string context = "setxattr " + escape_name(name);
    if (::setxattr(path.c_str(), name.c_str(), value.data(), value.size(), 0) == 0) continue;
    if (errno != ENOTSUP) return make_system_error(errno, context);
    ++refused_count;
  }
  if (!S_ISLNK(source.mode)) {
    SHOAL_TRY(write_acl(path, XATTR_NAME_POSIX_ACL_ACCESS, source.access_acl));
    if (S_ISDIR(source.mode)) SHOAL_TRY(write_acl(path, XATTR_NAME_POSIX_ACL_DEFAULT, source.default_acl));
    SHOAL_ASSIGN(const FileStatus status, get_host_status(file));
    const mode_t permissions = get_copied_permissions(source, status.attributes.uid, status.attributes.gid);
    SHOAL_TRY(check_system_call(::chmod(path.c_str(), permissions), "chmod"));
  }
  const struct stat status = to_stat(source);
  const std::array times{status.st_atim, status.st_mtim};
  SHOAL_TRY(check_system_call(::utimensat(AT_FDCWD, path.c_str(), times.data(), 0), "utimensat"));
  return refused_count;
}

}  // namespace shoal::tree
