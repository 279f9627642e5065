#include "storage/blob/blob_reader.h"

#include "base/common/escape.h"

namespace shoal::storage {
namespace {

constexpr int kMaxFetchAttemptCount = 4;
// The fetches of a batch wait for a silent peer together.
constexpr std::size_t kMaxConcurrentFetchCount = 32;
constexpr std::uint64_t kCacheDivisor = 4;  // Of StorageOptions::memory_bytes.
constexpr std::uint64_t kCachedBlobOverheadBytes = 512;

bool is_intact(const BlobLocation& location, const Bytes& content) {
  return content.size() == location.size && verify_blocks(location, 0, content.view());
}

// Verifies the blocks of the whole blob `content` that overlap the range.
bool verify_range(const BlobLocation& location, std::string_view content, std::uint64_t offset,
                  std::uint64_t length) {
  const std::uint64_t begin = offset / kChecksumBlockBytes * kChecksumBlockBytes;
  const std::uint64_t end =
      (offset + length + kChecksumBlockBytes - 1) / kChecksumBlockBytes * kChecksumBlockBytes;
  return verify_blocks(location, begin, content.substr(begin, end - begin));
}

// Both contents have the size of the blob.
void copy_intact_blocks(const BlobLocation& location, std::string_view source, std::string& destination) {
  for (std::uint64_t offset = 0; offset < location.size; offset += kChecksumBlockBytes) {
    const std::string_view block = source.substr(offset, kChecksumBlockBytes);
    if (verify_blocks(location, offset, block)) destination.replace(offset, block.size(), block);
  }
}

struct BlockReads {
  std::string content;  // Zeros in place of a block that is not intact.
  bool has_intact_block = false;
  Status read_status;  // A failure that does not prove a block wrong.
};

// Blocks.
BlockReads read_each_block(SegmentFiles& files, const BlobLocation& location) {
  BlockReads reads{.content = std::string(location.size, '\0')};
  for (std::uint64_t offset = 0; offset < location.size; offset += kChecksumBlockBytes) {
    const std::uint64_t length = std::min(kChecksumBlockBytes, location.size - offset);
    if (const Result<Bytes> block = files.read_blob(location, offset, length, ReadMode::kDirect)) {
      reads.content.replace(offset, length, block->view());
      reads.has_intact_block = true;
    } else if (block.code() != ErrorCode::kCorruption) {
      reads.read_status = block.error();
    }
  }
  return reads;
}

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
  if (verify_range(location, cached->second.view(), offset, length)) return cached->second;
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
  DamagedBlob blob{std::move(key), std::move(location)};
  co_return co_await repair_for_read(std::move(blob), offset, length, content.error());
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
    if (!content) {
      const DamagedBlob blob{blobs[index].key, uncached_locations[read_index]};
      content = co_await repair_for_read(blob, 0, blob.location.size, content.error());
    }
    SHOAL_CO_ASSIGN(contents[index], std::move(content));
  }
  co_return contents;
}

Task<Result<Bytes>> BlobReader::read_intact_blocks(BlobLocation location) {
  Future<BlockReads> job = context_.run_on_disk(
      DiskQueue::kRead, [files = files_, location] { return read_each_block(*files, location); });
  BlockReads reads = co_await job;
  SHOAL_CO_TRY(reads.read_status);
  if (!reads.has_intact_block) co_return make_error(ErrorCode::kCorruption, "no block of the blob is intact");
  co_return Bytes(std::move(reads.content));
}

// The peers do not keep a blob that is removed during the read. A repeated request reads its successor.
Task<Result<Bytes>> BlobReader::repair_for_read(DamagedBlob blob, std::uint64_t offset, std::uint64_t length,
                                                Error read_error) {
  std::vector<DamagedBlob> blobs{blob};
  const Repair repair = (co_await repair_blobs(std::move(blobs))).front();
  if (repair.status || verify_range(blob.location, repair.content.view(), offset, length))
    co_return repair.content.slice(offset, length);
  // kCorruption means that no copy is intact, and the local one could not be verified.
  if (repair.status.code() == ErrorCode::kCorruption && read_error.code == ErrorCode::kUnavailable)
    co_return read_error;
  const Result<BlobLocation> current = state_.get_catalog().find_blob(blob.key);
  if (current && current->position == blob.location.position) co_return repair.status.error();
  co_return make_error(ErrorCode::kUnavailable, "blob was removed or moved during its repair: key={}",
                       escape_name(blob.key));
}

Task<std::vector<BlobReader::Repair>> BlobReader::repair_blobs(std::vector<DamagedBlob> blobs) {
  if (blobs.empty()) co_return {};
  std::vector<Task<Repair>> fetches;
  fetches.reserve(blobs.size());
  for (const DamagedBlob& blob : blobs) fetches.push_back(collect_intact_blocks(blob));
  std::vector<Repair> repairs =
      co_await await_all(context_.loop, std::move(fetches), kMaxConcurrentFetchCount);
  std::vector<IntactCopy> copies;
  for (std::size_t index = 0; index < blobs.size(); ++index) {
    if (!repairs[index].status) continue;
    IntactCopy copy{std::move(blobs[index]), repairs[index].content};
    if (copy.blob.location.is_inline()) {
      store_inline_copy(copy);
    } else {
      copies.push_back(std::move(copy));
    }
  }
  while (!copies.empty()) copies = co_await store_copies(std::move(copies));
  co_return repairs;
}

Task<std::optional<BlobLocation>> BlobReader::find_remaining_damage(DamagedBlob blob) {
  const Result<BlobLocation> current = state_.get_catalog().find_blob(blob.key);
  if (!current) co_return std::nullopt;
  if (encode_location(*current) == encode_location(blob.location)) co_return *current;
  Future<Status> read = context_.run_on_disk(DiskQueue::kRead, [files = files_, location = *current] {
    return to_status(files->read_blob(location, 0, location.size, ReadMode::kDirect));
  });
  if (co_await read) co_return std::nullopt;
  co_return *current;
}

Task<BlobReader::Repair> BlobReader::collect_intact_blocks(DamagedBlob blob) {
  ++context_.statistics.checksum_failure_count;
  const BlobLocation& location = blob.location;
  if (const std::optional<Bytes> cached = find_cached_blob(location); cached && is_intact(location, *cached))
    co_return Repair{{}, *cached};
  std::string blocks(location.size, '\0');
  ErrorCode code = ErrorCode::kCorruption;
  for (int attempt_index = 0; attempt_index < kMaxFetchAttemptCount && context_.callbacks.fetch_blob;
       ++attempt_index) {
    const Result<Bytes> content = co_await context_.callbacks.fetch_blob(blob.key, attempt_index);
    if (content && is_intact(location, *content)) co_return Repair{{}, *content};
    if (content && content->size() == location.size) copy_intact_blocks(location, content->view(), blocks);
    if (content || content.code() == ErrorCode::kNotFound || content.code() == ErrorCode::kCorruption)
      continue;
    // This peer may hold an intact copy. If it did not answer, the read can be repeated.
    const bool is_silent = content.code() == ErrorCode::kUnavailable || content.code() == ErrorCode::kTimeout;
    if (code != ErrorCode::kUnavailable) code = is_silent ? ErrorCode::kUnavailable : ErrorCode::kIo;
  }
  if (location.size > kChecksumBlockBytes) {
    Future<BlockReads> job = context_.run_on_disk(
        DiskQueue::kRead, [files = files_, location] { return read_each_block(*files, location); });
    const BlockReads reads = co_await job;
    copy_intact_blocks(location, reads.content, blocks);
    if (verify_blocks(location, 0, blocks)) co_return Repair{{}, Bytes(std::move(blocks))};
  }
  const Error error =
      make_error(code, "blob is damaged and no peer supplied a copy: key={}", escape_name(blob.key));
  context_.loop.get_logger().error("{}", error.message);
  co_return Repair{error, Bytes(std::move(blocks))};
}

void BlobReader::store_inline_copy(const IntactCopy& copy) {
  Result<BlobLocation> current = state_.get_catalog().find_blob(copy.blob.key);
  if (!current || encode_location(*current) != encode_location(copy.blob.location)) return;
  current->inline_content = copy.content.view();
  state_.get_catalog().put_blob(copy.blob.key, *current);
  record_repair(copy.blob);
}

Task<std::vector<BlobReader::IntactCopy>> BlobReader::store_copies(std::vector<IntactCopy> copies) {
  std::vector<BlobContent> contents;
  contents.reserve(copies.size());
  for (const IntactCopy& copy : copies) contents.push_back({copy.blob.location, copy.content});
  const Result<PackAppend> written = co_await repair_pack_.append_blobs(std::move(contents));
  if (!written) {
    context_.loop.get_logger().warn("cannot store a repaired blob: {}", written.error().to_string());
    co_return {};
  }
  std::vector<IntactCopy> unused_copies;
  for (std::size_t index = 0; index < copies.size(); ++index) {
    const DamagedBlob& blob = copies[index].blob;
    if (state_.get_catalog().move_blob(blob.key, blob.location.position,
                                       written->locations[index].position)) {
      record_repair(blob);
    } else {
      unused_copies.push_back(std::move(copies[index]));
    }
  }
  std::vector<IntactCopy> remaining_copies;
  for (IntactCopy& copy : unused_copies) {
    std::optional<BlobLocation> location = co_await find_remaining_damage(copy.blob);
    if (!location || location->is_inline() || !is_intact(*location, copy.content)) continue;
    copy.blob.location = *std::move(location);
    remaining_copies.push_back(std::move(copy));
  }
  co_return remaining_copies;
}

void BlobReader::record_repair(const DamagedBlob& blob) {
  ++context_.statistics.repair_count;
  context_.loop.get_logger().info("repaired blob: key={} size={}", escape_name(blob.key), blob.location.size);
}

}  // namespace shoal::storage
