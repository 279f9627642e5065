#include "client/file_holes.h"

#include "client/client.h"

namespace shoal {

Task<Result<pb::SetResponse>> fetch_data_ranges(Session& session, InodeId inode_id, std::uint64_t offset,
                                                std::uint32_t limit) {
  pb::SetRequest request;
  request.set_write_lease_id(session.get_write_lease_id(inode_id));
  pb::ListDataRanges& listing = *request.mutable_list_data_ranges();
  listing.set_inode_id(inode_id);
  listing.set_offset(offset);
  listing.set_limit(limit);
  SetReply reply = co_await session.router.call_slot(get_slot(inode_id), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  co_return std::move(reply.response);
}

Task<Result<std::uint64_t>> Client::seek_file(InodeId inode_id, std::uint64_t offset, SeekTarget target) {
  co_await session_->flush_writes(inode_id);
  SHOAL_CO_ASSIGN(const pb::SetResponse response, co_await fetch_data_ranges(*session_, inode_id, offset, 1));
  const auto& ranges = response.data_ranges();
  if (offset >= response.outcome().attributes().size() || (target == SeekTarget::kData && ranges.empty()))
    co_return ErrorCode::kOutOfRange;
  if (target == SeekTarget::kData) co_return ranges[0].begin();
  co_return !ranges.empty() && ranges[0].begin() == offset ? ranges[0].end() : offset;
}

}  // namespace shoal
