#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <mutex>

#include "mount/kernel_features.h"
#include "promises/call_timer.h"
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

  Status set_access_method(AccessMethod method) override {
    uses_sendfile_ = method == AccessMethod::kSendfile;
    if (method != AccessMethod::kMapping) return {};
    SHOAL_ASSIGN(mapping_, Mapping::map_file(descriptor_));
    return {};
  }

  Result<Word> increment_word(std::uint64_t offset) override { return mapping_->increment_word(offset); }

  Result<std::string> read_symbolic_link(const std::string& path) override {
    std::string target(kMaxTextSize, '\0');
    const ssize_t byte_count = readlinkat(descriptor_, path.c_str(), target.data(), target.size());
    SHOAL_TRY(check_return_value(byte_count, "readlinkat"));
    return target.substr(0, byte_count);
  }

  Result<std::string> read(std::uint64_t offset, std::uint64_t length) override {
    if (uses_sendfile_) return read_with_sendfile(static_cast<off_t>(offset), length);
    if (mapping_) {
      SHOAL_ASSIGN(const Word word, mapping_->load_word(offset));
      return std::string(reinterpret_cast<const char*>(&word), sizeof(word));
    }
    std::string content(length, '\0');
    const ssize_t byte_count = pread(descriptor_, content.data(), length, offset);
    SHOAL_TRY(check_return_value(byte_count, "pread"));
    content.resize(byte_count);
    // A read that fails midway returns a short count, and only the next one reports the error.
    char next_byte = 0;
    if (byte_count >= kMinPageSize)
      SHOAL_TRY(check_return_value(pread(descriptor_, &next_byte, 1, offset + byte_count), "pread"));
    return content;
  }

  // With O_APPEND, Linux ignores the offset of pwrite. The call after a short write reports the cause.
  Status write(std::uint64_t offset, const std::string& content) override {
    if (mapping_) {
      Word word = 0;
      std::memcpy(&word, content.data(), sizeof(word));
      return mapping_->store_word(offset, word);
    }
    for (std::size_t written_size = 0; written_size < content.size();) {
      if (written_size != 0) get_call_timer().start_next_call();
      const ssize_t byte_count = pwrite(descriptor_, content.data() + written_size,
                                        content.size() - written_size, offset + written_size);
      SHOAL_TRY(check_return_value(byte_count, "pwrite"));
      written_size += byte_count;
    }
    return {};
  }

  Status punch_hole(std::uint64_t offset, std::uint64_t length) override {
    return check_return_value(
        fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length), "fallocate");
  }

  Status set_lock(LockKind kind, int type) override {
    if (kind == LockKind::kRange) {
      struct flock range = {};
      range.l_type = static_cast<decltype(range.l_type)>(type);
      return check_return_value(fcntl(descriptor_, F_OFD_SETLKW, &range), "fcntl");
    }
    const int lock_operation = type == F_WRLCK ? LOCK_EX : LOCK_SH;
    return check_return_value(flock(descriptor_, type == F_UNLCK ? LOCK_UN : lock_operation), "flock");
  }

  Status sync() override {
    return mapping_ ? mapping_->sync_pages() : check_return_value(fsync(descriptor_), "fsync");
  }
  Status close() override { return check_return_value(::close(std::exchange(descriptor_, -1)), "close"); }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  [[nodiscard]] Result<std::string> read_with_sendfile(off_t offset, std::uint64_t length) const {
    MountFile copy(memfd_create("sendfile", MFD_CLOEXEC));
    const ssize_t byte_count = sendfile(copy.descriptor_, descriptor_, &offset, length);
    SHOAL_TRY(check_return_value(byte_count, "sendfile"));
    if (byte_count >= kMinPageSize)
      SHOAL_TRY(check_return_value(sendfile(copy.descriptor_, descriptor_, &offset, 1), "sendfile"));
    return copy.read(0, byte_count);
  }

  int descriptor_;
  bool uses_sendfile_ = false;
  std::unique_ptr<Mapping> mapping_;
};

class MountFileSystem final : public FileSystem {
 public:
  explicit MountFileSystem(std::filesystem::path mount_point, std::shared_ptr<MountFile> root = nullptr)
      : mount_point_(std::move(mount_point)), is_local_(root != nullptr), root_(std::move(root)) {}

  Result<std::unique_ptr<File>> open_file(const std::string& path, int flags,
                                          std::uint32_t permissions) override {
    // Such a mount has the option page_cache, with which only direct reads and writes are atomic.
    if (!mount_test::can_map_direct_io() && (flags & O_DIRECTORY) == 0) flags |= O_DIRECT;
    // A local file system would require aligned buffers and lengths.
    if (is_local_) flags &= ~O_DIRECT;
    SHOAL_ASSIGN(const int descriptor, open_descriptor(path, flags, permissions));
    return std::unique_ptr<File>(std::make_unique<MountFile>(descriptor));
  }

  [[nodiscard]] bool is_mount() const override { return true; }

  // setfsuid affects only this thread, and also drops its capabilities for files.
  Status open_unprivileged(const std::string& path) override {
    SHOAL_ASSIGN(const int descriptor, call_at_root("open", [&](int root) {
                   setfsuid(kUnprivilegedUserId);
                   const int return_value = openat(root, path.c_str(), O_RDONLY | O_CLOEXEC);
                   setfsuid(0);
                   return return_value;
                 }));
    return MountFile(descriptor).close();
  }

  Result<FileStatus> get_status(const std::string& path) override {
    struct stat status = {};
    SHOAL_TRY(call_at_root("stat", [&](int root) { return fstatat(root, path.c_str(), &status, 0); }));
    return FileStatus(status);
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

  Status rename(const std::string& source, const std::string& destination, RenameMode mode) override {
    const unsigned flags = mode == RenameMode::kNoReplace ? RENAME_NOREPLACE : 0;
    return to_status(call_at_root("rename", [&](int root) {
      return renameat2(root, source.c_str(), root, destination.c_str(), flags);
    }));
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

  Status publish_file(const std::string& path, const std::string& content) override {
    const std::string temporary_path = path + ".tmp";
    SHOAL_ASSIGN(const auto file, open_file(temporary_path, kExclusiveCreateFlags, 0644));
    SHOAL_TRY(file->write(0, content));
    SHOAL_TRY(file->close());
    return rename(temporary_path, path, RenameMode::kReplace);
  }

  Status create_hard_link(const std::string& source, const std::string& destination) override {
    return to_status(call_at_root(
        "link", [&](int root) { return linkat(root, source.c_str(), root, destination.c_str(), 0); }));
  }

  Status create_symbolic_link(const std::string& target, const std::string& path) override {
    return to_status(
        call_at_root("symlink", [&](int root) { return symlinkat(target.c_str(), root, path.c_str()); }));
  }

  Result<std::string> read_symbolic_link(const std::string& path) override {
    std::string target(kMaxTextSize, '\0');
    SHOAL_ASSIGN(const int byte_count, call_at_root("readlink", [&](int root) {
                   return readlinkat(root, path.c_str(), target.data(), target.size());
                 }));
    return target.substr(0, byte_count);
  }

  Status set_extended_attribute(const std::string& path, const char* name,
                                const std::string& value) override {
    SHOAL_ASSIGN(const int descriptor, open_descriptor(path, O_RDONLY, 0));
    const MountFile file(descriptor);
    return check_return_value(fsetxattr(descriptor, name, value.data(), value.size(), 0), "fsetxattr");
  }

  Result<std::string> get_extended_attribute(const std::string& path) override {
    SHOAL_ASSIGN(const int descriptor, open_descriptor(path, O_RDONLY, 0));
    const MountFile file(descriptor);
    std::string value(kMaxTextSize, '\0');
    const ssize_t byte_count = fgetxattr(descriptor, kExtendedAttributeName, value.data(), value.size());
    SHOAL_TRY(check_return_value(byte_count, "fgetxattr"));
    return value.substr(0, byte_count);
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

  std::filesystem::path mount_point_;
  bool is_local_;
  std::mutex mutex_;
  std::shared_ptr<MountFile> root_;
};

}  // namespace

std::unique_ptr<FileSystem> open_mount(const std::filesystem::path& mount_point) {
  return std::make_unique<MountFileSystem>(mount_point);
}

std::unique_ptr<FileSystem> open_local_directory(const std::filesystem::path& directory) {
  return std::make_unique<MountFileSystem>(
      directory, std::make_shared<MountFile>(open(directory.c_str(), O_PATH | O_CLOEXEC)));
}

}  // namespace shoal::promises
