// `shoal credentials`: a cluster's certificate authority and the credentials that it signs.
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "rpc/credentials.h"

namespace shoal {
namespace {

struct CredentialOptions {
  std::filesystem::path authority_path;
  std::filesystem::path path;
  std::string role_name;
  bool prints_json = false;
};

void print_written_file(const CredentialOptions& options, std::string_view content_name) {
  if (options.prints_json) {
    print_json({{"path", options.path.string()}, {"role", content_name}});
  } else {
    fmt::print("Wrote {} ({}). It contains a private key.\n", options.path.string(), content_name);
  }
}

Status create_cluster_authority(const CredentialOptions& options) {
  SHOAL_TRY(create_authority_file(options.path));
  print_written_file(options, "authority");
  return {};
}

Status issue_role_credential(const CredentialOptions& options) {
  SHOAL_ASSIGN(const Role role, parse_role(options.role_name));
  if (std::error_code ignored; std::filesystem::exists(options.path, ignored)) {
    return make_error(ErrorCode::kExists, "{} already exists", options.path.string());
  }
  SHOAL_TRY(issue_credential_file(options.authority_path, role, options.path));
  print_written_file(options, get_role_name(role));
  return {};
}

}  // namespace

void add_credentials_command(CLI::App& parent) {
  CLI::App& group =
      add_command_group(parent, "credentials", "Create a cluster's certificate authority and credentials",
                        {"shoal credentials create-authority authority.pem",
                         "shoal credentials issue --authority authority.pem --role client client.pem"});
  const auto options = std::make_shared<CredentialOptions>();
  CLI::App& create =
      add_command(group, "create-authority", "Create the authority of a new cluster; keep it offline",
                  {"shoal credentials create-authority authority.pem"},
                  [options] { return create_cluster_authority(*options); });
  CLI::App& issue =
      add_command(group, "issue", "Create a credential",
                  {"shoal credentials issue --authority authority.pem --role server server.pem"},
                  [options] { return issue_role_credential(*options); });
  issue.add_option("--authority", options->authority_path, "The cluster's authority")
      ->required()
      ->type_name("FILE");
  issue
      .add_option("--role", options->role_name,
                  "administrator, server, client, root-squash-client or read-only-client")
      ->required();
  for (CLI::App* command : {&create, &issue}) {
    command->add_option("FILE", options->path, "Output file; it must not exist")->required();
    command->add_flag("--json", options->prints_json, "Print JSON");
  }
}

}  // namespace shoal
