#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/xattr.h>

#include <cerrno>
#include <cstdio>
#include <random>

#include "base/common/hash.h"
#include "tools/tree/file_comparison.h"
#include "tools/tree/host_endpoints.h"
#include "tools/tree/host_files.h"
#include "tools/tree/tree_path.h"

namespace shoal::tree {
namespace {

Status write_range(const FileDescriptor& file, std::uint64_t offset, std::string_view content) {
  for (std::size_t position = 0; position < content.size();) {
    const ssize_t size =
        ::pwrite(file.get(), &content[position], content.size() - position, offset + position);
    SHOAL_TRY(check_system_call(size, "write"));
    position += size;
  }
  return {};
}

// Opens one component at a time, since the path may exceed PATH_MAX.
Result<FileDescriptor> open_link_target(const FileDescriptor& root_parent, const LinkTarget& target) {
  FileDescriptor file;
  for (const auto name : absl::StrSplit(target.path, '/', absl::SkipEmpty())) {
    SHOAL_ASSIGN(file, open_host_entry(file ? file.get() : root_parent.get(), std::string(name), O_PATH));
  }
  SHOAL_ASSIGN(const FileStatus status, get_host_status(file));
  if (status.attributes.inode_id == target.inode_id) return file;
  return make_error(ErrorCode::kStaleHandle, "another process has replaced inode {}", target.inode_id);
}

std::string format_name_hash(const std::string& name) { return fmt::format("{:016x}", hash_bytes(name)); }

// What the directories of one copy share.
struct HostCopy {
  const FileDescriptor& root_parent;
  const std::set<dev_t>& mount_devices;
  std::uint64_t random_id;
};

class HostDestination final : public DestinationDirectory {
 public:
  HostDestination(HostThreads& threads, Progress& progress, HostCopy copy, FileDescriptor directory,
                  TreePath path)
      : threads_(threads),
        progress_(progress),
        copy_(copy),
        directory_(std::move(directory)),
        path_(std::move(path)) {}

  Task<Result<Attributes>> get_attributes(const std::string& name) override {
    return threads_.run_function([&]() -> Result<Attributes> {
      SHOAL_ASSIGN(const FileStatus status, get_host_status(directory_, name));
      return status.attributes;
    });
  }

  Task<Result<bool>> is_empty() override {
    return threads_.run_function([this]() -> Result<bool> {
      SHOAL_ASSIGN(const std::vector<DirectoryEntry> page, read_host_entries(directory_));
      return page.empty();
    });
  }

  Task<Result<ExistingFile>> open_file(const std::string& name, const Attributes& attributes) override {
    return threads_.run_function([&]() -> Result<ExistingFile> {
      SHOAL_ASSIGN(const FileStatus parent, get_host_status(directory_));
      ExistingFile existing{.file_system_id = parent.file_system_id, .supports_owner = ::geteuid() == 0};
      const int flags = existing.supports_owner || attributes.uid == ::geteuid() ? O_NOATIME : 0;
      SHOAL_ASSIGN(existing.file, open_host_file(threads_, directory_, name, attributes, flags));
      existing.supports_user_attributes =
          ::getxattr(get_descriptor_path(directory_).c_str(), "user.shoal", nullptr, 0) >= 0 ||
          errno != ENOTSUP;
      return existing;
    });
  }

  Task<Status> remove_partial_files() override {
    return threads_.run_function([this] { return remove_partial_files_with_prefix({}); });
  }

  [[nodiscard]] LinkTarget make_link_target(const std::string& name, InodeId inode_id) const override {
    return {inode_id, path_.join_name(name)};
  }

  Task<Result<InodeId>> create_file(const std::string& name, SourceFile& file, RenameMode mode) override {
    const std::string partial_name = make_unique_partial_name(name);
    const auto create = [&] {
      // The root's parent is not part of the copy. It may be unreadable, and hold partial files of other
      // names.
      if (path_.empty()) static_cast<void>(remove_partial_files_with_prefix("." + format_name_hash(name)));
      return create_inode(partial_name, file.metadata);
    };
    SHOAL_CO_ASSIGN(FileDescriptor descriptor, co_await threads_.run_function(create));
    Status written;
    if (file.reader) written = co_await write_extents(descriptor, *file.reader);
    std::uint64_t omitted_count = 0;
    const auto finish = [&]() -> Result<InodeId> {
      const FileDescriptor copy = std::move(descriptor);
      absl::Cleanup remove_copy = [&] { static_cast<void>(remove_file(partial_name)); };
      SHOAL_ASSIGN(const FileStatus status, get_host_status(copy));
      SHOAL_TRY(written);
      SHOAL_ASSIGN(omitted_count, complete_inode(copy, file));
      SHOAL_TRY(rename_partial_file(name, mode));
      std::move(remove_copy).Cancel();
      return status.attributes.inode_id;
    };
    const Result<InodeId> inode_id = co_await threads_.run_function(finish);
    progress_.omitted_attribute_count += omitted_count;
    co_return inode_id;
  }

  Task<Status> create_link(const std::string& name, const LinkTarget& target, RenameMode mode) override {
    return threads_.run_function([&, mode]() -> Status {
      SHOAL_ASSIGN(const FileDescriptor file, open_link_target(copy_.root_parent, target));
      const bool replaces = mode == RenameMode::kReplace;
      const std::string link_name = replaces ? make_unique_partial_name(name) : name;
      SHOAL_TRY(check_system_call(::linkat(AT_FDCWD, get_descriptor_path(file).c_str(), directory_.get(),
                                           link_name.c_str(), AT_SYMLINK_FOLLOW),
                                  "link"));
      return replaces ? rename_partial_file(name, mode) : Status();
    });
  }

  Task<Result<std::unique_ptr<DestinationDirectory>>> create_directory(const std::string& name) override {
    return threads_.run_function([&]() -> Result<std::unique_ptr<DestinationDirectory>> {
      SHOAL_TRY(check_system_call(::mkdirat(directory_.get(), name.c_str(), S_IRWXU), "mkdir"));
      return make_destination(name);
    });
  }

  Task<Result<std::unique_ptr<DestinationDirectory>>> open_directory(const std::string& name) override {
    return threads_.run_function([&] { return make_destination(name); });
  }

  Task<Status> make_writable() override {
    return threads_.run_function([this]() -> Status {
      SHOAL_ASSIGN(const FileStatus status, get_host_status(directory_));
      const mode_t mode = status.attributes.mode;
      if ((mode & S_IRWXU) == S_IRWXU || status.attributes.uid != ::geteuid()) return {};
      return check_system_call(::fchmod(directory_.get(), mode | S_IRWXU), "chmod");
    });
  }

  Task<Status> set_metadata(const Metadata& metadata) override {
    const auto write_metadata = [&]() -> Result<std::uint64_t> {
      SHOAL_TRY(remove_extra_attributes(metadata));
      return write_host_metadata(directory_, metadata);
    };
    SHOAL_CO_ASSIGN(const std::uint64_t omitted_count, co_await threads_.run_function(write_metadata));
    progress_.omitted_attribute_count += omitted_count;
    co_return {};
  }

 private:
  Result<std::unique_ptr<DestinationDirectory>> make_destination(const std::string& name) {
    SHOAL_ASSIGN(FileDescriptor directory, open_host_entry(directory_.get(), name, O_DIRECTORY));
    SHOAL_ASSIGN(const FileStatus status, get_host_status(directory));
    if (copy_.mount_devices.contains(status.file_system_id))
      return Error{ErrorCode::kInvalidArgument,
                   "it is a ShoalFS mount inside the destination; copy it separately"};
    return {std::make_unique<HostDestination>(threads_, progress_, copy_, std::move(directory),
                                              TreePath(path_, name))};
  }

  Status remove_extra_attributes(const Metadata& source) const {
    SHOAL_ASSIGN(const Metadata copy, read_host_metadata(directory_, {.mode = S_IFDIR}));
    for (const std::string& name : list_extra_user_attributes(copy, source))
      SHOAL_TRY(check_system_call(::fremovexattr(directory_.get(), name.c_str()), "removexattr"));
    return {};
  }

  // rename(2) cannot verify its source's inode, so no other copy may use the same name.
  [[nodiscard]] std::string make_unique_partial_name(const std::string& name) const {
    return make_partial_name(fmt::format("{}-{:016x}", format_name_hash(name), copy_.random_id));
  }

  Status remove_file(const std::string& name) const {
    if (::unlinkat(directory_.get(), name.c_str(), 0) == 0 || errno == ENOENT) return {};
    return make_system_error(errno, "unlink");
  }

  Status remove_partial_files_with_prefix(const std::string& prefix) const {
    SHOAL_ASSIGN(const FileDescriptor stream, open_host_entry(directory_.get(), ".", O_DIRECTORY));
    while (true) {
      SHOAL_ASSIGN(const std::vector<DirectoryEntry> page, read_host_entries(stream));
      if (page.empty()) return {};
      for (const DirectoryEntry& entry : page) {
        if (entry.name.starts_with(prefix) && is_partial_name(entry.name)) SHOAL_TRY(remove_file(entry.name));
      }
    }
  }

  Result<FileDescriptor> create_inode(const std::string& partial_name, const Metadata& metadata) const {
    const int directory = directory_.get();
    const mode_t file_type = metadata.attributes.mode & S_IFMT;
    if (S_ISREG(file_type)) return open_host_entry(directory, partial_name, O_WRONLY | O_CREAT | O_EXCL);
    const char* name = partial_name.c_str();
    SHOAL_TRY(
        S_ISLNK(file_type)
            ? check_system_call(::symlinkat(metadata.symlink_target.c_str(), directory, name), "symlink")
            : check_system_call(::mknodat(directory, name, file_type, metadata.attributes.device), "mknod"));
    return open_host_entry(directory, partial_name, O_PATH);
  }

  Task<Status> write_extents(const FileDescriptor& copy, ExtentReader& reader) {
    while (!progress_.is_stopping) {
      SHOAL_CO_ASSIGN(const DataExtent extent, co_await reader.read_extent());
      if (extent.content.empty()) co_return {};
      if (extent.may_be_hole) continue;
      const auto write_extent = [&] { return write_range(copy, extent.offset, extent.content.view()); };
      SHOAL_CO_TRY(co_await threads_.run_function(write_extent));
      progress_.byte_count += extent.content.size();
    }
    co_return ErrorCode::kInterrupted;
  }

  // Returns the number of omitted attributes.
  static Result<std::uint64_t> complete_inode(const FileDescriptor& copy, const SourceFile& file) {
    const Attributes& source = file.metadata.attributes;
    if (!S_ISREG(source.mode)) return write_host_metadata(copy, file.metadata);
    SHOAL_TRY(file.reader ? check_system_call(::ftruncate(copy.get(), source.size), "truncate")
                          : write_range(copy, 0, file.content.view()));
    SHOAL_ASSIGN(const std::uint64_t omitted_count, write_host_metadata(copy, file.metadata));
    SHOAL_TRY(check_system_call(::fsync(copy.get()), "fsync"));
    return omitted_count;
  }

  Status rename_partial_file(const std::string& name, RenameMode mode) const {
    const std::string partial_name = make_unique_partial_name(name);
    const auto rename_file = [&](unsigned flags) {
      return ::renameat2(directory_.get(), partial_name.c_str(), directory_.get(), name.c_str(), flags);
    };
    if (mode == RenameMode::kNoReplace) {
      const int result = rename_file(RENAME_NOREPLACE);
      if (result == 0 || errno != EINVAL) return check_system_call(result, "rename");
      // NFS and most FUSE file systems lack RENAME_NOREPLACE.
      if (get_host_status(directory_, name)) return ErrorCode::kExists;
    }
    return check_system_call(rename_file(0), "rename");
  }

  HostThreads& threads_;
  Progress& progress_;
  HostCopy copy_;
  FileDescriptor directory_;
  TreePath path_;  // From HostCopy::root_parent.
};

}  // namespace

Result<CopyDestination> open_host_destination(HostThreads& threads, const HostLocation& location,
                                              const std::set<dev_t>& mount_devices, Progress& progress) {
  SHOAL_ASSIGN(FileDescriptor parent, open_host_entry(location.directory.get(), ".", O_PATH));
  std::random_device random_device;
  const HostCopy copy{location.directory, mount_devices,
                      std::uniform_int_distribution<std::uint64_t>()(random_device)};
  return CopyDestination{
      std::make_unique<HostDestination>(threads, progress, copy, std::move(parent), TreePath()),
      location.name};
}

Status sync_host_destination(const HostLocation& location) {
  // The copy itself may be a mount point.
  Result<FileDescriptor> directory = open_host_entry(location.directory.get(), location.name, O_DIRECTORY);
  if (!directory) directory = open_host_entry(location.directory.get(), ".", O_DIRECTORY);
  SHOAL_TRY(directory);
  return check_system_call(::syncfs(directory->get()), "syncfs");
}

}  // namespace shoal::tree
