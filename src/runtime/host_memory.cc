#include "runtime/host_memory.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <climits>

#include "common/escape.h"
#include "common/hash.h"
#include "runtime/local_file.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

// The path of the data directory follows these bytes.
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

// The lock protects the file of a running server whose data directory this process cannot see.
bool is_obsolete(const FileDescriptor& file) {
  std::array<char, PATH_MAX + 1> data_directory{};
  return ::flock(file.get(), LOCK_EX | LOCK_NB) == 0 &&
         ::pread(file.get(), data_directory.data(), PATH_MAX, kMappedBytes) > 0 &&
         ::access(data_directory.data(), F_OK) < 0 && errno == ENOENT;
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
  FileDescriptor file(::openat(parent.get(), name.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  // The write also allocates the page, so a full tmpfs causes no SIGBUS later.
  if (!file || TEMP_FAILURE_RETRY(::flock(file.get(), LOCK_SH)) < 0 ||
      ::pwrite(file.get(), owner_path.data(), owner_path.size(), kMappedBytes) < 0) {
    return make_file_error("create", directory / name);
  }
  void* const address = ::mmap(nullptr, kMappedBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_file_error("map", directory / name);
  return HostMemory(std::move(file), {static_cast<std::uint64_t*>(address),
                                      [](void* words) { ::munmap(words, kMappedBytes); }});
}

}  // namespace shoal
