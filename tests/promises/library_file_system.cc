#include <shoal/shoal.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>
#include <mutex>
#include <utility>

#include "promises/file_system.h"

namespace shoal::promises {
namespace {

constexpr unsigned kConnectTimeoutMs = 60'000;
constexpr int kNoTimeout = -1;

Status check_return_value(ssize_t return_value) {
  if (return_value >= 0) return {};
  return make_system_error(static_cast<int>(-return_value), shoal_get_last_error());
}

class LibraryFile final : public File {
 public:
  LibraryFile(shoal_file* file, bool appends) : file_(file), appends_(appends) {}
  ~LibraryFile() override {
    if (file_ != nullptr) shoal_close(file_);
  }

  Result<std::string> read(std::uint64_t offset, std::uint64_t length) override {
    std::string content(length, '\0');
    const ssize_t byte_count = shoal_pread(file_, content.data(), length, offset);
    SHOAL_TRY(check_return_value(byte_count));
    content.resize(byte_count);
    return content;
  }

  Status write(std::uint64_t offset, const std::string& content) override {
    return check_return_value(appends_ ? shoal_append(file_, content.data(), content.size(), nullptr)
                                       : shoal_pwrite(file_, content.data(), content.size(), offset));
  }

  Status punch_hole(std::uint64_t offset, std::uint64_t length) override {
    return check_return_value(shoal_punch_hole(file_, offset, length));
  }

  Status set_lock(LockKind kind, int type) override {
    return check_return_value(kind == LockKind::kFile ? shoal_lock_file(file_, type, kNoTimeout)
                                                      : shoal_lock_range(file_, type, 0, 0, kNoTimeout));
  }

  Status sync() override { return check_return_value(shoal_fsync(file_)); }
  Status close() override { return check_return_value(shoal_close(std::exchange(file_, nullptr))); }

 private:
  shoal_file* file_;
  bool appends_;
};

class LibraryFileSystem final : public FileSystem {
 public:
  LibraryFileSystem(shoal_client* client, std::filesystem::path config_path, bool buffers_writes)
      : client_(client), config_path_(std::move(config_path)), buffers_writes_(buffers_writes) {}
  ~LibraryFileSystem() override { shoal_disconnect(client_); }

  Result<std::unique_ptr<File>> open_file(const std::string& path, int flags,
                                          std::uint32_t permissions) override {
    shoal_file* file = nullptr;
    const int open_flags =
        (flags & ~O_APPEND) | (buffers_writes_ && (flags & O_ACCMODE) == O_WRONLY ? SHOAL_O_WRITE_BEHIND : 0);
    SHOAL_TRY(check_return_value(shoal_open(client_, path.c_str(), open_flags, permissions, &file)));
    return std::unique_ptr<File>(std::make_unique<LibraryFile>(file, (flags & O_APPEND) != 0));
  }

  [[nodiscard]] bool is_mount() const override { return false; }

  Status open_unprivileged(const std::string& path) override {
    SHOAL_ASSIGN(FileSystem* const session, get_unprivileged_session());
    return to_status(session->open_file(path, O_RDONLY, 0));
  }

  Result<FileStatus> get_status(const std::string& path) override {
    struct stat status = {};
    SHOAL_TRY(check_return_value(shoal_stat(client_, path.c_str(), &status)));
    return FileStatus(status);
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    shoal_directory* directory = nullptr;
    SHOAL_TRY(check_return_value(shoal_opendir(client_, path.c_str(), &directory)));
    const std::unique_ptr<shoal_directory, decltype(&shoal_closedir)> owner(directory, shoal_closedir);
    std::vector<std::string> names;
    shoal_directory_entry entry = {};
    while (const int entry_count = shoal_readdir(directory, &entry)) {
      SHOAL_TRY(check_return_value(entry_count));
      names.emplace_back(entry.name);
    }
    return names;
  }

  Status create_directory(const std::string& path) override {
    return check_return_value(shoal_mkdir(client_, path.c_str(), 0755));
  }

  Status remove_directory(const std::string& path) override {
    return check_return_value(shoal_rmdir(client_, path.c_str()));
  }

  Status unlink(const std::string& path) override {
    return check_return_value(shoal_unlink(client_, path.c_str()));
  }

  Status rename(const std::string& source, const std::string& destination, RenameMode mode) override {
    return check_return_value(shoal_rename(client_, source.c_str(), destination.c_str(),
                                           mode == RenameMode::kNoReplace ? SHOAL_NOREPLACE : 0));
  }

  Status set_permissions(const std::string& path, std::uint32_t permissions) override {
    return check_return_value(shoal_chmod(client_, path.c_str(), permissions));
  }

  Status truncate(const std::string& path, std::uint64_t size) override {
    return check_return_value(shoal_truncate(client_, path.c_str(), size));
  }

  Status publish_file(const std::string& path, const std::string& content) override {
    return check_return_value(shoal_publish(client_, path.c_str(), content.data(), content.size(), 0644, 0));
  }

  Status create_hard_link(const std::string& source, const std::string& destination) override {
    return check_return_value(shoal_link(client_, source.c_str(), destination.c_str()));
  }

  Status create_symbolic_link(const std::string& target, const std::string& path) override {
    return check_return_value(shoal_symlink(client_, target.c_str(), path.c_str()));
  }

  Result<std::string> read_symbolic_link(const std::string& path) override {
    std::string target(kMaxTextSize, '\0');
    const ssize_t byte_count = shoal_readlink(client_, path.c_str(), target.data(), target.size());
    SHOAL_TRY(check_return_value(byte_count));
    return target.substr(0, byte_count);
  }

  Status set_extended_attribute(const std::string& path, const char* name,
                                const std::string& value) override {
    return check_return_value(shoal_setxattr(client_, path.c_str(), name, value.data(), value.size(), 0));
  }

  Result<std::string> get_extended_attribute(const std::string& path) override {
    std::string value(kMaxTextSize, '\0');
    const ssize_t byte_count =
        shoal_getxattr(client_, path.c_str(), kExtendedAttributeName, value.data(), value.size());
    SHOAL_TRY(check_return_value(byte_count));
    return value.substr(0, byte_count);
  }

 private:
  // A session keeps the effective user id of the thread that connects. The raw system call changes only that
  // thread's id, and the file system id 0 lets it read the credential.
  Result<FileSystem*> get_unprivileged_session() {
    const std::scoped_lock lock(mutex_);
    if (!unprivileged_session_) {
      auto session = std::async(std::launch::async, [&] {
        SHOAL_CHECK(syscall(SYS_setresuid, -1, kUnprivilegedUserId, -1) == 0, "errno={}", errno);
        setfsuid(0);
        return connect_library_client(config_path_);
      });
      SHOAL_ASSIGN(unprivileged_session_, session.get());
    }
    return unprivileged_session_.get();
  }

  shoal_client* client_;
  std::filesystem::path config_path_;
  bool buffers_writes_;
  std::mutex mutex_;
  std::unique_ptr<FileSystem> unprivileged_session_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> connect_library_client(const std::filesystem::path& config_path,
                                                           bool buffers_writes) {
  shoal_client* client = nullptr;
  SHOAL_TRY(check_return_value(shoal_connect(config_path.c_str(), kConnectTimeoutMs, &client)));
  return std::unique_ptr<FileSystem>(
      std::make_unique<LibraryFileSystem>(client, config_path, buffers_writes));
}

}  // namespace shoal::promises
