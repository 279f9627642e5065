#include "client/file_reader.h"

#include "client/chunk_range.h"
#include "client/lookup.h"
#include "routing/chunk_content.h"

namespace shoal {
namespace {

Task<SetReply> call_read(Session& session, InodeId inode_id, ChunkRange range) {
  pb::SetRequest request;
  pb::ReadChunk& read = *request.mutable_read_chunk();
  read.set_inode_id(inode_id);
  read.set_chunk_index(range.index);
  read.set_offset(range.bytes.begin);
  read.set_length(range.get_length());
  return session.router.call_slot(get_chunk_slot(inode_id, range.index), std::move(request));
}

Task<Result<pb::Attributes>> fetch_file_attributes(Session& session, InodeId inode_id) {
  Result<pb::Attributes> attributes = co_await fetch_attributes(session, inode_id);
  if (attributes.code() == ErrorCode::kNotFound) co_return ErrorCode::kStaleHandle;
  co_return attributes;
}

// Fails with kStaleDataEpoch if the file was truncated after `attributes` were read.
Task<Result<Bytes>> read_later_chunk(Session& session, const pb::Attributes& attributes, ChunkRange range) {
  const pb::StripeState& stripes = attributes.stripes();
  if (!IntervalSet(stripes.reserved_bounds()).contains(range.index))
    co_return assemble_chunk_content({}, range.bytes);
  const SetReply reply = co_await call_read(session, attributes.inode_id(), range);
  SHOAL_CO_TRY(reply.get_status());
  if (!reply.response.has_chunk_epoch() || reply.response.chunk_epoch() > stripes.data_epoch()) {
    // The chunk may have been removed or trimmed since, and would then read as zeros.
    SHOAL_CO_ASSIGN(const pb::Attributes current,
                    co_await fetch_file_attributes(session, attributes.inode_id()));
    if (current.stripes().last_truncation_epoch() != stripes.last_truncation_epoch()) {
      co_return ErrorCode::kStaleDataEpoch;
    }
  }
  co_return assemble_chunk_content(reply, range.bytes,
                                   get_visible_length(stripes, range.index, reply.response.chunk_epoch()));
}

Bytes concatenate(const std::vector<Bytes>& pieces) {
  if (pieces.size() == 1) return pieces.front();
  std::string content;
  for (const Bytes& piece : pieces) content += piece.view();
  return Bytes(std::move(content));
}

Task<Result<Bytes>> try_read(Session& session, InodeId inode_id, std::uint64_t offset, std::uint64_t end) {
  std::vector<Bytes> pieces;
  pb::Attributes attributes;
  if (offset < kChunkSize) {
    SetReply reply = co_await call_read(session, inode_id, get_chunk_range(0, offset, end));
    SHOAL_CO_TRY(reply.get_status());
    attributes = std::move(*reply.response.mutable_outcome()->mutable_attributes());
    end = std::min(end, attributes.size());
    if (offset < end) pieces.push_back(assemble_chunk_content(reply, get_chunk_range(0, offset, end).bytes));
    offset = kChunkSize;
  } else {
    SHOAL_CO_ASSIGN(attributes, co_await fetch_file_attributes(session, inode_id));
    end = std::min(end, attributes.size());
  }
  if (offset >= end) co_return concatenate(pieces);

  std::vector<Task<Result<Bytes>>> reads;
  const Interval indexes = get_chunk_indexes(offset, end);
  for (ChunkIndex index = indexes.begin; index < indexes.end; ++index) {
    reads.push_back(read_later_chunk(session, attributes, get_chunk_range(index, offset, end)));
  }
  for (Result<Bytes>& piece :
       co_await await_all(session.get_loop(), std::move(reads), kMaxConcurrentChunkCount)) {
    SHOAL_CO_TRY(piece);
    pieces.push_back(*std::move(piece));
  }
  co_return concatenate(pieces);
}

}  // namespace

Task<Result<Bytes>> read_file(Session& session, InodeId inode_id, std::uint64_t offset,
                              std::uint64_t length) {
  if (length == 0 || offset >= kMaxFileSize) co_return Bytes();
  while (true) {
    Result<Bytes> content =
        co_await try_read(session, inode_id, offset, offset + std::min(length, kMaxFileSize));
    if (content.code() != ErrorCode::kStaleDataEpoch) co_return content;
  }
}

}  // namespace shoal
