// The faults of a local run. Each one starts from a healthy cluster and undoes itself.
#pragma once

#include <string>
#include <vector>

#include "promises/test_cluster.h"

namespace shoal::promises {

// How long a local cluster waits before a spare replaces a dead server.
constexpr std::string_view kReplacementDelay = "20s";

std::vector<std::string> get_fault_names();

// Injects the fault, writes it to `record`, and waits until the cluster is healthy again.
Status inject_fault(const std::string& name, TestCluster& cluster, RecordWriter& record);

}  // namespace shoal::promises
