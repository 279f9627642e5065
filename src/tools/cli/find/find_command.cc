#include "base/common/escape.h"
#include "base/common/saturation.h"
#include "tools/cli/commands.h"
#include "tools/cli/find/age_reference.h"
#include "tools/cli/find/file_histograms.h"
#include "tools/cli/find/find_criteria.h"
#include "tools/cli/tree/list_writer.h"
#include "tools/cli/tree/snapshot_operand.h"
#include "tools/tree/tree_search.h"

namespace shoal {
namespace {

struct FindOptions : TreeOptions {
  std::string path;
  FindCriteria criteria;
  SnapshotOperandOptions snapshot;
  bool prints_nul = false;
  bool prints_histograms = false;
  bool removes_files = false;
};

Json describe_file(std::string_view path, const Attributes& file) {
  return {{"path", escape_name(path)},
          {"size", file.size},
          {"mode", file.mode},
          {"uid", file.uid},
          {"gid", file.gid},
          {"modification_time",
           std::chrono::floor<std::chrono::seconds>(Duration(file.modification_time)).count()},
          {"access_time", std::chrono::floor<std::chrono::seconds>(Duration(file.access_time)).count()}};
}

class FindCommand {
 public:
  explicit FindCommand(const FindOptions& options) : options_(options) {}

  Status run_search() {
    command_.run_task(record_search());
    Json summary{{"matched_file_count", matched_file_count_},
                 {"matched_bytes", matched_byte_count_},
                 {"file_count", command_.progress.file_count},
                 {"directory_count", command_.progress.directory_count}};
    if (options_.removes_files) summary["spared_file_count"] = spared_file_count_;
    if (histograms_) summary["histograms"] = histograms_->to_json();
    SHOAL_TRY(
        command_.loop.run_until_complete(writer_.finish_list(command_.make_json_result(std::move(summary)))));
    if (histograms_ && !options_.prints_json) histograms_->print_tables();
    if (has_started_ && !options_.is_quiet && !options_.prints_json) print_summary();
    return command_.get_status();
  }

 private:
  Task<> record_search() {
    const Status status = co_await search_path();
    if (!status) command_.progress.record_error(options_.path, status.error());
  }

  Task<Status> search_path() {
    if (options_.snapshot.is_selected()) {
      SHOAL_CO_ASSIGN(const tree::SnapshotLocation location,
                      co_await resolve_snapshot_operand(command_, options_.path, options_.config_path,
                                                        options_.snapshot));
      SHOAL_CO_ASSIGN(const tree::FileSearch search, co_await make_search(location.reader.get_router()));
      co_await tree::search_snapshot(location, options_.path, search, command_.progress);
      co_return {};
    }
    SHOAL_CO_ASSIGN(VolumePath path, parse_volume_operand(options_.path, options_.config_path));
    SHOAL_CO_ASSIGN(const tree::VolumeLocation location, co_await command_.resolve_path(std::move(path)));
    SHOAL_CO_ASSIGN(const tree::FileSearch search, co_await make_search(location.client.get_router()));
    if (!options_.removes_files)
      co_return co_await tree::search_tree(location, options_.path, search, command_.progress);
    SHOAL_CO_ASSIGN(spared_file_count_,
                    co_await tree::purge_tree(location, options_.path, search, command_.progress));
    co_return {};
  }

  // The servers' clocks have set the file times, so a wrong clock of this host selects no other files.
  Task<Result<tree::FileSearch>> make_search(Router& router) {
    Duration now{};
    decltype(tree::FileSearch::check_clocks) check_clocks;
    if (options_.criteria.has_age_limit() || options_.prints_histograms) {
      const std::optional<Duration> access_period =
          options_.removes_files ? options_.criteria.min_access_age : std::nullopt;
      SHOAL_CO_ASSIGN(age_reference_,
                      co_await AgeReference::fetch_from_sets(router, access_period, options_.removes_files));
      now = age_reference_->get_time();
      check_clocks = std::bind_front(&AgeReference::check_clocks, &*age_reference_);
    }
    has_started_ = true;
    if (options_.prints_histograms) histograms_.emplace(now);
    co_return tree::FileSearch{.filter = options_.criteria.make_filter(now),
                               .name_pattern = options_.criteria.name_pattern,
                               .check_clocks = std::move(check_clocks),
                               .report_file = std::bind_front(&FindCommand::report_file, this),
                               .flush_reports = [this] { return writer_.flush_items(); }};
  }

  void report_file(std::string_view path, const Attributes& file) {
    ++matched_file_count_;
    matched_byte_count_ = add_saturating(matched_byte_count_, file.size);
    if (histograms_) {
      histograms_->add_file(file);
    } else if (writer_.is_json()) {
      writer_.add_json(describe_file(path, file));
    } else {
      writer_.add_path({}, path);
    }
  }

  void print_summary() const {
    fmt::print(stderr, "{} {} files, {}{}; examined {}\n", options_.removes_files ? "Removed" : "Found",
               matched_file_count_, format_rounded_size(matched_byte_count_),
               spared_file_count_ == 0 ? "" : fmt::format("; spared {} that had changed", spared_file_count_),
               command_.format_progress());
  }

  const FindOptions& options_;
  TreeCommand command_{"find", options_};
  ListWriter writer_{command_.loop, get_list_format(options_.prints_json, options_.prints_nul), "files",
                     command_.progress};
  std::optional<AgeReference> age_reference_;
  std::optional<FileHistograms> histograms_;
  bool has_started_ = false;
  std::uint64_t matched_file_count_ = 0;
  std::uint64_t matched_byte_count_ = 0;
  std::uint64_t spared_file_count_ = 0;
};

}  // namespace

void add_find_command(CLI::App& parent) {
  const auto options = std::make_shared<FindOptions>();
  CLI::App& command =
      add_command(parent, "find", "Find the files of a tree by age, size, owner and name, in parallel",
                  {"shoal find /mnt/shoal/runs --older-than 90d --min-size 1GiB --user ann",
                   "shoal find /mnt/shoal/scratch --not-accessed-for 30d --older-than 30d --delete",
                   "shoal find --config client.toml shoal:/ --histogram"},
                  [options]() -> Status {
                    SHOAL_TRY(options->criteria.validate_values(options->removes_files));
                    return FindCommand(*options).run_search();
                  });
  command.add_option("PATH", options->path, "A path on a mount, or shoal:/PATH from the volume's root")
      ->required();
  add_criteria_options(command, options->criteria);
  add_snapshot_options(command, "PATH", options->snapshot);
  add_tree_options(command, *options);
  add_print0_option(command, options->prints_nul);
  command
      .add_flag("--histogram", options->prints_histograms,
                "Print the distributions of size and age instead of the paths")
      ->excludes("--print0");
  command
      .add_flag("--delete", options->removes_files,
                "Remove each match, unless it has changed since it matched")
      ->excludes("--snapshot", "--at");
}

}  // namespace shoal
