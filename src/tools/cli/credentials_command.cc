// `shoal credentials`: a cluster's certificate authority and the credentials that it signs.
#include <ctime>
#include <optional>

#include "base/common/escape.h"
#include "rpc/credentials.h"
#include "tools/cli/command_line.h"
#include "tools/cli/commands.h"
#include "tools/cli/credential_output.h"
#include "tools/cli/revocation_commands.h"

namespace shoal {
namespace {

struct CredentialOptions {
  std::filesystem::path authority_path;
  std::filesystem::path path;
  std::filesystem::path input_path;
  std::string role_name;
  std::optional<std::string> name;
  Duration validity{};
  bool prints_json = false;
};

Status write_credential(const CredentialOptions& options, const std::string& pem) {
  SHOAL_ASSIGN(const TlsContext context, TlsContext::parse_credential(pem));
  SHOAL_TRY(create_pem_file(options.path, pem));
  const CredentialIdentity& credential = context.get_identity();
  const std::string path = escape_name(options.path.native());
  if (options.prints_json) {
    Json description = make_credential_json(credential);
    description["path"] = path;
    print_json(description);
  } else {
    fmt::print("Wrote {} ({}) with the name {}. It contains a private key.\n", path,
               get_role_name(credential.role), credential.name);
  }
  return {};
}

Status create_cluster_authority(const CredentialOptions& options) {
  SHOAL_TRY(create_authority_file(options.path));
  const std::string path = escape_name(options.path.native());
  if (options.prints_json) {
    print_json({{"path", path}, {"role", "authority"}});
  } else {
    fmt::print("Wrote {} (authority). It contains a private key.\n", path);
  }
  return {};
}

Status issue_role_credential(const CredentialOptions& options, bool expires) {
  SHOAL_ASSIGN(const Role role, parse_role(options.role_name));
  if (options.name) SHOAL_TRY(validate_credential_name(*options.name));
  IssueOptions issue_options{.name = options.name.value_or("")};
  if (expires) {
    if (options.validity < 1s) return Error{ErrorCode::kInvalidArgument, "--valid-for must be at least 1s"};
    issue_options.expiry_time = std::time(nullptr) + options.validity / 1s;
  }
  SHOAL_ASSIGN(const std::string authority_pem, read_authority_file(options.authority_path));
  SHOAL_ASSIGN(const std::string pem, issue_credential(authority_pem, role, issue_options));
  return write_credential(options, pem);
}

Status renew_credential_file(const CredentialOptions& options) {
  SHOAL_ASSIGN(const std::string authority_pem, read_authority_file(options.authority_path));
  SHOAL_ASSIGN(const std::string current_pem, read_pem_file(options.input_path));
  SHOAL_ASSIGN(const std::string pem, renew_credential(authority_pem, current_pem));
  return write_credential(options, pem);
}

Status prune_credential_file(const CredentialOptions& options) {
  SHOAL_ASSIGN(const std::string current_pem, read_pem_file(options.input_path));
  SHOAL_ASSIGN(const std::string pem, prune_credential(current_pem));
  return write_credential(options, pem);
}

Status show_credential_file(const CredentialOptions& options) {
  SHOAL_ASSIGN(const TlsContext context, TlsContext::load_file(options.input_path));
  Json credentials = Json::array();
  std::vector<TableRow> rows{make_credential_header()};
  for (const CredentialIdentity& credential : context.get_identities()) {
    credentials.push_back(make_credential_json(credential));
    rows.push_back(make_credential_row(credential));
  }
  if (options.prints_json) {
    print_json({{"credentials", credentials}});
  } else {
    print_table(rows);
  }
  return {};
}

CLI::App& add_issue_command(CLI::App& group, const std::shared_ptr<CredentialOptions>& options) {
  CLI::App& issue = add_command(
      group, "issue", "Create a credential",
      {"shoal credentials issue --authority authority.pem --role server server.pem",
       "shoal credentials issue --authority authority.pem --role client --name node17 node17.pem"},
      [&group, options] {
        return issue_role_credential(*options, group.get_subcommand("issue")->count("--valid-for") > 0);
      });
  issue.add_option("--authority", options->authority_path, "The cluster's authority")
      ->required()
      ->type_name("FILE");
  issue
      .add_option("--role", options->role_name,
                  "administrator, server, client, root-squash-client or read-only-client")
      ->required();
  issue.add_option_function<std::string>(
      "--name", [options](const std::string& name) { options->name = name; },
      "The name by which it is listed and revoked; by default ROLE-SERIAL");
  add_duration_option(issue, "--valid-for", options->validity,
                      "For a client role: the time after which it expires; by default it never does");
  return issue;
}

}  // namespace

void add_credentials_command(CLI::App& parent) {
  CLI::App& group = add_command_group(
      parent, "credentials", "Create, list, revoke and rotate credentials",
      {"shoal credentials create-authority authority.pem",
       "shoal credentials issue --authority authority.pem --role client --name node17 node17.pem",
       "shoal credentials revoke --config admin.toml node17"});
  const auto options = std::make_shared<CredentialOptions>();
  CLI::App& create = add_command(group, "create-authority", "Create a certificate authority; keep it offline",
                                 {"shoal credentials create-authority authority.pem"},
                                 [options] { return create_cluster_authority(*options); });
  CLI::App& issue = add_issue_command(group, options);
  CLI::App& show = add_command(
      group, "show", "Print the name, role, authority and expiry of a credential file",
      {"shoal credentials show client.pem"}, [options] { return show_credential_file(*options); });
  CLI::App& renew =
      add_command(group, "renew", "Copy a credential file, and add a certificate of a new authority",
                  {"shoal credentials renew --authority new-authority.pem client.pem renewed/client.pem"},
                  [options] { return renew_credential_file(*options); });
  renew.add_option("--authority", options->authority_path, "The new authority")
      ->required()
      ->type_name("FILE");
  CLI::App& prune =
      add_command(group, "prune", "Copy a renewed credential file without its previous authority",
                  {"shoal credentials prune renewed/client.pem pruned/client.pem"},
                  [options] { return prune_credential_file(*options); });
  for (CLI::App* command : {&show, &renew, &prune})
    command->add_option("CREDENTIAL", options->input_path, "A credential file")->required();
  for (CLI::App* command : {&create, &issue, &renew, &prune})
    command->add_option("FILE", options->path, "Output file; it must not exist")->required();
  for (CLI::App* command : {&create, &issue, &show, &renew, &prune})
    command->add_flag("--json", options->prints_json, "Print JSON");
  add_revocation_commands(group);
}

}  // namespace shoal
