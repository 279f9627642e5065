#include "client/file_writer.h"

#include "client/chunk_range.h"

namespace shoal {
namespace {

// Reservations grow with the file, so that a sequential writer makes few.
constexpr ChunkIndex kMaxReservedAheadCount = 256;
// Another client's unfinished append is cancelled after this long, doubled with each cancellation.
constexpr Duration kAppendGracePeriod = 1s;
constexpr Duration kMaxAppendGracePeriod = 32s;

// Returns the part of `content`, which starts at `offset` of the file, in `range`.
std::vector<Bytes> slice_payload(const Bytes& content, std::uint64_t offset, const ChunkRange& range) {
  if (content.empty()) return {};
  return {content.slice(range.get_file_offset() - offset, range.get_length())};
}

}  // namespace

Status check_file_range(std::uint64_t offset, std::uint64_t length) {
  if (offset <= kMaxFileSize && length <= kMaxFileSize - offset) return {};
  return make_error(ErrorCode::kFileTooLarge, "offset {} with length {} exceeds the file size limit {}",
                    offset, length, kMaxFileSize);
}

void FileWriter::set_lease_id(std::uint64_t lease_id) {
  lease_id_ = lease_id;
  if (lease_id != 0) stripes_.reset();  // The grant has raised the data epoch.
}

pb::SetRequest FileWriter::make_request(pb::LeaseInterest interest) const {
  pb::SetRequest request;
  request.set_write_lease_id(lease_id_);
  request.set_lease_interest(interest);
  if (interest != pb::LEASE_INTEREST_NONE) request.set_session_id(session_.id);
  return request;
}

Task<Result<pb::Outcome>> FileWriter::write(std::uint64_t offset, Bytes content, pb::LeaseInterest interest) {
  const std::uint64_t end = offset + content.size();
  return modify({.offset = offset, .end = end, .content = std::move(content), .lease_interest = interest});
}

Task<Status> FileWriter::punch_hole(std::uint64_t offset, std::uint64_t length) {
  SHOAL_CO_TRY(check_file_range(offset, length));
  if (length == 0) co_return {};
  stripes_.reset();
  co_return to_status(co_await modify({.offset = offset, .end = offset + length}));
}

Task<Result<pb::Outcome>> FileWriter::modify(Modification modification) {
  if (modification.end <= kChunkSize) co_return co_await modify_inode(modification, nullptr);
  // A hole concerns only the chunks that are already reserved.
  const Interval indexes =
      modification.content.empty()
          ? Interval()
          : get_chunk_indexes(std::max(modification.offset, kChunkSize), modification.end);
  while (true) {
    SHOAL_CO_ASSIGN(const pb::StripeState stripes, co_await reserve(indexes));
    Result<pb::Outcome> outcome = co_await modify_chunks(modification, stripes);
    if (outcome.code() != ErrorCode::kStaleDataEpoch) co_return outcome;
    if (stripes_ && stripes_->data_epoch() == stripes.data_epoch()) stripes_.reset();
  }
}

Task<Result<pb::StripeState>> FileWriter::reserve(Interval chunk_indexes) {
  const IntervalSet reserved = stripes_ ? IntervalSet(stripes_->reserved_bounds()) : IntervalSet();
  if (reserved.contains(chunk_indexes)) co_return *stripes_;
  const bool is_sequential = chunk_indexes.begin > 1 && reserved.contains(chunk_indexes.begin - 1);
  const ChunkIndex ahead_count = is_sequential ? std::min(chunk_indexes.end, kMaxReservedAheadCount) : 0;
  pb::SetRequest request = make_request();
  pb::ReserveChunks& reservation = *request.mutable_reserve_chunks();
  reservation.set_inode_id(inode_id_);
  reservation.set_begin_index(chunk_indexes.begin);
  reservation.set_end_index(std::min(chunk_indexes.end + ahead_count, get_chunk_index(kMaxFileSize)));
  const SetReply reply = co_await session_.call_mutation(get_slot(inode_id_), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  stripes_ = reply.response.outcome().attributes().stripes();
  co_return *stripes_;
}

Task<Result<pb::Outcome>> FileWriter::modify_chunks(const Modification& modification,
                                                    const pb::StripeState& stripes) {
  const IntervalSet indexes = IntervalSet(get_chunk_indexes(modification.offset, modification.end))
                                  .intersect(IntervalSet(stripes.reserved_bounds()));
  std::vector<Task<Status>> writes;
  for (const Interval& interval : indexes.get_intervals()) {
    for (ChunkIndex index = interval.begin; index < interval.end; ++index) {
      writes.push_back(modify_later_chunk(modification, stripes, index));
    }
  }
  for (const Status& status :
       co_await await_all(session_.get_loop(), std::move(writes), kMaxConcurrentChunkCount)) {
    SHOAL_CO_TRY(status);
  }
  const bool can_share_request = lease_id_ != 0 && modification.offset >= kChunkSize &&
                                 !modification.content.empty() && !modification.finishes_append &&
                                 modification.lease_interest == pb::LEASE_INTEREST_NONE;
  co_return co_await (can_share_request ? publish_write(modification, stripes)
                                        : modify_inode(modification, &stripes));
}

Task<Result<pb::Outcome>> FileWriter::publish_write(const Modification& modification,
                                                    const pb::StripeState& stripes) {
  if (queued_publications_.empty() ||
      queued_publications_.back()->stripes.data_epoch() != stripes.data_epoch()) {
    queued_publications_.push_back(std::make_shared<Publication>(Publication{.stripes = stripes}));
  }
  const std::shared_ptr<Publication> publication = queued_publications_.back();
  if (modification.end > publication->last_write.end) publication->last_write = modification;
  if (publisher_.empty()) publisher_.spawn(send_publications());
  while (!publication->outcome) co_await publication_finished_.wait();
  co_return *publication->outcome;
}

Task<> FileWriter::send_publications() {
  while (!queued_publications_.empty()) {
    const std::shared_ptr<Publication> publication = std::move(queued_publications_.front());
    queued_publications_.pop_front();
    publication->outcome.emplace(co_await modify_inode(publication->last_write, &publication->stripes));
    publication_finished_.notify_all();
  }
}

Task<Status> FileWriter::modify_later_chunk(const Modification& modification, const pb::StripeState& stripes,
                                            ChunkIndex index) {
  const ChunkRange range = get_chunk_range(index, modification.offset, modification.end);
  pb::SetRequest request;
  pb::WriteChunk& write = *request.mutable_write_chunk();
  write.set_inode_id(inode_id_);
  write.set_chunk_index(index);
  write.set_offset(range.bytes.begin);
  if (modification.content.empty()) write.set_hole_length(range.get_length());
  write.mutable_stripes()->set_data_epoch(stripes.data_epoch());
  *write.mutable_stripes()->mutable_truncations() = stripes.truncations();
  const SetReply reply =
      co_await session_.call_mutation(get_chunk_slot(inode_id_, index), std::move(request),
                                      slice_payload(modification.content, modification.offset, range));
  co_return reply.get_status();
}

Task<Result<pb::Outcome>> FileWriter::modify_inode(const Modification& modification,
                                                   const pb::StripeState* stripes) {
  pb::SetRequest request = make_request(modification.lease_interest);
  pb::WriteInode& write = *request.mutable_write_inode();
  write.set_inode_id(inode_id_);
  write.set_offset(modification.offset);
  write.set_finishes_append(modification.finishes_append);
  if (stripes != nullptr) write.set_data_epoch(stripes->data_epoch());
  if (!modification.content.empty()) write.set_end(modification.end);
  std::vector<Bytes> payloads;
  if (modification.offset < kChunkSize) {
    const ChunkRange range = get_chunk_range(0, modification.offset, modification.end);
    payloads = slice_payload(modification.content, modification.offset, range);
    if (payloads.empty()) write.set_hole_length(range.get_length());
  }
  SetReply reply =
      co_await session_.call_mutation(get_slot(inode_id_), std::move(request), std::move(payloads));
  SHOAL_CO_TRY(reply.get_status());
  co_return std::move(*reply.response.mutable_outcome());
}

Task<Result<pb::Outcome>> FileWriter::append(Bytes content, pb::LeaseInterest interest) {
  EventLoop& loop = session_.get_loop();
  Backoff backoff(loop, 200us, 20ms);
  Duration grace_period = kAppendGracePeriod;
  std::uint64_t pending_epoch = 0;
  MonotonicTime cancel_time;
  std::vector<Bytes> payloads;
  if (content.size() <= kChunkSize) payloads.push_back(content);
  while (true) {
    pb::SetRequest request = make_request(interest);
    request.mutable_append()->set_inode_id(inode_id_);
    request.mutable_append()->set_length(content.size());
    if (loop.now() >= cancel_time) request.mutable_append()->set_cancelled_epoch(pending_epoch);
    const SetReply reply = co_await session_.call_mutation(get_slot(inode_id_), std::move(request), payloads);
    const std::uint64_t offset = reply.response.outcome().offset();
    const pb::StripeState& stripes = reply.response.outcome().attributes().stripes();
    if (reply.get_code() == ErrorCode::kConflict) {
      if (std::exchange(pending_epoch, stripes.data_epoch()) != stripes.data_epoch())
        cancel_time = loop.now() + grace_period;
      co_await backoff.wait();
      continue;
    }
    if (reply.get_code() != ErrorCode::kNeedsTransaction) {
      SHOAL_CO_TRY(reply.get_status());
      co_return reply.response.outcome();
    }
    const Modification modification{offset, offset + content.size(), content, true, interest};
    Result<pb::Outcome> outcome = co_await modify_chunks(modification, stripes);
    if (outcome) outcome->set_offset(offset);
    if (outcome.code() != ErrorCode::kStaleDataEpoch) co_return outcome;
    // This attempt may still be pending; the next one cancels it at once.
    pending_epoch = stripes.data_epoch();
    cancel_time = loop.now();
    grace_period = std::min(grace_period * 2, kMaxAppendGracePeriod);
  }
}

}  // namespace shoal
