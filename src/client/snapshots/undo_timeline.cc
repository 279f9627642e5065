#include "client/snapshots/undo_timeline.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "client/snapshots/snapshot_catalogs.h"

namespace shoal {
namespace {

// After a downtime, the clocks of the other sets reach the home within this uptime.
constexpr Duration kClockPropagationTime = 15s;

std::string format_time(Duration time) { return format_file_time(time.count()); }

// The times are those of the home's clocks.
struct Span {
  Duration start_time{};
  Duration end_time{};
  Duration start_uptime{};
  Duration clock_offset{};
  // The rest describes the gap to the next span.
  Duration gap_length{};  // Negative for a setback.
  Duration gap_start{};   // The gap can contain the times after this one, and before its end.
  bool is_recorded_jump = false;
  bool is_clock_fault = false;
  bool is_jump_of_other_set = false;  // The timestamps have skipped ahead, but the home's clocks have not.

  [[nodiscard]] Duration get_gap_end() const { return end_time + gap_length; }
};

std::vector<Span> list_spans(const pb::SnapshotCatalog& catalog) {
  std::vector<Span> spans;
  for (int index = 0; index < catalog.marks_size(); ++index) {
    const pb::ClockMark& mark = catalog.marks(index);
    const std::int64_t end_uptime =
        index + 1 < catalog.marks_size() ? catalog.marks(index + 1).uptime() : catalog.uptime();
    const Duration start_time(mark.timestamp() - mark.clock_offset());
    spans.push_back({.start_time = start_time,
                     .end_time = start_time + Duration(end_uptime - mark.uptime()),
                     .start_uptime = Duration(mark.uptime()),
                     .clock_offset = Duration(mark.clock_offset())});
  }
  bool has_earlier_fault = false;
  for (std::size_t index = 0; index + 1 < spans.size(); ++index) {
    has_earlier_fault |= index > 0 && spans[index - 1].is_clock_fault;
    Span& span = spans[index];
    span.gap_start = span.end_time;
    span.gap_length = spans[index + 1].start_time - span.end_time;
    // Only the mark before a recorded jump has no drift from its predecessor.
    span.is_recorded_jump =
        index > 0 && spans[index - 1].gap_length == 0s && spans[index - 1].clock_offset == span.clock_offset;
    const Duration offset_increase = spans[index + 1].clock_offset - span.clock_offset;
    if (span.is_recorded_jump) {
      span.is_jump_of_other_set =
          span.gap_length + offset_increase > kClockStepTolerance && offset_increase > kClockStepTolerance;
      span.is_clock_fault = std::chrono::abs(span.gap_length) > kClockStepTolerance;
      continue;
    }
    // The offset rises with a setback, and when the clocks of another set jump ahead.
    const auto has_raised_offset = [&](std::size_t next) {
      return spans[next].clock_offset - spans[next - 1].clock_offset > kClockStepTolerance;
    };
    span.is_clock_fault = span.gap_length < -kClockStepTolerance || has_raised_offset(index + 1);
    // Clocks that were ahead may have been corrected in a downtime, which has then repeated their last times.
    if (has_earlier_fault && span.is_clock_fault && span.gap_length + offset_increase > kClockStepTolerance)
      span.gap_start -= offset_increase;
    if (span.gap_length <= kClockStepTolerance) continue;
    const Duration max_uptime = spans[index + 1].start_uptime + kClockPropagationTime;
    for (std::size_t next = index + 2; next < spans.size() && spans[next].start_uptime <= max_uptime; ++next)
      span.is_clock_fault |= has_raised_offset(next);
  }
  return spans;
}

class UndoTimeline {
 public:
  explicit UndoTimeline(const pb::SnapshotCatalog& catalog)
      : spans_(list_spans(catalog)),
        min_timestamp_(get_epoch_end(catalog.horizon())),
        window_start_(get_undo_window_start(catalog)) {
    for (std::size_t index = 0; index < spans_.size(); ++index) {
      if (spans_[index].is_clock_fault) fault_indexes_.push_back(index);
      has_jump_of_other_set_ |= spans_[index].is_jump_of_other_set;
    }
  }

  Result<SnapshotEpoch> find_epoch(Duration time, Duration current_time) const {
    if (time > spans_.back().end_time + kClockStepTolerance) {
      return make_error(ErrorCode::kWouldBlock, "the project's home has recorded its clocks only until {}",
                        format_time(spans_.back().end_time));
    }
    const Lookup lookup = look_up_time(time);
    if (is_readable(lookup)) return get_snapshot_epoch(lookup.timestamp->count()) - 1;
    if (lookup.gap == nullptr) {
      return make_error(ErrorCode::kOutOfRange, "{} is before the undo window, which starts at {}",
                        format_time(time), format_time(window_start_));
    }
    const std::string range = fmt::format("from {} to {}", format_time(lookup.gap->gap_start),
                                          format_time(lookup.gap->get_gap_end()));
    return make_error(
        ErrorCode::kOutOfRange, "{} is ambiguous: {}. The nearest times that can be selected: {}",
        format_time(time),
        lookup.gap->is_recorded_jump
            ? "the servers' clocks skipped it in a jump " + range
            : "the project's home has no record of its clocks " + range +
                  ", and the clocks of some servers have jumped or disagreed during the undo window",
        fmt::join(list_nearest_times(time, current_time), " and "));
  }

 private:
  // Has neither member for a time before the first span.
  struct Lookup {
    std::optional<Duration> timestamp;
    const Span* gap = nullptr;  // The span after which the time is ambiguous.
  };

  [[nodiscard]] bool is_readable(const Lookup& lookup) const {
    return lookup.timestamp && *lookup.timestamp >= min_timestamp_;
  }

  [[nodiscard]] Lookup look_up_time(Duration time) const {
    if (time >= spans_.back().start_time) return {.timestamp = time + spans_.back().clock_offset};
    const Lookup lookup =
        find_last_occurrence(time, 0, spans_.size() - 1, fault_indexes_.empty() && !has_jump_of_other_set_);
    if (lookup.gap == nullptr || !lookup.gap->is_recorded_jump || !has_only_undone_setbacks()) return lookup;
    for (std::size_t index = 0; index < fault_indexes_.size(); index += 2) {
      const Span& setback = spans_[fault_indexes_[index]];
      const Span& jump = spans_[fault_indexes_[index + 1]];
      if (time <= setback.end_time) break;
      if (time >= jump.get_gap_end()) continue;
      // The greater of the two measurements of the clocks' error gives the earlier state.
      const Duration shown_time = time - std::max(-setback.gap_length, jump.gap_length);
      const Lookup shown = find_last_occurrence(shown_time, fault_indexes_[index] + 1,
                                                fault_indexes_[index + 1] + 1, !has_jump_of_other_set_);
      if (shown.gap != nullptr) return lookup;
      return {.timestamp = shown.timestamp.value_or(setback.end_time + setback.clock_offset)};
    }
    return {};
  }

  // Searches the spans in [begin_index, end_index), and their gaps.
  [[nodiscard]] Lookup find_last_occurrence(Duration time, std::size_t begin_index, std::size_t end_index,
                                            bool trusts_gaps) const {
    const Span* skipping_jump = nullptr;
    for (std::size_t index = end_index; index-- > begin_index;) {
      const Span& span = spans_[index];
      const bool is_in_gap = time > span.gap_start && time < span.get_gap_end();
      if (!is_in_gap && (time < span.start_time || time > span.end_time)) continue;
      if (!is_in_gap || (!span.is_clock_fault && (trusts_gaps || span.gap_length <= kClockStepTolerance)))
        return {.timestamp = time + span.clock_offset};
      if (!span.is_recorded_jump) return {.gap = &span};
      if (skipping_jump == nullptr) skipping_jump = &span;
    }
    return {.gap = skipping_jump};
  }

  [[nodiscard]] bool has_only_undone_setbacks() const {
    if (fault_indexes_.size() % 2 != 0) return false;
    for (std::size_t index = 0; index < fault_indexes_.size(); index += 2) {
      const Span& setback = spans_[fault_indexes_[index]];
      const Span& jump = spans_[fault_indexes_[index + 1]];
      if (setback.gap_length >= 0s || !jump.is_recorded_jump ||
          std::chrono::abs(setback.gap_length + jump.gap_length) > kClockStepTolerance)
        return false;
    }
    return true;
  }

  // Returns the readable whole seconds next to the ambiguous range that contains `time`.
  [[nodiscard]] std::vector<std::string> list_nearest_times(Duration time, Duration current_time) const {
    std::vector<Duration> bounds;
    for (const Span& span : spans_) {
      bounds.emplace_back(std::chrono::ceil<std::chrono::seconds>(span.start_time));
      bounds.emplace_back(std::chrono::floor<std::chrono::seconds>(span.end_time));
      bounds.emplace_back(std::chrono::floor<std::chrono::seconds>(span.gap_start));
    }
    std::ranges::sort(bounds);
    const auto is_selectable = [&](Duration bound) {
      return bound <= current_time && is_readable(look_up_time(bound));
    };
    const auto split = std::ranges::upper_bound(bounds, time);
    std::vector<std::string> times;
    if (const auto bound = std::find_if(std::reverse_iterator(split), bounds.rend(), is_selectable);
        bound != bounds.rend())
      times.push_back(format_time(*bound));
    if (const auto bound = std::find_if(split, bounds.end(), is_selectable); bound != bounds.end())
      times.push_back(format_time(*bound));
    if (times.empty()) times.emplace_back("none yet");
    return times;
  }

  std::vector<Span> spans_;
  std::vector<std::size_t> fault_indexes_;  // Into spans_.
  bool has_jump_of_other_set_ = false;
  Duration min_timestamp_;
  Duration window_start_;
};

}  // namespace

Result<SnapshotEpoch> find_undo_epoch(const pb::SnapshotCatalog& catalog, Duration time,
                                      Duration current_time) {
  if (time > current_time) {
    return make_error(ErrorCode::kInvalidArgument, "{} is in the future: the servers' time is {}",
                      format_time(time), format_time(current_time));
  }
  return UndoTimeline(catalog).find_epoch(time, current_time);
}

}  // namespace shoal
