#include "client/file_writer.h"

#include <algorithm>

#include "client/lookup.h"

namespace shoal {
namespace {

// Reservations grow with the file, so that a sequential writer makes few.
constexpr ChunkIndex kMaxReservedAheadCount = 256;
// Bounds the memory that punching a hole takes.
constexpr ChunkIndex kMaxHoleStepChunkCount = 16384;
// Another client's unfinished append is cancelled after this long, doubled with each cancellation.
constexpr Duration kAppendGracePeriod = 1s;
constexpr Duration kMaxAppendGracePeriod = 32s;

// Returns the part of `content`, which starts at `offset` of the file, in `range`.
std::vector<Bytes> slice_payload(const Bytes& content, std::uint64_t offset, const ChunkRange& range) {
  if (content.empty()) return {};
  return {content.slice(range.get_file_offset() - offset, range.get_length())};
}

// Requires that `end` lies beyond the first chunk.
Interval get_later_chunks(std::uint64_t begin, std::uint64_t end) {
  return get_chunk_indexes(std::max(begin, kChunkSize), end);
}

// Returns the parts of [begin, end) in reserved chunks.
std::vector<ChunkRange> list_later_ranges(std::uint64_t begin, std::uint64_t end,
                                          const pb::StripeState& stripes) {
  const IntervalSet indexes =
      IntervalSet(get_chunk_indexes(begin, end)).intersect(IntervalSet(stripes.reserved_bounds()));
  std::vector<ChunkRange> ranges;
  for (const Interval& interval : indexes.get_intervals()) {
    for (ChunkIndex index = interval.begin; index < interval.end; ++index)
      ranges.push_back(get_chunk_range(index, begin, end));
  }
  return ranges;
}

// Returns the ranges that were refused, and the parts of the others from `discarded_offset` on.
std::vector<ChunkRange> list_unapplied_ranges(std::span<const ChunkRange> ranges,
                                              std::span<const Status> statuses,
                                              std::uint64_t discarded_offset) {
  std::vector<ChunkRange> unapplied;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const ChunkRange& range = ranges[index];
    const std::uint64_t begin = std::max(range.get_file_offset(), statuses[index] ? discarded_offset : 0);
    const std::uint64_t end = range.get_file_offset() + range.get_length();
    if (begin < end) unapplied.push_back(get_chunk_range(range.index, begin, end));
  }
  return unapplied;
}

// Returns kStaleDataEpoch only if no request failed otherwise.
Status combine_statuses(std::span<const Status> statuses) {
  Status result;
  for (const Status& status : statuses) {
    if (!status && (result || result.code() == ErrorCode::kStaleDataEpoch)) result = status;
  }
  return result;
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

Task<Status> FileWriter::allocate_range(std::uint64_t offset, std::uint64_t length, AllocationMode mode) {
  SHOAL_CO_TRY(check_file_range(offset, length));
  if (!mode.keeps_size || !mode.zeroes_range) SHOAL_CO_TRY(co_await check_free_space(length));
  // The size rises first, so that no later append lands in the range.
  if (!mode.keeps_size) SHOAL_CO_TRY(co_await extend_file(offset + length));
  if (mode.zeroes_range) SHOAL_CO_TRY(co_await punch_hole(offset, length));
  co_return {};
}

// Assumes that all of the file's data lies in the range, so that it refuses only what cannot fit.
Task<Status> FileWriter::check_free_space(std::uint64_t length) {
  SHOAL_CO_ASSIGN(const pb::VolumeUsage usage,
                  co_await session_.router.fetch_layout(session_.router.get_request_timeout()));
  // A server that has not reached the configuration store since it started knows no usage.
  if (usage.total_bytes() == 0 || length <= usage.available_bytes()) co_return {};
  SHOAL_CO_ASSIGN(const pb::Attributes attributes, co_await fetch_attributes(session_, inode_id_));
  const std::uint64_t stored_size =
      attributes.size() - session_.import_attributes(attributes).unreserved_size;
  if (length <= usage.available_bytes() + stored_size) co_return {};
  co_return make_error(ErrorCode::kNoSpace, "length {} exceeds the volume's {} available bytes", length,
                       usage.available_bytes());
}

Task<Status> FileWriter::extend_file(std::uint64_t min_size) {
  pb::SetRequest request = make_request();
  request.mutable_write_inode()->set_inode_id(inode_id_);
  request.mutable_write_inode()->set_end(min_size);
  co_return to_status(co_await call_inode(std::move(request)));
}

Task<Status> FileWriter::punch_hole(std::uint64_t offset, std::uint64_t length) {
  for (const std::uint64_t end = offset + length; offset < end;) {
    const ChunkIndex end_index = get_chunk_index(offset) + kMaxHoleStepChunkCount;
    SHOAL_CO_ASSIGN(const pb::Outcome outcome,
                    co_await modify({.offset = offset, .end = std::min(end, get_chunk_start(end_index))}));
    const IntervalSet reserved(outcome.attributes().stripes().reserved_bounds());
    const Interval* next = reserved.find_next(end_index);
    offset = next == nullptr ? end : get_chunk_start(std::max(next->begin, end_index));
  }
  co_return {};
}

Task<Result<pb::Outcome>> FileWriter::modify(Modification modification) {
  if (modification.end <= kChunkSize) co_return co_await modify_inode(modification, nullptr);
  co_return co_await (lease_id_ != 0 ? write_under_lease(modification) : modify_without_lease(modification));
}

// No other client can see the file, so an attempt may be repeated.
Task<Result<pb::Outcome>> FileWriter::write_under_lease(const Modification& modification) {
  while (true) {
    SHOAL_CO_ASSIGN(const pb::StripeState stripes,
                    co_await reserve_under_lease(get_later_chunks(modification.offset, modification.end)));
    Result<pb::Outcome> outcome = co_await write_exclusively(modification, stripes);
    if (outcome.code() != ErrorCode::kStaleDataEpoch) co_return outcome;
    if (stripes_ && stripes_->data_epoch() == stripes.data_epoch()) stripes_.reset();
  }
}

Task<Result<pb::StripeState>> FileWriter::reserve_under_lease(Interval chunk_indexes) {
  const IntervalSet reserved = stripes_ ? IntervalSet(stripes_->reserved_bounds()) : IntervalSet();
  if (reserved.contains(chunk_indexes)) co_return *stripes_;
  if (chunk_indexes.begin > 1 && reserved.contains(chunk_indexes.begin - 1)) {
    chunk_indexes.end = std::min(chunk_indexes.end + std::min(chunk_indexes.end, kMaxReservedAheadCount),
                                 get_chunk_index(kMaxFileSize));
  }
  SHOAL_CO_ASSIGN(const pb::Outcome outcome,
                  co_await reserve_chunks(chunk_indexes, pb::ReserveChunks::PURPOSE_LEASED_WRITES));
  stripes_ = outcome.attributes().stripes();
  co_return *stripes_;
}

Task<Result<pb::Outcome>> FileWriter::write_exclusively(const Modification& modification,
                                                        const pb::StripeState& stripes) {
  const std::vector<ChunkRange> ranges = list_later_ranges(modification.offset, modification.end, stripes);
  for (const Status& status : co_await modify_later_chunks(modification, stripes, ranges))
    SHOAL_CO_TRY(status);
  const bool can_share_request = modification.offset >= kChunkSize && !modification.finishes_append;
  co_return co_await (can_share_request ? publish_write(modification, stripes)
                                        : modify_inode(modification, &stripes));
}

// Other clients see the bytes below the file size as soon as they reach their chunk. So after a fence, only
// the ranges that were refused or discarded are written again.
Task<Result<pb::Outcome>> FileWriter::modify_without_lease(Modification modification) {
  const Interval indexes = get_later_chunks(modification.offset, modification.end);
  const bool is_hole = modification.content.empty();
  const Purpose purpose = is_hole ? pb::ReserveChunks::PURPOSE_HOLE : pb::ReserveChunks::PURPOSE_WRITE;
  modification.closes_write = true;
  SHOAL_CO_ASSIGN(pb::Outcome reservation, co_await reserve_chunks(indexes, purpose));
  std::vector<ChunkRange> ranges =
      list_later_ranges(modification.offset, modification.end, reservation.attributes().stripes());
  while (true) {
    const pb::StripeState stripes = reservation.attributes().stripes();
    const std::vector<Status> statuses = co_await modify_later_chunks(modification, stripes, ranges);
    const Status status = combine_statuses(statuses);
    Result<pb::Outcome> outcome = status ? co_await modify_inode(modification, &stripes) : status.error();
    if (outcome || outcome.code() == ErrorCode::kTimeout) co_return outcome;
    if (outcome.code() != ErrorCode::kStaleDataEpoch) {
      // If this fails too, the inode's leader fences the write after a timeout.
      static_cast<void>(
          co_await reserve_chunks({}, pb::ReserveChunks::PURPOSE_ABANDON, stripes.data_epoch()));
      co_return outcome;
    }
    SHOAL_CO_ASSIGN(reservation, co_await reserve_chunks(indexes, purpose, stripes.data_epoch()));
    ranges = list_unapplied_ranges(ranges, statuses, is_hole ? kMaxFileSize : reservation.offset());
    // The applied ranges precede the fence, so they must not undo a truncation by raising the size.
    modification.end =
        ranges.empty() ? kChunkSize : ranges.back().get_file_offset() + ranges.back().get_length();
  }
}

Task<Result<pb::Outcome>> FileWriter::reserve_chunks(Interval chunk_indexes, Purpose purpose,
                                                     std::optional<std::uint64_t> previous_epoch) {
  pb::SetRequest request = make_request();
  pb::ReserveChunks& reservation = *request.mutable_reserve_chunks();
  reservation.set_inode_id(inode_id_);
  reservation.set_begin_index(chunk_indexes.begin);
  reservation.set_end_index(chunk_indexes.end);
  reservation.set_purpose(purpose);
  if (previous_epoch) reservation.set_previous_epoch(*previous_epoch);
  co_return co_await call_inode(std::move(request));
}

Task<Result<pb::Outcome>> FileWriter::call_inode(pb::SetRequest request, std::vector<Bytes> payloads) {
  SetReply reply =
      co_await session_.call_mutation(get_slot(inode_id_), std::move(request), std::move(payloads));
  SHOAL_CO_TRY(reply.get_status());
  co_return std::move(*reply.response.mutable_outcome());
}

Task<std::vector<Status>> FileWriter::modify_later_chunks(const Modification& modification,
                                                          const pb::StripeState& stripes,
                                                          std::span<const ChunkRange> ranges) {
  std::vector<Task<Status>> writes;
  for (const ChunkRange& range : ranges) writes.push_back(modify_later_chunk(modification, stripes, range));
  co_return co_await await_all(session_.get_loop(), std::move(writes), kMaxConcurrentChunkCount);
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
                                            ChunkRange range) {
  pb::SetRequest request;
  pb::WriteChunk& write = *request.mutable_write_chunk();
  write.set_inode_id(inode_id_);
  write.set_chunk_index(range.index);
  write.set_offset(range.bytes.begin);
  if (modification.content.empty()) write.set_hole_length(range.get_length());
  write.mutable_stripes()->set_data_epoch(stripes.data_epoch());
  *write.mutable_stripes()->mutable_truncations() = stripes.truncations();
  const SetReply reply =
      co_await session_.call_chunk_write(get_chunk_slot(inode_id_, range.index), std::move(request),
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
  write.set_closes_write(modification.closes_write);
  if (stripes != nullptr) write.set_data_epoch(stripes->data_epoch());
  if (!modification.content.empty() && modification.end > modification.offset)
    write.set_end(modification.end);
  std::vector<Bytes> payloads;
  if (modification.offset < kChunkSize) {
    const ChunkRange range = get_chunk_range(0, modification.offset, modification.end);
    payloads = slice_payload(modification.content, modification.offset, range);
    if (payloads.empty()) write.set_hole_length(range.get_length());
  }
  co_return co_await call_inode(std::move(request), std::move(payloads));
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
    Result<pb::Outcome> outcome = co_await write_exclusively(modification, stripes);
    if (outcome) outcome->set_offset(offset);
    if (outcome.code() != ErrorCode::kStaleDataEpoch) co_return outcome;
    // This attempt may still be pending; the next one cancels it at once.
    pending_epoch = stripes.data_epoch();
    cancel_time = loop.now();
    grace_period = std::min(grace_period * 2, kMaxAppendGracePeriod);
  }
}

}  // namespace shoal
