#include "base/common/escape.h"
#include "tools/cli/commands.h"
#include "tools/cli/tree/snapshot_operand.h"
#include "tools/tree/volume_endpoints.h"

namespace shoal {
namespace {

struct CopyOptions : TreeOptions {
  [[nodiscard]] tree::ExistingFilePolicy get_policy() const {
    if (overwrites) return tree::ExistingFilePolicy::kOverwrite;
    return resumes ? tree::ExistingFilePolicy::kResume : tree::ExistingFilePolicy::kRefuse;
  }

  std::string source;
  std::string destination;
  SnapshotOperandOptions snapshot;
  bool resumes = false;
  bool overwrites = false;
};

using CopyLocation = std::variant<tree::VolumeLocation, tree::HostLocation, tree::SnapshotLocation>;

Task<Result<CopyLocation>> resolve_operand(TreeCommand& command, const CopyOptions& options,
                                           const std::string& text) {
  SHOAL_CO_ASSIGN(Operand operand, parse_operand(text, options.config_path));
  if (auto* location = std::get_if<tree::HostLocation>(&operand))
    co_return CopyLocation(std::move(*location));
  SHOAL_CO_ASSIGN(tree::VolumeLocation location,
                  co_await command.resolve_path(std::get<VolumePath>(operand)));
  co_return CopyLocation(std::move(location));
}

Task<Result<CopyLocation>> resolve_source(TreeCommand& command, const CopyOptions& options) {
  if (!options.snapshot.is_selected()) co_return co_await resolve_operand(command, options, options.source);
  SHOAL_CO_ASSIGN(
      tree::SnapshotLocation location,
      co_await resolve_snapshot_operand(command, options.source, options.config_path, options.snapshot));
  co_return CopyLocation(std::move(location));
}

std::uint64_t get_volume_id(const tree::VolumeLocation& location) {
  return location.client.get_router().get_layout().get_volume_id();
}

Task<Status> copy_location(TreeCommand& command, const CopyOptions& options,
                           const CopyLocation& source_location, const CopyLocation& destination_location) {
  const auto* source_volume = std::get_if<tree::VolumeLocation>(&source_location);
  const auto* destination_volume = std::get_if<tree::VolumeLocation>(&destination_location);
  const auto* host_source = std::get_if<tree::HostLocation>(&source_location);
  if (host_source != nullptr && destination_volume == nullptr) {
    co_return Error{ErrorCode::kInvalidArgument,
                    "neither SOURCE nor DESTINATION is on a ShoalFS mount or has the form shoal:/PATH"};
  }
  tree::HostThreads threads(command.loop);
  const std::set<dev_t> mount_devices = list_mount_devices();
  tree::CopySource source;
  if (source_volume != nullptr) {
    SHOAL_CO_ASSIGN(source, co_await tree::open_volume_source(*source_volume));
  } else if (host_source != nullptr) {
    SHOAL_CO_ASSIGN(source, tree::open_host_source(threads, *host_source, mount_devices));
  } else {
    source = tree::open_snapshot_source(std::get<tree::SnapshotLocation>(source_location), command.progress);
  }
  if (options.destination.ends_with('/') && !S_ISDIR(source.entry.file_type)) {
    co_return Error{ErrorCode::kNotDirectory,
                    "is not a directory, but DESTINATION, which names the copy itself, ends in a slash"};
  }
  std::optional<InodeId> source_id;
  if (source_volume != nullptr && destination_volume != nullptr &&
      get_volume_id(*source_volume) == get_volume_id(*destination_volume)) {
    source_id = source.entry.inode_id;
    SHOAL_CO_ASSIGN(const bool is_inside,
                    co_await tree::is_in_tree(*destination_volume, source.entry.inode_id));
    if (is_inside) {
      co_return make_error(ErrorCode::kInvalidArgument, "cannot be copied into itself: DESTINATION is {}",
                           escape_name(options.destination));
    }
  }
  const auto* host_destination = std::get_if<tree::HostLocation>(&destination_location);
  SHOAL_CO_ASSIGN(
      tree::CopyDestination destination,
      host_destination != nullptr
          ? tree::open_host_destination(threads, *host_destination, mount_devices, command.progress)
          : tree::open_volume_destination(*destination_volume, source_id, command.progress));
  co_await tree::copy_tree(command.loop, std::move(source), std::move(destination), options.source,
                           options.get_policy(), command.progress);
  if (host_destination == nullptr) co_return {};
  const auto sync_copy = [&] { return tree::sync_host_destination(*host_destination); };
  co_return co_await threads.run_function(sync_copy);
}

Task<> copy_operand(TreeCommand& command, const CopyOptions& options) {
  const Result<CopyLocation> source = co_await resolve_source(command, options);
  if (!source) co_return command.progress.record_error(options.source, source.error());
  const Result<CopyLocation> destination = co_await resolve_operand(command, options, options.destination);
  if (!destination) co_return command.progress.record_error(options.destination, destination.error());
  const Status status = co_await copy_location(command, options, *source, *destination);
  if (!status) command.progress.record_error(options.source, status.error());
}

Status run_copy_command(const CopyOptions& options) {
  TreeCommand command("cp", options);
  command.run_task(copy_operand(command, options));
  const tree::Progress& progress = command.progress;
  if (progress.omitted_attribute_count != 0) {
    fmt::print(stderr, "warning: omitted {} extended attributes that the destination does not support\n",
               progress.omitted_attribute_count);
  }
  if (progress.omitted_link_count != 0) {
    fmt::print(
        stderr,
        "warning: kept {} matching files that lack their source's hard links; --overwrite links them\n",
        progress.omitted_link_count);
  }
  if (progress.omitted_partial_file_count != 0) {
    fmt::print(stderr, "warning: omitted {} partial files of an unfinished copy into the source\n",
               progress.omitted_partial_file_count);
  }
  if (options.prints_json) {
    command.print_json_result({{"file_count", progress.file_count},
                               {"directory_count", progress.directory_count},
                               {"copied_bytes", progress.byte_count},
                               {"skipped_file_count", progress.skipped_file_count},
                               {"omitted_link_count", progress.omitted_link_count},
                               {"omitted_attribute_count", progress.omitted_attribute_count}});
  } else if (!options.is_quiet) {
    fmt::print("Copied {}\n", command.format_progress());
  }
  return command.get_status();
}

}  // namespace

void add_copy_command(CLI::App& parent) {
  const auto options = std::make_shared<CopyOptions>();
  CLI::App& command =
      add_command(parent, "cp", "Copy a directory tree into, out of or within a volume, with all attributes",
                  {"shoal cp /data/runs /mnt/shoal/runs", "shoal cp --resume /data/runs /mnt/shoal/runs",
                   "shoal cp --config client.toml shoal:/runs/42 /backup/42",
                   "shoal cp --snapshot before-cleanup --resume /mnt/shoal/runs/42 /mnt/shoal/runs/42"},
                  [options] { return run_copy_command(*options); });
  command.add_option("SOURCE", options->source, "A path of this host, or shoal:/PATH from the volume's root")
      ->required();
  command.add_option("DESTINATION", options->destination, "The path of the copy itself, not of its parent")
      ->required();
  command.add_flag("--resume", options->resumes,
                   "Continue in an existing DESTINATION, and skip matching files");
  command.add_flag("--overwrite", options->overwrites,
                   "As --resume, and replace the files that do not match");
  add_snapshot_options(command, "SOURCE", options->snapshot);
  add_tree_options(command, *options);
}

}  // namespace shoal
