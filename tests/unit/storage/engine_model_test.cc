// Runs random appends, truncations, applies, reads and crashes against a model of the log and the state.
#include <gtest/gtest.h>

#include <cstdlib>

#include "base/common/safety_rule.h"
#include "engine_fixture.h"

namespace shoal::storage {
namespace {

constexpr int kStepCount = 500;

#define RETURN_UNLESS(condition) \
  if (!(condition)) return make_error(ErrorCode::kIo, "line {}: {}", __LINE__, #condition)

class ModelRun {
 public:
  explicit ModelRun(std::uint64_t seed)
      : simulation_(seed), random_(simulation_.get_random()), engine_(simulation_, "server") {
    engine_.get_machine().get_disk_conditions().stall_probability = random_.choose_value({0.0, 0.02});
    engine_.get_machine().get_disk_conditions().max_stall = 200ms;
  }

  Status run() {
    for (int step_index = 0; step_index < kStepCount; ++step_index) {
      SHOAL_TRY(run_step());
      RETURN_UNLESS(!engine_.get_fatal_error());
      RETURN_UNLESS(engine_->get_last_index() == log_.size());
      durable_index_ = std::max(durable_index_, engine_->get_durable_index());
    }
    engine_.sync();
    apply_until(log_.size());
    SHOAL_TRY(check_state());
    return check_space_is_freed();
  }

 private:
  struct ModelEntry {
    Term term;
    Operations operations;
  };

  Status run_step() {
    const std::uint64_t choice = random_.generate_below(100);
    if (choice < 35)
      append_entry();
    else if (choice < 50)
      engine_->request_sync();
    else if (choice < 65)
      simulation_.run_for(random_.generate_duration(0ms, 2ms));
    else if (choice < 70)
      simulation_.run_for(random_.generate_duration(0ms, 200ms));
    else if (choice < 82)
      apply_until(random_.generate_between(applied_index_, engine_->get_durable_index()));
    else if (choice < 85)
      truncate_suffix();
    else if (choice < 89)
      engine_->set_retention_index(random_.generate_between(log_.size() * 3 / 4, log_.size() + 1));
    else if (choice < 93)
      return check_log_read();
    else if (choice < 96)
      return check_key();
    else if (choice < 97)
      return check_state();
    else
      return crash_and_recover();
    return {};
  }

  std::string generate_key() {
    return fmt::format("{}{}", random_.choose_value({'A', 'B', 'B', 'C'}), random_.generate_below(40));
  }

  void append_entry() {
    Operations operations(random_.generate_below(5));
    for (Operation& operation : operations) {
      operation.key = generate_key();
      if (random_.generate_bool(0.3)) continue;
      const std::size_t max_size =
          is_blob_key(operation.key) ? random_.choose_value({2, 100, 5000, 5000, 150000}) : 50;
      operation.value = generate_content(random_, random_.generate_below(max_size));
      if (random_.generate_bool(0.1)) operation.key.clear();
    }
    log_.push_back({term_, operations});
    engine_->append(make_entry(log_.size(), term_, operations));
    entries_by_id_[{log_.size(), term_}] = log_.back();
  }

  void truncate_suffix() {
    const LogIndex kept_count = random_.generate_between(committed_index_, log_.size());
    engine_->truncate_suffix(kept_count + 1);
    log_.resize(kept_count);
    durable_index_ = std::min(durable_index_, kept_count);
    ++term_;
  }

  void apply_until(LogIndex last_index) {
    engine_.apply_until(last_index);
    while (applied_index_ < last_index) apply_to_model(state_, log_[applied_index_++].operations);
    committed_index_ = std::max(committed_index_, applied_index_);
  }

  Status check_log_read() {
    if (engine_->get_first_index() > log_.size()) return {};
    LogIndex index = random_.generate_between(engine_->get_first_index(), log_.size());
    SHOAL_ASSIGN(const auto entries, simulation_.run_task(engine_->read_entries(index, 100 * kKiB)));
    RETURN_UNLESS(!entries.empty());
    for (const LogEntryPointer& entry : entries) {
      RETURN_UNLESS(entry->index == index && index <= log_.size());
      const LogEntryPointer expected = make_entry(index, log_[index - 1].term, log_[index - 1].operations);
      RETURN_UNLESS(entry->term == expected->term && entry->kind == expected->kind);
      RETURN_UNLESS(entry->command == expected->command && entry->payloads == expected->payloads);
      ++index;
    }
    return {};
  }

  Status check_key() {
    const std::string key = generate_key();
    const std::optional<std::string> value = *engine_->get(key);
    RETURN_UNLESS(value.has_value() == state_.contains(key));
    if (!value) return {};
    const std::string& expected = state_[key];
    if (!is_blob_key(key)) {
      RETURN_UNLESS(*value == expected);
      return {};
    }
    RETURN_UNLESS(engine_->get_blob_size(*value) == expected.size());
    const std::uint64_t offset = random_.generate_between(0, expected.size());
    const std::uint64_t length = random_.generate_between(0, expected.size());
    SHOAL_ASSIGN(const Bytes content, engine_.read_blob(key, offset, length));
    RETURN_UNLESS(content.view() == expected.substr(offset, length));
    return {};
  }

  Status check_state() {
    RETURN_UNLESS(engine_.read_state() == state_);
    RETURN_UNLESS(engine_->get_statistics().checksum_failure_count == 0);
    return {};
  }

  void crash() {
    simulator::Machine& machine = engine_.get_machine();
    const auto end_process = [&machine, has_power = random_.generate_bool(0.3)] {
      has_power ? machine.crash() : machine.lose_power();
    };
    if (random_.generate_bool()) {
      machine.interrupt_disk_job(random_.generate_below(8), end_process);
      simulation_.run_until([&machine] { return !machine.is_running(); }, 300ms);
    }
    if (machine.is_running()) end_process();
  }

  Status crash_and_recover() {
    crash();
    SHOAL_TRY(engine_.start());
    RETURN_UNLESS(!engine_->get_recovery_report().has_data_loss);
    RETURN_UNLESS(engine_->get_last_index() >= durable_index_);
    RETURN_UNLESS(engine_->get_durable_index() == engine_->get_last_index());
    // After the durable entries, the log may hold any that were written, truncated ones included.
    log_.resize(durable_index_);
    for (LogIndex index = durable_index_ + 1; index <= engine_->get_last_index(); ++index) {
      const auto entry = entries_by_id_.find({index, engine_->get_term(index).value_or(0)});
      RETURN_UNLESS(entry != entries_by_id_.end());
      log_.push_back(entry->second);
    }
    for (LogIndex index = std::max<LogIndex>(engine_->get_first_index() - 1, 1); index <= log_.size();
         ++index) {
      RETURN_UNLESS(engine_->get_term(index) == log_[index - 1].term);
    }
    ++term_;
    const AppliedPosition& position = engine_->get_applied_position();
    RETURN_UNLESS(position.index <= applied_index_ && position.index + 1 >= engine_->get_first_index());
    RETURN_UNLESS(position.index == 0 || position.record == std::to_string(position.index));
    state_.clear();
    for (applied_index_ = 0; applied_index_ < position.index;)
      apply_to_model(state_, log_[applied_index_++].operations);
    return check_state();
  }

  Status check_space_is_freed() {
    Operations removals;
    for (const auto& [key, value] : state_) removals.push_back({key, std::nullopt});
    engine_.commit(removals, term_);
    simulation_.run_for(5s);
    RETURN_UNLESS(engine_->get_statistics().blob_bytes == 0);
    RETURN_UNLESS(engine_.get_machine().get_disk_image().get_used_bytes() < kMiB);
    return {};
  }

  simulator::Simulation simulation_;
  simulator::Random& random_;
  EngineFixture engine_;
  std::vector<ModelEntry> log_;
  std::map<std::pair<LogIndex, Term>, ModelEntry> entries_by_id_;
  KeyValues state_;
  Term term_ = 1;
  LogIndex durable_index_ = 0;
  LogIndex applied_index_ = 0;
  LogIndex committed_index_ = 0;  // The greatest index ever applied.
};

std::uint64_t get_seed_count() {
  const char* const value = std::getenv("SHOAL_STORAGE_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return value == nullptr ? 100 : std::stoull(value);
}

TEST(EngineModelTest, MatchesTheModelAcrossCrashes) {
  for (std::uint64_t seed = 1; seed <= get_seed_count(); ++seed) {
    const Status status = ModelRun(seed).run();
    ASSERT_TRUE(status) << "seed=" << seed << ": " << status.error().to_string();
  }
}

TEST(EngineModelTest, DetectsSegmentDeletionWithoutIndexFlush) {
  disabled_safety_rule = SafetyRule::kFlushIndexBeforeSegmentDeletion;
  bool has_failed = false;
  for (std::uint64_t seed = 1; seed <= 100 && !has_failed; ++seed) has_failed = !ModelRun(seed).run();
  disabled_safety_rule = SafetyRule::kNone;
  EXPECT_TRUE(has_failed);
}

}  // namespace
}  // namespace shoal::storage
