// Runs a scenario for a range of seeds, each in a child process, so that a crash fails only its seed.
#pragma once

#include <spdlog/common.h>

#include <cstdint>
#include <optional>
#include <regex>
#include <string>
#include <vector>

#include "simulation/scenario.h"

namespace shoal::simulation {

struct RunOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t last_seed = 1;
  std::size_t job_count = 1;
  std::optional<std::regex> expected_failure;  // No further seed starts after one has failed with it.
  bool checks_determinism = false;             // Runs each seed twice and compares the traces.
  spdlog::level::level_enum log_level = spdlog::level::off;
};

// Prints each failure and a summary. Returns the seeds that failed, with `expected_failure` if that is set.
std::vector<std::uint64_t> run_seeds(const Scenario& scenario, const RunOptions& options);

}  // namespace shoal::simulation
