// The named workloads: which files each has, and which iterations it repeats.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string_view>

#include "tools/bench/file_set.h"
#include "tools/bench/worker.h"

namespace shoal::bench {

// An absent value has a default that depends on the workload.
struct WorkloadOptions {
  std::uint64_t seed = 0;
  std::size_t client_count = 1;
  std::optional<std::size_t> directory_count;
  std::optional<std::size_t> depth;
  std::size_t depth_count = 1;
  std::optional<std::uint64_t> initial_file_count;
  std::uint64_t file_size = 4 * kKiB;
  std::uint64_t large_file_size = 0;  // 0: the workload's default.
  double zipf_exponent = 0.99;
  TemporaryNamePattern temporary_name_pattern = TemporaryNamePattern::kAll;
  double check_fraction = 0.01;
  double miss_fraction = 0.5;
  std::size_t output_count = 4;
  bool has_mixed_sizes = false;
  // The name of a run directory that other processes use too, each with its own seed. Empty: a new directory.
  std::string shared_directory_name;
};

struct Workload {
  std::deque<FileSet> file_sets;
  WorkerFunction run_iteration;  // Refers to file_sets.
};

struct WorkloadDefinition {
  std::string_view name;
  std::string_view summary;
  std::size_t default_client_count;  // 0: the target's default.
  Status (*configure)(const WorkloadOptions& options, Workload& workload);
};

std::span<const WorkloadDefinition> get_workload_definitions();
// Returns null if there is no such workload.
const WorkloadDefinition* find_workload_definition(std::string_view name);

}  // namespace shoal::bench
