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

#include "base/common/result.h"
#include "promises/mapping.h"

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
// How a mount reads and writes. Through a mapping, each access is one aligned Word.
enum class AccessMethod : std::uint8_t { kSystemCall, kSendfile, kMapping };

class File {
 public:
  virtual ~File() = default;

  // The library has only one method, and ignores this.
  virtual Status set_access_method(AccessMethod /*method*/) { return {}; }
  // Only on a mount, with AccessMethod::kMapping. Returns the previous value.
  virtual Result<Word> increment_word(std::uint64_t /*offset*/) { return ErrorCode::kUnsupported; }
  // Only on a mount. `path` is relative to this directory.
  virtual Result<std::string> read_symbolic_link(const std::string& /*path*/) {
    return ErrorCode::kUnsupported;
  }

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
constexpr uid_t kUnprivilegedUserId = 54321;

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  [[nodiscard]] virtual bool is_mount() const = 0;
  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, int flags,
                                                  std::uint32_t permissions) = 0;
  // Opens the file for reading as kUnprivilegedUserId, and closes it. Needs root.
  virtual Status open_unprivileged(const std::string& path) = 0;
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
  virtual Status set_extended_attribute(const std::string& path, const char* name,
                                        const std::string& value) = 0;
  virtual Result<std::string> get_extended_attribute(const std::string& path) = 0;
};

// Calls fail with kIo while nothing is mounted at `mount_point`, and work again after a new mount.
std::unique_ptr<FileSystem> open_mount(const std::filesystem::path& mount_point);
// For the tests of the workloads.
std::unique_ptr<FileSystem> open_local_directory(const std::filesystem::path& directory);
// A session of libshoal.
Result<std::unique_ptr<FileSystem>> connect_library_client(const std::filesystem::path& config_path,
                                                           bool buffers_writes = false);

}  // namespace shoal::promises
