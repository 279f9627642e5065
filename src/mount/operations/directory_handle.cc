#include "mount/operations/directory_handle.h"

#include <absl/hash/hash.h>
#include <dirent.h>
#include <linux/fuse.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "protocol/inode_number.h"

namespace shoal {
namespace {

constexpr std::uint64_t kDotEntryCount = 2;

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
  if (offset == 0) {
    checksums_.clear();
    is_stale_ = false;
  }
  if (!stream_ || offset == 0 || offset < pages_.front().first_offset) restart_listing();
  const Status status = co_await fetch_entry(get_required_offset(offset, max_size));
  is_reading_ = false;
  read_finished_.notify_all();
  SHOAL_CO_TRY(status);
  if (is_stale_) co_return ErrorCode::kStaleHandle;
  co_return copy_entries(offset, max_size);
}

DirectoryHandle::EncodedPage DirectoryHandle::encode_page(std::span<const DirectoryEntry> entries,
                                                          std::uint64_t first_offset) {
  EncodedPage page{.first_offset = first_offset, .positions = {0}};
  page.positions.reserve(entries.size() + 1);
  for (const DirectoryEntry& entry : entries) {
    page.positions.push_back(page.positions.back() + FUSE_DIRENT_ALIGN(FUSE_NAME_OFFSET + entry.name.size()));
  }
  page.bytes.resize(page.positions.back());
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const DirectoryEntry& entry = entries[index];
    const fuse_dirent header{.ino = encode_inode_number(entry.inode_id),
                             .off = first_offset + index + 1,
                             .namelen = static_cast<std::uint32_t>(entry.name.size()),
                             .type = IFTODT(entry.file_type)};
    char* const output = &page.bytes[page.positions[index]];
    std::memcpy(output, &header, FUSE_NAME_OFFSET);
    entry.name.copy(output + FUSE_NAME_OFFSET, entry.name.size());
  }
  return page;
}

void DirectoryHandle::restart_listing() {
  stream_ = open_stream_();
  const std::array<DirectoryEntry, kDotEntryCount> entries{
      {{".", inode_id_, S_IFDIR}, {"..", parent_id_, S_IFDIR}}};
  pages_ = {encode_page(entries, 0)};
  has_ended_ = false;
  checksum_ = 0;
}

// A repeated listing is verified only up to a checksum, so it is fetched up to the one after the reply.
std::uint64_t DirectoryHandle::get_required_offset(std::uint64_t offset, std::size_t max_size) const {
  offset = std::max(offset, kDotEntryCount);
  if (checksums_.empty()) return offset;
  const auto next = checksums_.lower_bound(offset + max_size / FUSE_NAME_OFFSET);
  return std::max(offset, (next == checksums_.end() ? std::prev(next) : next)->first - 1);
}

void DirectoryHandle::verify_entries(std::span<const DirectoryEntry> entries) {
  std::uint64_t offset = get_end_offset();
  auto expected = checksums_.upper_bound(offset);
  is_stale_ |= entries.empty() && expected != checksums_.end();
  for (const DirectoryEntry& entry : entries) {
    checksum_ = absl::HashOf(checksum_, entry.name);
    ++offset;
    if (expected != checksums_.end() && expected->first == offset)
      is_stale_ |= expected++->second != checksum_;
  }
  if (expected == checksums_.end()) checksums_.emplace(offset, checksum_);
}

Task<Status> DirectoryHandle::fetch_entry(std::uint64_t offset) {
  while (offset >= get_end_offset() && !has_ended_) {
    while (get_end_offset() - pages_.front().get_end_offset() >= kRetainedEntryCount) pages_.pop_front();
    SHOAL_CO_ASSIGN(const std::vector<DirectoryEntry> entries, co_await stream_->read_page());
    verify_entries(entries);
    has_ended_ = entries.empty();
    if (!has_ended_) pages_.push_back(encode_page(entries, get_end_offset()));
  }
  co_return {};
}

std::string DirectoryHandle::copy_entries(std::uint64_t offset, std::size_t max_size) const {
  std::string buffer;
  for (auto page = std::ranges::upper_bound(pages_, offset, {}, &EncodedPage::get_end_offset);
       page != pages_.end(); ++page) {
    const std::size_t begin = page->positions[std::max(offset, page->first_offset) - page->first_offset];
    const std::size_t end =
        *std::prev(std::ranges::upper_bound(page->positions, begin + max_size - buffer.size()));
    buffer.append(page->bytes, begin, end - begin);
    if (end != page->bytes.size()) break;
  }
  return buffer;
}

}  // namespace shoal
