// Blocking, thread-safe access to a volume through a mount or through the client library.
// Paths are relative to the volume's root.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace shoal::promises {

struct FileStatus {
  explicit FileStatus(const struct stat& status)
      : is_directory(S_ISDIR(status.st_mode)),
        permissions(status.st_mode & 07777),
        size(status.st_size),
        link_count(status.st_nlink),
        inode_id(status.st_ino),
        modification_time_ns(status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec) {}

  bool is_directory;
  std::uint32_t permissions;
  std::uint64_t size;
  std::uint64_t link_count;
  std::uint64_t inode_id;
  std::int64_t modification_time_ns;
};

enum class LockKind : std::uint8_t { kFile, kRange };  // flock, or an OFD lock on all bytes.
enum class RenameMode : std::uint8_t { kReplace, kNoReplace };

class File {
 public:
  virtual ~File() = default;

  // One read call.
  virtual Result<std::string> read(std::uint64_t offset, std::uint64_t length) = 0;
  // Ignores `offset` if the file was opened with O_APPEND.
  virtual Status write(std::uint64_t offset, const std::string& content) = 0;
  virtual Status punch_hole(std::uint64_t offset, std::uint64_t length) = 0;
  // `type` is F_RDLCK, F_WRLCK or F_UNLCK. Waits without a timeout.
  virtual Status set_lock(LockKind kind, int type) = 0;
  virtual Status sync() = 0;
  virtual Status close() = 0;
};

constexpr int kExclusiveCreateFlags = O_WRONLY | O_CREAT | O_EXCL;
constexpr const char* kExtendedAttributeName = "user.version";
constexpr std::size_t kMaxTextSize = 64;  // Of that attribute's value, and of a symbolic link's target.

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, int flags,
                                                  std::uint32_t permissions) = 0;
  virtual Result<FileStatus> get_status(const std::string& path) = 0;
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Status create_directory(const std::string& path) = 0;
  virtual Status remove_directory(const std::string& path) = 0;
  virtual Status unlink(const std::string& path) = 0;
  virtual Status rename(const std::string& source, const std::string& destination, RenameMode mode) = 0;
  virtual Status set_permissions(const std::string& path, std::uint32_t permissions) = 0;
  virtual Status truncate(const std::string& path, std::uint64_t size) = 0;
  // Creates or replaces the file atomically.
  virtual Status publish_file(const std::string& path, const std::string& content) = 0;
  virtual Status create_hard_link(const std::string& source, const std::string& destination) = 0;
  virtual Status create_symbolic_link(const std::string& target, const std::string& path) = 0;
  virtual Result<std::string> read_symbolic_link(const std::string& path) = 0;
  virtual Status set_extended_attribute(const std::string& path, const std::string& value) = 0;
  virtual Result<std::string> get_extended_attribute(const std::string& path) = 0;
};

// Calls fail with kIo while nothing is mounted at `mount_point`, and work again after a new mount.
std::unique_ptr<FileSystem> open_mount(const std::filesystem::path& mount_point);
// A session of libshoal.
Result<std::unique_ptr<FileSystem>> connect_library_client(const std::filesystem::path& config_path);

}  // namespace shoal::promises
