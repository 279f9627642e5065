#include "fuse/directory_handle.h"

#include "fuse/libfuse.h"

namespace shoal {
namespace {

constexpr std::uint64_t kDotEntryCount = 2;

// Returns the encoded size, and writes nothing unless it is at most `capacity`.
std::size_t encode_entry(const DirectoryEntry& entry, std::uint64_t next_offset, char* output,
                         std::size_t capacity) {
  struct stat status = {};
  status.st_ino = entry.inode_id;
  status.st_mode = entry.file_type;
  return fuse_add_direntry(nullptr, output, capacity, entry.name.c_str(), &status,
                           static_cast<off_t>(next_offset));
}

}  // namespace

DirectoryHandle::DirectoryHandle(EventLoop& loop, InodeId inode_id, InodeId parent_id,
                                 StreamFactory open_stream)
    : inode_id_(inode_id),
      parent_id_(parent_id),
      open_stream_(std::move(open_stream)),
      read_finished_(loop) {}

Task<Result<std::string>> DirectoryHandle::read_entries(std::uint64_t offset, std::size_t max_size) {
  while (is_reading_) co_await read_finished_.wait();
  is_reading_ = true;
  if (!stream_ || offset == 0 || offset < first_offset_) restart_listing();
  const Status status = co_await fetch_entry(std::max(offset, kDotEntryCount));
  is_reading_ = false;
  read_finished_.notify_all();
  SHOAL_CO_TRY(status);
  co_return encode_entries(offset, max_size);
}

void DirectoryHandle::restart_listing() {
  stream_ = open_stream_();
  entries_ = {{".", inode_id_, S_IFDIR}, {"..", parent_id_, S_IFDIR}};
  first_offset_ = 0;
  has_ended_ = false;
}

Task<Status> DirectoryHandle::fetch_entry(std::uint64_t offset) {
  while (offset >= get_end_offset() && !has_ended_) {
    discard_old_entries();
    SHOAL_CO_ASSIGN(std::vector<DirectoryEntry> page, co_await stream_->read_page());
    has_ended_ = page.empty();
    std::ranges::move(page, std::back_inserter(entries_));
  }
  co_return {};
}

void DirectoryHandle::discard_old_entries() {
  for (; entries_.size() > kRetainedEntryCount; ++first_offset_) entries_.pop_front();
}

std::string DirectoryHandle::encode_entries(std::uint64_t offset, std::size_t max_size) const {
  if (offset >= get_end_offset()) return {};
  std::string buffer(max_size, '\0');
  std::size_t size = 0;
  for (; offset < get_end_offset(); ++offset) {
    const std::size_t capacity = max_size - size;
    const std::size_t entry_size =
        encode_entry(entries_[offset - first_offset_], offset + 1, buffer.data() + size, capacity);
    if (entry_size > capacity) break;
    size += entry_size;
  }
  buffer.resize(size);
  return buffer;
}

}  // namespace shoal
