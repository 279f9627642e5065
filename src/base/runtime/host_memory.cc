#include "base/runtime/host_memory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <climits>

#include "base/common/escape.h"
#include "base/common/hash.h"
#include "base/runtime/local_file.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

// These bytes are followed by the path of the data directory, a zero byte, and the identities of its
// ancestors.
constexpr std::size_t kMappedBytes = HostMemory::kWordCount * sizeof(std::uint64_t);

bool is_own_directory(const fs::path& path) {
  struct stat attributes{};
  return ::lstat(path.c_str(), &attributes) == 0 && S_ISDIR(attributes.st_mode) &&
         attributes.st_uid == ::geteuid();
}

// Any user can take a predictable name in /dev/shm first, and release it later. So this user's directories
// are `base_path` and `base_path`.XXXXXX, as far as it owns them. Returns the one that holds `file_name`, if
// any.
Result<fs::path> find_or_create_directory(const fs::path& base_path, const std::string& file_name) {
  if (::mkdir(base_path.c_str(), 0700) < 0 && errno != EEXIST)
    return make_file_error("create directory", base_path);
  fs::path own_path;
  std::error_code error;
  for (fs::directory_iterator entry(base_path.parent_path(), error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (entry->path().stem() != base_path.filename() || !is_own_directory(entry->path())) continue;
    own_path = entry->path();
    if (::access((own_path / file_name).c_str(), F_OK) == 0) break;
  }
  if (error) return make_file_error("list", base_path.parent_path(), error.value());
  if (!own_path.empty()) return own_path;
  std::string random_path = base_path.native() + ".XXXXXX";
  if (::mkdtemp(random_path.data()) == nullptr) return make_file_error("create directory", random_path);
  return fs::path(random_path);
}

Result<FileDescriptor> open_private_directory(const fs::path& path) {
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

Result<HostMemory> HostMemory::open(const fs::path& data_directory, const fs::path& base_path) {
  std::error_code error;
  const std::string owner_path = fs::canonical(data_directory, error);
  if (error) return make_file_error("resolve", data_directory, error.value());
  const std::string name = fmt::format("{:016x}", hash_bytes(owner_path));
  SHOAL_ASSIGN(const fs::path directory, find_or_create_directory(base_path, name));
  SHOAL_ASSIGN(const FileDescriptor parent, open_private_directory(directory));
  remove_obsolete_files(parent, directory);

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
