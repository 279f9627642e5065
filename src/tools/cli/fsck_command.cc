#include <absl/strings/ascii.h>

#include "base/common/escape.h"
#include "tools/cli/admin_command.h"
#include "tools/cli/commands.h"
#include "tools/cli/output.h"
#include "tools/fsck/fsck.h"
#include "tools/fsck/name_repair.h"

namespace shoal {
namespace {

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
  fmt::print("FAULT {}: {}\n", get_fault_name(fault.kind), fault.message);
  for (const std::string& path : escape_paths(fault)) fmt::print("  path: {}\n", path);
}

// Completes the object that the first fault has started.
void print_report_json(const FsckReport& report) {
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
  fmt::print("{}],{}\n", report.is_clean() ? kJsonPrefix : "", summary.substr(1));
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

Task<Status> check_volume(const AdminContext& context, FsckOptions options, bool repairs_names) {
  options.settle_timeout = context.request_timeout;
  const auto print_repair = [&context](const std::string& message) {
    fmt::print(context.prints_json ? stderr : stdout, "REPAIR: {}\n", message);
  };
  if (repairs_names) SHOAL_CO_TRY(co_await fsck::repair_names(context.client, options, print_repair));
  bool is_first_fault = true;
  options.consume_fault = [&](const Fault& fault) {
    if (!context.prints_json) return print_fault_text(fault);
    print_fault_json(fault, std::exchange(is_first_fault, false));
  };
  SHOAL_CO_ASSIGN(const FsckReport report, co_await run_fsck(context.client, options));
  for (const Fault& fault : report.faults) options.consume_fault(fault);
  (context.prints_json ? print_report_json : print_report_text)(report);
  if (report.is_clean() && report.is_complete()) co_return {};
  if (report.is_clean())
    co_return Error{ErrorCode::kUnavailable,
                    "a part of the volume changed during every scan: repeat the check"};
  const bool is_repairable = !report.misnamed_inodes.empty() || !report.cyclic_directory_ids.empty() ||
                             !report.lost_wide_directory_ids.empty();
  co_return make_error(ErrorCode::kCorruption, "the volume is not clean: fault_count={}{}",
                       report.fault_count,
                       is_repairable && !repairs_names ? "; run `shoal fsck --repair`" : "");
}

}  // namespace

void add_fsck_command(CLI::App& parent) {
  const auto options = std::make_shared<FsckOptions>();
  const auto repairs_names = std::make_shared<bool>(false);
  CLI::App& command = add_admin_command(
      parent, "fsck", "Check every invariant and compare replicas; safe while the volume is in use",
      {"shoal fsck --config admin.toml", "shoal fsck --config admin.toml --scrub --require-all-replicas"},
      [options, repairs_names](const AdminContext& context) {
        return check_volume(context, *options, *repairs_names);
      },
      options->settle_timeout);
  command.add_flag("--repair", *repairs_names,
                   "First correct link counts, and name unreachable files in /lost+found");
  command.add_flag("--scrub", options->scrub, "Also verify the checksums of all file data on every replica");
  command.add_flag("--require-all-replicas", options->require_all_replicas,
                   "Count a replica that is down or being rebuilt as a fault");
}

}  // namespace shoal
