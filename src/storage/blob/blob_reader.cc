#include "storage/blob/blob_reader.h"

#include "base/common/escape.h"

namespace shoal::storage {
namespace {

constexpr int kMaxFetchAttemptCount = 4;
constexpr std::uint64_t kCacheDivisor = 4;  // Of StorageOptions::memory_bytes.
constexpr std::uint64_t kCachedBlobOverheadBytes = 512;

}  // namespace

void BlobReader::add_to_cache(SegmentPosition position, Bytes content) {
  const CacheKey key{position.segment_id, position.offset};
  const std::size_t size = content.size();
  if (size == 0 || !cache_.try_emplace(key, std::move(content)).second) return;
  insertion_order_.push_back(key);
  cached_bytes_ += size + kCachedBlobOverheadBytes;
  while (cached_bytes_ > context_.options.memory_bytes / kCacheDivisor) {
    cached_bytes_ -= cache_.extract(insertion_order_.front()).mapped().size() + kCachedBlobOverheadBytes;
    insertion_order_.pop_front();
  }
}

void BlobReader::remove_from_cache(SegmentPosition position) {
  const CacheKey key{position.segment_id, position.offset};
  if (std::erase(insertion_order_, key) != 0)
    cached_bytes_ -= cache_.extract(key).mapped().size() + kCachedBlobOverheadBytes;
}

std::optional<Bytes> BlobReader::find_cached_blob(const BlobLocation& location, std::uint64_t offset,
                                                  std::uint64_t length) {
  if (location.is_inline()) {
    if (!verify_blocks(location, 0, location.inline_content)) return std::nullopt;
    return Bytes(location.inline_content);
  }
  const auto cached = cache_.find(CacheKey{location.position.segment_id, location.position.offset});
  if (cached == cache_.end()) return std::nullopt;
  const std::uint64_t begin = offset / kChecksumBlockBytes * kChecksumBlockBytes;
  const std::uint64_t end =
      (offset + length + kChecksumBlockBytes - 1) / kChecksumBlockBytes * kChecksumBlockBytes;
  if (verify_blocks(location, begin, cached->second.view().substr(begin, end - begin))) return cached->second;
  context_.loop.get_logger().warn("cached blob checksum mismatch: segment_id={} offset={}",
                                  location.position.segment_id, location.position.offset);
  remove_from_cache(location.position);
  return std::nullopt;
}

Task<Result<Bytes>> BlobReader::read_from_disk(BlobLocation location, std::uint64_t offset,
                                               std::uint64_t length) {
  Result<Bytes> content =
      co_await context_.run_on_disk(DiskQueue::kRead, [files = files_, location, offset, length] {
        return files->read_blob(location, offset, length, choose_read_mode(location));
      });
  if (content && length == location.size) add_to_cache(location.position, *content);
  co_return content;
}

Task<Result<Bytes>> BlobReader::read_or_repair(std::string key, BlobLocation location, std::uint64_t offset,
                                               std::uint64_t length) {
  Result<Bytes> content = co_await read_from_disk(location, offset, length);
  if (content) co_return content;
  context_.loop.get_logger().warn("blob read failed: {}", content.error().to_string());
  SHOAL_CO_ASSIGN(const Bytes blob,
                  co_await repair_for_read(std::move(key), std::move(location), content.error()));
  co_return blob.slice(offset, length);
}

Task<Result<std::vector<Bytes>>> BlobReader::read_batch(std::vector<BlobRecord> blobs) {
  std::vector<Bytes> contents;
  std::vector<std::size_t> uncached_indexes;
  std::vector<BlobLocation> uncached_locations;
  for (const BlobRecord& blob : blobs) {
    std::optional<BlobLocation> location = decode_location(blob.location);
    if (!location)
      co_return make_error(ErrorCode::kCorruption, "malformed blob location: key={}", escape_name(blob.key));
    std::optional<Bytes> content = find_cached_blob(*location);
    if (!content) {
      uncached_indexes.push_back(contents.size());
      uncached_locations.push_back(*std::move(location));
    }
    contents.push_back(std::move(content).value_or(Bytes()));
  }
  if (uncached_indexes.empty()) co_return contents;
  std::vector<Result<Bytes>> reads = co_await context_.run_on_disk(
      DiskQueue::kRead,
      [files = files_, uncached_locations] { return files->read_blobs(uncached_locations); });
  for (std::size_t read_index = 0; read_index < reads.size(); ++read_index) {
    const std::size_t index = uncached_indexes[read_index];
    Result<Bytes>& content = reads[read_index];
    if (!content)
      content = co_await repair_for_read(blobs[index].key, uncached_locations[read_index], content.error());
    SHOAL_CO_ASSIGN(contents[index], std::move(content));
  }
  co_return contents;
}

// The peers do not keep a blob that is removed during the read. A repeated request reads its successor.
Task<Result<Bytes>> BlobReader::repair_for_read(std::string key, BlobLocation location, Error read_error) {
  Result<Bytes> content = co_await repair_blob(key, location);
  if (content) co_return content;
  // kCorruption means that no copy is intact, and the local one could not be verified.
  if (content.code() == ErrorCode::kCorruption && read_error.code == ErrorCode::kUnavailable)
    co_return read_error;
  const Result<BlobLocation> current = state_.get_catalog().find_blob(key);
  if (current && current->position == location.position) co_return content;
  co_return make_error(ErrorCode::kUnavailable, "blob was removed or moved during its repair: key={}",
                       escape_name(key));
}

Task<Result<Bytes>> BlobReader::repair_blob(std::string key, BlobLocation location) {
  ++context_.statistics.checksum_failure_count;
  const std::optional<Bytes> cached = find_cached_blob(location);
  Result<Bytes> content = cached.value_or(Bytes());
  if (!cached || !verify_blocks(location, 0, cached->view()))
    content = co_await fetch_verified_blob(key, location);
  if (!content) {
    context_.loop.get_logger().error("{}", content.error().message);
    co_return content;
  }
  const BlobContent blob{std::move(location), *content};
  bool is_repaired = false;
  if (blob.location.is_inline()) {
    is_repaired = store_inline_copy(key, blob);
  } else {
    is_repaired = co_await store_copy(key, blob);
  }
  if (is_repaired) {
    ++context_.statistics.repair_count;
    context_.loop.get_logger().info("repaired blob: key={} size={}", escape_name(key), blob.location.size);
  }
  co_return *std::move(content);
}

Task<Result<Bytes>> BlobReader::fetch_verified_blob(std::string key, BlobLocation location) {
  ErrorCode code = ErrorCode::kCorruption;
  for (int attempt_index = 0; attempt_index < kMaxFetchAttemptCount && context_.callbacks.fetch_blob;
       ++attempt_index) {
    const Result<Bytes> content = co_await context_.callbacks.fetch_blob(key, attempt_index);
    if (content && content->size() == location.size && verify_blocks(location, 0, content->view()))
      co_return *content;
    if (content || content.code() == ErrorCode::kNotFound || content.code() == ErrorCode::kCorruption)
      continue;
    // This peer may hold an intact copy. If it did not answer, the read can be repeated.
    const bool is_silent = content.code() == ErrorCode::kUnavailable || content.code() == ErrorCode::kTimeout;
    if (code != ErrorCode::kUnavailable) code = is_silent ? ErrorCode::kUnavailable : ErrorCode::kIo;
  }
  co_return make_error(code, "blob is damaged and no peer supplied a copy: key={}", escape_name(key));
}

bool BlobReader::store_inline_copy(std::string_view key, const BlobContent& blob) {
  Result<BlobLocation> current = state_.get_catalog().find_blob(key);
  if (!current || encode_location(*current) != encode_location(blob.location)) return false;
  current->inline_content = blob.content.view();
  state_.get_catalog().put_blob(key, *current);
  return true;
}

// The copy gets a pack of its own: writing in place would put the synced neighbours in its blocks at risk.
Task<bool> BlobReader::store_copy(std::string key, BlobContent blob) {
  BlobCatalog& catalog = state_.get_catalog();
  const SegmentId pack_id = catalog.allocate_pack_id();
  const Result<PackAppend> written = co_await context_.run_on_disk(
      DiskQueue::kBackground,
      [files = files_, pack_id, blob] { return files->append_to_pack({pack_id, 0}, {&blob, 1}); });
  catalog.modify_usage(pack_id).allocated_bytes = written ? written->end_offset : 0;
  if (!written) {
    context_.loop.get_logger().warn("cannot store a repaired blob: {}", written.error().to_string());
    co_return false;
  }
  co_return catalog.move_blob(key, blob.location.position, written->locations.front().position);
}

}  // namespace shoal::storage
