#include "posix/access_time.h"
#include "posix/acl.h"
#include "posix/extended_attributes.h"
#include "posix/permissions.h"
#include "protocol/chunk_range.h"
#include "tools/tree/interleaved_pages.h"
#include "tools/tree/volume_endpoints.h"

namespace shoal::tree {
namespace {

Task<Status> check_unchanged(Client& client, const Attributes& file) {
  SHOAL_CO_ASSIGN(const Attributes current, co_await client.get_attributes(file.inode_id));
  if (current.size == file.size && current.modification_time == file.modification_time) co_return {};
  co_return make_changed_source_error();
}

// Removes and returns the leading blocks of `extent` that either all have only zeros, or all have other
// bytes.
DataExtent take_uniform_blocks(DataExtent& extent) {
  const std::string_view content = extent.content.view();
  const auto is_zero_block = [&](std::size_t offset) {
    return content.substr(offset, kFileBlockSize).find_first_not_of('\0') == std::string_view::npos;
  };
  const bool is_zero = is_zero_block(0);
  std::size_t length = 0;
  while (length < content.size() && is_zero_block(length) == is_zero)
    length = std::min<std::size_t>(length + kFileBlockSize, content.size());
  DataExtent blocks{extent.offset, extent.content.slice(0, length), is_zero};
  extent = {extent.offset + length, extent.content.slice(length, content.size() - length)};
  return blocks;
}

class VolumeExtentReader final : public ExtentReader {
 public:
  VolumeExtentReader(Client& client, Attributes attributes)
      : client_(client),
        attributes_(std::move(attributes)),
        file_(client.open_file(attributes_.inode_id)),
        data_end_(attributes_.hole_size == 0 ? attributes_.size : 0) {}

  // The holes of a file with writable pages are unknown, so each block of zeros counts as one.
  Task<Result<DataExtent>> read_extent() override {
    if (!attributes_.has_writable_pages) co_return co_await read_data();
    if (remainder_.content.empty()) {
      SHOAL_CO_ASSIGN(remainder_, co_await read_data());
    }
    co_return take_uniform_blocks(remainder_);
  }

 private:
  Task<Result<DataExtent>> read_data() {
    if (offset_ == data_end_ && offset_ < attributes_.size) SHOAL_CO_TRY(co_await seek_data());
    if (offset_ >= attributes_.size) {
      SHOAL_CO_TRY(co_await check_unchanged(client_, attributes_));
      co_return DataExtent();
    }
    const std::uint64_t end = std::min(data_end_, get_chunk_start(get_chunk_index(offset_) + 1));
    SHOAL_CO_ASSIGN(Bytes content, co_await file_->read(offset_, end - offset_));
    if (content.empty() || content.size() != end - offset_) co_return make_changed_source_error();
    co_return DataExtent{std::exchange(offset_, end), std::move(content)};
  }

  Task<Status> seek_data() {
    const InodeId inode_id = attributes_.inode_id;
    const Result<std::uint64_t> begin = co_await client_.seek_file(inode_id, offset_, SeekTarget::kData);
    if (begin.code() == ErrorCode::kOutOfRange) {
      offset_ = attributes_.size;
      co_return {};
    }
    SHOAL_CO_ASSIGN(offset_, begin);
    SHOAL_CO_ASSIGN(data_end_, co_await client_.seek_file(inode_id, offset_, SeekTarget::kHole));
    co_return {};
  }

  Client& client_;
  Attributes attributes_;
  std::unique_ptr<OpenFile> file_;
  std::uint64_t offset_ = 0;
  std::uint64_t data_end_;  // There is no hole between offset_ and this.
  DataExtent remainder_;    // Read, and not yet returned.
};

Task<Result<Metadata>> read_metadata(Client& client, const Caller& caller, const Attributes& inode) {
  Metadata metadata;
  SHOAL_CO_ASSIGN(metadata.attributes, co_await client.complete_times(inode));
  if (S_ISLNK(inode.mode)) {
    SHOAL_CO_ASSIGN(metadata.symlink_target, co_await client.read_symlink(inode.inode_id));
  } else if (S_ISREG(inode.mode) || S_ISDIR(inode.mode)) {
    SHOAL_CO_ASSIGN(metadata.extended_attributes, co_await client.get_extended_attributes(inode.inode_id));
  }
  SHOAL_CO_TRY(authorize_copy(caller, metadata));
  posix::record_read(client, caller, inode);
  co_await client.wait_until_access_time_sent(inode.inode_id);
  co_return std::move(metadata);
}

class VolumeSource final : public SourceDirectory {
 public:
  VolumeSource(Client& client, const Caller& caller, InodeId directory_id)
      : client_(client), caller_(caller), stream_(client.open_directory(directory_id)) {}

  Task<Result<std::vector<DirectoryEntry>>> read_page() override { return read_interleaved_pages(*stream_); }

  Task<Result<FileStatus>> get_status(const DirectoryEntry& entry) override {
    SHOAL_CO_ASSIGN(Attributes attributes, co_await client_.get_attributes(entry.inode_id));
    co_return FileStatus{.attributes = std::move(attributes)};
  }

  Task<Result<SourceFile>> open_file(const DirectoryEntry& /*entry*/, const FileStatus& status) override {
    return open_volume_file(client_, caller_, status.attributes);
  }

  Task<Result<std::unique_ptr<SourceDirectory>>> open_directory(const DirectoryEntry& entry,
                                                                Metadata& metadata) override {
    SHOAL_CO_ASSIGN(const Attributes attributes, co_await client_.get_attributes(entry.inode_id));
    SHOAL_CO_ASSIGN(metadata, co_await read_metadata(client_, caller_, attributes));
    co_return std::unique_ptr<SourceDirectory>(
        std::make_unique<VolumeSource>(client_, caller_, entry.inode_id));
  }

 private:
  Client& client_;
  const Caller& caller_;
  std::unique_ptr<DirectoryStream> stream_;
};

}  // namespace

Status authorize_copy(const Caller& caller, Metadata& metadata) {
  Attributes& inode = metadata.attributes;
  if (S_ISREG(inode.mode) || S_ISDIR(inode.mode))
    SHOAL_TRY(check_access(caller, inode, S_ISDIR(inode.mode) ? R_OK | X_OK : R_OK));
  SHOAL_ASSIGN(const Acl acl, get_access_acl(inode));
  inode.access_acl = encode_acl(acl);
  std::erase_if(metadata.extended_attributes,
                [](const auto& attribute) { return !posix::check_attribute_name(attribute.first); });
  return {};
}

Task<Result<SourceFile>> open_volume_file(Client& client, const Caller& caller,
                                          const Attributes& attributes) {
  SourceFile file;
  SHOAL_CO_ASSIGN(file.metadata, co_await read_metadata(client, caller, attributes));
  if (!S_ISREG(attributes.mode) || attributes.size == 0) co_return std::move(file);
  file.reader = std::make_unique<VolumeExtentReader>(client, attributes);
  if (attributes.size > kChunkSize || attributes.hole_size != 0 || attributes.has_writable_pages)
    co_return std::move(file);
  const std::unique_ptr<ExtentReader> reader = std::move(file.reader);
  SHOAL_CO_ASSIGN(DataExtent extent, co_await reader->read_extent());
  SHOAL_CO_TRY(co_await check_unchanged(client, attributes));
  file.content = std::move(extent.content);
  co_return std::move(file);
}

Task<Result<CopySource>> open_volume_source(VolumeLocation location) {
  SHOAL_CO_ASSIGN(DirectoryEntry entry, co_await look_up_entry(location));
  co_return CopySource{
      std::make_unique<VolumeSource>(location.client, location.caller, location.directory.inode_id),
      std::move(entry)};
}

}  // namespace shoal::tree
