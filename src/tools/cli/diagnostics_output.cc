#include "tools/cli/diagnostics_output.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/common/escape.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxListedServerCount = 3;
// The summary omits older repairs.
constexpr Duration kMaxRepairAge = 7 * 24h;

struct ServerReport {
  std::string name;
  std::string version;
  pb::SyncLatency sync;
  pb::ScrubStatus scrub;
};
using ServerReports = std::vector<ServerReport>;

ServerReport make_report(const std::string& name, const pb::ReplicaDiagnostics& diagnostics, bool is_alive) {
  ServerReport report{name, escape_name(diagnostics.release_version()), diagnostics.sync_latency(),
                      diagnostics.scrub()};
  if (!is_alive) {
    report.sync.Clear();
    report.scrub.clear_is_running();
  }
  return report;
}

ServerReports list_reports(const pb::ClusterStatus& status) {
  ServerReports reports;
  for (const pb::ServerStatus& server : status.servers()) {
    if (server.has_diagnostics() && server.state() != pb::ServerStatus::REMOVED)
      reports.push_back(make_report(server.server().name(), server.diagnostics(), server.is_alive()));
  }
  const std::map<std::string, pb::ReplicaDiagnostics> by_address(status.config_diagnostics().begin(),
                                                                 status.config_diagnostics().end());
  for (const auto& [address, diagnostics] : by_address)
    reports.push_back(make_report(address, diagnostics, /*is_alive=*/true));
  return reports;
}

Duration get_age(std::uint64_t wall_time_ns) {
  return std::max<Duration>(std::chrono::system_clock::now().time_since_epoch() - Duration(wall_time_ns), 0s);
}

std::string format_age(std::uint64_t wall_time_ns) {
  return format_rounded_duration(get_age(wall_time_ns)) + " ago";
}

std::string format_latency(std::uint64_t latency_us) {
  return fmt::format("{:.1f} ms", static_cast<double>(latency_us) / 1000);
}

std::string format_progress(std::uint64_t verified_bytes, std::uint64_t total_bytes) {
  return fmt::format("{}%", 100 * verified_bytes / std::max<std::uint64_t>(total_bytes, 1));
}

std::string format_blob_count(std::uint64_t count) {
  return fmt::format("{} blob{}", count, count == 1 ? "" : "s");
}

// Names the servers of every version but the most common one.
std::string format_versions(const ServerReports& reports) {
  std::map<std::string, std::vector<std::string>> names_by_version;
  for (const ServerReport& report : reports) names_by_version[report.version].push_back(report.name);
  const auto common = names_by_version.extract(
      std::ranges::max_element(names_by_version, {}, [](const auto& entry) { return entry.second.size(); }));
  if (names_by_version.empty()) return common.key();
  std::string text =
      fmt::format("{} on {} of {} servers", common.key(), common.mapped().size(), reports.size());
  for (const auto& [version, names] : names_by_version)
    text += fmt::format("; {} on {}", version, format_short_list(names, kMaxListedServerCount));
  return text;
}

std::string format_sync_latency(ServerReports reports) {
  std::erase_if(reports, [](const ServerReport& report) { return report.sync.recent_count() == 0; });
  if (reports.empty()) return "no syncs in the last minute";
  std::ranges::sort(reports, {}, [](const ServerReport& report) { return report.sync.recent_mean_us(); });
  return fmt::format("{} on the median server, {} on the slowest ({})",
                     format_latency(reports[reports.size() / 2].sync.recent_mean_us()),
                     format_latency(reports.back().sync.recent_mean_us()), reports.back().name);
}

std::string format_scrub_progress(const ServerReports& reports) {
  std::uint64_t running_count = 0;
  std::uint64_t verified_bytes = 0;
  std::uint64_t total_bytes = 0;
  for (const ServerReport& report : reports) {
    if (!report.scrub.is_running()) continue;
    ++running_count;
    verified_bytes += report.scrub.verified_bytes();
    total_bytes += report.scrub.total_bytes();
  }
  if (running_count == 0) return "idle";
  return fmt::format("{} done on {} of {} servers", format_progress(verified_bytes, total_bytes),
                     running_count, reports.size());
}

std::string format_scrub(ServerReports reports) {
  std::erase_if(reports, [](const ServerReport& report) { return report.scrub.total_bytes() == 0; });
  if (reports.empty()) return "no blobs to verify";
  const auto get_pass_time = [](const ServerReport& report) { return report.scrub.last_pass_time(); };
  const std::string progress = format_scrub_progress(reports);
  if (const auto count = std::ranges::count(reports, 0U, get_pass_time); count > 0)
    return fmt::format("{}; no complete pass yet on {} of {} servers", progress, count, reports.size());
  const ServerReport& oldest = *std::ranges::min_element(reports, {}, get_pass_time);
  return fmt::format("{}; the oldest pass ended {} ({})", progress, format_age(get_pass_time(oldest)),
                     oldest.name);
}

// The most recent first.
std::string format_repairs(ServerReports reports) {
  std::ranges::sort(reports, std::greater(),
                    [](const ServerReport& report) { return report.scrub.last_repair_time(); });
  std::vector<std::string> descriptions;
  for (const ServerReport& report : reports) {
    if (get_age(report.scrub.last_repair_time()) > kMaxRepairAge) break;
    std::vector<std::string> details;
    if (report.scrub.repaired_count() > 0)
      details.push_back(format_blob_count(report.scrub.repaired_count()));
    if (report.scrub.recovery_count() > 0) details.emplace_back("its log or index");
    descriptions.push_back(fmt::format("{} ({}, last {})", report.name, fmt::join(details, " and "),
                                       format_age(report.scrub.last_repair_time())));
  }
  return format_short_list(descriptions, kMaxListedServerCount);
}

std::string format_damage(const ServerReports& reports) {
  std::vector<std::string> descriptions;
  for (const ServerReport& report : reports) {
    if (const std::uint64_t count = report.scrub.unrepairable_count(); count > 0)
      descriptions.push_back(fmt::format("{} ({})", report.name, format_blob_count(count)));
  }
  return format_short_list(descriptions, kMaxListedServerCount);
}

Json to_unix_seconds(std::uint64_t wall_time_ns) {
  return wall_time_ns == 0 ? Json() : Json(Duration(wall_time_ns) / 1s);
}

Json get_corruption_json(const pb::ScrubStatus& scrub) {
  return {{"repaired_blob_count", scrub.repaired_count()},
          {"damaged_blob_count", scrub.unrepairable_count()},
          {"recovery_count", scrub.recovery_count()},
          {"last_repair_unix_seconds", to_unix_seconds(scrub.last_repair_time())}};
}

}  // namespace

Json get_diagnostics_json(const pb::ReplicaDiagnostics& diagnostics) {
  if (!diagnostics.has_scrub())
    return {{"version", nullptr}, {"sync", nullptr}, {"scrub", nullptr}, {"corruption", nullptr}};
  const pb::SyncLatency& sync = diagnostics.sync_latency();
  const pb::ScrubStatus& scrub = diagnostics.scrub();
  return {{"version", diagnostics.release_version()},
          {"sync",
           {{"count", sync.recent_count()},
            {"mean_us", sync.recent_mean_us()},
            {"max_us", sync.recent_max_us()}}},
          {"scrub",
           {{"running", scrub.is_running()},
            {"verified_bytes", scrub.verified_bytes()},
            {"total_bytes", scrub.total_bytes()},
            {"pass_count", scrub.pass_count()},
            {"last_pass_unix_seconds", to_unix_seconds(scrub.last_pass_time())}}},
          {"corruption", get_corruption_json(scrub)}};
}

Json get_diagnostics_json(const pb::ClusterStatus& status) {
  std::map<std::string, std::size_t> server_counts;
  pb::ScrubStatus sum;
  for (const ServerReport& report : list_reports(status)) {
    ++server_counts[report.version];
    sum.set_repaired_count(sum.repaired_count() + report.scrub.repaired_count());
    sum.set_unrepairable_count(sum.unrepairable_count() + report.scrub.unrepairable_count());
    sum.set_recovery_count(sum.recovery_count() + report.scrub.recovery_count());
    sum.set_last_repair_time(std::max(sum.last_repair_time(), report.scrub.last_repair_time()));
  }
  return {{"versions", server_counts}, {"corruption", get_corruption_json(sum)}};
}

std::vector<TableRow> describe_diagnostics(const pb::ClusterStatus& status) {
  const ServerReports reports = list_reports(status);
  if (reports.empty()) return {};
  std::vector<TableRow> rows{{"Version:", format_versions(reports)},
                             {"Sync latency:", format_sync_latency(reports)},
                             {"Scrub:", format_scrub(reports)},
                             {"Repaired:", format_repairs(reports)},
                             {"Damaged:", format_damage(reports)}};
  std::erase_if(rows, [](const TableRow& row) { return row.back().empty(); });
  return rows;
}

TableRow get_diagnostics_headers() { return {"VERSION", "SYNC", "SCRUB", "REPAIRED", "DAMAGED"}; }

TableRow get_diagnostics_cells(const pb::ServerStatus& server) {
  if (!server.has_diagnostics()) return {"-", "-", "-", "-", "-"};
  const auto [name, version, sync, scrub] =
      make_report(server.server().name(), server.diagnostics(), server.is_alive());
  const std::string last_pass = scrub.pass_count() == 0 ? "never" : format_age(scrub.last_pass_time());
  return {version, sync.recent_count() == 0 ? "-" : format_latency(sync.recent_mean_us()),
          scrub.is_running() ? format_progress(scrub.verified_bytes(), scrub.total_bytes()) : last_pass,
          std::to_string(scrub.repaired_count()), std::to_string(scrub.unrepairable_count())};
}

}  // namespace shoal
