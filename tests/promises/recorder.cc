#include "promises/recorder.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <future>

#include "promises/workload_runner.h"

namespace shoal::promises {
namespace {

constexpr std::size_t kWideningRunnerCount = 6;
constexpr std::size_t kStripedSize = 3 * kMiB + 12345;
constexpr Duration kPendingCallReportAge = 30s;
constexpr Duration kQuietPeriod = 3500ms;  // A mount caches the pages of a file that is 3 s old.

// A wide directory that only one runner changes.
std::string get_quiet_directory(const std::string& recorder_name) { return recorder_name + "/quiet-large"; }

// Lists the runners of one recorder.
class RunnerPlan {
 public:
  RunnerPlan(std::string recorder_name, const LoadOptions& load, const ClientList& clients)
      : recorder_name_(std::move(recorder_name)), load_(load) {
    if (load.uses_mappings) {
      add_mapping_workloads();
      return;
    }
    add_name_workloads();
    add_widening_workloads();
    add_file_workloads();
    add_shared_file_workloads();
    // A single caller that waits for a lock could not unlock it for another runner.
    if (!load.has_single_caller) add_lock_workloads();
    add_contended_workloads(clients);
    add_descriptor_workloads();
    add_quiet_path_workloads();
    add_quiet_file_workloads();
    add_walk_workloads();
    if (geteuid() == 0) add_access_workloads();
  }

  Result<std::vector<RunnerOptions>> take_runners() {
    if (load_.workload_prefixes.empty()) return std::move(runners_);
    std::vector<RunnerOptions> selected_runners;
    for (const std::string& prefix : load_.workload_prefixes) {
      const auto has_prefix = [&](const RunnerOptions& runner) {
        return runner.directory.starts_with(fmt::format("{}/{}", recorder_name_, prefix));
      };
      std::ranges::copy_if(runners_, std::back_inserter(selected_runners), has_prefix);
      if (std::erase_if(runners_, has_prefix) == 0)
        return make_error(ErrorCode::kInvalidArgument, "--workloads selects no further workload: prefix={}",
                          prefix);
    }
    return selected_runners;
  }

 private:
  using Factory = std::function<ObjectPointer(const std::string& directory)>;

  RunnerOptions& add_runner(std::string_view workload, const Factory& make_object,
                            unsigned interval_scale = 1) {
    interval_scale *= load_.interval_scale;
    return runners_.emplace_back(RunnerOptions{
        .directory = fmt::format("{}/{}/{}", recorder_name_, workload, runners_.size()),
        .make_object = [=](const std::string& directory, std::size_t) { return make_object(directory); },
        .update_interval = 10ms * interval_scale,
        .observation_interval = 20ms * interval_scale});
  }

  // One runner updates through random clients, and one through a fixed client.
  void add_runner_pair(std::string_view workload, const Factory& make_object, unsigned interval_scale = 1) {
    add_runner(workload, make_object, interval_scale);
    add_runner(workload, make_object, interval_scale).updater_index = next_updater_index_++;
  }

  // Clients may cache an object longer if it changes rarely, so a third runner pauses for seconds.
  void add_cached_runners(std::string_view workload, const Factory& make_object) {
    add_runner_pair(workload, make_object);
    RunnerOptions& runner = add_runner(workload, make_object);
    runner.updater_index = next_slow_updater_index_++;
    runner.update_interval = 4s;
  }

  // Observations are rare, so that the writer is mostly the only user of the file.
  void add_buffered_runners(std::string_view workload, const Factory& make_object) {
    for (const Duration observation_interval : {1s, 3s, 3s, 6s}) {
      RunnerOptions& runner = add_runner(workload, make_object);
      runner.updater_index = next_updater_index_++;
      runner.observation_interval = observation_interval;
    }
  }

  // Each update finds the object in the kernels' caches, and every client observes it directly afterwards.
  RunnerOptions& add_quiet_runner(std::string_view workload, const Factory& make_object) {
    RunnerOptions& runner = add_runner(workload, make_object);
    runner.quiet_period = kQuietPeriod;
    runner.update_interval = 750ms;
    return runner;
  }

  void add_quiet_runner_pair(std::string_view workload, const Factory& make_object) {
    add_quiet_runner(workload, make_object);
    add_quiet_runner(workload, make_object).updater_index = 0;
  }

  void add_quiet_path_workloads() {
    add_quiet_runner_pair("quiet-ancestor", make_renamed_ancestor_object);
    add_quiet_runner_pair("quiet-name", [](auto directory) {
      return make_hot_name_object(directory, HotNameType::kAlternating);
    });
    add_quiet_runner("quiet-rename-large", [parent = get_quiet_directory(recorder_name_)](auto directory) {
      return make_rename_object(directory, {parent}, false, 1000);
    });
    if (geteuid() != 0) return;
    for (const bool uses_acl : {false, true}) {
      add_quiet_runner_pair("quiet-access", [=](auto directory) {
        return make_access_object(directory,
                                  {.changes_directory = true, .uses_acl = uses_acl, .is_deep = true});
      });
    }
  }

  void add_quiet_file_workloads() {
    add_quiet_runner("quiet-striped", [](auto directory) {
      return make_overwrite_object(directory, kStripedSize);
    }).observation_interval = 800ms;
    add_quiet_runner_pair("quiet-striped", [](auto directory) {
      return make_region_object(directory, directory + "/file", 2 * kMiB, /*writes_per_sync=*/1);
    });
    add_quiet_runner_pair("quiet-replace",
                          [](auto directory) { return make_replace_object(directory, 50'000); });
    for (const ContentChange change :
         {ContentChange::kOverwrite, ContentChange::kAppend, ContentChange::kTruncate}) {
      add_quiet_runner_pair("quiet-open", [=](auto directory) {
        return make_quiet_file_object(directory, change, /*holds_descriptor=*/true);
      });
      const Factory make_closed_object = [=](auto directory) {
        return make_quiet_file_object(directory, change, /*holds_descriptor=*/false);
      };
      add_quiet_runner_pair("quiet-closed", make_closed_object);
      // The file can be quiet again before a mount with its old pages next opens it.
      RunnerOptions& runner = add_runner("quiet-closed", make_closed_object);
      runner.update_interval = 6s;
      runner.observation_interval = 3s;
    }
  }

  // An entry that another mount has just used is not prefetched, so walks are rare.
  void add_walk_workloads() {
    for (const Duration observation_interval : {1s, 2s}) {
      RunnerOptions& runner = add_runner("walk", make_walk_object);
      runner.updater_index = next_updater_index_ += 2;
      runner.observation_interval = observation_interval;
    }
  }

  void add_name_workloads() {
    const std::string large = get_large_directory(recorder_name_);
    add_cached_runners("hot-name",
                       [](auto directory) { return make_hot_name_object(directory, HotNameType::kFile); });
    add_cached_runners("hot-directory", [](auto directory) {
      return make_hot_name_object(directory, HotNameType::kDirectory);
    });
    add_runner("hot-type",
               [](auto directory) { return make_hot_name_object(directory, HotNameType::kAlternating); });
    add_runner("hard-link", [](auto directory) { return make_hard_link_object(directory, directory); }, 2);
    add_runner("hard-link-large", [=](auto directory) { return make_hard_link_object(directory, large); }, 2);
    add_runner("symbolic-link", make_symbolic_link_object);
    add_cached_runners("rename-small", [](auto directory) {
      return make_rename_object(directory, {directory}, false, 1000);
    });
    add_runner_pair(
        "rename-large", [=](auto directory) { return make_rename_object(directory, {large}, false, 1000); },
        2);
    add_runner(
        "rename-across",
        [=](auto directory) { return make_rename_object(directory, {directory, large}, false, 1000); }, 2);
    add_runner(
        "rename-directory",
        [=](auto directory) { return make_rename_object(directory, {directory, large}, true, 1000); }, 2);
    add_cached_runners("rename-subdirectory",
                       [](auto directory) { return make_rename_object(directory, {directory}, true, 1000); });
    add_runner("publish-small", [](auto directory) { return make_publish_object(directory, directory, 20); });
    // A listing of a wide directory orders only the changes of one client, so these runners have a fixed one.
    add_runner("publish-large", [=](auto directory) {
      return make_publish_object(directory, large, 1000);
    }).updater_index = next_updater_index_++;
  }

  // The runners share one directory for each generation, and together fill it to twice the threshold.
  void add_widening_workloads() {
    const auto get_parent = [name = recorder_name_](std::size_t generation) {
      return fmt::format("{}/widening-{}", name, generation);
    };
    const Version file_count = 2 * load_.widening_threshold / kWideningRunnerCount + 1;
    for (std::size_t index = 0; index <= kWideningRunnerCount; ++index) {
      const bool is_rename = index == kWideningRunnerCount;
      RunnerOptions& runner = add_runner(is_rename ? "rename-widening" : "publish-widening", {});
      runner.make_object = [=](const std::string& directory, std::size_t generation) {
        return is_rename ? make_rename_object(directory, {get_parent(generation)}, false, 2 * file_count)
                         : make_publish_object(directory, get_parent(generation), file_count);
      };
      runner.get_shared_directory = get_parent;
      runner.updater_index = next_updater_index_++;
      runner.update_interval /= 5;
      runner.has_idle_periods = false;
    }
  }

  void add_file_workloads() {
    add_cached_runners("replace", [](auto directory) { return make_replace_object(directory, 5000); });
    add_cached_runners("overwrite", [](auto directory) { return make_overwrite_object(directory, 3000); });
    add_cached_runners("append", [](auto directory) { return make_append_object(directory); });
    add_buffered_runners("overwrite-buffered",
                         [](auto directory) { return make_overwrite_object(directory, 3000, 40); });
    add_buffered_runners("append-buffered", [](auto directory) { return make_append_object(directory, 40); });
    add_buffered_runners("append-burst",
                         [](auto directory) { return make_append_object(directory, 150, 4 * kKiB); });
    add_cached_runners("truncate", [](auto directory) { return make_truncate_object(directory, 1); });
    add_cached_runners("permissions", make_permissions_object);
    // Client 0 is a library client, if there is one.
    add_runner("replace-atomic", [](auto directory) {
      return make_atomic_replace_object(directory, 5000);
    }).updater_index = 0;
    add_runner_pair("file-time", make_file_time_object, 4);
    add_runner("rewrite", make_rewrite_object);
    add_runner("extended-attribute", make_extended_attribute_object);
    add_runner("hole", [](auto directory) { return make_hole_object(directory, 20'000); });
    add_runner("hole-striped", [](auto directory) { return make_hole_object(directory, kStripedSize); }, 40);
    add_runner(
        "replace-striped", [](auto directory) { return make_replace_object(directory, kStripedSize); }, 40);
    add_runner(
        "overwrite-striped", [](auto directory) { return make_overwrite_object(directory, kStripedSize); },
        40);
    add_runner("truncate-striped", [](auto directory) { return make_truncate_object(directory, 1000); }, 40);
  }

  // The runners share one file for each generation. Two pairs share a chunk, and the last region spans two.
  void add_shared_file_workloads() {
    const auto get_parent = [name = recorder_name_](std::size_t generation) {
      return fmt::format("{}/shared-file-{}", name, generation);
    };
    for (const std::uint64_t offset : {std::uint64_t{0}, 1 * kMiB, 1 * kMiB + kRegionSize, 2 * kMiB + 1,
                                       3 * kMiB - kRegionSize, 4 * kMiB - kRegionSize / 2}) {
      RunnerOptions& runner = add_runner("region-striped", {}, 4);
      const std::size_t writes_per_sync = runners_.size() % 2 == 0 ? 1 : 5;
      runner.make_object = [=](const std::string& directory, std::size_t generation) {
        return make_region_object(directory, get_parent(generation) + "/file", offset, writes_per_sync);
      };
      runner.get_shared_directory = get_parent;
      runner.updater_index = next_updater_index_++;
    }
  }

  void add_descriptor_workloads() {
    add_runner_pair("cached-overwrite", make_cached_overwrite_object, 10);
    add_runner_pair("cached-append", make_cached_append_object, 10);
    add_runner_pair("cached-truncate", make_cached_truncate_object, 10);
    add_cached_runners("moved-directory", make_moved_directory_object);
    // A single caller would make no other call between an open and its delayed read.
    if (load_.has_single_caller) return;
    add_runner_pair("unlinked", [](auto directory) { return make_unlinked_object(directory, 5000); }, 4);
    add_runner(
        "unlinked-striped", [](auto directory) { return make_unlinked_object(directory, kStripedSize); }, 40);
  }

  void add_access_workloads() {
    for (const bool changes_directory : {false, true}) {
      for (const bool uses_acl : {false, true}) {
        add_cached_runners(uses_acl ? "access-acl" : "access-mode", [=](auto directory) {
          return make_access_object(directory, {changes_directory, uses_acl});
        });
      }
    }
  }

  // The runners share one file for each generation. Each of two pages has several writers.
  void add_mapped_word_runners(const std::string& workload, const std::vector<AccessMethod>& write_methods) {
    const auto get_parent = [name = recorder_name_, workload](std::size_t generation) {
      return fmt::format("{}/{}-{}", name, workload, generation);
    };
    for (const std::uint64_t page_offset : {std::uint64_t{0}, 1 * kMiB}) {
      for (std::size_t index = 0; index < write_methods.size(); ++index) {
        const AccessMethod method = write_methods[index];
        RunnerOptions& runner = add_runner(workload, {}, 4);
        runner.make_object = [=](const std::string& directory, std::size_t generation) {
          return make_mapped_word_object(directory,
                                         {.path = get_parent(generation) + "/file",
                                          .open_flags = method == AccessMethod::kMapping ? O_RDWR : O_WRONLY,
                                          .offset = page_offset + index * sizeof(Word),
                                          .writes_per_sync = 10,
                                          .access_method = method});
        };
        runner.get_shared_directory = get_parent;
      }
    }
  }

  void add_mapping_workloads() {
    add_mapped_word_runners("mapped-read", {AccessMethod::kSystemCall, AccessMethod::kSystemCall});
    add_mapped_word_runners("mapped-store",
                            {AccessMethod::kMapping, AccessMethod::kSystemCall, AccessMethod::kMapping});
    for (const std::uint64_t offset : {std::uint64_t{0}, 1 * kMiB})
      add_runner(
          "mapped-counter", [=](auto directory) { return make_mapped_counter_object(directory, offset); }, 4);
  }

  void add_lock_workloads() {
    for (const LockKind kind : {LockKind::kFile, LockKind::kRange}) {
      add_runner_pair(
          kind == LockKind::kFile ? "lock-file" : "lock-range",
          [=](auto directory) { return make_lock_object(directory, kind, 0); }, 2);
      add_runner(
          "lock-striped", [=](auto directory) { return make_lock_object(directory, kind, 1 * kMiB); }, 2);
    }
  }

  void add_contended_workloads(const ClientList& clients) {
    const std::string large = get_large_directory(recorder_name_);
    add_runner("exclusive-create",
               [&clients](auto directory) { return make_exclusive_create_object(directory, clients, 1); });
    add_runner(
        "exclusive-threads",
        [&clients](auto directory) { return make_exclusive_create_object(directory, clients, 4); }, 4);
    add_runner(
        "exclusive-rename",
        [&clients, large](auto directory) { return make_exclusive_rename_object(directory, clients, large); },
        4);
    add_runner(
        "contended-removal",
        [&clients, large](auto directory) {
          return make_contended_removal_object(directory, clients, large);
        },
        4);
    add_runner(
        "contended-rename",
        [&clients](auto directory) { return make_contended_rename_object(directory, clients); }, 4);
    add_runner(
        "contended-replace",
        [&clients](auto directory) { return make_contended_replace_object(directory, clients); }, 2);
    add_runner(
        "contended-overwrite",
        [&clients](auto directory) { return make_contended_overwrite_object(directory, clients); }, 2);
    add_runner("contended-rmdir",
               [&clients](auto directory) { return make_contended_rmdir_object(directory, clients); });
    const auto add_append_runner = [&](std::string_view workload, AppendOptions options,
                                       unsigned interval_scale) {
      add_runner(
          workload,
          [&clients, options](auto directory) {
            return make_contended_append_object(directory, clients, options);
          },
          interval_scale);
    };
    add_append_runner("contended-append", {}, 1);
    add_append_runner("contended-create", {.round_count = 1}, 2);
    add_append_runner("append-striped", {.item_size = 30'001, .round_count = 25, .max_appender_count = 4},
                      40);
  }

  std::string recorder_name_;
  LoadOptions load_;
  std::vector<RunnerOptions> runners_;
  std::size_t next_updater_index_ = 0;
  std::size_t next_slow_updater_index_ = 0;
};

Result<RecordingClient> connect_client(const RecorderOptions& options, const std::string& name,
                                       RecordWriter& record) {
  SHOAL_ASSIGN(auto file_system, connect_library_client(options.config_path, options.load.buffers_writes));
  return RecordingClient(options.name + "-" + name, std::move(file_system), record);
}

Result<ClientList> connect_clients(const RecorderOptions& options, RecordWriter& record) {
  const std::size_t client_count = options.load.library_client_count + options.mount_points.size();
  const std::size_t min_client_count = options.load.uses_mappings ? 1 : 2;
  if (client_count < min_client_count || client_count > kMaxClientCount) {
    return make_error(ErrorCode::kInvalidArgument, "expected {} to {} clients: client_count={}",
                      min_client_count, kMaxClientCount, client_count);
  }
  ClientList clients;
  for (std::size_t index = 0; index < options.load.library_client_count; ++index) {
    SHOAL_ASSIGN(RecordingClient client, connect_client(options, fmt::format("library-{}", index), record));
    clients.push_back(std::move(client));
  }
  for (const std::filesystem::path& mount_point : options.mount_points) {
    clients.emplace_back(mount_point.filename(), open_mount(mount_point), record);
    if (options.load.has_single_caller) clients.back().start_caller_thread();
  }
  if (options.load.buffers_writes) std::ranges::for_each(clients, &RecordingClient::enable_write_behind);
  return clients;
}

// Fills the directory to twice the threshold. The checker reports any failed call.
void fill_large_directory(const std::string& directory, const RecorderOptions& options,
                          const RecordingClient& client) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(32);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < 2 * options.load.widening_threshold;
           index = next_index++) {
        const std::string path = fmt::format("{}/filler-{}", directory, index);
        static_cast<void>(
            client.record_change({.operation = "create", .path = path}, [&](FileSystem& file_system) {
              return to_status(file_system.open_file(path, kExclusiveCreateFlags, 0644));
            }));
      }
    });
  }
}

Status run_workloads(const RecorderOptions& options, RecordWriter& record, const sigset_t& stop_signals) {
  SHOAL_ASSIGN(const ClientList clients, connect_clients(options, record));
  for (const std::string& directory :
       {get_large_directory(options.name), get_quiet_directory(options.name)}) {
    SHOAL_TRY(create_directories(clients[0], directory));
    if (!options.load.uses_mappings) fill_large_directory(directory, options, clients[0]);
  }

  std::stop_source stop_source;
  std::deque<WorkloadRunner> runners;
  std::vector<std::string> recorder_names = options.remote_names;
  recorder_names.push_back(options.name);
  for (const std::string& name : recorder_names) {
    SHOAL_ASSIGN(auto planned_runners, RunnerPlan(name, options.load, clients).take_runners());
    for (RunnerOptions& runner : planned_runners) {
      runner.is_remote = name != options.name;
      runners.emplace_back(std::move(runner), clients, stop_source.get_token());
    }
  }
  std::ofstream(options.record_path.string() + ".ready") << '\n';

  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  stop_source.request_stop();
  for (WorkloadRunner& runner : runners) runner.join_threads();

  SHOAL_ASSIGN(const RecordingClient verifier, connect_client(options, "verifier", record));
  std::vector<std::jthread> threads;
  threads.reserve(runners.size());
  for (WorkloadRunner& runner : runners) threads.emplace_back([&] { runner.verify_objects(verifier); });
  return {};
}

}  // namespace

std::string get_large_directory(const std::string& recorder_name) { return recorder_name + "/large"; }

Status run_recorder(const RecorderOptions& options) {
  umask(0);
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGTERM);
  sigaddset(&stop_signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);

  RecordWriter record(options.record_path);
  SHOAL_TRY(record.flush());
  auto status = std::async(std::launch::async, [&] { return run_workloads(options, record, stop_signals); });
  while (status.wait_for(10s) == std::future_status::timeout) {
    static_cast<void>(record.flush());
    for (const Call& call : record.get_pending_calls(kPendingCallReportAge)) {
      fmt::print(stderr, "pending: {}\n", format_call(call));
    }
  }
  SHOAL_TRY(status.get());
  return record.flush();
}

}  // namespace shoal::promises
