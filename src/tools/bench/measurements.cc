#include "tools/bench/measurements.h"

#include <algorithm>
#include <utility>

#include "tools/bench/file_operations.h"

namespace shoal::bench {

void OperationMeasurements::merge(const OperationMeasurements& other) {
  latencies.merge(other.latencies);
  completed_count += other.completed_count;
  byte_count += other.byte_count;
}

void Measurements::merge(const Measurements& other) {
  for (std::size_t index = 0; index < operations.size(); ++index) {
    operations[index].merge(other.operations[index]);
  }
  longest_stall = std::max(longest_stall, other.longest_stall);
  longest_outage = std::max(longest_outage, other.longest_outage);
  started_count += other.started_count;
  unstarted_count += other.unstarted_count;
  error_count += other.error_count;
  wrong_answer_count += other.wrong_answer_count;
  verified_file_count += other.verified_file_count;
}

void Measurements::count_failure(const Error& error) {
  ++(is_wrong_answer(error.code) ? wrong_answer_count : error_count);
}

OperationMeasurements Measurements::sum_operations() const {
  OperationMeasurements sum;
  for (const OperationMeasurements& operation : operations) sum.merge(operation);
  return sum;
}

Measurements MeasurementBuffer::take_measurements() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(measurements_, {});
}

}  // namespace shoal::bench
