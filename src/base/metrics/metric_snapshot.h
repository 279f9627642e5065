// The values of one scrape. Samples with the same name form a family, and must have the same type.
#pragma once

#include <prometheus/metric_family.h>

#include <string_view>
#include <vector>

#include "base/common/duration_histogram.h"

namespace shoal {

using MetricLabels = std::vector<prometheus::ClientMetric::Label>;

class MetricSnapshot {
 public:
  void add_counter(std::string_view name, std::string_view help, std::uint64_t value,
                   MetricLabels labels = {});
  void add_gauge(std::string_view name, std::string_view help, std::uint64_t value, MetricLabels labels = {});
  void add_histogram(std::string_view name, std::string_view help, const DurationHistogram& durations,
                     MetricLabels labels = {});
  // Adds one histogram, in seconds, for each value of the label "operation".
  void add_latencies(std::string_view name, std::string_view help, const OperationLatencies& latencies);

  std::vector<prometheus::MetricFamily> take_families() { return std::move(families_); }

 private:
  prometheus::ClientMetric& add_sample(std::string_view name, std::string_view help,
                                       prometheus::MetricType type, MetricLabels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace shoal
