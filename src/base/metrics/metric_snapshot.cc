#include "base/metrics/metric_snapshot.h"

#include <algorithm>
#include <limits>

namespace shoal {
namespace {

prometheus::ClientMetric::Histogram to_cumulative_histogram(const DurationHistogram& durations) {
  prometheus::ClientMetric::Histogram histogram{.sample_sum = durations.sum.count()};
  for (std::size_t index = 0; index < durations.bucket_counts.size(); ++index) {
    histogram.sample_count += durations.bucket_counts[index];
    const double upper_bound =
        index < DurationHistogram::kBoundedBucketCount
            ? std::chrono::duration<double>(DurationHistogram::get_upper_bound(index)).count()
            : std::numeric_limits<double>::infinity();
    histogram.bucket.push_back({.cumulative_count = histogram.sample_count, .upper_bound = upper_bound});
  }
  return histogram;
}

}  // namespace

void MetricSnapshot::add_counter(std::string_view name, std::string_view help, std::uint64_t value,
                                 MetricLabels labels) {
  add_sample(name, help, prometheus::MetricType::Counter, std::move(labels)).counter.value =
      static_cast<double>(value);
}

void MetricSnapshot::add_gauge(std::string_view name, std::string_view help, std::uint64_t value,
                               MetricLabels labels) {
  add_sample(name, help, prometheus::MetricType::Gauge, std::move(labels)).gauge.value =
      static_cast<double>(value);
}

void MetricSnapshot::add_histogram(std::string_view name, std::string_view help,
                                   const DurationHistogram& durations, MetricLabels labels) {
  add_sample(name, help, prometheus::MetricType::Histogram, std::move(labels)).histogram =
      to_cumulative_histogram(durations);
}

void MetricSnapshot::add_latencies(std::string_view name, std::string_view help,
                                   const OperationLatencies& latencies) {
  for (const auto& [operation, durations] : latencies)
    add_histogram(name, help, durations, {{"operation", operation}});
}

prometheus::ClientMetric& MetricSnapshot::add_sample(std::string_view name, std::string_view help,
                                                     prometheus::MetricType type, MetricLabels labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {.name = std::string(name), .help = std::string(help), .type = type});
  }
  return family->metric.emplace_back(prometheus::ClientMetric{.label = std::move(labels)});
}

}  // namespace shoal
