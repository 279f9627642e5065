#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <cerrno>
#include <cstdio>

#include "tree/host_endpoints.h"
#include "tree/host_files.h"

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

Status check_inode_id(const FileDescriptor& descriptor, const std::string& name, InodeId expected_id) {
  SHOAL_ASSIGN(const FileStatus status, get_host_status(descriptor, name));
  if (status.attributes.inode_id == expected_id) return {};
  return make_error(ErrorCode::kStaleHandle, "another process has replaced inode {}", expected_id);
}

class HostDestination final : public DestinationDirectory {
 public:
  HostDestination(HostThreads& threads, Progress& progress, FileDescriptor directory, std::string path)
      : threads_(threads), progress_(progress), directory_(std::move(directory)), path_(std::move(path)) {}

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

  [[nodiscard]] LinkTarget make_link_target(const std::string& name, InodeId inode_id) const override {
    return {inode_id, path_ + "/" + name};
  }

  Task<Result<InodeId>> create_file(const std::string& name, SourceFile& file, RenameMode mode) override {
    const std::string partial_name = make_partial_name(name);
    const auto create = [&] { return create_inode(partial_name, file.metadata); };
    SHOAL_CO_ASSIGN(FileDescriptor descriptor, co_await threads_.run_function(create));
    Status written;
    if (file.reader) written = co_await write_extents(descriptor, *file.reader);
    std::uint64_t omitted_count = 0;
    const auto finish = [&]() -> Result<InodeId> {
      const FileDescriptor copy = std::move(descriptor);
      SHOAL_ASSIGN(const FileStatus status, get_host_status(copy));
      const InodeId inode_id = status.attributes.inode_id;
      SHOAL_TRY(check_inode_id(directory_, partial_name, inode_id));
      absl::Cleanup remove_copy = [&] { remove_partial_file(partial_name); };
      SHOAL_TRY(written);
      SHOAL_ASSIGN(omitted_count, complete_inode(copy, file));
      SHOAL_TRY(rename_partial_file(name, inode_id, mode));
      std::move(remove_copy).Cancel();
      return inode_id;
    };
    const Result<InodeId> inode_id = co_await threads_.run_function(finish);
    progress_.omitted_attribute_count += omitted_count;
    co_return inode_id;
  }

  Task<Status> create_link(const std::string& name, const LinkTarget& target, RenameMode mode) override {
    return threads_.run_function([&, mode]() -> Status {
      SHOAL_ASSIGN(const FileDescriptor file, open_host_entry(AT_FDCWD, target.path, O_PATH));
      SHOAL_TRY(check_inode_id(file, {}, target.inode_id));
      const bool replaces = mode == RenameMode::kReplace;
      const std::string link_name = replaces ? make_partial_name(name) : name;
      if (replaces) remove_partial_file(link_name);
      SHOAL_TRY(check_system_call(::linkat(AT_FDCWD, get_descriptor_path(file).c_str(), directory_.get(),
                                           link_name.c_str(), AT_SYMLINK_FOLLOW),
                                  "link"));
      return replaces ? rename_partial_file(name, target.inode_id, mode) : Status();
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
    const auto write_metadata = [&] { return write_host_metadata(directory_, metadata); };
    SHOAL_CO_ASSIGN(const std::uint64_t omitted_count, co_await threads_.run_function(write_metadata));
    progress_.omitted_attribute_count += omitted_count;
    co_return {};
  }

 private:
  Result<std::unique_ptr<DestinationDirectory>> make_destination(const std::string& name) {
    SHOAL_ASSIGN(FileDescriptor directory, open_host_entry(directory_.get(), name, O_DIRECTORY));
    return {std::make_unique<HostDestination>(threads_, progress_, std::move(directory), path_ + "/" + name)};
  }

  // After a failure, the next creation of that name reports the error.
  void remove_partial_file(const std::string& partial_name) const {
    ::unlinkat(directory_.get(), partial_name.c_str(), 0);
  }

  Result<FileDescriptor> create_inode(const std::string& partial_name, const Metadata& metadata) const {
    remove_partial_file(partial_name);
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

  // RENAME_NOREPLACE would exclude NFS and most FUSE file systems.
  Status rename_partial_file(const std::string& name, InodeId inode_id, RenameMode mode) const {
    const std::string partial_name = make_partial_name(name);
    if (mode == RenameMode::kNoReplace && get_host_status(directory_, name)) return ErrorCode::kExists;
    SHOAL_TRY(check_inode_id(directory_, partial_name, inode_id));
    return check_system_call(
        ::renameat(directory_.get(), partial_name.c_str(), directory_.get(), name.c_str()), "rename");
  }

  HostThreads& threads_;
  Progress& progress_;
  FileDescriptor directory_;
  std::string path_;
};

}  // namespace

Result<CopyDestination> open_host_destination(HostThreads& threads, const HostLocation& location,
                                              Progress& progress) {
  SHOAL_ASSIGN(FileDescriptor parent, open_host_entry(AT_FDCWD, location.directory_path, O_PATH));
  return CopyDestination{
      std::make_unique<HostDestination>(threads, progress, std::move(parent), location.directory_path),
      location.name};
}

Status sync_host_destination(const HostLocation& location) {
  // The copy itself may be a mount point.
  Result<FileDescriptor> directory =
      open_host_entry(AT_FDCWD, location.directory_path / location.name, O_DIRECTORY);
  if (!directory) directory = open_host_entry(AT_FDCWD, location.directory_path, O_DIRECTORY);
  SHOAL_TRY(directory);
  return check_system_call(::syncfs(directory->get()), "syncfs");
}

}  // namespace shoal::tree
