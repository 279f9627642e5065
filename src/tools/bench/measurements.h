// What clients measured during some interval.
#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <string_view>

#include "base/common/error.h"
#include "tools/bench/latency_histogram.h"

namespace shoal::bench {

enum class OperationKind : std::uint8_t {
  kPublish,
  kCreate,
  kLookupHit,
  kLookupMiss,
  kRead,
  kList,
  kMkdir,
  kRmdir,
  kUnlink,
  kOpen,
  kWriteBlock,
  kReadBlock,
  kSync,
  kRename,
  kTask,
};

constexpr auto kOperationNames = std::to_array<std::string_view>(
    {"publish", "create", "lookup_hit", "lookup_miss", "read", "list", "mkdir", "rmdir", "unlink", "open",
     "write_block", "read_block", "sync", "rename", "task"});
static_assert(kOperationNames.size() == static_cast<std::size_t>(OperationKind::kTask) + 1);

struct OperationMeasurements {
  LatencyHistogram latencies;         // Of every operation that started in the timed phase.
  std::uint64_t completed_count = 0;  // Those that also succeeded in the timed phase.
  std::uint64_t byte_count = 0;       // Of the completed operations.

  void merge(const OperationMeasurements& other);
};

struct Measurements {
  std::array<OperationMeasurements, kOperationNames.size()> operations;
  Duration longest_stall{0};   // The longest that one operation took from its actual start.
  Duration longest_outage{0};  // The longest that an operation waited while none succeeded.
  std::uint64_t started_count = 0;
  std::uint64_t unstarted_count = 0;  // Open loop: operations that were overdue when the timed phase ended.
  std::uint64_t error_count = 0;
  std::uint64_t wrong_answer_count = 0;
  std::uint64_t verified_file_count = 0;  // By the complete pass after the timed phase.

  void merge(const Measurements& other);
  // Counts an error or a wrong answer.
  void count_failure(const Error& error);
  [[nodiscard]] OperationMeasurements sum_operations() const;
  [[nodiscard]] bool has_failures() const { return error_count + wrong_answer_count > 0; }
};

// Passes the measurements of one client thread to the reporting thread.
class MeasurementBuffer {
 public:
  template <typename Function>
  void update(Function function) {
    const std::scoped_lock lock(mutex_);
    function(measurements_);
  }

  // Returns the measurements since the previous call.
  Measurements take_measurements();

 private:
  std::mutex mutex_;
  Measurements measurements_;
};

}  // namespace shoal::bench
