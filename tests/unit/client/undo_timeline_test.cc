#include "client/snapshots/undo_timeline.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>
#include <ranges>

#include "client/snapshots/snapshot_catalogs.h"
#include "state/history/snapshot_catalog.h"
#include "state/namespace/logical_clock.h"
#include "test_set/test_set.h"

namespace shoal {
namespace {

constexpr Duration kTickPeriod = 5s;

enum class Faults { kNone, kSkew, kJumps };

// A home and another set, with the servers' own logical clocks and catalog. Each second is recorded.
class ClockModel {
 public:
  struct Sample {
    Duration true_time{};
    Duration shown_time{};
    Timestamp clock = 0;        // The greatest of both sets.
    bool is_traceable = false;  // The home is running, or is down with correct clocks from start to end.
  };

  ClockModel(unsigned seed, Faults faults, std::uint32_t command_version)
      : random_(seed), command_version_(command_version) {
    if (faults == Faults::kSkew) other_error_ = generate_duration(-3s, 3s);
    apply_at_home("request { change_snapshots { prepare: true } }");
    run_for(faults == Faults::kSkew ? 10min : 10s);
    apply_at_home(
        fmt::format("request {{ change_snapshots {{ prepared_at: {} policy {{ undo_window: {} }} }} }}",
                    UINT64_MAX, kMaxUndoWindow.count()));
    samples_.clear();
    run_for(30s);
    for (int count = 0; count < 2; ++count) {
      run_outages();
      if (faults == Faults::kSkew) home_error_ = generate_duration(-2s, 2s);
      if (faults == Faults::kJumps && generate_bool()) run_clock_fault();
    }
    run_for(30s);
  }

  [[nodiscard]] const std::vector<Sample>& get_samples() const { return samples_; }
  pb::SnapshotCatalog get_catalog() { return **find_catalog(home_.get_state(), kNoProject); }

  // True if `epoch` has the state of the true `time`, or of the last occurrence of `time` on the home's
  // clocks.
  [[nodiscard]] bool is_correct(SnapshotEpoch epoch, Duration time, Duration max_lead) const {
    // A tick detects a step.
    const Duration max_lag = max_lead + kTickPeriod;
    const auto has_state_of = [&](Duration true_time) {
      const auto later_commit =
          std::ranges::upper_bound(samples_, get_clock(true_time + max_lead), {}, &Sample::clock);
      return get_clock(true_time - max_lag) <= get_epoch_end(epoch + 1) &&
             (later_commit == samples_.end() || get_epoch_end(epoch) <= later_commit->clock);
    };
    if (has_state_of(time)) return true;
    for (const Sample& sample : std::views::reverse(samples_)) {
      if (std::chrono::abs(sample.shown_time - time) <= 2 * kTickPeriod &&
          has_state_of(sample.true_time + (time - sample.shown_time)))
        return true;
      // No mark covers the first seconds after a jump.
      if (sample.shown_time == time && sample.is_traceable &&
          get_error(sample.true_time - 3 * kTickPeriod) == get_error(sample.true_time))
        break;
    }
    return false;
  }

 private:
  bool generate_bool() { return random_() % 2 == 0; }
  Duration generate_duration(std::chrono::seconds min, std::chrono::seconds max) {
    return min + std::chrono::seconds(random_() % ((max - min).count() + 1));
  }

  [[nodiscard]] const Sample& get_sample(Duration true_time) const {
    return samples_[std::clamp<std::int64_t>((true_time - samples_[0].true_time) / 1s, 0,
                                             std::ssize(samples_) - 1)];
  }
  [[nodiscard]] Timestamp get_clock(Duration true_time) const {
    return true_time < samples_[0].true_time ? 0 : get_sample(true_time).clock;
  }
  [[nodiscard]] Duration get_error(Duration true_time) const {
    return get_sample(true_time).shown_time - get_sample(true_time).true_time;
  }

  void run_outages() {
    run_for(generate_duration(20s, 100s));
    while (generate_bool()) {
      run_outage(generate_bool() ? generate_duration(1s, 4s) : generate_duration(10s, 300s));
      run_for(generate_duration(20s, 100s));
    }
  }

  // At most one of the two steps is in an outage: nothing records a fault with both there.
  // Before command version 4, each jump ahead has the marks of an outage.
  void run_clock_fault() {
    const Duration size = generate_bool() ? generate_duration(40s, 400s) : 1h;
    const unsigned affected_sets = 1 + random_() % 3;
    const unsigned unobserved_step_index = command_version_ < 4 ? 2 : random_() % 4;
    for (unsigned step_index = 0; step_index < 2; ++step_index) {
      if (step_index == unobserved_step_index) run_outage(generate_duration(1s, 100s), /*has_step=*/true);
      const Duration error = step_index == 1 ? 0s : generate_bool() ? size : -size;
      if ((affected_sets & 1) != 0) home_error_ = error;
      if ((affected_sets & 2) != 0) other_error_ = error;
      if (step_index == unobserved_step_index) run_outage(generate_duration(1s, 100s), /*has_step=*/true);
      run_outages();
    }
  }

  void run_outage(Duration duration, bool has_step = false) {
    const bool is_other_running = generate_bool();
    is_traceable_ = !has_step && home_error_ == 0s;
    for (const Duration end_time = time_ + duration; time_ < end_time;) {
      time_ += 1s;
      if (is_other_running) apply_at_other(0);
      record_sample();
    }
    previous_tick_time_ = time_;
    is_tick_continuous_ = false;
  }

  void run_for(Duration duration) {
    for (const Duration end_time = time_ + duration; time_ < end_time;) {
      time_ += 1s;
      apply_at_other(home_.get_state().get_clock());
      apply_at_home(
          fmt::format("request {{ clock: {} change_snapshots {{ prepare: true }} }}", other_.clock()));
      if (time_ - previous_tick_time_ == kTickPeriod) {
        apply_at_home(fmt::format("advance_catalogs: {}", is_tick_continuous_ ? kTickPeriod.count() : 0));
        previous_tick_time_ = time_;
        is_traceable_ |= std::exchange(is_tick_continuous_, true);
      }
      record_sample();
    }
  }

  void apply_at_home(const std::string& text) {
    pb::SetCommand command = parse_command(text);
    command.set_version(command_version_);
    command.set_agreed_time((time_ + home_error_).count());
    SetState& state = home_.get_state();
    state.command_version = command_version_;
    state.start_command(command);
    SHOAL_CHECK(command.has_advance_catalogs()
                    ? advance_catalogs(state, Duration(command.advance_catalogs()))
                    : change_snapshots(state, command.request().change_snapshots()));
    state.finish_command();
  }

  void apply_at_other(Timestamp observed_clock) {
    pb::SetCommand command;
    command.set_version(command_version_);
    command.set_agreed_time((time_ + other_error_).count());
    command.mutable_request()->set_clock(observed_clock);
    advance_clock(other_, command);
  }

  void record_sample() {
    samples_.push_back(
        {time_, time_ + home_error_, std::max(home_.get_state().get_clock(), other_.clock()), is_traceable_});
  }

  std::mt19937 random_;
  std::uint32_t command_version_;
  TestSet home_;
  pb::SetCounters other_;
  Duration time_ = Duration(TestSet::kWallTime) + 24h;
  Duration home_error_{};
  Duration other_error_{};
  Duration previous_tick_time_ = time_;
  bool is_tick_continuous_ = true;
  bool is_traceable_ = true;
  std::vector<Sample> samples_;
};

// Returns the number of refused times.
int check_all_times(unsigned seed, Faults faults, std::uint32_t command_version) {
  SCOPED_TRACE(fmt::format("seed={} command_version={}", seed, command_version));
  ClockModel model(seed, faults, command_version);
  const pb::SnapshotCatalog catalog = model.get_catalog();
  const std::vector<ClockModel::Sample>& samples = model.get_samples();
  const Duration current_time = samples.back().shown_time;
  int refusal_count = 0;
  for (std::size_t index = 20; index < samples.size(); index += 3) {
    for (const Duration time : {samples[index].true_time, samples[index].shown_time}) {
      if (time > current_time) continue;
      const Result<SnapshotEpoch> epoch = find_undo_epoch(catalog, time, current_time);
      if (!epoch) {
        if (time >= Duration(get_undo_window_start(catalog))) {
          EXPECT_THAT(epoch.error().to_string(), testing::HasSubstr("is ambiguous"));
        }
        ++refusal_count;
      } else if (!model.is_correct(*epoch, time, faults == Faults::kNone ? 0s : kClockStepTolerance)) {
        ADD_FAILURE() << "wrong epoch=" << *epoch << " for time=" << time / 1s << "s"
                      << " of " << catalog.ShortDebugString();
      }
      if (testing::Test::HasFailure()) return refusal_count;
    }
  }
  return refusal_count;
}

// Release 0.4.0 logs command version 3, whose catalogs record no jumps.
TEST(UndoTimeline, EveryTimeIsReadableWithCorrectClocks) {
  for (unsigned seed = 1; seed <= 60 && !HasFailure(); ++seed)
    EXPECT_EQ(check_all_times(seed, Faults::kNone, seed % 2 == 0 ? 3 : kCommandVersion), 0)
        << "seed=" << seed;
}

TEST(UndoTimeline, EveryTimeIsReadableWithSkewAndSmallSteps) {
  for (unsigned seed = 1; seed <= 100 && !HasFailure(); ++seed)
    EXPECT_EQ(check_all_times(seed, Faults::kSkew, kCommandVersion), 0) << "seed=" << seed;
}

TEST(UndoTimeline, EachTimeIsCorrectOrRefusedAfterJumps) {
  int refusal_count = 0;
  for (unsigned seed = 1; seed <= 1000 && !HasFailure(); ++seed)
    refusal_count += check_all_times(seed, Faults::kJumps, seed % 4 == 0 ? 3 : kCommandVersion);
  EXPECT_GT(refusal_count, 0);
}

pb::SnapshotCatalog make_catalog(const std::vector<std::pair<Duration, Duration>>& uptimes_and_times) {
  pb::SnapshotCatalog catalog;
  for (const auto& [uptime, time] : uptimes_and_times) {
    pb::ClockMark& mark = *catalog.add_marks();
    mark.set_uptime(uptime.count());
    mark.set_timestamp(time.count());
    catalog.set_uptime((uptime + 1min).count());
  }
  return catalog;
}

TEST(UndoTimeline, RefusalNamesTheNearestReadableTimes) {
  const Duration start_time(TestSet::kWallTime);
  const pb::SnapshotCatalog catalog =
      make_catalog({{0s, start_time}, {60500ms, start_time + 60500ms}, {60500ms, start_time + 1h + 500ms}});
  const auto find_epoch = [&](Duration time) { return find_undo_epoch(catalog, time, start_time + 61min); };
  const Duration earlier_time = start_time + 60s;
  const Duration later_time = start_time + 1h + 1s;
  EXPECT_THAT(find_epoch(start_time + 30min).error().to_string(),
              testing::HasSubstr(fmt::format("selected: {} and {}", format_file_time(earlier_time.count()),
                                             format_file_time(later_time.count()))));
  EXPECT_TRUE(find_epoch(earlier_time));
  EXPECT_TRUE(find_epoch(later_time));
  EXPECT_FALSE(find_epoch(earlier_time + 1s));
  EXPECT_FALSE(find_epoch(later_time - 1s));
}

// The clocks are 100 s ahead, and are corrected during a downtime of 120 s, in which they repeat 100 s.
TEST(UndoTimeline, TimeThatADowntimeMayHaveRepeatedIsRefused) {
  const Duration start_time(TestSet::kWallTime);
  pb::SnapshotCatalog catalog = make_catalog(
      {{0s, start_time}, {60s, start_time + 60s}, {60s, start_time + 160s}, {260s, start_time + 480s}});
  catalog.mutable_marks(3)->set_clock_offset(Duration(100s).count());
  EXPECT_TRUE(find_undo_epoch(catalog, start_time + 250s, start_time + 400s));
  EXPECT_EQ(find_undo_epoch(catalog, start_time + 300s, start_time + 400s).code(), ErrorCode::kOutOfRange);
}

TEST(UndoTimeline, TimeAfterTheLastTickWaitsForTheNextOne) {
  const Duration start_time(TestSet::kWallTime);
  EXPECT_EQ(find_undo_epoch(make_catalog({{0s, start_time}}), start_time + 30min, start_time + 1h).code(),
            ErrorCode::kWouldBlock);
}

}  // namespace
}  // namespace shoal
