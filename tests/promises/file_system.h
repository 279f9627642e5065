// Blocking, thread-safe access to a volume through a mount or through the client library.
// Paths are relative to the volume's root.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"

namespace shoal::promises {

struct FileStatus {
  std::uint32_t permissions = 0;
  std::uint64_t size = 0;
};

class File {
 public:
  virtual ~File() = default;

  // One read call.
  virtual Result<std::string> read(std::uint64_t length) = 0;
  // Writes at offset 0, or at the end if the file was opened with kAppend.
  virtual Status write(const std::string& content) = 0;
  virtual Status sync() = 0;
  virtual Status close() = 0;
};

enum class OpenMode : std::uint8_t { kRead, kWrite, kAppend };

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // With O_EXCL.
  virtual Result<std::unique_ptr<File>> create_file(const std::string& path, std::uint32_t permissions) = 0;
  virtual Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) = 0;
  // Opens the file and reads at most `length` bytes with one call.
  virtual Result<std::string> read_file(const std::string& path, std::uint64_t length) = 0;
  virtual Result<FileStatus> get_status(const std::string& path) = 0;
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Status create_directory(const std::string& path) = 0;
  virtual Status remove_directory(const std::string& path) = 0;
  virtual Status unlink(const std::string& path) = 0;
  virtual Status rename(const std::string& source, const std::string& destination) = 0;
  virtual Status set_permissions(const std::string& path, std::uint32_t permissions) = 0;
  virtual Status truncate(const std::string& path, std::uint64_t size) = 0;
};

// Calls fail with kIo while nothing is mounted at `mount_point`, and work again after a new mount.
std::unique_ptr<FileSystem> open_mount(const std::filesystem::path& mount_point);
// A session with its own event loop thread and connections.
Result<std::unique_ptr<FileSystem>> connect_library_client(const std::filesystem::path& config_path);

}  // namespace shoal::promises
