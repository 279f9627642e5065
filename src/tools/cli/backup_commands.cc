// `shoal backup` and `shoal restore`, for the configuration store.
#include "base/common/escape.h"
#include "base/runtime/whole_file.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"

namespace shoal {
namespace {

Task<Status> write_backup(const AdminContext& context, std::filesystem::path path, ExistingFile existing_file,
                          Address source) {
  std::error_code error;
  if (const auto status = std::filesystem::symlink_status(path, error);
      exists(status) && !is_regular_file(status))
    co_return make_error(ErrorCode::kExists, "{} exists and is not a regular file",
                         escape_name(path.native()));
  Task<Result<std::string>> download =
      source.empty() ? context.client.export_backup() : context.client.export_backup_from(source);
  SHOAL_CO_ASSIGN(const std::string backup, co_await std::move(download));
  SHOAL_CO_TRY(write_whole_file(path, backup, 0600, existing_file));
  if (context.prints_json) {
    print_json({{"path", path.string()}, {"size", backup.size()}});
  } else {
    fmt::print("Wrote the configuration to {} ({}).\n", path.string(), format_rounded_size(backup.size()));
  }
  co_return {};
}

Task<Status> restore_backup(const AdminContext& context, std::filesystem::path path) {
  pb::ConfigRequest request;
  SHOAL_CO_ASSIGN(*request.mutable_restore_backup(), read_whole_file(path, kMaxMessageSize / 2));
  const Result<pb::ConfigResponse> response = co_await context.client.call(std::move(request));
  if (!response)
    co_return make_error(response.code(), "cannot restore {}: {}", path.string(),
                         response.error().to_string());
  if (context.prints_json) {
    print_json({{"config_version", response->config_version()}});
  } else {
    fmt::print("Restored. The configuration version is {}.\n", response->config_version());
    fmt::print("Spares that were added or removed since the backup must be added or removed again.\n");
  }
  co_return {};
}

}  // namespace

void add_backup_commands(CLI::App& parent) {
  struct Options {
    std::filesystem::path path;
    bool overwrites = false;
    Address source;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& backup = add_admin_command(
      parent, "backup", "Write the configuration store's content to a file",
      {"shoal backup --config admin.toml configuration.backup",
       "shoal backup --config admin.toml --from config1:7000 survivor.backup"},
      [options](const AdminContext& context) {
        return write_backup(context, options->path,
                            options->overwrites ? ExistingFile::kReplace : ExistingFile::kRefuse,
                            options->source);
      });
  backup.add_option("FILE", options->path, "Output file")->required();
  backup.add_flag("--overwrite", options->overwrites, "Replace FILE if it exists");
  backup
      .add_option("--from", options->source,
                  "Read this configuration server alone, after the others are lost")
      ->type_name("ADDRESS");

  add_admin_command(parent, "restore", "Load a backup into a configuration store that has no volume",
                    {"shoal restore --config admin.toml configuration.backup"},
                    [options](const AdminContext& context) { return restore_backup(context, options->path); })
      .add_option("FILE", options->path, "A file from `shoal backup`")
      ->required();
}

}  // namespace shoal
