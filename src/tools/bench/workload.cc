#include "tools/bench/workload.h"

#include <algorithm>
#include <array>

#include "tools/bench/workloads/iterations.h"

namespace shoal::bench {
namespace {

constexpr std::uint64_t kDefaultInitialFileCount = 10'000;
constexpr std::size_t kDefaultTaskParentCount = 16;
constexpr std::uint64_t kDefaultStreamFileSize = 256 * kMiB;

constexpr std::size_t kDefaultProjectCount = 200;
constexpr std::size_t kDefaultProjectDepth = 6;

constexpr std::size_t kDefaultMixedDirectoryCount = 16;
constexpr std::uint64_t kDefaultMixedInitialFileCount = 1000;
constexpr std::uint64_t kDefaultMixedLargeFileSize = 16 * kMiB;
// In the mixed workload, only this many clients keep their newest large file, which bounds the space.
constexpr std::size_t kMixedRetainingClientCount = 16;

FileSetOptions make_file_set_options(const WorkloadOptions& options, std::string name) {
  return {.name = std::move(name),
          .seed = options.seed,
          .writer_count = options.client_count,
          .zipf_exponent = options.zipf_exponent,
          .file_size = options.file_size,
          .temporary_name_pattern = options.temporary_name_pattern,
          .depth = options.depth.value_or(kMinDepth),
          .depth_count = options.depth_count,
          .has_mixed_sizes = options.has_mixed_sizes,
          .is_shared = !options.shared_directory_name.empty()};
}

FileSet& add_small_files(const WorkloadOptions& options, Workload& workload,
                         std::uint64_t default_initial_file_count, std::size_t default_directory_count = 1) {
  FileSetOptions set_options = make_file_set_options(options, "files");
  set_options.directory_count = options.directory_count.value_or(default_directory_count);
  set_options.initial_file_count = options.initial_file_count.value_or(default_initial_file_count);
  return workload.file_sets.emplace_back(std::move(set_options));
}

FileSet& add_tasks(const WorkloadOptions& options, Workload& workload) {
  FileSetOptions set_options = make_file_set_options(options, "tasks");
  set_options.directory_count = options.directory_count.value_or(kDefaultTaskParentCount);
  return workload.file_sets.emplace_back(std::move(set_options));
}

FileSet& add_large_files(const WorkloadOptions& options, Workload& workload, std::uint64_t default_size,
                         std::uint64_t initial_file_count = 0) {
  FileSetOptions set_options = make_file_set_options(options, "large");
  set_options.file_size = options.large_file_size > 0 ? options.large_file_size : default_size;
  set_options.has_mixed_sizes = false;
  set_options.initial_file_count = initial_file_count;
  return workload.file_sets.emplace_back(std::move(set_options));
}

WorkloadOptions disable_temporary_names(WorkloadOptions options) {
  options.temporary_name_pattern = TemporaryNamePattern::kNone;
  return options;
}

Result<ZipfDistribution> make_popularity(const FileSet& files) {
  const FileSetOptions& options = files.get_options();
  if (options.initial_file_count == 0) {
    return make_error(ErrorCode::kInvalidArgument, "--files must be at least 1 for this workload");
  }
  return ZipfDistribution(options.initial_file_count, options.zipf_exponent);
}

Task<Status> stream_file(Worker& worker, FileSet& files, std::size_t retained_count) {
  SHOAL_CO_TRY(co_await write_large_file(worker, files));
  SHOAL_CO_TRY(co_await read_large_file(worker, files));
  co_return co_await remove_old_files(worker, files, retained_count);
}

Status configure_publish(const WorkloadOptions& options, Workload& workload) {
  FileSet& files = add_small_files(options, workload, 0);
  workload.run_iteration = [&files, options](Worker& worker) {
    return publish_next_file(worker, files, options.check_fraction);
  };
  return {};
}

Status configure_tasks(const WorkloadOptions& options, Workload& workload) {
  FileSetOptions set_options = make_file_set_options(options, "project");
  set_options.directory_count = options.directory_count.value_or(kDefaultProjectCount);
  set_options.initial_file_count = options.initial_file_count.value_or(0);
  set_options.depth = options.depth.value_or(kDefaultProjectDepth);
  set_options.has_inputs = true;
  if (set_options.depth <= kMinDepth) {
    return make_error(ErrorCode::kInvalidArgument, "--depth must be at least {} for this workload",
                      kMinDepth + 1);
  }
  FileSet& files = workload.file_sets.emplace_back(std::move(set_options));
  workload.run_iteration = [&files, options](Worker& worker) {
    return publish_next_file(worker, files, options.check_fraction);
  };
  return {};
}

Status configure_create(const WorkloadOptions& options, Workload& workload) {
  return configure_publish(disable_temporary_names(options), workload);
}

Status configure_lookup(const WorkloadOptions& options, Workload& workload) {
  const FileSet& files =
      add_small_files(disable_temporary_names(options), workload, kDefaultInitialFileCount);
  SHOAL_ASSIGN(ZipfDistribution popularity, make_popularity(files));
  workload.run_iteration = [&files, popularity = std::move(popularity), options](Worker& worker) {
    return worker.generate_bool(options.miss_fraction) ? look_up_missing_file(worker, files, popularity)
                                                       : look_up_popular_file(worker, files, popularity);
  };
  return {};
}

Status configure_miss(const WorkloadOptions& options, Workload& workload) {
  const FileSet& files =
      add_small_files(disable_temporary_names(options), workload, kDefaultInitialFileCount);
  workload.run_iteration = [&files](Worker& worker) { return look_up_new_name(worker, files); };
  return {};
}

Status configure_read(const WorkloadOptions& options, Workload& workload) {
  const FileSet& files =
      add_small_files(disable_temporary_names(options), workload, kDefaultInitialFileCount);
  SHOAL_ASSIGN(ZipfDistribution popularity, make_popularity(files));
  workload.run_iteration = [&files, popularity = std::move(popularity)](Worker& worker) {
    return read_popular_file(worker, files, popularity);
  };
  return {};
}

template <Task<Status> (*VisitNextFile)(Worker&, const FileSet&)>
Status configure_cold_pass(const WorkloadOptions& options, Workload& workload) {
  const FileSet& files =
      add_small_files(disable_temporary_names(options), workload, kDefaultInitialFileCount);
  workload.run_iteration = [&files](Worker& worker) { return VisitNextFile(worker, files); };
  return {};
}

Status configure_rename(const WorkloadOptions& options, Workload& workload) {
  FileSet& files = add_small_files(options, workload, kDefaultInitialFileCount);
  workload.run_iteration = [&files, options](Worker& worker) {
    return rename_random_file(worker, files, options.check_fraction);
  };
  return {};
}

Status configure_unlink(const WorkloadOptions& options, Workload& workload) {
  FileSet& files = add_small_files(disable_temporary_names(options), workload, kDefaultInitialFileCount);
  workload.run_iteration = [&files, options](Worker& worker) {
    return remove_oldest_file(worker, files, options.check_fraction);
  };
  return {};
}

Status configure_mkdir(const WorkloadOptions& options, Workload& workload) {
  FileSetOptions set_options = make_file_set_options(disable_temporary_names(options), "parents");
  set_options.directory_count = options.directory_count.value_or(1);
  set_options.file_size = 0;
  set_options.has_mixed_sizes = false;
  set_options.has_directory_entries = true;
  FileSet& directories = workload.file_sets.emplace_back(std::move(set_options));
  workload.run_iteration = [&directories, options](Worker& worker) {
    return publish_next_file(worker, directories, options.check_fraction);
  };
  return {};
}

Status configure_list(const WorkloadOptions& options, Workload& workload) {
  if (!options.shared_directory_name.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "list cannot check the entries of a --shared-directory");
  }
  const FileSet& files =
      add_small_files(disable_temporary_names(options), workload, kDefaultInitialFileCount);
  workload.run_iteration = [&files](Worker& worker) { return list_popular_directory(worker, files); };
  return {};
}

Status configure_pipeline(const WorkloadOptions& options, Workload& workload) {
  FileSet& tasks = add_tasks(options, workload);
  workload.run_iteration = [&tasks, options](Worker& worker) {
    return run_pipeline_task(worker, tasks, options.output_count);
  };
  return {};
}

Status configure_stream(const WorkloadOptions& options, Workload& workload) {
  FileSet& files = add_large_files(options, workload, kDefaultStreamFileSize);
  workload.run_iteration = [&files](Worker& worker) { return stream_file(worker, files, 1); };
  return {};
}

Status configure_stream_write(const WorkloadOptions& options, Workload& workload) {
  FileSet& files = add_large_files(options, workload, kDefaultStreamFileSize);
  workload.run_iteration = [&files](Worker& worker) -> Task<Status> {
    SHOAL_CO_TRY(co_await write_large_file(worker, files));
    co_return co_await remove_old_files(worker, files, 1);
  };
  return {};
}

Status configure_stream_read(const WorkloadOptions& options, Workload& workload) {
  const FileSet& files = add_large_files(options, workload, kDefaultStreamFileSize, options.client_count);
  workload.run_iteration = [&files](Worker& worker) { return read_large_file(worker, files); };
  return {};
}

Status configure_mixed(const WorkloadOptions& options, Workload& workload) {
  FileSet& files =
      add_small_files(options, workload, kDefaultMixedInitialFileCount, kDefaultMixedDirectoryCount);
  FileSet& tasks = add_tasks(options, workload);
  FileSet& large_files = add_large_files(options, workload, kDefaultMixedLargeFileSize);
  SHOAL_ASSIGN(ZipfDistribution popularity, make_popularity(files));
  workload.run_iteration = [&, popularity = std::move(popularity), options](Worker& worker) {
    // With the default sizes, large files are about 70% of the bytes written.
    const double percentile = 100 * to_unit_interval(worker.generate_random());
    if (percentile < 70) return publish_next_file(worker, files, options.check_fraction);
    if (percentile < 78) return read_newest_file(worker, files);
    if (percentile < 83) return read_popular_file(worker, files, popularity);
    if (percentile < 88) return look_up_popular_file(worker, files, popularity);
    if (percentile < 98) return look_up_missing_file(worker, files, popularity);
    if (percentile < 99.95) return run_pipeline_task(worker, tasks, options.output_count);
    return stream_file(worker, large_files, worker.get_index() < kMixedRetainingClientCount ? 1 : 0);
  };
  return {};
}

constexpr auto kWorkloadDefinitions = std::to_array<WorkloadDefinition>({
    {"publish", "Create under a temporary name, write, fsync, close, rename", 0, configure_publish},
    {"tasks", "Look up the shared input of a project, then publish a file there", 0, configure_tasks},
    {"create", "Create under the final name, write, fsync, close", 0, configure_create},
    {"lookup", "Look up existing and missing names", 0, configure_lookup},
    {"miss", "Look up missing names, each only once", 0, configure_miss},
    {"read", "Open and read small files", 0, configure_read},
    {"cold-lookup", "Look up each file once, from another client than its writer", 0,
     configure_cold_pass<look_up_next_file>},
    {"cold-read", "Read each file once, from another client than its writer", 0,
     configure_cold_pass<read_next_file>},
    {"rename", "Rename files within their directory", 0, configure_rename},
    {"unlink", "Delete each file", 0, configure_unlink},
    {"mkdir", "Make empty directories", 0, configure_mkdir},
    {"list", "List directories", 8, configure_list},
    {"pipeline", "Task directories: mkdir, poll, publish, read, list, delete", 0, configure_pipeline},
    {"stream", "Write a large file, then read it from another client", 4, configure_stream},
    {"stream-write", "Write large files", 4, configure_stream_write},
    {"stream-read", "Read large files", 4, configure_stream_read},
    {"mixed", "The main job: publish, read, poll, task directories and large files", 0, configure_mixed},
});

}  // namespace

std::span<const WorkloadDefinition> get_workload_definitions() { return kWorkloadDefinitions; }

const WorkloadDefinition* find_workload_definition(std::string_view name) {
  const auto* definition = std::ranges::find(kWorkloadDefinitions, name, &WorkloadDefinition::name);
  return definition == kWorkloadDefinitions.end() ? nullptr : definition;
}

}  // namespace shoal::bench
