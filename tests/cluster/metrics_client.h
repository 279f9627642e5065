// Scrapes the metrics of a process that a test has started.
#pragma once

#include <map>
#include <string>

#include "cluster/local_cluster.h"

namespace shoal {

// By name and labels, as they are written: shoal_cluster_sets{health="healthy"}.
using MetricSamples = std::map<std::string, double>;

// Returns an address on the cluster's own loopback host, below the ports of its nodes.
std::string get_metrics_address(const LocalCluster& cluster, std::size_t index);
MetricSamples scrape_metrics(const std::string& address);

enum class MetricSource : std::uint8_t { kNodes, kMount };
// Expects a sample for each selector of `source` in the alert rules and the dashboard, with its label values.
void expect_monitored_metrics(const MetricSamples& samples, MetricSource source);

}  // namespace shoal
