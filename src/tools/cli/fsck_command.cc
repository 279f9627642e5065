#include <absl/strings/ascii.h>

#include "base/common/escape.h"
#include "base/runtime/async.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/fsck/fsck.h"
#include "tools/fsck/loss_acceptance.h"

namespace shoal {
namespace {

constexpr Duration kProgressInterval = 1s;

std::string get_result_name(const FsckReport& report) {
  if (!report.is_clean()) return "Damaged";
  if (!report.is_complete()) return "Incomplete";
  return report.repaired_blob_counts.empty() ? "Clean" : "Repaired";
}

std::vector<std::string> escape_paths(const Fault& fault) {
  std::vector<std::string> paths;
  paths.reserve(fault.paths.size());
  for (const std::string& path : fault.paths) paths.push_back(escape_name(path));
  return paths;
}

constexpr std::string_view kJsonPrefix = R"({"faults":[)";

// The faults need not fit in memory, so the JSON object is printed in parts, starting with them.
void print_fault_json(const Fault& fault, bool is_first) {
  fmt::print("{}{}", is_first ? kJsonPrefix : ",",
             format_json({{"kind", get_fault_name(fault.kind)},
                          {"message", fault.message},
                          {"paths", escape_paths(fault)}}));
}

void print_fault_text(const Fault& fault) {
  fmt::print("{} {}: {}\n", fault.kind == FaultKind::kIncompleteFile ? "NOTE" : "FAULT",
             get_fault_name(fault.kind), fault.message);
  for (const std::string& path : escape_paths(fault)) fmt::print("  path: {}\n", path);
}

// Completes the object that the first fault has started.
void print_report_json(const FsckReport& report, bool has_printed_fault) {
  Json repairs = Json::array();
  std::uint64_t repaired_blob_count = 0;
  for (const auto& [server_name, blob_count] : report.repaired_blob_counts) {
    repairs.push_back({{"server", server_name}, {"blob_count", blob_count}});
    repaired_blob_count += blob_count;
  }
  const std::string summary = format_json({{"result", absl::AsciiStrToLower(get_result_name(report))},
                                           {"clean", report.is_clean() && report.is_complete()},
                                           {"fault_count", report.fault_count},
                                           {"repaired_blob_count", repaired_blob_count},
                                           {"repairs", repairs},
                                           {"skipped_replicas", report.skipped_replicas},
                                           {"leaked_chunk_count", report.leaked_chunk_count},
                                           {"unverified_count", report.unverified_count},
                                           {"may_have_missed_slots", report.may_have_missed_slots},
                                           {"replica_set_count", report.set_count},
                                           {"directory_count", report.directory_count},
                                           {"file_count", report.file_count},
                                           {"entry_count", report.entry_count},
                                           {"data_bytes", report.blob_bytes},
                                           {"orphan_count", report.orphan_count},
                                           {"intent_count", report.intent_count},
                                           {"scan_count", report.scan_count}});
  fmt::print("{}],{}\n", has_printed_fault ? "" : kJsonPrefix, summary.substr(1));
  std::fflush(stdout);
}

void print_report_text(const FsckReport& report) {
  for (const auto& [server_name, blob_count] : report.repaired_blob_counts)
    fmt::print("Repaired {} damaged blob{} on {}; check its disk\n", blob_count, blob_count == 1 ? "" : "s",
               server_name);
  for (const std::string& message : report.skipped_replicas) fmt::print("Not compared: {}\n", message);
  if (report.leaked_chunk_count > 0)
    fmt::print("Leaked space: {} chunks of removed files\n", report.leaked_chunk_count);
  if (report.unverified_count > 0)
    fmt::print("Not verified: {} objects were changing during every scan\n", report.unverified_count);
  if (report.may_have_missed_slots) fmt::print("Not verified: slots moved during every scan\n");
  fmt::print("{}: {} replica sets, {} directories, {} files, {} of data\n", get_result_name(report),
             report.set_count, report.directory_count, report.file_count,
             format_rounded_size(report.blob_bytes));
}

void print_acceptance_counts(const AdminContext& context, std::uint64_t accepted_count,
                             std::uint64_t project_count, std::uint64_t removed_count) {
  if (context.prints_json) {
    return print_json({{"accepted_count", accepted_count},
                       {"cleared_project_count", project_count},
                       {"removed_count", removed_count}});
  }
  fmt::print("Accepted {} suspect files, cleared {} marks of projects, and removed {} names of lost files\n",
             accepted_count, project_count, removed_count);
}

// Prints the progress to standard error. Fails once it has not changed for context.request_timeout.
Task<Result<pb::ClusterStatus>> wait_for_recovery(const AdminContext& context) {
  EventLoop& loop = context.client.get_transport().get_loop();
  std::string progress;
  for (MonotonicTime progress_time = loop.now();;) {
    SHOAL_CO_ASSIGN(pb::ClusterStatus status, co_await context.client.get_status());
    if (status.recovery_progress().empty()) co_return status;
    if (std::exchange(progress, status.recovery_progress()) != status.recovery_progress()) {
      fmt::print(stderr, "Recovery: {}\n", progress);
      progress_time = loop.now();
    } else if (loop.now() - progress_time >= context.request_timeout) {
      co_return make_error(ErrorCode::kTimeout, "the recovery continues, but has not advanced for {} s: {}",
                           context.request_timeout / 1s, progress);
    }
    co_await sleep_for(loop, kProgressInterval);
  }
}

// A recovery evicts every client, so none is started without a reason.
Task<Status> repair_volume(const AdminContext& context, FsckOptions options, bool needs_recovery) {
  if (!needs_recovery) {
    options.scrub = false;
    options.consume_fault = [&needs_recovery](const Fault& fault) {
      needs_recovery |=
          fault.kind == FaultKind::kInconsistentContent || fault.kind == FaultKind::kUnreservedChunk;
    };
    SHOAL_CO_ASSIGN(const FsckReport report, co_await run_fsck(context.client, options));
    for (const Fault& fault : report.faults) options.consume_fault(fault);
    if (!needs_recovery && !report.has_repairable_names()) co_return {};
  }
  pb::ConfigRequest request;
  request.mutable_start_recovery();
  SHOAL_CO_TRY(co_await context.client.call(std::move(request)));
  co_return to_status(co_await wait_for_recovery(context));
}

Task<Status> accept_paths(const AdminContext& context, std::vector<std::string> paths) {
  SHOAL_CO_TRY(co_await wait_for_recovery(context));
  std::uint64_t accepted_count = 0;
  std::uint64_t project_count = 0;
  std::uint64_t removed_count = 0;
  const auto print_path = [&](const std::string& path, fsck::AcceptanceKind kind) {
    const bool is_removed = kind == fsck::AcceptanceKind::kRemovedName;
    if (is_removed) {
      ++removed_count;
    } else {
      ++(kind == fsck::AcceptanceKind::kClearedMark ? accepted_count : project_count);
    }
    fmt::print(context.prints_json ? stderr : stdout, "{}: {}\n", is_removed ? "REMOVED" : "ACCEPTED",
               escape_name(path));
    if (kind == fsck::AcceptanceKind::kClearedOnlyProject) {
      fmt::print(
          stderr,
          "Only the mark of project {} was cleared. Another --accept of it accepts all its damaged files.\n",
          escape_name(path));
    }
  };
  SHOAL_CO_TRY(
      co_await fsck::accept_losses(context.client, std::move(paths), context.request_timeout, print_path));
  print_acceptance_counts(context, accepted_count, project_count, removed_count);
  co_return {};
}

struct RepairOptions {
  bool is_enabled = false;
  bool is_forced = false;
};

Task<Status> check_volume(const AdminContext& context, FsckOptions options, RepairOptions repair) {
  options.settle_timeout = context.request_timeout;
  SHOAL_CO_ASSIGN(const pb::ClusterStatus status, co_await wait_for_recovery(context));
  if (repair.is_enabled)
    SHOAL_CO_TRY(co_await repair_volume(context, options, repair.is_forced || status.needs_recovery()));
  bool is_first_fault = true;
  bool has_losses = false;
  options.consume_fault = [&](const Fault& fault) {
    has_losses |= fault.kind == FaultKind::kSuspectContent || fault.kind == FaultKind::kSuspectProject ||
                  fault.kind == FaultKind::kMissingInode;
    if (!context.prints_json) return print_fault_text(fault);
    print_fault_json(fault, std::exchange(is_first_fault, false));
  };
  SHOAL_CO_ASSIGN(const FsckReport report, co_await run_fsck(context.client, options));
  for (const Fault& fault : report.faults) options.consume_fault(fault);
  if (context.prints_json) {
    print_report_json(report, !is_first_fault);
  } else {
    print_report_text(report);
  }
  if (report.is_clean() && report.is_complete()) co_return {};
  if (report.is_clean())
    co_return Error{ErrorCode::kUnavailable,
                    "a part of the volume changed during every scan: repeat the check"};
  co_return make_error(
      ErrorCode::kCorruption, "the volume is not clean: fault_count={}{}{}", report.fault_count,
      report.has_repairable_names() ? "; run `shoal fsck --repair`" : "",
      has_losses ? "; replace or remove the damaged files, or run `shoal fsck --accept PATH`" : "");
}

}  // namespace

void add_fsck_command(CLI::App& parent) {
  const auto options = std::make_shared<FsckOptions>();
  const auto repair = std::make_shared<RepairOptions>();
  const auto accepted_paths = std::make_shared<std::vector<std::string>>();
  CLI::App& command = add_admin_command(
      parent, "fsck", "Check every invariant and compare replicas; safe while the volume is in use",
      {"shoal fsck --config admin.toml", "shoal fsck --config admin.toml --scrub --require-all-replicas"},
      [options, repair, accepted_paths](const AdminContext& context) {
        if (!accepted_paths->empty()) return accept_paths(context, *accepted_paths);
        return check_volume(context, *options, *repair);
      },
      options->settle_timeout);
  command.add_flag("--repair", repair->is_enabled,
                   "If the volume needs a recovery, run one, which stops it and evicts all clients");
  command
      .add_flag("--force", repair->is_forced,
                "Run the recovery even without a fault, for its check of all large files")
      ->needs("--repair");
  command.add_flag("--scrub", options->scrub, "Also verify the checksums of all file data on every replica");
  command.add_flag("--require-all-replicas", options->require_all_replicas,
                   "Count a replica that is down or being rebuilt as a fault");
  command
      .add_option(
          "--accept", *accepted_paths,
          "Instead of a check, make the suspect files at or below PATH readable, and remove the names "
          "of lost files. If PATH is a suspect project, only clear that mark. PATH starts with / at "
          "the root of the volume, without the mount point")
      ->type_name("PATH")
      ->check(check_volume_path)
      ->excludes("--repair", "--scrub", "--require-all-replicas");
}

}  // namespace shoal
