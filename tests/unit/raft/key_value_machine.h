// A small state machine for tests, and the checker that all its replicas report to.
//
// A command increments the counter of one key, and replaces that key's blob if it has a payload. Applying it
// returns its sequence number: its position among all commands.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/common/big_endian.h"
#include "raft/replicated_log.h"
#include "storage/store.h"

namespace shoal::raft_test {

struct Command {
  std::uint64_t id = 0;
  std::uint32_t key = 0;

  [[nodiscard]] Bytes encode() const {
    std::string content;
    append_big_endian(content, id);
    append_big_endian(content, key);
    return Bytes(std::move(content));
  }
  static Command decode(const Bytes& bytes) {
    return {read_big_endian<std::uint64_t>(bytes.view(), 0), read_big_endian<std::uint32_t>(bytes.view(), 8)};
  }
};

// Checks that there is one order of commands, and that every answer agrees with it and with real time.
class HistoryChecker {
 public:
  // `counter` is the key's value after the command.
  void record_apply(std::uint64_t sequence_number, const Command& command, std::uint64_t counter) {
    if (sequence_number == command_ids_.size() + 1) {
      command_ids_.push_back(command.id);
      key_histories_[command.key].push_back(sequence_number);
    }
    if (!has_command(sequence_number, command.id)) {
      report_violation(
          fmt::format("replicas diverged: sequence_number={} command_id={}", sequence_number, command.id));
    }
    check_counter(sequence_number, command.key, counter);
  }

  // `floor` is get_floor() when the operation started.
  void record_acknowledgement(std::uint64_t floor, std::uint64_t sequence_number, const Command& command) {
    if (sequence_number <= floor || !has_command(sequence_number, command.id)) {
      report_violation(fmt::format("wrong result: sequence_number={} floor={}", sequence_number, floor));
    }
    floor_ = std::max(floor_, sequence_number);
  }
  void record_read(std::uint64_t floor, std::uint64_t sequence_number, std::uint32_t key,
                   std::uint64_t counter) {
    if (sequence_number < floor) {
      report_violation(fmt::format("stale read: sequence_number={} floor={}", sequence_number, floor));
    }
    check_counter(sequence_number, key, counter);
    floor_ = std::max(floor_, sequence_number);
  }

  void report_violation(std::string violation) {
    if (first_violation_.empty()) first_violation_ = std::move(violation);
  }

  // The greatest sequence number that a finished operation has observed.
  [[nodiscard]] std::uint64_t get_floor() const { return floor_; }
  [[nodiscard]] const std::string& get_first_violation() const { return first_violation_; }

 private:
  [[nodiscard]] bool has_command(std::uint64_t sequence_number, std::uint64_t command_id) const {
    return sequence_number <= command_ids_.size() && command_ids_[sequence_number - 1] == command_id;
  }
  void check_counter(std::uint64_t sequence_number, std::uint32_t key, std::uint64_t counter) {
    const std::vector<std::uint64_t>& history = key_histories_[key];
    if (std::cmp_equal(std::ranges::upper_bound(history, sequence_number) - history.begin(), counter)) return;
    report_violation(
        fmt::format("wrong counter: sequence_number={} key={} counter={}", sequence_number, key, counter));
  }

  std::vector<std::uint64_t> command_ids_;
  std::map<std::uint32_t, std::vector<std::uint64_t>> key_histories_;
  std::uint64_t floor_ = 0;
  std::string first_violation_;
};

class KeyValueMachine final : public StateMachine {
 public:
  KeyValueMachine(Store& store, HistoryChecker& checker) : store_(store), checker_(checker) {}

  void load_state() override { sequence_number_ = read_number(kSequenceNumberKey); }

  bool prepare_command(const Bytes& bytes) override { return Command::decode(bytes).key != unknown_key; }

  std::any apply_command(const Bytes& bytes, std::span<const std::uint32_t> payload_sizes) override {
    const Command command = Command::decode(bytes);
    const std::uint64_t counter = get_counter(command.key) + 1;
    write_number(get_counter_key(command.key), counter);
    write_number(kSequenceNumberKey, ++sequence_number_);
    if (!payload_sizes.empty()) store_.put_blob(get_blob_key(command.key), 0);
    if (stray_value != 0) write_number("stray", std::exchange(stray_value, 0));
    checker_.record_apply(sequence_number_, command, counter);
    return sequence_number_;
  }

  void skip_ids(std::uint64_t id_count) override { skipped_id_count += id_count; }

  void start_leading() override {
    if (std::exchange(is_leading_, true)) checker_.report_violation("start_leading was called twice");
  }
  void stop_leading() override {
    if (!std::exchange(is_leading_, false))
      checker_.report_violation("stop_leading was called without start_leading");
  }

  [[nodiscard]] bool is_leading() const { return is_leading_; }
  [[nodiscard]] std::uint64_t get_sequence_number() const { return sequence_number_; }
  std::uint64_t get_counter(std::uint32_t key) { return read_number(get_counter_key(key)); }
  static std::string get_blob_key(std::uint32_t key) { return fmt::format("{}{}", kBlobKeyPrefix, key); }

  std::uint64_t skipped_id_count = 0;        // Since the process started.
  std::optional<std::uint32_t> unknown_key;  // Commands with this key are unknown.
  std::uint64_t stray_value = 0;             // Unless it is 0, the next command also writes it.

 private:
  static constexpr std::string_view kSequenceNumberKey = "s";
  static std::string get_counter_key(std::uint32_t key) { return fmt::format("k{}", key); }

  std::uint64_t read_number(std::string_view key) {
    const Result<std::optional<std::string>> value = store_.get(key);
    return value && *value ? read_big_endian<std::uint64_t>(**value, 0) : 0;
  }
  void write_number(std::string_view key, std::uint64_t number) {
    std::string value;
    append_big_endian(value, number);
    store_.put(key, std::move(value));
  }

  Store& store_;
  HistoryChecker& checker_;
  std::uint64_t sequence_number_ = 0;
  bool is_leading_ = false;
};

}  // namespace shoal::raft_test
