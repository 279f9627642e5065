#include "storage/log/log_directory.h"

#include <algorithm>
#include <iterator>

namespace shoal::storage {
namespace {

constexpr std::uint64_t kMaxRunBytes = 256 * kKiB;

void add_term_start(pb::RecoveryPoint& point, LogIndex index, Term term) {
  pb::TermStart& start = *point.add_terms();
  start.set_index(index);
  start.set_term(term);
}

}  // namespace

pb::RecoveryPoint make_empty_recovery_point(SegmentId segment_id, LogIndex index, Term term) {
  pb::RecoveryPoint point;
  point.set_segment_id(segment_id);
  point.set_next_index(index + 1);
  add_term_start(point, index, term);
  return point;
}

LogDirectory::LogDirectory(const pb::RecoveryPoint& point)
    : applied_index_(point.next_index() - 1),
      replay_start_{{point.segment_id(), point.offset()}, point.next_index()},
      end_(replay_start_) {
  for (const pb::LogRun& run : point.runs()) {
    runs_.push_back({run.first_index(), run.end_index(), {run.segment_id(), run.offset()}, run.size()});
  }
  for (const pb::TermStart& start : point.terms()) term_starts_[start.index()] = start.term();
}

SegmentId LogDirectory::get_first_segment_id() const {
  const SegmentId replay_segment_id = replay_start_.position.segment_id;
  return runs_.empty() ? replay_segment_id : std::min(replay_segment_id, runs_.front().position.segment_id);
}

std::optional<Term> LogDirectory::get_term(LogIndex index) const {
  if (index > get_last_index() || index + 1 < get_first_index()) return std::nullopt;
  return std::prev(term_starts_.upper_bound(index))->second;
}

const LogRun& LogDirectory::find_run(LogIndex index) const {
  return *std::ranges::upper_bound(runs_, index, {}, &LogRun::end_index);
}

pb::RecoveryPoint LogDirectory::get_recovery_point() const {
  pb::RecoveryPoint point;
  point.set_segment_id(replay_start_.position.segment_id);
  point.set_offset(replay_start_.position.offset);
  point.set_next_index(replay_start_.next_index);
  for (const LogRun& run : runs_) {
    if (run.first_index >= point.next_index()) break;
    pb::LogRun& record = *point.add_runs();
    record.set_first_index(run.first_index);
    record.set_end_index(std::min(run.end_index, point.next_index()));
    record.set_segment_id(run.position.segment_id);
    record.set_offset(run.position.offset);
    record.set_size(run.size);
  }
  for (const auto& [index, term] : term_starts_) {
    if (index < point.next_index()) add_term_start(point, index, term);
  }
  return point;
}

void LogDirectory::add_frame(Frame frame) {
  const FrameHeader& header = frame.header;
  truncate_suffix(header.first_index);
  end_ = {header.get_end(), header.first_index + header.entry_count};
  if (header.entry_count > 0 && header.first_index == get_last_index() + 1) {
    add_to_run(header);
    auto location = std::make_move_iterator(frame.locations.begin());
    for (const LogEntryPointer& entry : frame.entries) {
      if (term_starts_.rbegin()->second != entry->term) term_starts_[entry->index] = entry->term;
      const auto first_location = std::exchange(location, location + std::ssize(entry->payloads));
      unapplied_entries_.push_back({{first_location, location}, {header.position, header.first_index}});
    }
    unapplied_entries_.back().replay_start = end_;
  }
  skip_applied_frames();
}

void LogDirectory::add_to_run(const FrameHeader& header) {
  const auto can_extend = [&header](const LogRun& run) {
    return header.position == SegmentPosition{run.position.segment_id, run.position.offset + run.size} &&
           run.size + header.frame_size <= kMaxRunBytes;
  };
  if (!is_last_run_open_ || runs_.empty() || !can_extend(runs_.back())) {
    runs_.push_back({header.first_index, header.first_index, header.position, 0});
  }
  runs_.back().end_index += header.entry_count;
  runs_.back().size += header.frame_size;
  is_last_run_open_ = true;
}

void LogDirectory::truncate_suffix(LogIndex first_removed_index) {
  SHOAL_CHECK(first_removed_index > applied_index_, "first_removed_index={} applied_index={}",
              first_removed_index, applied_index_);
  if (first_removed_index > get_last_index()) return;
  unapplied_entries_.resize(first_removed_index - 1 - applied_index_);
  term_starts_.erase(term_starts_.lower_bound(first_removed_index), term_starts_.end());
  while (!runs_.empty() && runs_.back().first_index >= first_removed_index) runs_.pop_back();
  if (!runs_.empty()) runs_.back().end_index = first_removed_index;
  is_last_run_open_ = false;
}

std::vector<BlobLocation> LogDirectory::pop_unapplied_entry() {
  SHOAL_CHECK(!unapplied_entries_.empty(), "entry is not durable: index={}", applied_index_ + 1);
  UnappliedEntry entry = std::move(unapplied_entries_.front());
  unapplied_entries_.pop_front();
  ++applied_index_;
  replay_start_ = entry.replay_start;
  skip_applied_frames();
  return std::move(entry.locations);
}

void LogDirectory::skip_applied_frames() {
  if (end_.next_index == applied_index_ + 1) replay_start_ = end_;
}

void LogDirectory::drop_prefix(LogIndex retention_index, std::uint64_t max_bytes) {
  std::uint64_t byte_count = 0;
  for (const LogRun& run : runs_) byte_count += run.size;
  while (!runs_.empty() && runs_.front().position.segment_id < replay_start_.position.segment_id &&
         (runs_.front().end_index <= retention_index || byte_count > max_bytes)) {
    byte_count -= runs_.front().size;
    runs_.pop_front();
  }
  term_starts_.erase(term_starts_.begin(), std::prev(term_starts_.upper_bound(get_first_index() - 1)));
}

}  // namespace shoal::storage
