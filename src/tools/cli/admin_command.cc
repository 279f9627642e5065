#include "tools/cli/admin_command.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "rpc/tcp_transport.h"
#include "tools/cli/credential_file.h"
#include "tools/cli/output.h"
#include "tools/cli/revival_output.h"

namespace shoal {
namespace {

constexpr std::uint32_t kDefaultWideningThreshold = 2048;
// A narrow directory is listed in one reply.
constexpr std::uint32_t kMaxWideningThreshold = 16384;

struct AdminOptions {
  std::filesystem::path settings_path;
  Duration request_timeout{};
  bool prints_json = false;
};

Status run_admin_action(const AdminOptions& options, const AdminAction& action) {
  spdlog::set_level(spdlog::level::err);
  SHOAL_ASSIGN(const AdminSettings settings, load_admin_settings(options.settings_path));
  SHOAL_ASSIGN(TlsContext tls_context, load_credential(settings.credential, Role::kAdministrator));
  EpollEventLoop loop;
  TcpTransport transport(loop, std::move(tls_context));
  AdminClient client(transport, settings.config_servers, options.request_timeout, settings.servers);
  const AdminContext context{client, settings, options.request_timeout, options.prints_json, loop};
  Status status = loop.run_until_complete(action(context));
  if (const std::vector<Address>& members = client.get_member_addresses();
      !members.empty() && !std::ranges::is_permutation(members, settings.config_servers)) {
    std::fflush(stdout);
    fmt::print(stderr, "warning: config_servers in {} differs from the store's members: {}\n",
               options.settings_path.string(), members);
  }
  return status;
}

// The store refuses a drain with kBusy while the measurement that it needs makes progress.
Task<Result<pb::ConfigResponse>> request_change(AdminClient& client, const pb::ConfigRequest& request) {
  while (true) {
    Result<pb::ConfigResponse> response = co_await client.call(request);
    if (!request.has_drain_set() || response.code() != ErrorCode::kBusy) co_return response;
    fmt::print(stderr, "{}\n", response.error().to_string());
  }
}

std::vector<std::string> get_member_names(const pb::SetRecord& set) {
  std::vector<std::string> names;
  for (const pb::RaftMember& member : set.members()) names.push_back(member.name());
  return names;
}

void print_plan_json(const pb::ConfigRequest& request, const pb::ConfigResponse& response) {
  Json sets = Json::array();
  for (const pb::SetRecord& set : response.plan().sets()) {
    sets.push_back({{"id", set.id()}, {"servers", get_member_names(set)}, {"draining", set.is_draining()}});
    if (request.has_revive_set()) sets.back()["revival"] = describe_revival(set.revival());
  }
  Json moves = Json::array();
  for (const pb::PlannedMove& move : response.plan().moves()) {
    moves.push_back({{"source_set_id", move.source_set_id()},
                     {"destination_set_id", move.destination_set_id()},
                     {"slot_count", move.slot_count()}});
  }
  print_json({{"dry_run", request.dry_run()},
              {"config_version", response.config_version()},
              {"replica_sets", sets},
              {"shared_domain_set_ids", response.plan().shared_domain_set_ids()},
              {"spares", response.plan().spare_names()},
              {"moves", moves},
              {"moved_slot_count", response.plan().moved_slot_count()}});
}

void print_plan_text(const pb::ConfigRequest& request, const pb::ConfigResponse& response) {
  const pb::ChangePlan& plan = response.plan();
  for (const pb::SetRecord& set : plan.sets()) {
    fmt::print("Replica set {}{}: {}\n", set.id(), set.is_draining() ? " (draining)" : "",
               fmt::join(get_member_names(set), ", "));
    if (request.has_revive_set()) print_revival(set.revival());
  }
  if (!plan.shared_domain_set_ids().empty()) {
    fmt::print("Warning: sets with two members in one failure domain: {}\n",
               fmt::join(plan.shared_domain_set_ids(), ", "));
  }
  if (!plan.spare_names().empty()) fmt::print("Spares: {}\n", fmt::join(plan.spare_names(), ", "));
  if (plan.moved_slot_count() > 0) {
    fmt::print("Rebalance: {} slots ({:.1f}% of the volume) in {} move{}\n", plan.moved_slot_count(),
               100.0 * plan.moved_slot_count() / kSlotCount, plan.moves_size(),
               plan.moves_size() == 1 ? "" : "s");
  }
  if (request.dry_run()) {
    fmt::print("Dry run: nothing was changed. To apply exactly this plan, pass --expected-version {}.\n",
               response.config_version());
  } else {
    fmt::print("Applied. The configuration version is {}.\n", response.config_version());
  }
}

}  // namespace

CLI::App& add_admin_command(CLI::App& parent, const std::string& name, const std::string& summary,
                            const std::vector<std::string>& examples, AdminAction action,
                            Duration request_timeout) {
  const auto options = std::make_shared<AdminOptions>(AdminOptions{.request_timeout = request_timeout});
  CLI::App& command = add_command(parent, name, summary, examples, [options, action = std::move(action)] {
    return run_admin_action(*options, action);
  });
  command.add_option("--config", options->settings_path, "The cluster's admin.toml")
      ->required()
      ->type_name("FILE")
      ->envname("SHOAL_ADMIN_CONFIG");
  command.add_flag("--json", options->prints_json, "Print JSON");
  add_duration_option(command, "--request-timeout", options->request_timeout, "Time to wait for an answer");
  return command;
}

CLI::App& add_change_command(CLI::App& parent, const std::string& name, const std::string& summary,
                             const std::vector<std::string>& examples,
                             const std::shared_ptr<pb::ConfigRequest>& request) {
  CLI::App& command = add_admin_command(
      parent, name, summary, examples, [request](const AdminContext& context) -> Task<Status> {
        SHOAL_CO_ASSIGN(const pb::ConfigResponse response, co_await request_change(context.client, *request));
        (context.prints_json ? print_plan_json : print_plan_text)(*request, response);
        co_return {};
      });
  command.add_flag_callback(
      "--dry-run", [request] { request->set_dry_run(true); }, "Print the plan and change nothing");
  command.add_option_function<std::uint64_t>(
      "--expected-version", [request](std::uint64_t version) { request->set_expected_version(version); },
      "Fail unless the configuration has this version");
  return command;
}

void add_volume_options(CLI::App& command, pb::VolumeOptions& options) {
  options.set_widening_threshold(kDefaultWideningThreshold);
  CLI::Option* threshold =
      command
          .add_option_function<std::uint32_t>(
              "--widening-threshold",
              [&options](std::uint32_t count) { options.set_widening_threshold(count); },
              "Number of files at which a directory is spread over all replica sets at the latest")
          ->check(CLI::Range(1U, kMaxWideningThreshold))
          ->default_str(std::to_string(kDefaultWideningThreshold));
  command
      .add_flag_callback(
          "--always-wide", [&options] { options.set_widening_threshold(0); },
          "Spread every directory over all replica sets from its creation")
      ->excludes(threshold);
}

}  // namespace shoal
