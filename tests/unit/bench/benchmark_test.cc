#include "tools/bench/benchmark.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "faulty_target.h"
#include "support/temporary_directory.h"
#include "tools/bench/workloads/iterations.h"

namespace shoal::bench {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kIterationCount = 12;

std::uint64_t get_call_count(std::string_view call_name) {
  const std::vector<CallTotal> totals = list_call_totals();
  return std::ranges::find(totals, call_name, &CallTotal::name)->count;
}

class BenchmarkTest : public testing::Test {
 protected:
  BenchmarkTest() {
    std::filesystem::create_directory(root_path);
    options.workload = {.seed = 1, .client_count = 3, .large_file_size = kBlockSize + 5, .check_fraction = 0};
    options.max_iteration_count = kIterationCount;
    options.record_path = directory.get_path() / "record.json";
  }

  Report run_workload(std::string_view name, Fault fault = Fault::kNone) {
    return *run_benchmark(FaultyTarget(root_path, fault), *find_workload_definition(name), options);
  }

  Result<Report> verify_record() { return verify_recorded_run(MountTarget({root_path}), options); }

  [[nodiscard]] std::vector<std::filesystem::path> list_files() const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(root_path)) {
      if (entry.is_regular_file()) paths.push_back(entry.path());
    }
    return paths;
  }

  TemporaryDirectory directory;
  std::string root_path = directory.get_path() / "root";
  BenchmarkOptions options;
};

TEST_F(BenchmarkTest, EveryWorkloadPassesOnALocalFileSystemAndCleansUp) {
  options.workload.initial_file_count = 10;
  options.workload.directory_count = 4;
  options.workload.check_fraction = 0.5;
  options.cleanup = true;
  for (const WorkloadDefinition& definition : get_workload_definitions()) {
    SCOPED_TRACE(definition.name);
    const Report report = run_workload(definition.name);
    EXPECT_FALSE(report.total.has_failures());
    EXPECT_GT(report.total.sum_operations().completed_count, 0);
    EXPECT_TRUE(std::filesystem::is_empty(root_path));
  }
}

TEST_F(BenchmarkTest, DepthAppliesToEveryWorkloadAndToItsRecord) {
  options.workload.initial_file_count = 10;
  options.workload.directory_count = 4;
  options.workload.depth = 5;
  for (const WorkloadDefinition& definition : get_workload_definitions()) {
    SCOPED_TRACE(definition.name);
    options.cleanup = false;
    EXPECT_FALSE(run_workload(definition.name).total.has_failures());
    for (const std::filesystem::path& path : list_files()) {
      EXPECT_EQ(std::ranges::count(path.lexically_relative(root_path).string(), '/'), 5) << path;
    }
    options.cleanup = true;
    EXPECT_FALSE(verify_record()->total.has_failures());
    EXPECT_TRUE(std::filesystem::is_empty(root_path));
  }
}

TEST_F(BenchmarkTest, DirectoriesCycleThroughDepths) {
  options.workload.directory_count = 6;
  options.workload.zipf_exponent = 0;
  options.workload.depth = 5;
  options.workload.depth_count = 3;
  EXPECT_FALSE(run_workload("publish").total.has_failures());
  std::set<std::ptrdiff_t> depths;
  for (const std::filesystem::path& path : list_files())
    depths.insert(std::ranges::count(path.lexically_relative(root_path).string(), '/'));
  EXPECT_EQ(depths, (std::set<std::ptrdiff_t>{5, 6, 7}));
  options.cleanup = true;
  EXPECT_FALSE(verify_record()->total.has_failures());
  EXPECT_TRUE(std::filesystem::is_empty(root_path));
}

TEST_F(BenchmarkTest, ConcurrentRunsShareProjectsAndVerifyOnlyTheirOwnFiles) {
  constexpr std::size_t kRunCount = 4;
  constexpr std::size_t kProjectCount = 5;
  options.workload.shared_directory_name = "shared";
  options.workload.directory_count = kProjectCount;
  std::vector<std::jthread> threads;
  for (std::uint64_t seed = 1; seed <= kRunCount; ++seed) {
    threads.emplace_back([this, seed] {
      BenchmarkOptions run_options = options;
      run_options.workload.seed = seed;
      if (seed > 1) run_options.record_path.clear();
      const Result<Report> report =
          run_benchmark(MountTarget({root_path}), *find_workload_definition("tasks"), run_options);
      ASSERT_TRUE(report) << report.error().to_string();
      EXPECT_FALSE(report->total.has_failures());
      EXPECT_EQ(report->total.verified_file_count, kIterationCount);
    });
  }
  threads.clear();
  EXPECT_EQ(list_files().size(), kProjectCount + kRunCount * kIterationCount);
  options.cleanup = true;
  EXPECT_FALSE(verify_record()->total.has_failures());
  EXPECT_EQ(list_files().size(), kProjectCount + (kRunCount - 1) * kIterationCount);
}

TEST_F(BenchmarkTest, EachTaskChecksItsInput) {
  options.workload.directory_count = 1;
  options.workload.depth = 3;
  const Report report = run_workload("tasks");
  std::filesystem::resize_file(
      root_path + "/" + report.run_directory_name + "/project-0/inputs/reference.dat", 1);
  options.resume = true;
  EXPECT_EQ(run_workload("tasks").total.wrong_answer_count, kIterationCount);
}

TEST_F(BenchmarkTest, TheTimedPhaseWaitsForItsStartTime) {
  options.start_wall_time = std::chrono::system_clock::now().time_since_epoch() + 200ms;
  EXPECT_GE(Duration(run_workload("publish").start_wall_time_ns), options.start_wall_time);
}

TEST_F(BenchmarkTest, MixedSizesHaveTheDocumentedMedianAndMean) {
  const FileSet files({.name = "files", .has_mixed_sizes = true});
  std::vector<double> sizes(100'000);
  for (std::uint32_t index = 0; index < sizes.size(); ++index) {
    sizes[index] = static_cast<double>(files.describe_file({0, index}).content.size) / kKiB;
  }
  std::ranges::sort(sizes);
  EXPECT_NEAR(sizes[sizes.size() / 2], 2.2, 0.2);
  EXPECT_NEAR(std::reduce(sizes.begin(), sizes.end()) / static_cast<double>(sizes.size()), 28, 2);
}

TEST_F(BenchmarkTest, VerifiesEveryFileOfAnySize) {
  for (const std::uint64_t file_size : {std::uint64_t{0}, std::uint64_t{1}, kBlockSize, kBlockSize + 1}) {
    options.workload.file_size = file_size;
    const Report report = run_workload("publish");
    EXPECT_FALSE(report.total.has_failures());
    EXPECT_EQ(report.total.verified_file_count, kIterationCount);
  }
  EXPECT_EQ(list_files().size(), 4 * kIterationCount);
}

TEST_F(BenchmarkTest, StreamKeepsOneFileForEachClient) {
  EXPECT_EQ(run_workload("stream").total.verified_file_count, options.workload.client_count);
  EXPECT_EQ(list_files().size(), options.workload.client_count);
}

TEST_F(BenchmarkTest, CountsEachWrongFileInTheFinalPass) {
  for (const Fault fault : {Fault::kWrongContent, Fault::kWrongSize}) {
    EXPECT_EQ(run_workload("publish", fault).total.wrong_answer_count, kIterationCount);
  }
  // The listing is wrong too.
  for (const Fault fault : {Fault::kLostFile, Fault::kKeptTemporaryName}) {
    const Report report = run_workload("publish", fault);
    EXPECT_EQ(report.total.wrong_answer_count, kIterationCount + 1);
    EXPECT_EQ(report.total.verified_file_count, 0);
    EXPECT_EQ(report.total.error_count, 0);
  }
}

TEST_F(BenchmarkTest, CountsEachWrongListing) {
  options.workload.initial_file_count = 5;
  for (const Fault fault : {Fault::kOmittedEntry, Fault::kDuplicateEntry, Fault::kUnexpectedEntry}) {
    EXPECT_EQ(run_workload("publish", fault).total.wrong_answer_count, 1);
    EXPECT_EQ(run_workload("list", fault).total.wrong_answer_count, kIterationCount + 1);
  }
}

TEST_F(BenchmarkTest, ConcurrentCheckFindsACachedMissingName) {
  options.workload.check_fraction = 1;
  EXPECT_EQ(run_workload("publish", Fault::kCachedMissingName).total.wrong_answer_count, kIterationCount);
}

TEST_F(BenchmarkTest, LookupAndReadCheckEachAnswer) {
  options.workload.initial_file_count = 5;
  options.workload.miss_fraction = 1;
  EXPECT_EQ(run_workload("lookup", Fault::kPhantomName).total.wrong_answer_count, kIterationCount);
  // The final pass reports the initial files again.
  options.workload.miss_fraction = 0;
  EXPECT_EQ(run_workload("lookup", Fault::kWrongSize).total.wrong_answer_count, kIterationCount + 5);
  EXPECT_EQ(run_workload("read", Fault::kWrongContent).total.wrong_answer_count, kIterationCount + 5);
}

TEST_F(BenchmarkTest, ColdWorkloadsAndUnlinkVisitEachFileOnce) {
  options.workload.initial_file_count = 7;
  options.max_iteration_count = UINT64_MAX;
  for (const char* name : {"unlink", "cold-lookup", "cold-read"}) {
    EXPECT_EQ(run_workload(name).total.sum_operations().completed_count, 7) << name;
  }
  EXPECT_EQ(list_files().size(), 2 * 7);
  // The final pass reports each file again.
  EXPECT_EQ(run_workload("cold-lookup", Fault::kWrongSize).total.wrong_answer_count, 2 * 7);
  EXPECT_EQ(run_workload("cold-read", Fault::kWrongContent).total.wrong_answer_count, 2 * 7);
}

TEST_F(BenchmarkTest, UnlinkFindsAnIgnoredRemoval) {
  options.workload.initial_file_count = 5;
  EXPECT_EQ(run_workload("unlink", Fault::kIgnoredRemoval).total.wrong_answer_count, 1);  // The listing.
  options.workload.check_fraction = 1;
  EXPECT_EQ(run_workload("unlink", Fault::kIgnoredRemoval).total.wrong_answer_count, 5 + 1);
}

TEST_F(BenchmarkTest, RenameFindsAKeptName) {
  options.workload.initial_file_count = options.max_iteration_count = options.workload.client_count;
  options.workload.check_fraction = 1;
  EXPECT_EQ(run_workload("rename").total.sum_operations().completed_count, 2 * options.workload.client_count);
  EXPECT_EQ(run_workload("rename", Fault::kKeptTemporaryName).total.wrong_answer_count,
            options.workload.client_count);
}

TEST_F(BenchmarkTest, MkdirVerifiesEachDirectory) {
  const Report report = run_workload("mkdir");
  EXPECT_EQ(report.total.verified_file_count, kIterationCount);
  const std::filesystem::path parent_path = root_path + "/" + report.run_directory_name + "/parents-0";
  std::filesystem::remove(std::filesystem::directory_iterator(parent_path)->path());
  EXPECT_EQ(verify_record()->total.wrong_answer_count, 2);  // The lookup and the listing.
}

TEST_F(BenchmarkTest, ADeferredVerificationIsLeftToTheNextRun) {
  options.defer_verification = true;
  EXPECT_FALSE(run_workload("create", Fault::kWrongContent).total.has_failures());
  options.defer_verification = false;
  EXPECT_EQ(verify_record()->total.wrong_answer_count, kIterationCount);
}

TEST_F(BenchmarkTest, PipelineFailsEachTaskThatGetsAWrongAnswer) {
  for (const Fault fault :
       {Fault::kLostFile, Fault::kKeptTemporaryName, Fault::kWrongContent, Fault::kCachedMissingName,
        Fault::kPhantomName, Fault::kOmittedEntry, Fault::kDuplicateEntry, Fault::kIgnoredRemoval}) {
    SCOPED_TRACE(static_cast<int>(fault));
    EXPECT_GE(run_workload("pipeline", fault).total.wrong_answer_count, kIterationCount);
  }
}

TEST_F(BenchmarkTest, AFailedPublicationIsAnErrorWithEitherOutcome) {
  for (const Fault fault : {Fault::kErrorBeforeRename, Fault::kErrorAfterRename}) {
    const Report report = run_workload("publish", fault);
    EXPECT_EQ(report.total.error_count, kIterationCount);
    EXPECT_EQ(report.total.wrong_answer_count, 0);
    EXPECT_EQ(report.total.sum_operations().completed_count, 0);
    EXPECT_FALSE(verify_record()->total.has_failures());
  }
}

TEST_F(BenchmarkTest, CleanupKeepsTheFilesOfAFailedRun) {
  options.cleanup = true;
  EXPECT_TRUE(run_workload("publish", Fault::kWrongContent).total.has_failures());
  EXPECT_EQ(list_files().size(), kIterationCount);
}

TEST_F(BenchmarkTest, VerifyFindsLaterDamageWithAnyClientCount) {
  options.workload.directory_count = 3;
  const Report report = run_workload("publish");
  options.workload.client_count = 2;
  EXPECT_EQ(verify_record()->total.verified_file_count, kIterationCount);

  std::ofstream(list_files().front(), std::ios::in) << "overwritten";
  options.workload.client_count = 5;
  EXPECT_EQ(verify_record()->total.wrong_answer_count, 1);

  std::filesystem::remove_all(root_path + "/" + report.run_directory_name);
  EXPECT_EQ(verify_record()->total.wrong_answer_count, 1);
}

TEST_F(BenchmarkTest, AResumedRunContinuesInTheSameDirectory) {
  options.workload.initial_file_count = 5;
  const Report first_report = run_workload("publish");
  options.resume = true;
  EXPECT_FALSE(run_workload("lookup").total.has_failures());
  const Report report = run_workload("publish");
  EXPECT_FALSE(report.total.has_failures());
  EXPECT_EQ(report.run_directory_name, first_report.run_directory_name);
  EXPECT_EQ(report.total.verified_file_count, 5 + 2 * kIterationCount);
}

TEST_F(BenchmarkTest, ResumingRefusesOtherFileOptions) {
  run_workload("publish");
  options.resume = true;
  ++options.workload.seed;
  const Result<Report> report =
      run_benchmark(MountTarget({root_path}), *find_workload_definition("publish"), options);
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, HasSubstr("cannot resume"));
}

TEST_F(BenchmarkTest, IntervalHistogramsCountEveryOperation) {
  options.keep_histograms = true;
  const nlohmann::json json = nlohmann::json::parse(format_json(run_workload("publish")));
  std::uint64_t sample_count = 0;
  for (const nlohmann::json& interval : json.at("series")) {
    for (const nlohmann::json& bucket : interval.at("latency_histogram"))
      sample_count += bucket.at(1).get<std::uint64_t>();
  }
  EXPECT_EQ(sample_count, kIterationCount);
}

TEST_F(BenchmarkTest, VerifyRejectsAnInvalidRecord) {
  run_workload("publish");
  const nlohmann::json valid_record = nlohmann::json::parse(std::ifstream(options.record_path));
  const std::map<std::string, nlohmann::json> invalid_values = {{"/format_version", 1},
                                                                {"/directory", "../other"},
                                                                {"/file_sets", nlohmann::json::array()},
                                                                {"/file_sets/0/ranges", "text"},
                                                                {"/file_sets/0/options/writer_count", 4},
                                                                {"/file_sets/0/options/directory_count", -1}};
  for (const auto& [pointer, value] : invalid_values) {
    nlohmann::json record = valid_record;
    record[nlohmann::json::json_pointer(pointer)] = value;
    std::ofstream(options.record_path) << record;
    const Result<Report> report = verify_record();
    ASSERT_FALSE(report) << pointer;
    EXPECT_THAT(report.error().message, HasSubstr("is not a benchmark record"));
  }
}

TEST_F(BenchmarkTest, ASignalEndsTheTimedPhaseAndTheFilesAreStillVerified) {
  options.max_iteration_count = UINT64_MAX;
  options.workload.client_count = 1;
  const auto configure = [](const WorkloadOptions& /*options*/, Workload& workload) {
    FileSet& files = workload.file_sets.emplace_back(FileSetOptions{.name = "files"});
    workload.run_iteration = [&files](Worker& worker) {
      if (files.get_range(0).end == kIterationCount) kill(getpid(), SIGTERM);
      return publish_next_file(worker, files, 0);
    };
    return Status();
  };
  const Report report = *run_benchmark(MountTarget({root_path}), {"signal", "", 0, configure}, options);
  EXPECT_FALSE(report.total.has_failures());
  EXPECT_GT(report.total.verified_file_count, kIterationCount);
  EXPECT_EQ(report.total.verified_file_count, list_files().size());
}

// All operations are due at once, so the last one has waited for all the others. These are lower bounds,
// which a slow machine cannot violate.
TEST_F(BenchmarkTest, OpenLoopLatencyStartsAtTheIntendedTime) {
  static constexpr Duration kServiceTime = 5ms;
  options.workload.client_count = 1;
  options.operations_per_second = 1e9;
  const auto configure = [](const WorkloadOptions& /*options*/, Workload& workload) {
    workload.run_iteration = [](Worker& worker) {
      return worker.measure(OperationKind::kRead, []() -> Task<Status> {
        std::this_thread::sleep_for(kServiceTime);
        co_return {};
      }());
    };
    return Status();
  };
  const Report report = *run_benchmark(MountTarget({root_path}), {"sleep", "", 0, configure}, options);
  EXPECT_GT(report.total.sum_operations().latencies.get_max(), (kIterationCount - 1) * kServiceTime);
  EXPECT_GE(report.total.longest_outage, kServiceTime);
  EXPECT_GE(report.total.longest_stall, report.total.longest_outage);
  EXPECT_LT(report.total.longest_stall, report.total.sum_operations().latencies.get_max());
}

TEST_F(BenchmarkTest, TheDurationEndsAnIdleOpenLoop) {
  options.max_iteration_count = UINT64_MAX;
  options.duration = 20ms;
  options.operations_per_second = 1e-6;
  const Report report = run_workload("publish");
  EXPECT_FALSE(report.total.has_failures());
  EXPECT_GE(report.duration, options.duration);
  EXPECT_EQ(report.total.sum_operations().latencies.get_sample_count(), 0);
}

TEST_F(BenchmarkTest, TheOperationLimitEndsTheTimedPhase) {
  options.max_iteration_count = 1000;
  options.max_operation_count = 20;
  const std::uint64_t completed_count = run_workload("publish").total.sum_operations().completed_count;
  EXPECT_GE(completed_count, options.max_operation_count);
  EXPECT_LT(completed_count, options.max_operation_count + options.workload.client_count);
}

// The first step's rate gives no arrival, and the arrival that it has drawn must not delay the second step.
TEST_F(BenchmarkTest, EachStepOfAnOpenLoopHasItsOwnRate) {
  options.duration = 20s;
  options.operations_per_second = 1e-6;
  options.rate_factors = {1, 1e12};
  options.step_seconds = 0.1;
  const Report report = run_workload("publish");
  EXPECT_EQ(report.total.sum_operations().completed_count, kIterationCount);
  EXPECT_GE(report.duration, 100ms);
}

TEST_F(BenchmarkTest, TheSeriesFileCountsEveryPublishAndItsCalls) {
  options.series_path = directory.get_path() / "series";
  options.defer_verification = true;
  const std::uint64_t initial_rename_count = get_call_count("rename");
  run_workload("publish");
  std::ifstream series(options.series_path);
  std::uint64_t publish_count = 0;
  std::uint64_t rename_count = 0;
  for (std::string text; std::getline(series, text);) {
    EXPECT_THAT(text, testing::StartsWith(R"({"time":)"));
    const nlohmann::json line = nlohmann::json::parse(text);
    for (const nlohmann::json& bucket : line.at("publish_latency_histogram"))
      publish_count += bucket.at(1).get<std::uint64_t>();
    rename_count = line.at("calls").at("rename").at(0);
  }
  EXPECT_EQ(publish_count, kIterationCount);
  EXPECT_EQ(rename_count - initial_rename_count, kIterationCount);
}

TEST_F(BenchmarkTest, AnUnwritableSeriesFileFailsBeforeTheRun) {
  options.series_path = directory.get_path() / "missing" / "series";
  EXPECT_FALSE(run_benchmark(MountTarget({root_path}), *find_workload_definition("publish"), options));
  EXPECT_TRUE(std::filesystem::is_empty(root_path));
}

TEST_F(BenchmarkTest, AssumedDirectoriesAreNotLookedUp) {
  options.defer_verification = true;
  run_workload("publish");
  options.resume = options.assume_directories = true;
  const std::uint64_t initial_stat_count = get_call_count("stat");
  EXPECT_FALSE(run_workload("publish").total.has_failures());
  EXPECT_EQ(get_call_count("stat"), initial_stat_count);
  options.defer_verification = false;
  EXPECT_EQ(verify_record()->total.verified_file_count, 2 * kIterationCount);
}

TEST_F(BenchmarkTest, AResumedRunInASharedDirectoryTakesTheSeedOfItsRecord) {
  options.workload.shared_directory_name = "shared";
  run_workload("publish");
  options.resume = true;
  ++options.workload.seed;
  const Report report = run_workload("publish");
  EXPECT_FALSE(report.total.has_failures());
  EXPECT_EQ(report.total.verified_file_count, 2 * kIterationCount);
}

TEST_F(BenchmarkTest, JsonHasTheDocumentedFields) {
  const nlohmann::json json = nlohmann::json::parse(format_json(run_workload("publish", Fault::kWrongSize)));
  for (const char* key : {"operations_per_second", "p50_ms", "p99_ms", "p999_ms", "max_ms",
                          "longest_stall_ms", "machine_cpu_us_per_operation"}) {
    EXPECT_TRUE(json.at(key).is_number()) << key;
  }
  EXPECT_EQ(json.at("error_count"), 0);
  EXPECT_EQ(json.at("wrong_answer_count"), kIterationCount);
  EXPECT_EQ(json.at("operations").at("publish").at("operation_count"), kIterationCount);
  EXPECT_FALSE(json.at("series").empty());
}

}  // namespace
}  // namespace shoal::bench
