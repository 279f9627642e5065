#include "client/data/write_stream.h"

#include <array>

namespace shoal {

Task<Status> WriteStream::save_segments() {
  for (;; ++attempt_index_) {
    sent_end_ = buffer_.get_begin().offset;
    SHOAL_CO_ASSIGN(stripes_,
                    co_await writer_.start_stream(sent_end_, buffer_.get_end().offset, attempt_index_));
    status_ = {};
    record_status(co_await save_in_epoch());
    stripes_.reset();
    while (!unacknowledged_offsets_.empty()) co_await replies_.wait();
    if (status_.code() == ErrorCode::kNoSpace)
      co_await writer_.cancel_append(buffer_.get_begin().offset, sent_end_);
    if (status_.code() != ErrorCode::kStaleDataEpoch) co_return status_;
  }
}

void WriteStream::record_status(const Status& status) {
  status_ = combine_statuses(std::array{status_, status});
}

Task<Status> WriteStream::save_in_epoch() {
  FileWriter::AppendProgress progress{.attempt_index = attempt_index_, .time = loop_.now()};
  TaskScope renewals;
  renewals.spawn(writer_.renew_periodically(stripes_->data_epoch(), progress));
  while (true) {
    send_segments();
    SHOAL_CO_TRY(status_);
    if (progress.is_cancelled) co_return ErrorCode::kStaleDataEpoch;
    const WriteBoundary boundary = find_acknowledged_boundary();
    if (boundary.offset == buffer_.get_begin().offset) {
      // With nothing in flight, the first write ends in the unsealed content.
      if (unacknowledged_offsets_.empty()) buffer_.seal_segment();
      send_segments();
      if (unacknowledged_offsets_.empty()) co_return ErrorCode::kStaleDataEpoch;
      co_await replies_.wait();
      continue;
    }
    const pb::StripeState stripes = *stripes_;
    const bool is_last = boundary.offset == buffer_.get_segments().back().get_end();
    if (is_last) stripes_.reset();
    SHOAL_CO_ASSIGN(pb::Outcome outcome,
                    co_await writer_.publish_stream(stripes, buffer_.get_begin().offset, boundary.offset,
                                                    boundary.modification_time, is_last));
    handler_(boundary);
    if (is_last) co_return {};
    stripes_ = std::move(*outcome.mutable_attributes()->mutable_stripes());
    progress.time = loop_.now();
    attempt_index_ = 0;
  }
}

void WriteStream::send_segments() {
  if (!stripes_) return;
  for (const WriteBuffer::Segment& segment : buffer_.get_segments()) {
    if (segment.offset < sent_end_) continue;
    if (!status_ || !IntervalSet(stripes_->reserved_bounds()).contains(get_chunk_index(segment.offset)))
      return;
    sent_end_ = segment.get_end();
    requests_.spawn(send_segment(segment.offset, segment.content));
  }
}

Task<> WriteStream::send_segment(std::uint64_t offset, Bytes content) {
  unacknowledged_offsets_.insert(offset);
  record_status(co_await writer_.write_stream_chunk(*stripes_, offset, std::move(content)));
  unacknowledged_offsets_.erase(offset);
  replies_.notify_all();
}

WriteBoundary WriteStream::find_acknowledged_boundary() const {
  const std::uint64_t end = unacknowledged_offsets_.empty() ? sent_end_ : *unacknowledged_offsets_.begin();
  WriteBoundary boundary = buffer_.get_begin();
  for (const WriteBuffer::Segment& segment : buffer_.get_segments()) {
    if (segment.get_end() > end) break;
    if (segment.boundary.write_count > boundary.write_count) boundary = segment.boundary;
  }
  return boundary;
}

}  // namespace shoal
