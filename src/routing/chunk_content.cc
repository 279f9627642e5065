#include "routing/chunk_content.h"

#include <algorithm>

namespace shoal {

Bytes assemble_chunk_content(const SetReply& reply, Interval range, std::uint32_t visible_length) {
  const std::uint32_t length = range.end - range.begin;
  const auto& offsets = reply.response.payload_offsets();
  const auto piece_count = std::min<std::size_t>(offsets.size(), reply.payloads.size());
  if (piece_count != 0 && offsets[0] == range.begin && reply.payloads[0].size() >= length &&
      range.end <= visible_length) {
    return reply.payloads[0].slice(0, length);
  }
  std::string content(length, '\0');
  const std::uint32_t end = std::min(range.end, visible_length);
  for (std::size_t index = 0; index < piece_count; ++index) {
    const std::uint32_t offset = offsets[static_cast<int>(index)];
    if (offset >= range.begin && offset < end)
      reply.payloads[index].view().copy(&content[offset - range.begin], end - offset);
  }
  return Bytes(std::move(content));
}

void record_chunk_clock(ChunkClocks& clocks, const SetReply& reply) {
  const auto latest = std::ranges::find(clocks, reply.set_id, &pb::SetClock::set_id);
  if (latest == clocks.end()) {
    *clocks.Add() = get_set_clock(reply);
  } else {
    latest->set_clock(std::max(latest->clock(), reply.response.clock()));
  }
}

pb::SetRequest make_chunk_write(InodeId inode_id, const ChunkRange& range, const pb::StripeState& stripes) {
  pb::SetRequest request;
  pb::WriteChunk& write = *request.mutable_write_chunk();
  write.set_inode_id(inode_id);
  write.set_chunk_index(range.index);
  write.set_offset(range.bytes.begin);
  write.mutable_stripes()->set_data_epoch(stripes.data_epoch());
  write.mutable_stripes()->set_project_id(stripes.project_id());
  write.mutable_stripes()->set_unlinked_at(stripes.unlinked_at());
  *write.mutable_stripes()->mutable_truncations() = stripes.truncations();
  return request;
}

std::vector<Bytes> slice_payload(const Bytes& content, std::uint64_t offset, const ChunkRange& range) {
  if (content.empty()) return {};
  return {content.slice(range.get_file_offset() - offset, range.get_length())};
}

}  // namespace shoal
