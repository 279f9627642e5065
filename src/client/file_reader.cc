#include "client/file_reader.h"

#include "client/chunk_reader.h"
#include "client/lookup.h"
#include "common/bulk_memory.h"
#include "layout/inode_version.h"

namespace shoal {
namespace {

constexpr std::uint64_t kReadAheadGrowth = 4;

Bytes concatenate(const std::vector<Bytes>& pieces) {
  if (pieces.size() == 1) return pieces.front();
  std::size_t size = 0;
  for (const Bytes& piece : pieces) size += piece.size();
  std::shared_ptr<char[]> buffer = allocate_buffer(size);
  char* end = buffer.get();
  for (const Bytes& piece : pieces) end += piece.view().copy(end, piece.size());
  const std::string_view view(buffer.get(), size);
  return {std::move(buffer), view};
}

}  // namespace

FileReader::Strategy FileReader::choose_strategy(std::uint64_t offset, std::uint64_t end) {
  // Concurrent reads of one stream can arrive slightly out of order.
  const std::uint64_t tolerance = std::min(sequential_length_, 4 * kChunkSize);
  const bool is_sequential =
      offset != 0 && offset <= next_offset_ + tolerance && offset + tolerance >= next_offset_;
  sequential_length_ = (is_sequential ? sequential_length_ : 0) + (end - offset);
  next_offset_ = end;
  if (is_sequential) return Strategy::kSequential;
  return session_.leases.count_content_read(inode_id_) ? Strategy::kRepeated : Strategy::kDirect;
}

Task<Result<Bytes>> FileReader::read(std::uint64_t offset, std::uint64_t length, bool is_pinned) {
  if (length == 0 || offset >= kMaxFileSize) co_return Bytes();
  const std::uint64_t end = offset + std::min(length, kMaxFileSize);
  for (Strategy strategy = choose_strategy(offset, end);; strategy = Strategy::kDirect) {
    Result<Bytes> content = co_await try_read(offset, end, strategy, is_pinned);
    if (content.code() == ErrorCode::kNotFound) co_return ErrorCode::kStaleHandle;
    // A short read is usually followed by one at the end of the file, which is no sign of a stream.
    if (content && content->size() < end - offset) next_offset_ = sequential_length_ = 0;
    if (content.code() != ErrorCode::kStaleDataEpoch) co_return content;
  }
}

Task<Result<Bytes>> FileReader::try_read(std::uint64_t offset, std::uint64_t end, Strategy strategy,
                                         bool is_pinned) {
  const std::uint64_t requested_end = end;
  std::vector<Bytes> pieces;
  pb::Attributes attributes;
  if (strategy == Strategy::kDirect && offset < kChunkSize) {
    SHOAL_CO_ASSIGN(
        pieces.emplace_back(),
        co_await read_first_chunk(session_, inode_id_, get_chunk_range(0, offset, end).bytes, attributes));
    offset = kChunkSize;
  } else {
    const bool is_stream = strategy == Strategy::kSequential && sequential_length_ > 2 * (end - offset);
    SHOAL_CO_ASSIGN(attributes, co_await fetch_attributes(session_, inode_id_, is_stream));
  }
  if (attributes.has_writable_pages() && !is_pinned) co_return ErrorCode::kWouldBlock;
  if (std::exchange(version_, get_inode_version(attributes)) != get_inode_version(attributes)) {
    sequential_length_ = std::min(sequential_length_, end - std::min(offset, end));
  }
  // An open write changes chunks without changing the change time that validates cached content.
  if (attributes.stripes().has_open_writes()) strategy = Strategy::kDirect;
  end = std::min(end, attributes.size());
  if (offset >= end) co_return concatenate(pieces);

  std::vector<Task<Result<Bytes>>> reads;
  const Interval indexes = get_chunk_indexes(offset, end);
  for (ChunkIndex index = indexes.begin; index < indexes.end; ++index) {
    reads.push_back(read_piece(attributes, get_chunk_range(index, offset, end), strategy));
  }
  if (strategy == Strategy::kSequential) read_ahead(attributes, end);
  for (Result<Bytes>& piece :
       co_await await_all(session_.get_loop(), std::move(reads), kMaxConcurrentChunkCount)) {
    SHOAL_CO_TRY(piece);
    pieces.push_back(*std::move(piece));
  }
  if (end < requested_end && end > kChunkSize) {
    // The size was read before the last chunk, whose data may be newer than an extension of the file.
    SHOAL_CO_ASSIGN(const pb::Attributes current, co_await fetch_attributes(session_, inode_id_, false));
    if (current.size() != attributes.size() ||
        current.stripes().last_truncation_epoch() != attributes.stripes().last_truncation_epoch()) {
      co_return ErrorCode::kStaleDataEpoch;
    }
  }
  co_return concatenate(pieces);
}

Task<Result<Bytes>> FileReader::read_piece(const pb::Attributes& attributes, ChunkRange range,
                                           Strategy strategy) {
  std::shared_ptr<ContentCache::Item> item;
  if (strategy == Strategy::kSequential) {
    item = load_chunk(attributes, range.index, range.bytes.begin);
  } else if (strategy == Strategy::kRepeated) {
    item = attributes.size() <= kChunkSize
               ? load_chunk(attributes, 0, 0)
               : session_.content.find(attributes, range.index, range.bytes.begin);
  }
  if (!item) co_return co_await read_chunk_range(session_, attributes, range);
  while (!item->content) co_await item->loaded.wait();
  SHOAL_CO_TRY(*item->content);
  co_return (*item->content)->slice(range.bytes.begin - item->offset, range.get_length());
}

std::shared_ptr<ContentCache::Item> FileReader::load_chunk(const pb::Attributes& attributes, ChunkIndex index,
                                                           std::uint32_t offset) {
  if (auto item = session_.content.find(attributes, index, offset)) return item;
  const ChunkRange range = get_chunk_range(index, get_chunk_start(index) + offset, attributes.size());
  return session_.content.add(attributes, index, offset, read_chunk_range(session_, attributes, range));
}

void FileReader::read_ahead(const pb::Attributes& attributes, std::uint64_t end) {
  const std::uint64_t max_length = session_.content.claim_read_ahead(read_ahead_period_);
  const std::uint64_t window_end =
      std::min(attributes.size(), end + std::min(sequential_length_ * kReadAheadGrowth, max_length));
  for (ChunkIndex index = get_chunk_index(end - 1) + 1; get_chunk_start(index) < window_end; ++index) {
    session_.content.prefetch_chunk(attributes, index, [&] {
      return read_chunk_range(session_, attributes, get_chunk_range(index, 0, attributes.size()));
    });
  }
}

}  // namespace shoal
