#include "runtime/host_memory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <climits>

#include "common/escape.h"
#include "common/hash.h"
#include "runtime/local_file.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

// These bytes are followed by the path of the data directory, a zero byte, and the identities of its
// ancestors.
constexpr std::size_t kMappedBytes = HostMemory::kWordCount * sizeof(std::uint64_t);

Result<FileDescriptor> open_private_directory(const fs::path& path) {
  if (::mkdir(path.c_str(), 0700) < 0 && errno != EEXIST) return make_file_error("create directory", path);
  FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat attributes{};
  struct statfs file_system{};
  if (!directory || ::fstat(directory.get(), &attributes) < 0 || ::fstatfs(directory.get(), &file_system) < 0)
    return make_file_error("open directory", path);
  if (file_system.f_type != TMPFS_MAGIC)
    return make_error(ErrorCode::kUnsupported, "{} is not on tmpfs", escape_name(path.native()));
  if (attributes.st_uid != ::geteuid() || (attributes.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    return make_error(ErrorCode::kAccessDenied, "another user can write to {}: uid={} mode={:o}",
                      escape_name(path.native()), attributes.st_uid, attributes.st_mode & ALLPERMS);
  }
  return directory;
}

// Returns an empty string, and sets errno, if `path` cannot be resolved.
std::string read_identity(const fs::path& path) {
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) < 0) return {};
  return fmt::format("[{}:{}:{}]", path.native().size(), attributes.st_dev, attributes.st_ino);
}

std::string encode_owner(const fs::path& data_directory) {
  std::string record = data_directory.native() + '\0';
  for (fs::path path = data_directory; path.has_relative_path(); path = path.parent_path())
    record += read_identity(path.parent_path());
  return record;
}

// A path is also missing while its disk is unmounted, or in another mount namespace. It was deleted only if
// its nearest existing ancestor is the directory that the owner saw.
bool is_obsolete(const FileDescriptor& file) {
  std::string record(std::size_t{2} * PATH_MAX, '\0');
  if (::flock(file.get(), LOCK_EX | LOCK_NB) < 0 ||
      ::pread(file.get(), record.data(), record.size(), kMappedBytes) <= 0)
    return false;
  const fs::path data_directory = record.substr(0, record.find('\0'));
  for (fs::path path = data_directory; !path.empty(); path = path.parent_path()) {
    const std::string identity = read_identity(path);
    if (!identity.empty()) return path != data_directory && record.find(identity) != std::string::npos;
    if (errno != ENOENT || !path.has_relative_path()) break;
  }
  return false;
}

// Of several servers that start together, only one scans the directory.
void remove_obsolete_files(const FileDescriptor& directory, const fs::path& path) {
  if (::flock(directory.get(), LOCK_EX | LOCK_NB) < 0) return;
  std::error_code error;
  for (fs::directory_iterator entry(path, error); entry != fs::directory_iterator(); entry.increment(error)) {
    const fs::path name = entry->path().filename();
    const FileDescriptor file(::openat(directory.get(), name.c_str(), O_RDONLY | O_CLOEXEC));
    if (file && is_obsolete(file)) ::unlinkat(directory.get(), name.c_str(), 0);
  }
}

}  // namespace

fs::path HostMemory::get_default_directory() { return fmt::format("/dev/shm/shoal-{}", ::geteuid()); }

Result<HostMemory> HostMemory::open(const fs::path& data_directory, const fs::path& directory) {
  std::error_code error;
  const std::string owner_path = fs::canonical(data_directory, error);
  if (error) return make_file_error("resolve", data_directory, error.value());
  SHOAL_ASSIGN(const FileDescriptor parent, open_private_directory(directory));
  remove_obsolete_files(parent, directory);

  const std::string name = fmt::format("{:016x}", hash_bytes(owner_path));
  const std::string record = encode_owner(owner_path);
  FileDescriptor file(::openat(parent.get(), name.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  // The write also allocates the page, so a full tmpfs causes no SIGBUS later.
  if (!file || TEMP_FAILURE_RETRY(::flock(file.get(), LOCK_SH)) < 0 ||
      ::pwrite(file.get(), record.data(), record.size(), kMappedBytes) < 0) {
    return make_file_error("create", directory / name);
  }
  void* const address = ::mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_file_error("map", directory / name);
  return HostMemory(std::move(file), {static_cast<std::uint64_t*>(address),
                                      [](void* words) { ::munmap(words, kMappedBytes); }});
}

}  // namespace shoal
