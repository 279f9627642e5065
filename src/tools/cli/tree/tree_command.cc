#include "tools/cli/tree/tree_command.h"

#include <spdlog/spdlog.h>

#include "base/common/escape.h"
#include "base/runtime/async.h"
#include "base/runtime/file_descriptor.h"
#include "base/settings/client_settings.h"
#include "posix/process_identity.h"
#include "rpc/tcp_transport.h"

namespace shoal {
namespace {

constexpr Duration kConnectTimeout = 10s;
constexpr Duration kDisconnectTimeout = 2s;
constexpr Duration kTerminalReportPeriod = 1s;
constexpr Duration kLogReportPeriod = 10s;

// --config may name another volume than the mount's, and the mount's own file may have been edited since.
Task<Result<tree::VolumeLocation>> locate_mounted_path(Client& client, const Caller& caller,
                                                       const VolumePath& path) {
  if (std::to_string(client.get_router().get_layout().get_volume_id()) != path.mount->volume_id) {
    co_return make_error(ErrorCode::kInvalidArgument, "its mount does not show the volume of {}",
                         escape_name(path.config_path.string()));
  }
  SHOAL_CO_ASSIGN(Attributes directory, co_await client.get_permissions(path.mount->directory_id));
  co_return tree::VolumeLocation{client, caller, std::move(directory), path.path};
}

}  // namespace

struct TreeCommand::Connection {
  Connection(EpollEventLoop& loop, const TlsContext& tls_context, const ClientSettings& settings,
             Caller caller)
      : identity(std::move(caller)),
        transport(loop, tls_context),
        client(transport, {.seed_addresses = settings.servers, .request_timeout = settings.request_timeout}) {
  }

  Caller identity;
  TcpTransport transport;
  Client client;
};

void add_tree_options(CLI::App& command, TreeOptions& options) {
  command
      .add_option("--config", options.config_path,
                  "The cluster's client.toml; default: that of the path's mount")
      ->default_str("");
  command.add_flag("--json", options.prints_json, "Print the result as JSON");
  command.add_flag("-q,--quiet", options.is_quiet, "Report no progress");
}

// As the value of a vector option, CLI11 would split the name "[a,b]" into a and b.
void add_path_arguments(CLI::App& command, std::vector<std::string>& paths) {
  const auto collect_paths = [&command, &paths](const std::string& first_path) {
    paths = {first_path};
    bool has_separator = false;
    for (const std::string& argument : command.remaining()) {
      if (argument == "--" && !std::exchange(has_separator, true)) continue;
      if (!has_separator && argument.starts_with('-')) throw CLI::ExtrasError({argument});
      paths.push_back(argument);
    }
  };
  command.allow_extras()
      ->add_option_function<std::string>(
          "PATH", collect_paths, "One or more paths on a mount, or shoal:/PATH from the volume's root")
      ->required();
}

TreeCommand::TreeCommand(std::string name, const TreeOptions& options)
    : name_(std::move(name)), options_(options) {
  spdlog::set_level(spdlog::level::err);
  raise_descriptor_limit();
  progress.report_error = [this](const std::string& path, const Error& error) {
    erase_progress_line();
    fmt::print(stderr, "shoal {}: {}: {}\n", name_, escape_name(path), error.to_string());
  };
}

TreeCommand::~TreeCommand() = default;

Task<Result<TreeCommand::Connection*>> TreeCommand::connect_volume(std::filesystem::path config_path) {
  if (connections_.contains(config_path)) co_return connections_.at(config_path).get();
  SHOAL_CO_ASSIGN(const ClientSettings settings, load_client_settings(config_path));
  SHOAL_CO_ASSIGN(const TlsContext tls_context, TlsContext::load_file(settings.credential));
  SHOAL_CO_ASSIGN(Caller identity, get_process_identity(tls_context.get_role()));
  auto connection = std::make_unique<Connection>(loop, tls_context, settings, std::move(identity));
  connection->client.describe_process();
  SHOAL_CO_TRY(co_await connection->client.connect(kConnectTimeout));
  co_return connections_.emplace(config_path, std::move(connection)).first->second.get();
}

Task<Result<tree::VolumeLocation>> TreeCommand::resolve_path(VolumePath path) {
  const Result<Connection*> connection = co_await connect_volume(path.config_path);
  if (!connection) {
    // A missing settings file must not count as a missing operand.
    co_return make_error(connection.code() == ErrorCode::kTimeout ? ErrorCode::kTimeout : ErrorCode::kIo,
                         "cannot connect with {}: {}", escape_name(path.config_path.string()),
                         connection.error().to_string());
  }
  Caller& caller = callers_.emplace_back((*connection)->identity);
  caller.is_read_only |= path.mount && path.mount->is_read_only;
  caller.keeps_access_times = path.mount && path.mount->has_noatime;
  if (path.mount) co_return co_await locate_mounted_path((*connection)->client, caller, path);
  co_return co_await tree::resolve_volume_path((*connection)->client, caller, path.path);
}

void TreeCommand::run_task(Task<> task) {
  loop.set_termination_handler([this] {
    if (std::exchange(progress.is_stopping, true)) std::_Exit(kFailureExitCode);
  });
  TaskScope reporter;
  if (!options_.is_quiet) reporter.spawn(report_progress());
  loop.run_until_complete(std::move(task));
  reporter.cancel_all();
  erase_progress_line();
  for (const auto& [config_path, connection] : connections_) {
    const Status status = loop.run_until_complete(connection->client.flush_access_times());
    if (!status) progress.record_error(config_path.string(), status.error());
    loop.run_until_complete(connection->client.disconnect(kDisconnectTimeout));
  }
}

Task<> TreeCommand::report_progress() {
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  while (true) {
    co_await sleep_for(loop, is_terminal ? kTerminalReportPeriod : kLogReportPeriod);
    erase_progress_line();
    fmt::print(stderr, "shoal {}: {}{}", name_, format_progress(), is_terminal ? "" : "\n");
    has_progress_line_ = is_terminal;
  }
}

void TreeCommand::erase_progress_line() {
  if (std::exchange(has_progress_line_, false)) fmt::print(stderr, "\r\x1b[K");
}

std::string TreeCommand::format_progress() const {
  std::string text = fmt::format("{} files, {} directories", progress.file_count, progress.directory_count);
  if (progress.byte_count != 0) text += ", " + format_rounded_size(progress.byte_count);
  text += " in " + format_rounded_duration(loop.now() - start_time_);
  if (progress.skipped_file_count != 0)
    text += fmt::format("; skipped {} matching files", progress.skipped_file_count);
  return text;
}

Json TreeCommand::make_json_result(Json result) const {
  result["error_count"] = progress.error_count;
  result["complete"] = static_cast<bool>(get_status());
  result["elapsed_seconds"] = std::chrono::duration<double>(loop.now() - start_time_).count();
  return result;
}

}  // namespace shoal
