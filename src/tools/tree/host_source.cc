#include <fcntl.h>

#include <cerrno>

#include "tools/tree/host_endpoints.h"
#include "tools/tree/host_files.h"

namespace shoal::tree {
namespace {

Status check_unchanged(const FileDescriptor& file, const Attributes& expected) {
  SHOAL_ASSIGN(const FileStatus status, get_host_status(file));
  const Attributes& current = status.attributes;
  if (current.inode_id == expected.inode_id && current.mode == expected.mode &&
      current.size == expected.size && current.modification_time == expected.modification_time) {
    return {};
  }
  return make_changed_source_error();
}

Result<Bytes> read_range(const FileDescriptor& file, std::uint64_t offset, std::uint64_t length) {
  std::string content(length, '\0');
  for (std::uint64_t position = 0; position < length;) {
    const ssize_t size = ::pread(file.get(), &content[position], length - position, offset + position);
    SHOAL_TRY(check_system_call(size, "read"));
    if (size == 0) return make_changed_source_error();
    position += size;
  }
  return Bytes(std::move(content));
}

class HostExtentReader final : public ExtentReader {
 public:
  HostExtentReader(HostThreads& threads, FileDescriptor file, Attributes attributes)
      : threads_(threads), file_(std::move(file)), attributes_(std::move(attributes)) {}

  Task<Result<DataExtent>> read_extent() override {
    return threads_.run_function([this]() -> Result<DataExtent> {
      if (offset_ == data_end_) {
        SHOAL_ASSIGN(offset_, seek_file(SEEK_DATA));
        SHOAL_ASSIGN(data_end_, seek_file(SEEK_HOLE));
      }
      if (offset_ >= data_end_) {
        SHOAL_TRY(check_unchanged(file_, attributes_));
        return DataExtent();
      }
      const std::uint64_t end = std::min(data_end_, (offset_ / kChunkSize + 1) * kChunkSize);
      SHOAL_ASSIGN(Bytes content, read_range(file_, offset_, end - offset_));
      return DataExtent{std::exchange(offset_, end), std::move(content)};
    });
  }

 private:
  Result<std::uint64_t> seek_file(int whence) {
    const off_t offset = ::lseek(file_.get(), offset_, whence);
    if (offset < 0 && errno == ENXIO) return attributes_.size;
    SHOAL_TRY(check_system_call(offset, "lseek"));
    return std::min<std::uint64_t>(offset, attributes_.size);
  }

  HostThreads& threads_;
  FileDescriptor file_;
  Attributes attributes_;
  std::uint64_t offset_ = 0;
  std::uint64_t data_end_ = 0;  // There is no hole between offset_ and this.
};

class HostSource final : public SourceDirectory {
 public:
  HostSource(HostThreads& threads, const std::set<dev_t>& mount_devices, FileDescriptor directory)
      : threads_(threads), mount_devices_(mount_devices), directory_(std::move(directory)) {}

  Task<Result<std::vector<DirectoryEntry>>> read_page() override {
    return threads_.run_function([this] { return read_host_entries(directory_); });
  }

  Task<Result<FileStatus>> get_status(const DirectoryEntry& entry) override {
    return threads_.run_function([&] { return get_host_status(directory_, entry.name); }, CallLength::kShort);
  }

  Task<Result<SourceFile>> open_file(const DirectoryEntry& entry, const FileStatus& status) override {
    return threads_.run_function(
        [&] { return open_host_file(threads_, directory_, entry.name, status.attributes); },
        CallLength::kShort);
  }

  Task<Result<std::unique_ptr<SourceDirectory>>> open_directory(const DirectoryEntry& entry,
                                                                Metadata& metadata) override {
    return threads_.run_function([&]() -> Result<std::unique_ptr<SourceDirectory>> {
      SHOAL_ASSIGN(FileDescriptor directory, open_host_entry(directory_.get(), entry.name, O_DIRECTORY));
      SHOAL_ASSIGN(const FileStatus status, get_host_status(directory));
      if (mount_devices_.contains(status.file_system_id))
        return Error{ErrorCode::kInvalidArgument, "is a ShoalFS mount inside the source; copy it separately"};
      SHOAL_ASSIGN(metadata, read_host_metadata(directory, status.attributes));
      return {std::make_unique<HostSource>(threads_, mount_devices_, std::move(directory))};
    });
  }

 private:
  HostThreads& threads_;
  const std::set<dev_t>& mount_devices_;
  FileDescriptor directory_;
};

}  // namespace

Result<SourceFile> open_host_file(HostThreads& threads, const FileDescriptor& directory,
                                  const std::string& name, const Attributes& attributes, int flags) {
  // O_NONBLOCK is for a file that has just been replaced by a FIFO.
  flags |= S_ISREG(attributes.mode) ? O_RDONLY | O_NONBLOCK | O_NOCTTY : O_PATH;
  SHOAL_ASSIGN(FileDescriptor descriptor, open_host_entry(directory.get(), name, flags));
  SourceFile file;
  SHOAL_ASSIGN(file.metadata, read_host_metadata(descriptor, attributes));
  if (S_ISREG(attributes.mode) && attributes.size != 0) {
    if (attributes.size > kChunkSize ||
        std::cmp_less(::lseek(descriptor.get(), 0, SEEK_HOLE), attributes.size)) {
      file.reader = std::make_unique<HostExtentReader>(threads, std::move(descriptor), attributes);
      return file;
    }
    SHOAL_ASSIGN(file.content, read_range(descriptor, 0, attributes.size));
  }
  SHOAL_TRY(check_unchanged(descriptor, attributes));
  return file;
}

Result<CopySource> open_host_source(HostThreads& threads, const HostLocation& location,
                                    const std::set<dev_t>& mount_devices) {
  SHOAL_ASSIGN(FileDescriptor parent, open_host_entry(location.directory.get(), ".", O_PATH));
  SHOAL_ASSIGN(const FileStatus status, get_host_status(parent, location.name));
  return CopySource{std::make_unique<HostSource>(threads, mount_devices, std::move(parent)),
                    {location.name, status.attributes.inode_id, status.attributes.mode & S_IFMT}};
}

}  // namespace shoal::tree
