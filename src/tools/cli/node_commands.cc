// `shoal server` and `shoal config-server`: one node in the foreground, until SIGTERM or SIGINT.
#include <sched.h>
#include <spdlog/spdlog.h>

#include "base/common/escape.h"
#include "base/metrics/metrics_endpoint.h"
#include "base/runtime/host_memory.h"
#include "base/runtime/local_disk.h"
#include "base/runtime/signals.h"
#include "base/runtime/wait_for_release.h"
#include "control/config/config_server.h"
#include "control/node/revocation_service.h"
#include "control/node/startup_check.h"
#include "rpc/tcp_transport.h"
#include "server/service/storage_server.h"
#include "storage/index/rocksdb_index.h"
#include "tools/cli/command_line.h"
#include "tools/cli/commands.h"
#include "tools/cli/credential_file.h"
#include "tools/cli/node/journal_check.h"
#include "tools/cli/node/node_metrics.h"
#include "tools/cli/node/node_settings.h"
#include "tools/cli/node/pid_file.h"
#include "tools/cli/node/revocation_peers.h"
#include "tools/fsck/volume_repair.h"

namespace shoal {
namespace {

// Exceeds what admission lets in, which is the budget and the base windows of 12,000 connections.
constexpr std::uint64_t kMaxPendingProposalBytes = 384 * kMiB;

// systemd restarts a node after kFailureExitCode, which is for conditions that can end by themselves: a
// storage failure, a busy port or lock, and a host name or an address that the network has yet to provide.
int get_startup_exit_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
    case ErrorCode::kConflict:
    case ErrorCode::kUnsupported:
    case ErrorCode::kNotFound:
    case ErrorCode::kExists:
    case ErrorCode::kNotDirectory:
    case ErrorCode::kIsDirectory:
    case ErrorCode::kNameTooLong:
    case ErrorCode::kSymlinkLoop:
    case ErrorCode::kFileTooLarge:
    case ErrorCode::kAccessDenied:
    case ErrorCode::kNotPermitted:
    case ErrorCode::kReadOnly:
      return kUsageExitCode;
    default:
      return kFailureExitCode;
  }
}

// Returning to the event loop could send a reply that was built from the failed read.
[[noreturn]] void exit_on_fatal_error(const Error& error) {
  const bool is_conflict = error.code == ErrorCode::kConflict;
  spdlog::critical("stopping after {}: {}", is_conflict ? "an identity conflict" : "a storage failure",
                   error.to_string());
  std::_Exit(is_conflict ? kUsageExitCode : kFailureExitCode);
}

// With three threads for clients, the event loop is the limit again (journal/socket-threads.md).
std::size_t get_socket_thread_count() {
  constexpr std::size_t kMaxThreadCount = 3;
  cpu_set_t cpus;
  // It fails on a machine with more CPUs than `cpus` can hold.
  if (::sched_getaffinity(0, sizeof cpus, &cpus) < 0) return kMaxThreadCount;
  return std::min<std::size_t>(CPU_COUNT(&cpus) / 2, kMaxThreadCount);
}

// SHOAL_TEST_SOCKET_THREADS starts the threads under any load, which a test cannot otherwise ensure.
SocketThreadOptions make_socket_thread_options() {
  if (std::getenv("SHOAL_TEST_SOCKET_THREADS") == nullptr) return {.thread_count = get_socket_thread_count()};
  return {.thread_count = 3, .min_core_usage = 0, .min_connection_count = 0};
}

template <typename Server, typename Options>
Status run_node(const NodeSettings& settings, Options options) {
  ignore_unused_signals();
  spdlog::set_level(spdlog::level::from_str(settings.log_level));
  SHOAL_ASSIGN(TlsContext tls_context, load_credential(settings.credential, Role::kServer));
  // A killed process holds its locks and its port until all its threads have exited.
  if (!settings.pid_file.empty())
    SHOAL_TRY(wait_for_release(ErrorCode::kWouldBlock, [&] { return lock_pid_file(settings.pid_file); }));
  EpollEventLoop loop;
  loop.set_spin_options(make_daemon_spin_options(settings.spin_duration));
  loop.set_termination_handler([&loop] { loop.stop(); });
  // The index and the engine's own caches share the memory setting equally.
  options.storage.memory_bytes = settings.memory / 2;
  const storage::KeyFilterOptions filter_options{.max_bytes = settings.key_filter_memory};
  const auto index_factory =
      create_rocksdb_index_factory(settings.data_directory, settings.memory / 2, filter_options);
  const auto open_disk = [&] { return LocalDisk::open(loop, settings.data_directory); };
  SHOAL_ASSIGN(const auto disk, wait_for_release(ErrorCode::kWouldBlock, open_disk));
  SHOAL_TRY(check_file_system_journal(settings.data_directory));
  const Result<HostMemory> host_memory = HostMemory::open(settings.data_directory);
  if (!host_memory) {
    return make_error(
        host_memory.code(),
        "cannot create the host mark, which proves after a restart that the disk is current: {}",
        host_memory.error().message);
  }
  options.replica.host_memory = host_memory->get_words();
  options.authority = tls_context.get_authority_name();
  TcpTransport transport(loop, std::move(tls_context),
                         {.admission_budget_bytes = std::min(settings.memory / 2, kMaxAdmissionBudget),
                          .socket_threads = make_socket_thread_options()});
  RevocationService revocations(transport, *disk, settings.advertise);
  SHOAL_TRY(wait_for_release(ErrorCode::kUnavailable, [&] { return transport.listen(settings.listen); }));

  options.address = settings.advertise;
  options.config_addresses = settings.config_servers;
  const Status verified =
      loop.run_until_complete(verify_data_directory(transport, *disk, make_directory_owner(options)));
  if (verified.code() == ErrorCode::kConflict) {
    return make_error(verified.code(), "{}: {}", escape_name(settings.data_directory.native()),
                      verified.error().message);
  }
  SHOAL_TRY(verified);
  loop.run_until_complete(revocations.catch_up(options.config_addresses));
  options.on_fatal_error = exit_on_fatal_error;
  options.replica.max_pending_bytes = kMaxPendingProposalBytes;
  options.replica.sample_loop_usage = [&loop] { return sample_loop_usage(loop); };
  SHOAL_ASSIGN(const auto server, Server::open(loop, *disk, *index_factory, transport, std::move(options)));
  revocations.start_polling([&server] { return list_revocation_peers(*server); });
  const auto collect_metrics = [&](MetricSnapshot& snapshot) {
    collect_node_metrics(*server, snapshot);
    collect_key_filter_metrics(*filter_options.statistics, snapshot);
    collect_admission_metrics(transport.get_admission_statistics(), snapshot);
  };
  SHOAL_ASSIGN(const auto metrics, MetricsEndpoint::open(loop, settings.metrics_address, collect_metrics));
  spdlog::info("started: pid={} address={} data_directory={}", ::getpid(), settings.advertise,
               settings.data_directory.string());
  loop.run();
  loop.run_until_complete(server->prepare_to_stop());
  spdlog::info("stopped");
  return {};
}

Status run_storage_server(const NodeSettings& given_settings) {
  SHOAL_ASSIGN(const NodeSettings settings, complete_node_settings(NodeKind::kStorageServer, given_settings));
  return run_node<StorageServer>(
      settings, StorageServerOptions{.name = settings.name,
                                     .failure_domain = settings.failure_domain,
                                     .storage = {.capacity_bytes = settings.capacity,
                                                 .scrub_bytes_per_second = settings.scrub_rate,
                                                 .scrub_interval = settings.scrub_interval}});
}

Status run_config_server(const NodeSettings& given_settings) {
  SHOAL_ASSIGN(const NodeSettings settings, complete_node_settings(NodeKind::kConfigServer, given_settings));
  return run_node<ConfigServer>(
      settings, ConfigServerOptions{.controller = {.replacement_delay = settings.replacement_delay,
                                                   .repair_volume = fsck::repair_volume}});
}

}  // namespace

void add_server_command(CLI::App& parent) {
  const auto settings = std::make_shared<NodeSettings>();
  CLI::App& command = add_command(
      parent, "server", "Run one storage server in the foreground",
      {"shoal server --config /etc/shoal/server.toml",
       "shoal server --listen host1:7100 --config-servers cfg1:7000,cfg2:7000,cfg3:7000 \\",
       "    --data-directory /srv/disk1/shoal --credential /etc/shoal/server.pem --failure-domain rack1"},
      [settings] { return run_storage_server(*settings); }, get_startup_exit_code);
  add_node_options(command, NodeKind::kStorageServer, *settings);
}

void add_config_server_command(CLI::App& parent) {
  const auto settings = std::make_shared<NodeSettings>();
  CLI::App& command = add_command(
      parent, "config-server", "Run one configuration server in the foreground",
      {"shoal config-server --config /etc/shoal/config-server.toml",
       "shoal config-server --listen cfg1:7000 --config-servers cfg1:7000,cfg2:7000,cfg3:7000 \\",
       "    --data-directory /var/lib/shoal/config --credential /etc/shoal/server.pem"},
      [settings] { return run_config_server(*settings); }, get_startup_exit_code);
  add_node_options(command, NodeKind::kConfigServer, *settings);
}

}  // namespace shoal
