#include "tools/cli/local_cluster/cluster_startup.h"

#include <unistd.h>

#include <set>

#include "base/runtime/async.h"
#include "base/settings/quantity.h"
#include "rpc/tcp_transport.h"
#include "tools/admin/admin_client.h"
#include "tools/admin/status_survey.h"
#include "tools/cli/credential_file.h"
#include "tools/cli/output.h"

namespace shoal {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr Duration kProbeTimeout = 2s;
// How long to wait for what the volume can serve without: a paused process, or a replica that catches up.
constexpr Duration kOptionalWait = 5s;

class ClusterStartup {
 public:
  ClusterStartup(const ClusterDirectory& directory, ClusterSettings& settings, NodeLauncher& launcher,
                 Transport& transport, Duration timeout)
      : directory_(directory),
        settings_(settings),
        launcher_(launcher),
        transport_(transport),
        loop_(transport.get_loop()),
        timeout_(timeout),
        client_(transport, settings.config_servers, timeout),
        result_(loop_) {}

  Task<Status> run() {
    TaskScope tasks;
    tasks.spawn(supervise_nodes());
    if (!result_.has_value()) tasks.spawn(finish_with(run_steps()));
    co_return co_await result_.get_future();
  }

  void interrupt() {
    result_.set_value(make_error(ErrorCode::kInterrupted, "interrupted while waiting for {}", awaited_));
  }

 private:
  Task<> finish_with(Task<Status> task) { result_.set_value(co_await task); }

  Task<> supervise_nodes() {
    const MonotonicTime deadline = loop_.now() + timeout_;
    Status status;
    while ((status = launcher_.start_missing_nodes()) && loop_.now() < deadline)
      co_await sleep_for(loop_, kPollInterval);
    result_.set_value(status ? make_error(ErrorCode::kTimeout,
                                          "timeout={} expired while waiting for {}; the logs are under {}",
                                          format_duration(timeout_), awaited_, directory_.get_path().string())
                             : status);
  }

  Task<Status> run_steps() {
    co_await wait_for_answers();
    if (settings_.added_server_count < settings_.servers.size()) SHOAL_CO_TRY(co_await add_servers());
    SHOAL_CO_TRY(co_await wait_until_serving());
    co_return launcher_.start_missing_nodes();
  }

  Task<> wait_for_answers() {
    const std::vector<LocalNode>& nodes = launcher_.get_nodes();
    const MonotonicTime optional_deadline = loop_.now() + kOptionalWait;
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      awaited_ = fmt::format("{} to answer at {}", nodes[index].name, nodes[index].address);
      while (!co_await fetch_node_status(transport_, nodes[index].address, kProbeTimeout)) {
        if (!launcher_.has_started(index) && loop_.now() >= optional_deadline) {
          fmt::print(stderr, "warning: {} is running but does not answer\n", nodes[index].name);
          break;
        }
        co_await sleep_for(loop_, kPollInterval);
      }
    }
  }

  // Returns the status once each of `names` sends heartbeats.
  Task<Result<pb::ClusterStatus>> wait_for_registration(const std::set<std::string>& names) {
    awaited_ = "the configuration store to elect a leader";
    while (true) {
      SHOAL_CO_ASSIGN(pb::ClusterStatus status, co_await client_.get_status());
      std::set<std::string> missing_names = names;
      for (const pb::ServerStatus& server : status.servers()) {
        if (server.is_alive()) missing_names.erase(server.server().name());
      }
      if (missing_names.empty()) co_return status;
      awaited_ = "the registration of " + format_short_list({missing_names.begin(), missing_names.end()});
      co_await sleep_for(loop_, kPollInterval);
    }
  }

  Task<Status> add_servers() {
    std::set<std::string> names;
    pb::AddServers servers;
    servers.set_min_spare_count(settings_.pending_spare_count);
    for (const LocalNode& node :
         directory_.list_nodes(settings_, NodeKind::kStorageServer, settings_.added_server_count)) {
      names.insert(node.name);
      servers.add_server_names(node.name);
    }
    SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await wait_for_registration(names));
    // An earlier command may have been interrupted between the change and the save.
    const bool is_applied = std::ranges::any_of(status.servers(), [&names](const pb::ServerStatus& server) {
      return server.server().is_added() && names.contains(server.server().name());
    });
    pb::ConfigRequest request;
    if (settings_.added_server_count == 0) {
      *request.mutable_create_volume()->mutable_servers() = std::move(servers);
      *request.mutable_create_volume()->mutable_options() = settings_.volume_options;
      request.mutable_create_volume()->mutable_options()->set_root_uid(::geteuid());
      request.mutable_create_volume()->mutable_options()->set_root_gid(::getegid());
    } else {
      *request.mutable_add_servers() = std::move(servers);
    }
    awaited_ = "the configuration store to add the servers";
    if (!is_applied) SHOAL_CO_TRY(co_await client_.call(std::move(request)));
    settings_.added_server_count = settings_.servers.size();
    settings_.pending_spare_count = 0;
    co_return directory_.save_settings(settings_);
  }

  // The store's view lags by a heartbeat, so the servers are asked as well.
  Task<Status> wait_until_serving() {
    std::optional<MonotonicTime> optional_deadline;
    while (true) {
      awaited_ = "the configuration store to elect a leader";
      SHOAL_CO_ASSIGN(const pb::ClusterStatus recorded, co_await client_.get_status());
      awaited_ = "every replica set to elect a leader";
      if (recorded.is_serving() || !recorded.has_volume()) {
        const Result<pb::ClusterStatus> surveyed =
            co_await survey_servers(transport_, settings_.servers, kProbeTimeout);
        if (surveyed && surveyed->is_serving()) {
          if (!recorded.has_volume())
            fmt::print(stderr, "warning: the configuration store is empty; see `shoal restore --help`\n");
          optional_deadline = optional_deadline.value_or(loop_.now() + kOptionalWait);
          if (!recorded.has_volume() || (has_joined(recorded) && has_joined(*surveyed)) ||
              loop_.now() >= *optional_deadline)
            co_return {};
        }
      }
      co_await sleep_for(loop_, kPollInterval);
    }
  }

  // Whether each set with one of the launcher's nodes is healthy.
  [[nodiscard]] bool has_joined(const pb::ClusterStatus& status) const {
    std::set<std::string> names;
    for (const LocalNode& node : launcher_.get_nodes()) names.insert(node.name);
    const auto is_launched = [&names](const pb::MemberStatus& member) {
      return names.contains(member.member().name());
    };
    return std::ranges::all_of(status.sets(), [&](const pb::SetStatus& set) {
      return set.health() == pb::SetStatus::HEALTHY || std::ranges::none_of(set.members(), is_launched);
    });
  }

  const ClusterDirectory& directory_;
  ClusterSettings& settings_;
  NodeLauncher& launcher_;
  Transport& transport_;
  EventLoop& loop_;
  Duration timeout_;
  AdminClient client_;
  Promise<Status> result_;
  std::string awaited_ = "the processes to start";  // For error messages.
};

}  // namespace

Result<std::size_t> start_cluster_nodes(const ClusterDirectory& directory, ClusterSettings& settings,
                                        std::vector<LocalNode> nodes, Duration timeout) {
  SHOAL_ASSIGN(TlsContext tls_context,
               load_credential(directory.get_credential_path(Role::kAdministrator), Role::kAdministrator));
  EpollEventLoop loop;
  TcpTransport transport(loop, std::move(tls_context));
  NodeLauncher launcher(std::move(nodes));
  ClusterStartup startup(directory, settings, launcher, transport, timeout);
  loop.set_termination_handler([&startup] { startup.interrupt(); });
  SHOAL_TRY(loop.run_until_complete(startup.run()));
  return launcher.detach();
}

}  // namespace shoal
