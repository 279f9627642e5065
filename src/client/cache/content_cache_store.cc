#include "client/cache/content_cache_store.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/common/hash.h"

namespace shoal {
namespace {

using Checksum = std::uint64_t;

// The memory of an extent's index entry and of its key in the segment, with the containers' slack.
constexpr std::size_t kIndexEntrySize = 256;

// A reclaimed page covers the checksum, or either end of the block.
bool is_reclaimed(std::string_view block, Checksum checksum) {
  return checksum == 0 || block.front() == 0 || block.back() == 0;
}

}  // namespace

void ContentStore::set_capacity(std::uint64_t capacity) {
  capacity_ = capacity < 2 * kSegmentSize ? 0 : capacity;
  evicted_chunks_ = GenerationCache<Key, bool>(capacity_ / kChunkSize / 2);
  evict_segments();
}

std::uint64_t ContentStore::get_size() const {
  return (probation_.size() + protected_.size()) * kSegmentSize + key_count_ * kIndexEntrySize;
}

bool ContentStore::contains_file(InodeId inode_id) const {
  const auto position = extents_.lower_bound({{.inode_id = inode_id}, 0});
  return position != extents_.end() && position->first.first.inode_id == inode_id;
}

bool ContentStore::contains_range(const ContentVersion& version, std::uint64_t offset,
                                  std::size_t length) const {
  const std::uint64_t end = offset + length;
  for (auto position = extents_.upper_bound({version, offset}); offset < end; ++position) {
    if (position == extents_.end() || position->first.first != version || position->second.offset > offset)
      return false;
    offset = position->first.second;
  }
  return true;
}

void ContentStore::add_content(const ContentVersion& version, std::uint64_t offset,
                               std::string_view content) {
  if (capacity_ == 0) return;
  auto position = extents_.lower_bound({{.inode_id = version.inode_id}, 0});
  while (position != extents_.end() && position->first.first < version) position = remove_extent(position);
  while (!contains_range(version, offset, content.size())) {
    const std::size_t length = append_extent(version, offset, content);
    offset += length;
    content.remove_prefix(length);
  }
  evict_segments();
}

std::size_t ContentStore::append_extent(const ContentVersion& version, std::uint64_t offset,
                                        std::string_view content) {
  constexpr std::size_t kStoredBlockSize = kBlockSize + sizeof(Checksum);
  if (!open_segment_ || (*open_segment_)->used_size + kStoredBlockSize > kSegmentSize) open_segment();
  Segment& segment = **open_segment_;
  content = content.substr(0, (kSegmentSize - segment.used_size) / kStoredBlockSize * kBlockSize);
  if (contains_range(version, offset, content.size())) return content.size();
  const Key key(version, offset + content.size());
  for (auto position = extents_.upper_bound({version, offset});
       position != extents_.end() && position->first <= key;) {
    position = position->second.offset >= offset ? remove_extent(position) : std::next(position);
  }

  char* const start = segment.memory.get() + segment.used_size;
  segment.used_size += content.size();
  for (std::size_t block_offset = 0; block_offset < content.size(); block_offset += kBlockSize) {
    const std::string_view block = content.substr(block_offset, kBlockSize);
    const Checksum checksum = hash_bytes(block);
    block.copy(start + block_offset, block.size());
    std::memcpy(segment.memory.get() + segment.used_size, &checksum, sizeof(checksum));
    segment.used_size += sizeof(checksum);
  }
  extents_[key] = {.segment = *open_segment_, .content = start, .offset = offset};
  segment.keys.push_back(key);
  segment.is_reused |= evicted_chunks_.find({version, get_chunk_index(offset)}) != nullptr;
  ++segment.extent_count;
  ++key_count_;
  return content.size();
}

std::optional<Bytes> ContentStore::read_content(const ContentVersion& version, std::uint64_t offset,
                                                std::size_t length) {
  if (!contains_range(version, offset, length)) return std::nullopt;
  std::shared_ptr<char[]> buffer = allocate_buffer(length);
  const std::uint64_t end = offset + length;
  std::uint64_t part_offset = offset;
  for (auto position = extents_.upper_bound({version, offset}); part_offset < end; ++position) {
    const Extent& extent = position->second;
    const std::uint64_t part_end = std::min(end, position->first.second);
    if (!copy_verified(position, part_offset - extent.offset, part_end - extent.offset,
                       buffer.get() + (part_offset - offset))) {
      remove_segment(extent.segment);
      return std::nullopt;
    }
    part_offset = part_end;
  }
  record_read(version, offset, length);
  statistics_.hit_bytes += length;
  const std::string_view view(buffer.get(), length);
  return Bytes(std::move(buffer), view);
}

void ContentStore::record_read(const ContentVersion& version, std::uint64_t offset, std::size_t length) {
  const std::uint64_t end = offset + length;
  for (auto position = extents_.upper_bound({version, offset});
       position != extents_.end() && position->first.first == version && position->second.offset < end;
       ++position) {
    Extent& extent = position->second;
    const std::size_t part_begin = offset - std::min(offset, extent.offset);
    const std::size_t part_end = std::min(end, position->first.second) - extent.offset;
    for (std::size_t index = (part_begin + kBlockSize - 1) / kBlockSize; index * kBlockSize < part_end;
         ++index) {
      extent.segment->is_reused |= extent.read_blocks.test(index);
      extent.read_blocks.set(index);
    }
  }
}

// The kernel can reclaim a page at any moment, so the checksum is that of the copy.
bool ContentStore::copy_verified(Index::iterator position, std::size_t begin, std::size_t end, char* output) {
  const std::string_view content(position->second.content, position->first.second - position->second.offset);
  std::array<char, kBlockSize> partial_block;  // NOLINT(*-member-init): each use overwrites it first.
  while (begin < end) {
    const std::size_t index = begin / kBlockSize;
    const std::string_view block = content.substr(index * kBlockSize, kBlockSize);
    const std::size_t length = std::min(end, (index + 1) * kBlockSize) - begin;
    char* const destination = length == block.size() ? output : partial_block.data();
    const std::string_view copy(destination, block.copy(destination, block.size()));
    Checksum checksum = 0;
    std::memcpy(&checksum, content.data() + content.size() + index * sizeof(checksum), sizeof(checksum));
    if (hash_bytes(copy) != checksum) {
      ++(is_reclaimed(copy, checksum) ? statistics_.reclaimed_segment_count
                                      : statistics_.damaged_segment_count);
      return false;
    }
    if (destination != output) copy.copy(output, length, begin % kBlockSize);
    output += length;
    begin += length;
  }
  return true;
}

ContentStore::Index::iterator ContentStore::remove_extent(Index::iterator position) {
  const SegmentList::iterator segment = position->second.segment;
  if (--segment->extent_count == 0 && segment != open_segment_) free_segment(segment);
  return extents_.erase(position);
}

void ContentStore::open_segment() {
  if (open_segment_ && (*open_segment_)->extent_count == 0) free_segment(*open_segment_);
  // If it fails, as for locked memory, the segment stays until its eviction.
  if (open_segment_) ::madvise((*open_segment_)->memory.get(), kSegmentSize, MADV_FREE);
  const bool is_first = probation_.empty() && protected_.empty();
  std::shared_ptr<char[]> memory =
      prefaulter_ && !is_first ? prefaulter_->take_segment() : allocate_huge_pages(kSegmentSize);
  open_segment_ = probation_.insert(probation_.end(), {.memory = std::move(memory)});
  // A session that reads a few small files must not pay for a huge page.
  if (is_first) ::madvise((*open_segment_)->memory.get(), kSegmentSize, MADV_NOHUGEPAGE);
}

void ContentStore::remove_segment(SegmentList::iterator segment) {
  for (const Key& key : segment->keys) {
    const auto position = extents_.find(key);
    if (position != extents_.end() && position->second.segment == segment) extents_.erase(position);
  }
  free_segment(segment);
}

void ContentStore::free_segment(SegmentList::iterator segment) {
  if (segment == open_segment_) open_segment_.reset();
  key_count_ -= segment->keys.size();
  (segment->is_protected ? protected_ : probation_).erase(segment);
}

void ContentStore::evict_segments() {
  while (get_size() > capacity_) {
    SegmentList& queue = protected_.size() > 3 * probation_.size() ? protected_ : probation_;
    const auto segment = queue.begin();
    if (std::exchange(segment->is_reused, false)) {
      segment->is_protected = true;
      protected_.splice(protected_.end(), queue, segment);
      continue;
    }
    for (const auto& [version, end] : segment->keys)
      evicted_chunks_[{version, get_chunk_index(end - 1)}] = true;
    statistics_.evicted_bytes += segment->used_size;
    remove_segment(segment);
  }
}

}  // namespace shoal
