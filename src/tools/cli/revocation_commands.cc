#include "tools/cli/revocation_commands.h"

#include "rpc/credentials.h"
#include "tools/admin/revocation.h"
#include "tools/admin/status_survey.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/credential_output.h"

namespace shoal {
namespace {

constexpr Duration kRevocationTimeout = 10s;

Task<Result<RevocationTargets>> find_targets(const AdminContext& context) {
  Result<pb::ClusterStatus> status = co_await context.client.get_status();
  if (status.code() == ErrorCode::kTimeout && !context.settings.servers.empty()) {
    status = co_await survey_servers(context.client.get_transport(), context.settings.servers,
                                     context.request_timeout);
  }
  SHOAL_CO_TRY(status);
  RevocationTargets targets{.config_addresses = context.client.get_config_addresses(),
                            .timeout = std::max(context.request_timeout, kRevocationTimeout)};
  for (const pb::ServerStatus& server : status->servers())
    targets.storage_addresses.push_back(server.server().address());
  co_return targets;
}

Json make_failures_json(const std::map<Address, Error>& failures) {
  Json servers = Json::array();
  for (const auto& [address, error] : failures)
    servers.push_back({{"address", address}, {"error", error.to_string()}});
  return servers;
}

void print_failures(const std::map<Address, Error>& failures) {
  for (const auto& [address, error] : failures)
    fmt::print("Server {} failed: {}\n", address, error.to_string());
}

std::string format_hosts(const std::set<std::string>& hosts) {
  return hosts.empty() ? "none" : format_short_list({hosts.begin(), hosts.end()}, 3);
}

std::vector<std::string> list_revoked_names(const RevocationList& revocations, pb::Revocation::Kind kind) {
  std::vector<std::string> names;
  for (const pb::RevocationList list = revocations.get_entries();
       const pb::Revocation& entry : list.entries()) {
    if (entry.is_revoked() && entry.kind() == kind) names.push_back(entry.name());
  }
  return names;
}

void print_survey_json(const CredentialSurvey& survey) {
  Json credentials = Json::array();
  for (const auto& [credential, usage] : survey.usages) {
    credentials.push_back(make_credential_json(credential));
    credentials.back().update({{"server_count", usage.server_count},
                               {"connection_count", usage.connection_count},
                               {"hosts", usage.hosts}});
  }
  print_json({{"credentials", credentials},
              {"revoked_credentials", list_revoked_names(survey.revocations, pb::Revocation::CREDENTIAL)},
              {"revoked_authorities", list_revoked_names(survey.revocations, pb::Revocation::AUTHORITY)},
              {"failed_servers", make_failures_json(survey.failures)}});
}

void print_survey_text(const CredentialSurvey& survey) {
  std::vector<TableRow> rows{make_credential_header()};
  rows[0].insert(rows[0].end(), {"SERVERS", "CONNECTIONS", "HOSTS"});
  for (const auto& [credential, usage] : survey.usages) {
    TableRow& row = rows.emplace_back(make_credential_row(credential));
    row.insert(row.end(), {std::to_string(usage.server_count), std::to_string(usage.connection_count),
                           format_hosts(usage.hosts)});
  }
  print_table(rows);
  for (const std::string& name : list_revoked_names(survey.revocations, pb::Revocation::CREDENTIAL))
    fmt::print("Revoked credential: {}\n", name);
  for (const std::string& name : list_revoked_names(survey.revocations, pb::Revocation::AUTHORITY))
    fmt::print("Revoked authority: {}\n", name);
  print_failures(survey.failures);
}

Task<Status> list_credentials(const AdminContext& context) {
  SHOAL_CO_ASSIGN(const TlsContext credential, TlsContext::load_file(context.settings.credential));
  SHOAL_CO_ASSIGN(const RevocationTargets targets, co_await find_targets(context));
  SHOAL_CO_ASSIGN(const CredentialSurvey survey,
                  co_await survey_credentials(context.client.get_transport(), credential, targets));
  (context.prints_json ? print_survey_json : print_survey_text)(survey);
  co_return {};
}

// A server that does not answer this command may still be serving clients.
Status check_revocation_complete(const RevocationChange& change, const RevocationResult& result) {
  if (!change.is_revoked || change.is_dry_run || result.failures.empty()) return {};
  return make_error(
      ErrorCode::kUnavailable,
      "the revocation is incomplete: the failed servers, such as {}, may still accept {}. Repeat "
      "the command once they answer or are removed",
      result.failures.begin()->first, change.name);
}

Task<Status> run_change(const AdminContext& context, RevocationChange change) {
  // At the end of a rotation, the previous authority has no connection, but is still in the caller's file.
  SHOAL_CO_ASSIGN(const TlsContext credential, TlsContext::load_file(context.settings.credential));
  change.allows_unused_name |=
      change.kind == pb::Revocation::AUTHORITY && credential.has_authority(change.name);
  SHOAL_CO_ASSIGN(const RevocationTargets targets, co_await find_targets(context));
  SHOAL_CO_ASSIGN(const RevocationResult result,
                  co_await change_revocation(context.client.get_transport(), credential, targets, change));
  const std::size_t server_count = targets.config_addresses.size() + targets.storage_addresses.size();
  const Status status = check_revocation_complete(change, result);
  if (context.prints_json) {
    print_json({{"dry_run", change.is_dry_run},
                {"name", change.name},
                {"revoked", change.is_revoked},
                {"disconnected_hosts", result.disconnected_hosts},
                {"server_count", server_count},
                {"failed_servers", make_failures_json(result.failures)}});
    co_return status;
  }
  print_failures(result.failures);
  if (change.is_revoked) fmt::print("Hosts that lose access: {}\n", format_hosts(result.disconnected_hosts));
  if (change.is_dry_run) {
    fmt::print("Dry run: nothing was changed.\n");
  } else {
    fmt::print("{} {} on {} of {} servers.{}\n", change.is_revoked ? "Revoked" : "Reinstated", change.name,
               server_count - result.failures.size(), server_count,
               result.failures.empty() ? "" : " The others fetch the change when they return.");
  }
  if (result.may_name_server) {
    fmt::print(
        "If {} is a leaked server credential, rotate the authority: a client that reaches only its holder "
        "still accepts it.\n",
        change.name);
  }
  co_return status;
}

void add_revocation_command(CLI::App& group, const std::string& name, const std::string& summary,
                            pb::Revocation::Kind kind, bool is_revoked) {
  const bool is_authority = kind == pb::Revocation::AUTHORITY;
  const auto change = std::make_shared<RevocationChange>(
      RevocationChange{.kind = kind, .is_revoked = is_revoked, .max_host_count = is_authority ? 0U : 1U});
  CLI::App& command = add_admin_command(
      group, name, summary,
      {fmt::format("shoal credentials {} --config admin.toml {}", name,
                   is_authority ? "shoalfs-8c1f0e52a7d3b694" : "node17")},
      [change](const AdminContext& context) { return run_change(context, *change); }, kRevocationTimeout);
  command.add_option("NAME", change->name, "As `shoal credentials list` or `show` prints it")->required();
  command.add_flag("--dry-run", change->is_dry_run, "Run the checks and change nothing");
  if (!is_revoked) return;
  command
      .add_option("--disconnect-hosts", change->max_host_count,
                  "Fail if more hosts than this would lose access")
      ->check(CLI::NonNegativeNumber.description(""));
  command.add_flag("--allow-unused", change->allows_unused_name, "Accept a name that no connection uses");
  command.add_flag("--allow-unreachable", change->allows_unreachable_servers,
                   "Continue if a server does not answer");
}

}  // namespace

void add_revocation_commands(CLI::App& credentials_group) {
  add_admin_command(credentials_group, "list", "List the credentials that are in use or revoked",
                    {"shoal credentials list --config admin.toml"}, list_credentials, kRevocationTimeout);
  add_revocation_command(credentials_group, "revoke", "Disconnect and refuse every credential with a name",
                         pb::Revocation::CREDENTIAL, /*is_revoked=*/true);
  add_revocation_command(credentials_group, "reinstate", "Undo the revocation of a credential",
                         pb::Revocation::CREDENTIAL, /*is_revoked=*/false);
  add_revocation_command(credentials_group, "revoke-authority",
                         "Refuse every credential of a previous authority", pb::Revocation::AUTHORITY,
                         /*is_revoked=*/true);
  add_revocation_command(credentials_group, "reinstate-authority", "Undo the revocation of an authority",
                         pb::Revocation::AUTHORITY, /*is_revoked=*/false);
}

}  // namespace shoal
