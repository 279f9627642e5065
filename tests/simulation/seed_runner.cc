#include "simulation/seed_runner.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "simulation/failure.h"

namespace shoal::simulation {
namespace {

constexpr rlim_t kMaxCpuSecondsPerSeed = 300;
constexpr std::size_t kMaxOutputBytes = 16 * kKiB;

struct Child {
  std::uint64_t seed = 0;
  int output_descriptor = -1;
};

std::uint64_t run_scenario(const Scenario& scenario, std::uint64_t seed, const RunOptions& options) {
  simulator::Simulation simulation(seed);
  simulation.set_log_level(options.log_level);
  scenario.run(simulation);
  simulation.create_logger("scenario")
      .info("passed: event_count={} trace_hash={:016x}", simulation.get_event_count(),
            simulation.get_trace_hash());
  return simulation.get_trace_hash();
}

[[noreturn]] void run_child(const Scenario& scenario, const Child& child, const RunOptions& options) {
  if (options.log_level == spdlog::level::off) dup2(child.output_descriptor, STDERR_FILENO);
  const rlimit cpu_limit{kMaxCpuSecondsPerSeed, kMaxCpuSecondsPerSeed + 1};
  const rlimit core_limit{0, 0};
  SHOAL_CHECK(setrlimit(RLIMIT_CPU, &cpu_limit) == 0 && setrlimit(RLIMIT_CORE, &core_limit) == 0);
  const std::uint64_t trace_hash = run_scenario(scenario, child.seed, options);
  // The second run has other heap addresses, and so other iteration orders in hash tables.
  expect_true(!options.checks_determinism || run_scenario(scenario, child.seed, options) == trace_hash,
              "two runs of the seed have different traces");
  std::exit(EXIT_SUCCESS);
}

// Returns the output of `child`.
std::string report_failure(const Scenario& scenario, const Child& child, int wait_status) {
  std::string output(kMaxOutputBytes, '\0');
  output.resize(std::max<ssize_t>(0, pread(child.output_descriptor, output.data(), output.size(), 0)));
  if (WIFSIGNALED(wait_status)) output += fmt::format("{}\n", strsignal(WTERMSIG(wait_status)));
  fmt::print("FAILED --scenario {} --seed {}: {}", scenario.name, child.seed, output.empty() ? "\n" : output);
  std::fflush(stdout);
  return output;
}

}  // namespace

std::vector<std::uint64_t> run_seeds(const Scenario& scenario, const RunOptions& options) {
  std::map<pid_t, Child> children;
  std::uint64_t started_count = 0;
  std::size_t failure_count = 0;
  std::vector<std::uint64_t> failed_seeds;
  std::chrono::duration<double> cpu_time{0};
  while (true) {
    while (started_count <= options.last_seed - options.first_seed && children.size() < options.job_count &&
           (!options.expected_failure || failed_seeds.empty())) {
      const Child child{options.first_seed + started_count++, memfd_create("output", 0)};
      const pid_t pid = fork();
      SHOAL_CHECK(child.output_descriptor >= 0 && pid >= 0, "cannot start a child: {}", std::strerror(errno));
      if (pid == 0) run_child(scenario, child, options);
      children.emplace(pid, child);
    }
    if (children.empty()) break;
    int wait_status = 0;
    rusage usage{};
    const Child child = children.extract(wait4(-1, &wait_status, 0, &usage)).mapped();
    for (const timeval& time : {usage.ru_utime, usage.ru_stime})
      cpu_time += time.tv_sec * 1s + time.tv_usec * 1us;
    if (wait_status != 0) {
      ++failure_count;
      const std::string output = report_failure(scenario, child, wait_status);
      if (!options.expected_failure || std::regex_search(output, *options.expected_failure))
        failed_seeds.push_back(child.seed);
    }
    close(child.output_descriptor);
  }
  fmt::print("{}: {} seeds, {} failed, {:.3f} s of CPU a seed\n", scenario.name, started_count, failure_count,
             cpu_time.count() / started_count);
  std::fflush(stdout);
  return failed_seeds;
}

}  // namespace shoal::simulation
