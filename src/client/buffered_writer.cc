#include "client/buffered_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/chunk_range.h"
#include "layout/protocol_limits.h"

namespace shoal {
namespace {

// Bounds the memory of one file, and with it the time that a recall takes.
constexpr std::size_t kMaxPendingRunCount = 24;
// Buffered writes are saved, and the lease is renewed or released, this often.
constexpr Duration kMaintenancePeriod = 1s;

}  // namespace

BufferedWriter::BufferedWriter(Session& session, InodeId inode_id)
    : session_(session),
      inode_id_(inode_id),
      file_(session, inode_id),
      changed_(session.get_loop()),
      release_requested_(session.get_loop()) {}

BufferedWriter::~BufferedWriter() { session_.writers.erase(inode_id_); }

bool BufferedWriter::may_buffer() const {
  return lease_id_ != 0 && !is_releasing_ && session_.get_loop().now() < lease_expiry_time_;
}

Task<Result<std::uint64_t>> BufferedWriter::write(std::optional<std::uint64_t> offset, Bytes content,
                                                  std::optional<std::uint64_t> expected_size) {
  SHOAL_CO_TRY(check_file_range(offset.value_or(file_size_), content.size()));
  if (content.empty()) co_return offset.value_or(file_size_);
  const std::uint64_t initial_error_count = error_count_;
  while (is_acquiring_ || lease_id_ != 0) {
    if (may_buffer() && pending_runs_.size() < kMaxPendingRunCount) {
      const std::uint64_t start = offset.value_or(file_size_);
      if (expected_size && *expected_size != file_size_) co_return ErrorCode::kBusy;
      buffer(start, std::move(content), !offset);
      co_return start;
    }
    if (lease_id_ != 0 && !may_buffer()) request_release();
    co_await changed_.wait();
    // Otherwise an append would take the position of the lost ones.
    if (error_count_ != initial_error_count) co_return last_error_;
  }
  co_return co_await write_through(offset, std::move(content), expected_size);
}

Task<Result<std::uint64_t>> BufferedWriter::write_through(std::optional<std::uint64_t> offset, Bytes content,
                                                          std::optional<std::uint64_t> expected_size) {
  const bool requests_lease = std::exchange(has_written_, true) && direct_write_count_ == 0;
  const MonotonicTime send_time = session_.get_loop().now();
  const pb::LeaseInterest interest = requests_lease ? pb::LEASE_INTEREST_WRITE : pb::LEASE_INTEREST_NONE;
  is_acquiring_ = requests_lease;
  ++direct_write_count_;
  const absl::Cleanup finish = [&] {
    --direct_write_count_;
    if (requests_lease) is_acquiring_ = false;
    changed_.notify_all();
  };
  SHOAL_CO_ASSIGN(const pb::Outcome outcome,
                  co_await (offset ? file_.write(*offset, std::move(content), interest)
                                   : file_.append(std::move(content), interest, expected_size)));
  if (outcome.write_lease_id() != 0) {
    lease_id_ = outcome.write_lease_id();
    file_.set_lease_id(lease_id_);
    lease_expiry_time_ = send_time + kWriteLeaseTerm;
    last_write_time_ = session_.get_loop().now();
    is_releasing_ = recalled_lease_id_ == lease_id_ || outcome.is_write_lease_recalled();
    file_size_ = outcome.attributes().size();
    session_.start_cleanup(hold_lease(shared_from_this()));
  }
  co_return offset.value_or(outcome.offset());
}

void BufferedWriter::buffer(std::uint64_t offset, Bytes content, bool is_append) {
  last_write_time_ = session_.get_loop().now();
  file_size_ = std::max(file_size_, offset + content.size());
  // One run publishes its size and its first chunk last, so a failure cannot leave just the head of a write.
  const bool is_indivisible =
      offset % kChunkSize + content.size() > kChunkSize && (is_append || offset < kChunkSize);
  if (is_indivisible || offset != open_run_offset_ + open_run_.size()) submit_open_run();
  if (is_indivisible) return submit(offset, std::move(content));
  while (!content.empty()) {
    const std::uint64_t chunk_space = kChunkSize - offset % kChunkSize;
    const Bytes piece = content.slice(0, chunk_space);
    const bool ends_chunk = piece.size() == chunk_space;
    if (open_run_.empty() && ends_chunk) {
      submit(offset, piece);
    } else {
      if (open_run_.empty()) open_run_offset_ = offset;
      open_run_ += piece.view();
      if (ends_chunk) submit_open_run();
    }
    offset += piece.size();
    content = content.slice(piece.size());
  }
}

void BufferedWriter::submit_open_run() {
  if (!open_run_.empty()) submit(open_run_offset_, Bytes(std::exchange(open_run_, {})));
}

void BufferedWriter::submit(std::uint64_t offset, Bytes content) {
  pending_runs_.push_back({++last_run_id_, offset, offset + content.size()});
  tasks_.spawn(save_run(std::prev(pending_runs_.end()), std::move(content)));
}

Task<> BufferedWriter::save_run(std::list<PendingRun>::iterator run, Bytes content) {
  const auto must_precede = [&](const PendingRun& other) {
    const bool overlaps = other.offset < run->end && run->offset < other.end;
    return overlaps || run->id - other.id >= kMaxPendingRunCount;
  };
  while (std::any_of(pending_runs_.begin(), run, must_precede)) co_await changed_.wait();
  if (const Result<pb::Outcome> outcome = co_await file_.write(run->offset, std::move(content)); !outcome) {
    ++error_count_;
    has_failed_run_ = true;
    last_error_ = outcome.error();
    request_release();
  }
  pending_runs_.erase(run);
  changed_.notify_all();
}

Task<> BufferedWriter::flush() {
  submit_open_run();
  const std::uint64_t last_id = last_run_id_;
  while (!pending_runs_.empty() && pending_runs_.front().id <= last_id) co_await changed_.wait();
}

Task<Status> BufferedWriter::allocate_range(std::uint64_t offset, std::uint64_t length, AllocationMode mode) {
  while (is_acquiring_ || lease_id_ != 0) {
    if (lease_id_ != 0) request_release();
    co_await changed_.wait();
  }
  ++direct_write_count_;
  const absl::Cleanup finish = [this] { --direct_write_count_; };
  co_return co_await file_.allocate_range(offset, length, mode);
}

void BufferedWriter::handle_recall(std::uint64_t lease_id) {
  recalled_lease_id_ = std::max(recalled_lease_id_, lease_id);
  if (lease_id == lease_id_) request_release();
}

void BufferedWriter::remove_handle() {
  if (--handle_count_ == 0 && lease_id_ != 0) request_release();
}

void BufferedWriter::request_release() {
  is_releasing_ = true;
  release_requested_.notify_all();
}

Task<> BufferedWriter::hold_lease(std::shared_ptr<BufferedWriter> writer) {
  // Renewals continue while the last writes are saved, however long that takes.
  TaskScope renewals;
  renewals.spawn(writer->renew_lease());
  while (!writer->is_releasing_) co_await writer->release_requested_.wait();
  co_await writer->flush();
  co_await writer->release_lease();
}

Task<> BufferedWriter::renew_lease() {
  EventLoop& loop = session_.get_loop();
  while (true) {
    co_await sleep_for(loop, kMaintenancePeriod);
    submit_open_run();
    const MonotonicTime send_time = loop.now();
    if (send_time - last_write_time_ >= 2 * kMaintenancePeriod) request_release();
    pb::SetRequest request;
    request.mutable_renew_write_lease()->set_inode_id(inode_id_);
    request.mutable_renew_write_lease()->set_lease_id(lease_id_);
    if ((co_await session_.router.call_slot(get_slot(inode_id_), std::move(request))).get_status()) {
      lease_expiry_time_ = send_time + kWriteLeaseTerm;
    } else {
      request_release();
    }
  }
}

Task<> BufferedWriter::release_lease() {
  pb::SetRequest request;
  request.mutable_release_write_lease()->set_inode_id(inode_id_);
  request.mutable_release_write_lease()->set_lease_id(lease_id_);
  request.mutable_release_write_lease()->set_fences_chunks(std::exchange(has_failed_run_, false));
  static_cast<void>(co_await session_.router.call_slot(get_slot(inode_id_), std::move(request)));
  lease_id_ = 0;
  file_.set_lease_id(0);
  changed_.notify_all();
}

}  // namespace shoal
