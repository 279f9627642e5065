#include "server/admission/reply_size.h"

#include <algorithm>

#include "protocol/protocol_limits.h"
#include "rpc/admission_signal.h"
#include "state/namespace/file_data.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

constexpr std::size_t kTypicalEntrySize = 64;

std::size_t count_read_bytes(const pb::Chunk& chunk, const pb::ReadChunk& read) {
  std::size_t byte_count = 0;
  for (const pb::Extent& extent : chunk.extents()) {
    const std::uint32_t begin = std::max(extent.offset(), read.offset());
    const std::uint32_t end = std::min(extent.offset() + extent.length(), read.offset() + read.length());
    if (begin < end) byte_count += end - begin;
  }
  return read.returns_blob_ranges() && byte_count >= read.min_referenced_bytes() ? 0 : byte_count;
}

Result<std::size_t> count_read_bytes(SetState& state, const pb::ReadChunk& read) {
  SHOAL_ASSIGN(const std::optional<pb::Chunk> chunk, find_chunk(state, read.inode_id(), read.chunk_index()));
  return chunk ? count_read_bytes(*chunk, read) : 0;
}

}  // namespace

bool may_have_large_reply(const pb::SetRequest& request) {
  if (!request.has_read_chunk())
    return request.has_read_blobs() || request.has_read_batch() || request.has_list_narrow_directory() ||
           request.has_list_wide_directory();
  const pb::ReadChunk& read = request.read_chunk();
  return read.length() > kBaseWindowSize &&
         (!read.returns_blob_ranges() || read.min_referenced_bytes() > kBaseWindowSize);
}

Result<std::size_t> estimate_reply_size(SetState& state, const pb::SetRequest& request) {
  if (request.has_read_chunk()) return count_read_bytes(state, request.read_chunk());
  if (const pb::ReadBatch& batch = request.read_batch(); request.has_read_batch()) {
    const std::size_t record_count =
        batch.names_size() + batch.inode_ids_size() +
        (batch.listed_directory_ids().empty() ? 0 : 2 * batch.max_listed_entry_count());
    return record_count * kTypicalEntrySize;
  }
  if (request.has_list_wide_directory())
    return std::min(request.list_wide_directory().limit(), kMaxListingPageSize) * kTypicalEntrySize;
  if (request.has_list_narrow_directory()) {
    SHOAL_ASSIGN(const std::optional<pb::Inode> directory,
                 find_directory(state, request.list_narrow_directory()));
    const std::uint32_t entry_count = directory ? directory->attributes().directory().entry_count() : 0;
    return entry_count <= kEntryPageSize ? entry_count * kTypicalEntrySize : 0;
  }
  std::size_t byte_count = 0;
  for (const pb::BlobRange& range : request.read_blobs().ranges()) byte_count += range.length();
  return byte_count;
}

}  // namespace shoal
