#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>

#include "promises/file_system.h"

namespace shoal::promises {
namespace {

constexpr ssize_t kMinPageSize = 4096;

Status check_return_value(ssize_t return_value, std::string_view function_name) {
  if (return_value >= 0) return {};
  return make_system_error(errno, function_name);
}

class MountFile final : public File {
 public:
  explicit MountFile(int descriptor) : descriptor_(descriptor) {}
  ~MountFile() override {
    if (descriptor_ >= 0) ::close(descriptor_);
  }

  Result<std::string> read(std::uint64_t length) override {
    std::string content(length, '\0');
    const ssize_t byte_count = pread(descriptor_, content.data(), length, 0);
    SHOAL_TRY(check_return_value(byte_count, "pread"));
    content.resize(byte_count);
    // A read that fails midway returns a short count, and only the next one reports the error.
    char next_byte = 0;
    if (byte_count >= kMinPageSize)
      SHOAL_TRY(check_return_value(pread(descriptor_, &next_byte, 1, byte_count), "pread"));
    return content;
  }

  // With O_APPEND, Linux ignores the offset of pwrite. The call after a short write reports the cause.
  Status write(const std::string& content) override {
    for (std::size_t offset = 0; offset < content.size();) {
      const ssize_t byte_count =
          pwrite(descriptor_, content.data() + offset, content.size() - offset, offset);
      SHOAL_TRY(check_return_value(byte_count, "pwrite"));
      offset += byte_count;
    }
    return {};
  }

  Status sync() override { return check_return_value(fsync(descriptor_), "fsync"); }
  Status close() override { return check_return_value(::close(std::exchange(descriptor_, -1)), "close"); }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

class MountFileSystem final : public FileSystem {
 public:
  explicit MountFileSystem(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {}

  Result<std::unique_ptr<File>> create_file(const std::string& path, std::uint32_t permissions) override {
    return open_with_flags(path, O_WRONLY | O_CREAT | O_EXCL, permissions);
  }

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    if (mode == OpenMode::kRead) return open_with_flags(path, O_RDONLY);
    return open_with_flags(path, mode == OpenMode::kAppend ? O_WRONLY | O_APPEND : O_WRONLY);
  }

  Result<std::string> read_file(const std::string& path, std::uint64_t length) override {
    SHOAL_ASSIGN(const auto file, open_file(path, OpenMode::kRead));
    Result<std::string> content = file->read(length);
    if (content.code() == ErrorCode::kNotFound) return make_error(ErrorCode::kStaleHandle, "pread: ENOENT");
    return content;
  }

  Result<FileStatus> get_status(const std::string& path) override {
    struct stat status = {};
    SHOAL_TRY(call_at_root("stat", [&](int root) { return fstatat(root, path.c_str(), &status, 0); }));
    return FileStatus{status.st_mode & 07777, static_cast<std::uint64_t>(status.st_size)};
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    SHOAL_ASSIGN(const int descriptor, open_descriptor(path, O_RDONLY | O_DIRECTORY, 0));
    const MountFile directory(descriptor);
    std::vector<std::string> names;
    std::vector<char> buffer(32 * 1024);
    while (const ssize_t byte_count = getdents64(descriptor, buffer.data(), buffer.size())) {
      SHOAL_TRY(check_return_value(byte_count, "getdents64"));
      for (ssize_t offset = 0; offset < byte_count;) {
        const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
        const std::string_view name = entry->d_name;
        if (name != "." && name != "..") names.emplace_back(name);
        offset += entry->d_reclen;
      }
    }
    return names;
  }

  Status create_directory(const std::string& path) override {
    return to_status(call_at_root("mkdir", [&](int root) { return mkdirat(root, path.c_str(), 0755); }));
  }

  Status remove_directory(const std::string& path) override {
    return to_status(
        call_at_root("rmdir", [&](int root) { return unlinkat(root, path.c_str(), AT_REMOVEDIR); }));
  }

  Status unlink(const std::string& path) override {
    return to_status(call_at_root("unlink", [&](int root) { return unlinkat(root, path.c_str(), 0); }));
  }

  Status rename(const std::string& source, const std::string& destination) override {
    return to_status(call_at_root(
        "rename", [&](int root) { return renameat(root, source.c_str(), root, destination.c_str()); }));
  }

  Status set_permissions(const std::string& path, std::uint32_t permissions) override {
    return to_status(
        call_at_root("chmod", [&](int root) { return fchmodat(root, path.c_str(), permissions, 0); }));
  }

  Status truncate(const std::string& path, std::uint64_t size) override {
    SHOAL_ASSIGN(const int descriptor, open_descriptor(path, O_WRONLY, 0));
    MountFile file(descriptor);
    SHOAL_TRY(check_return_value(ftruncate(descriptor, size), "ftruncate"));
    return file.close();
  }

 private:
  // Paths are resolved from a descriptor, so that none reaches the directory below an unmounted mount point.
  Result<std::shared_ptr<MountFile>> get_root() {
    const std::scoped_lock lock(mutex_);
    if (root_) return root_;
    auto root = std::make_shared<MountFile>(open(mount_point_.c_str(), O_PATH | O_CLOEXEC));
    struct statfs status = {};
    if (fstatfs(root->get_descriptor(), &status) != 0 || status.f_type != FUSE_SUPER_MAGIC) {
      return make_error(ErrorCode::kIo, "not mounted: mount_point={}", mount_point_.string());
    }
    return root_ = root;
  }

  Result<int> call_at_root(std::string_view function_name, const auto& function) {
    SHOAL_ASSIGN(const auto root, get_root());
    const int return_value = function(root->get_descriptor());
    if (return_value >= 0) return return_value;
    const int error_number = errno;
    if (error_number == ENOTCONN) {
      const std::scoped_lock lock(mutex_);
      if (root_ == root) root_.reset();
    }
    return make_system_error(error_number, function_name);
  }

  Result<int> open_descriptor(const std::string& path, int flags, std::uint32_t permissions) {
    return call_at_root("open",
                        [&](int root) { return openat(root, path.c_str(), flags | O_CLOEXEC, permissions); });
  }

  Result<std::unique_ptr<File>> open_with_flags(const std::string& path, int flags,
                                                std::uint32_t permissions = 0) {
    SHOAL_ASSIGN(const int descriptor, open_descriptor(path, flags, permissions));
    return std::unique_ptr<File>(std::make_unique<MountFile>(descriptor));
  }

  std::filesystem::path mount_point_;
  std::mutex mutex_;
  std::shared_ptr<MountFile> root_;
};

}  // namespace

std::unique_ptr<FileSystem> open_mount(const std::filesystem::path& mount_point) {
  return std::make_unique<MountFileSystem>(mount_point);
}

}  // namespace shoal::promises
