#include "storage/log/segment_files.h"

#include <algorithm>
#include <charconv>

#include "storage/aligned_buffer.h"
#include "storage/space/emergency_ballast.h"

namespace shoal::storage {
namespace {

constexpr std::size_t kMaxOpenFileCount = 128;
// A log write may wait for this many small reads in the disk's queue.
constexpr std::size_t kPrefetchedBlobCount = 16;

Status ignore_missing(Status status) {
  return status.code() == ErrorCode::kNotFound ? Status() : std::move(status);
}

Error classify_blob_read_error(Error error) {
  if (error.code == ErrorCode::kNotFound) {
    error.code = ErrorCode::kCorruption;
  } else {
    error.code = error.code == ErrorCode::kCorruption ? ErrorCode::kIo : ErrorCode::kUnavailable;
  }
  return error;
}

}  // namespace

std::string SegmentFiles::get_name_prefix() const { return fmt::format("{}-", generation_id_); }

std::string SegmentFiles::get_segment_path(SegmentId segment_id) const {
  return fmt::format("{}/{}{:016x}", kSegmentDirectory, get_name_prefix(), segment_id);
}

std::string SegmentFiles::get_marker_path() const {
  return fmt::format("{}/{}index-is-damaged", kSegmentDirectory, get_name_prefix());
}

Result<std::vector<SegmentId>> SegmentFiles::list_segments() {
  SHOAL_ASSIGN(const std::vector<std::string> names, disk_.list_directory(kSegmentDirectory));
  const std::string prefix = get_name_prefix();
  std::vector<SegmentId> segment_ids;
  for (const std::string& name : names) {
    if (!name.starts_with(prefix)) continue;
    SegmentId segment_id = 0;
    const char* const end = name.data() + name.size();
    const auto parsed = std::from_chars(name.data() + prefix.size(), end, segment_id, 16);
    if (parsed.ec == std::errc() && parsed.ptr == end) segment_ids.push_back(segment_id);
  }
  return segment_ids;
}

Result<std::shared_ptr<File>> SegmentFiles::create_segment(SegmentId segment_id) {
  SHOAL_ASSIGN(std::shared_ptr<File> file,
               disk_.open_file(get_segment_path(segment_id), {.create = true, .direct = true}));
  SHOAL_TRY(file->sync());
  SHOAL_TRY(disk_.sync_directory(kSegmentDirectory));
  return file;
}

Result<std::shared_ptr<File>> SegmentFiles::open_segment(SegmentId segment_id, ReadMode mode) {
  const std::scoped_lock lock(mutex_);
  auto cached = open_files_.find({segment_id, mode});
  if (cached == open_files_.end()) {
    SHOAL_ASSIGN(std::shared_ptr<File> file,
                 disk_.open_file(get_segment_path(segment_id), {.direct = mode == ReadMode::kDirect}));
    if (open_files_.size() >= kMaxOpenFileCount) {
      open_files_.erase(
          std::ranges::min_element(open_files_, {}, [](const auto& item) { return item.second.last_use; }));
    }
    cached = open_files_.emplace(std::pair(segment_id, mode), CachedFile{std::move(file)}).first;
  }
  cached->second.last_use = ++use_count_;
  return cached->second.file;
}

Result<std::uint64_t> SegmentFiles::get_segment_size(SegmentId segment_id) {
  SHOAL_ASSIGN(const std::shared_ptr<File> file, open_segment(segment_id));
  return file->get_size();
}

Status SegmentFiles::remove_segment(SegmentId segment_id) {
  SHOAL_TRY(ignore_missing(disk_.remove_file(get_segment_path(segment_id))));
  // The last close frees the blocks, so it happens after the mutex is released.
  std::vector<decltype(open_files_)::node_type> closed_files;
  const std::scoped_lock lock(mutex_);
  for (const ReadMode mode : {ReadMode::kDirect, ReadMode::kPageCache}) {
    closed_files.push_back(open_files_.extract({segment_id, mode}));
  }
  return {};
}

Status SegmentFiles::remove_all() {
  SHOAL_ASSIGN(const std::vector<SegmentId> segment_ids, list_segments());
  for (const SegmentId segment_id : segment_ids) SHOAL_TRY(remove_segment(segment_id));
  SHOAL_TRY(remove_damage_marker());
  return sync_removals();
}

Result<Bytes> SegmentFiles::read_range(SegmentPosition position, std::uint64_t length, ReadMode mode) {
  if (length == 0) return Bytes();
  SHOAL_ASSIGN(const std::shared_ptr<File> file, open_segment(position.segment_id, mode));
  if (mode == ReadMode::kPageCache) {
    std::string content(length, '\0');
    SHOAL_ASSIGN(const std::size_t byte_count, file->read(position.offset, content));
    return Bytes(std::move(content)).slice(0, byte_count);
  }
  const std::uint64_t begin = align_down(position.offset);
  AlignedBuffer buffer;
  SHOAL_ASSIGN(const std::size_t byte_count,
               file->read(begin, buffer.allocate(align_up(position.offset + length) - begin)));
  return buffer.get_bytes(byte_count).slice(std::min(position.offset - begin, byte_count), length);
}

Result<Bytes> SegmentFiles::read_blob(const BlobLocation& location, std::uint64_t offset,
                                      std::uint64_t length, ReadMode mode) {
  if (location.is_inline()) {
    if (!verify_blocks(location, 0, location.inline_content))
      return make_error(ErrorCode::kCorruption, "inline blob checksum mismatch: size={}", location.size);
    return Bytes(location.inline_content).slice(offset, length);
  }
  const std::uint64_t begin = offset / kChecksumBlockBytes * kChecksumBlockBytes;
  const std::uint64_t end = std::min<std::uint64_t>(
      location.size, (offset + length + kChecksumBlockBytes - 1) / kChecksumBlockBytes * kChecksumBlockBytes);
  const SegmentPosition position{location.position.segment_id, location.position.offset + begin};
  const Result<Bytes> blocks = read_range(position, end - begin, mode);
  if (!blocks) return classify_blob_read_error(blocks.error());
  if (blocks->size() == end - begin && verify_blocks(location, begin, blocks->view())) {
    return blocks->slice(offset - begin, length);
  }
  // Read-ahead that races with a direct write can leave a stale page in the page cache.
  if (mode == ReadMode::kPageCache) return read_blob(location, offset, length, ReadMode::kDirect);
  return make_error(ErrorCode::kCorruption, "blob checksum mismatch: path={} offset={} length={}",
                    get_segment_path(position.segment_id), position.offset, end - begin);
}

std::vector<Result<Bytes>> SegmentFiles::read_blobs(std::span<const BlobLocation> locations) {
  std::vector<Result<Bytes>> contents;
  std::size_t prefetch_index = 0;
  for (const BlobLocation& location : locations) {
    while (prefetch_index < std::min(locations.size(), contents.size() + kPrefetchedBlobCount))
      prefetch_blob(locations[prefetch_index++]);
    contents.push_back(read_blob(location, 0, location.size, choose_read_mode(location)));
  }
  return contents;
}

// A read of prefetched pages starts no read-ahead, which would mostly fetch other blobs.
void SegmentFiles::prefetch_blob(const BlobLocation& location) {
  if (location.is_inline() || choose_read_mode(location) != ReadMode::kPageCache) return;
  if (const auto file = open_segment(location.position.segment_id, ReadMode::kPageCache))
    (*file)->prefetch(location.position.offset, location.size);
}

Result<PackAppend> SegmentFiles::append_to_pack(SegmentPosition end, std::span<const BlobContent> blobs) {
  PackAppend result;
  std::vector<std::string_view> contents;
  for (const BlobContent& blob : blobs) {
    result.locations.push_back(blob.location);
    contents.push_back(blob.content.view());
  }
  result.end_offset = assign_positions(result.locations, end);
  if (result.end_offset == end.offset) return result;
  AlignedBuffer buffer;
  const std::span<char> output = buffer.allocate(result.end_offset - end.offset);
  copy_blobs(result.locations, contents, output, end.offset, 0);
  SHOAL_ASSIGN(const std::shared_ptr<File> file,
               end.offset == 0 ? create_segment(end.segment_id) : open_segment(end.segment_id));
  SHOAL_TRY(file->write(end.offset, {output.data(), output.size()}));
  SHOAL_TRY(file->sync());
  return result;
}

Status SegmentFiles::mark_damaged() {
  return run_with_emergency_space(disk_, [this]() -> Status {
    SHOAL_TRY(disk_.open_file(get_marker_path(), {.create = true}));
    return disk_.sync_directory(kSegmentDirectory);
  });
}

Status SegmentFiles::remove_damage_marker() { return ignore_missing(disk_.remove_file(get_marker_path())); }

bool SegmentFiles::is_marked_damaged() { return static_cast<bool>(disk_.open_file(get_marker_path(), {})); }

}  // namespace shoal::storage
