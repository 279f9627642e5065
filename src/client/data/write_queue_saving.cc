// The task of a WriteQueue that saves its writes and closes its tail.
#include <absl/cleanup/cleanup.h>

#include "base/common/safety_rule.h"
#include "client/data/chunk_reader.h"
#include "client/data/write_queue.h"
#include "client/data/write_stream.h"

namespace shoal {
namespace {

// An incomplete chunk waits this long for further writes.
constexpr Duration kMergeDelay = 10ms;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

Task<> WriteQueue::run_tail(std::shared_ptr<WriteQueue> self) {
  Session& session = self->session_;
  Tail& tail = *self->tail_;
  session.write_budget.count_tail(1);
  while (true) {
    const Duration idle_delay = tail.idle_time - session.get_loop().now();
    if (self->has_writes()) {
      co_await self->save_writes();
      if (!self->has_writes()) self->unleased_access_.reset();
    } else if (tail.direct_write_count != 0 ||
               (!tail.is_close_requested && self->waiting_write_count_ != 0)) {
      co_await self->work_added_.wait();
    } else if (tail.state != Tail::State::kOpen && tail.state != Tail::State::kUnknown) {
      break;
    } else if (!tail.is_close_requested && idle_delay > 0s) {
      co_await self->work_added_.wait_for(idle_delay);
    } else {
      tail.is_close_requested = true;
      co_await self->close_tail();
    }
  }
  session.watches.end_write_lease(self->inode_id_, /*needs_release=*/tail.state == Tail::State::kLost);
  session.write_budget.count_tail(-1);
  self->tail_.reset();
  self->writes_finished_.notify_all();
}

Task<> WriteQueue::close_tail() {
  pb::SetRequest request;
  request.mutable_write_inode()->set_inode_id(inode_id_);
  *request.mutable_tail_change() = make_tail_change(pb::TailChange::CLOSE);
  const SetReply reply = co_await session_.call_mutation(get_slot(inode_id_), std::move(request));
  const Status status = reply.get_status();
  if (status.code() == ErrorCode::kTimeout) {
    co_await sleep_for(session_.get_loop(), kRetryDelay);
  } else if (status || status.code() == ErrorCode::kNotFound || tail_->state == Tail::State::kUnknown) {
    tail_->state = Tail::State::kClosed;
  } else {
    discard_writes(status.error());
  }
}

Task<> WriteQueue::save_writes() {
  if (buffer_.get_segments().empty()) co_await work_added_.wait_for(kMergeDelay);
  if (buffer_.get_segments().empty()) buffer_.seal_segment();
  PageLease::Access access;
  FileWriter writer(session_, inode_id_, *page_lease_, access);
  const bool is_batch = buffer_.get_begin().offset < kChunkSize;
  const bool is_last = is_batch && tail_->is_close_requested;
  tail_->has_sent_close |= is_last;
  writer.set_tail_change(make_tail_change(is_last ? pb::TailChange::SAVE_AND_CLOSE : pb::TailChange::SAVE));
  Task<Status> saving = is_batch ? save_batch(writer) : save_stream(writer);
  const Status status = co_await saving;
  if (!status) {
    co_await resolve_failure(status);
  } else if (is_last) {
    tail_->state = Tail::State::kClosed;
  }
}

Task<Status> WriteQueue::save_batch(FileWriter& writer) {
  buffer_.seal_segment();
  const WriteBoundary end = buffer_.get_end();
  batched_count_ = end.write_count;
  std::vector<Bytes> pieces;
  for (const WriteBuffer::Segment& segment : buffer_.get_segments()) pieces.push_back(segment.content);
  const std::shared_ptr<TimeChanges> time_changes = std::exchange(time_changes_, {}).lock();
  const pb::SetAttributes* changes = time_changes ? &time_changes->changes : nullptr;
  SHOAL_CO_ASSIGN(const pb::Outcome outcome,
                  co_await writer.append_batch(std::move(pieces), buffer_.get_begin().offset,
                                               end.modification_time, changes));
  if (time_changes && (!changes->has_checked_uid() || changes->checked_uid() == outcome.attributes().uid()))
    time_changes->result = outcome.attributes();
  finish_writes(end);
  co_return {};
}

Task<Status> WriteQueue::save_stream(FileWriter& writer) {
  WriteStream stream(session_.get_loop(), writer, buffer_, std::bind_front(&WriteQueue::finish_writes, this));
  stream_ = &stream;
  const absl::Cleanup end_stream = [this] { stream_ = nullptr; };
  co_return co_await stream.save_segments();
}

Task<> WriteQueue::resolve_failure(Status status) {
  // Another size or a missing tail can result from an earlier attempt whose reply was lost.
  if (status.code() == ErrorCode::kBusy || status.code() == ErrorCode::kExists ||
      status.code() == ErrorCode::kNoAttribute) {
    pb::Attributes attributes;
    const Status read = to_status(co_await read_first_chunk(session_, inode_id_, {}, attributes));
    if (!read) {
      status = read;
    } else if (is_own_tail(attributes)) {
      for (const WriteBuffer::Segment& segment : buffer_.get_segments()) {
        if (segment.boundary.offset == attributes.open_tail().end() &&
            segment.boundary.offset > buffer_.get_begin().offset &&
            is_enforced(SafetyRule::kResumeFromTailEnd))
          co_return finish_writes(segment.boundary);
      }
      status = Error{ErrorCode::kIo, "another client has changed the size meanwhile"};
    } else if (attributes.emptied_at() > tail_->base_version ||
               (tail_->has_sent_close && attributes.size() == tail_->size)) {
      status = ErrorCode::kNotFound;
    } else {
      status = Error{ErrorCode::kIo, "another client has truncated or accepted the file meanwhile"};
    }
  }
  if (status.code() == ErrorCode::kTimeout) {
    co_await sleep_for(session_.get_loop(), kRetryDelay);
  } else if (status.code() == ErrorCode::kNotFound) {
    // The writes are saved, or they precede the removal of the file or of its content.
    tail_->state = Tail::State::kClosed;
    finish_writes(buffer_.get_end());
  } else {
    discard_writes(status.error());
  }
}

void WriteQueue::finish_writes(WriteBoundary boundary) {
  session_.write_budget.record_save_duration(session_.get_loop().now() -
                                             buffer_.get_segments().front().seal_time);
  session_.write_budget.release_bytes(boundary.charged_bytes - buffer_.get_begin().charged_bytes);
  buffer_.remove_writes(boundary);
  writes_finished_.notify_all();
}

void WriteQueue::discard_writes(const Error& cause) {
  const bool keeps_tail = !has_writes() || is_enforced(SafetyRule::kKeepTailAfterDiscard);
  if (keeps_tail) tail_->state = Tail::State::kLost;
  tail_->is_close_requested = true;
  session_.incomplete_files.record_lost_tail(inode_id_, tail_->sequence);
  time_changes_.reset();
  ++loss_count_;
  last_loss_ = make_error(is_space_error(cause.code) ? cause.code : ErrorCode::kIo,
                          "buffered writes to inode {} were not saved: {}", inode_id_, cause.to_string());
  session_.writeback_errors.record_error(inode_id_, last_loss_);
  if (has_writes()) finish_writes(buffer_.get_end());
  if (loss_handler_) loss_handler_(last_loss_);
}

}  // namespace shoal
