#include "tools/cli/status_output.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <map>

#include "control/config/cluster_clock.h"
#include "tools/cli/diagnostics_output.h"
#include "tools/cli/member_problems.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxSummarySetCount = 12;
constexpr std::size_t kMinSummarySetCount = 3;
// Of 24 lines, the table of sets takes 3 besides its rows.
constexpr std::size_t kMaxSummaryRowCount = 21;
constexpr int kMaxSummaryWarningCount = 5;
constexpr std::uint64_t kNearFullAvailablePercent = 10;

std::string get_name(pb::SetStatus::Health health) {
  return boost::to_lower_copy(pb::SetStatus::Health_Name(health));
}
std::string get_name(pb::ServerStatus::State state) {
  return boost::to_lower_copy(pb::ServerStatus::State_Name(state));
}

bool is_store_available(const pb::ClusterStatus& status) { return status.has_config_replica(); }

bool has_damaged_blobs(const pb::ServerStatus& server) {
  return server.state() == pb::ServerStatus::MEMBER && server.diagnostics().scrub().unrepairable_count() > 0;
}

bool is_near_full(const pb::ServerStatus& server) {
  return server.is_alive() && server.state() == pb::ServerStatus::MEMBER &&
         server.available_bytes() < server.server().capacity_bytes() / 100 * kNearFullAvailablePercent;
}

// Only the store has the sizes of sets and servers.
Json get_size_json(const pb::ClusterStatus& status, std::uint64_t size) {
  return is_store_available(status) ? Json(size) : Json();
}

std::string format_stored_size(const pb::ClusterStatus& status, std::uint64_t size) {
  return is_store_available(status) ? format_rounded_size(size) : "unknown";
}

Json to_json(const pb::ClusterStatus& status, const pb::SetStatus& set) {
  Json names = Json::array();
  for (const pb::MemberStatus& member : set.members()) names.push_back(member.member().name());
  return {{"id", set.id()},
          {"servers", names},
          {"leader", set.leader_name().empty() ? Json() : Json(set.leader_name())},
          {"slot_count", set.slot_count()},
          {"target_slot_count", set.target_slot_count()},
          {"health", get_name(set.health())},
          {"member_problems", get_problems_json(set.members())},
          {"disputed", set.is_disputed()},
          {"draining", set.is_draining()},
          {"shares_failure_domain", set.shares_failure_domain()},
          {"stored_bytes", get_size_json(status, set.stored_bytes())},
          {"capacity_bytes", get_size_json(status, set.capacity_bytes())}};
}

Json to_json(const pb::ClusterStatus& status, const pb::ServerStatus& server) {
  Json json{{"name", server.server().name()},
            {"address", server.server().address()},
            {"failure_domain", server.server().failure_domain()},
            {"state", get_name(server.state())},
            {"set_id", server.set_id()},
            {"alive", server.is_alive()},
            {"diverged", server.role() == pb::ReplicaStatus::DIVERGED},
            {"near_full", is_near_full(server)},
            {"clock_offset_ms", server.clock_offset_ms()},
            {"layout_version", server.layout_version()},
            {"stored_bytes", get_size_json(status, server.stored_bytes())},
            {"available_bytes", get_size_json(status, server.available_bytes())},
            {"capacity_bytes", get_size_json(status, server.server().capacity_bytes())}};
  json.update(get_diagnostics_json(server.diagnostics()));
  return json;
}

Json get_store_json(const pb::ClusterStatus& status) {
  Json members = Json::array();
  for (const pb::MemberStatus& member : status.config_replica().members()) {
    members.push_back({{"address", member.member().address()}, {"alive", member.is_alive()}});
    const auto found = status.config_diagnostics().find(member.member().address());
    members.back().update(get_diagnostics_json(
        found == status.config_diagnostics().end() ? pb::ReplicaDiagnostics() : found->second));
  }
  return {{"available", is_store_available(status)},
          {"leader", is_store_available(status) ? Json(status.config_replica().leader().address()) : Json()},
          {"members", members},
          {"member_problems", get_problems_json(status.config_members())}};
}

// Returns "10 healthy, 1 degraded".
std::string format_counts(const auto& items, auto get_category) {
  std::map<std::string, std::size_t> counts;
  for (const auto& item : items) ++counts[get_category(item)];
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [category, count] : counts) parts.push_back(fmt::format("{} {}", count, category));
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_store(const pb::ClusterStatus& status) {
  if (!is_store_available(status)) return "DOWN; this status comes from the storage servers";
  const auto& members = status.config_replica().members();
  return fmt::format("version {}, {} of {} servers up, leader {}{}", status.config_version(),
                     std::ranges::count_if(members, &pb::MemberStatus::is_alive), members.size(),
                     status.config_replica().leader().address(),
                     status.volume().is_reconciling() ? ", reconciling after a restore" : "");
}

std::string format_rebalance(const pb::ClusterStatus& status) {
  const std::string_view pause_note = status.volume().rebalance().is_paused() ? " (paused)" : "";
  if (status.is_balanced()) return fmt::format("balanced{}", pause_note);
  return fmt::format("{} slots and about {} to move{}", status.remaining_slot_count(),
                     format_rounded_size(status.remaining_bytes()), pause_note);
}

std::string format_member(const pb::SetStatus& set, const pb::MemberStatus& member) {
  const std::string& name = member.member().name();
  if (name == set.leader_name()) return name + "*";
  if (const std::string problem = get_problem_name(member); !problem.empty())
    return fmt::format("{}({})", name, problem);
  if (!member.is_alive()) return name + "(down)";
  if (member.is_rebuilding()) return name + "(rebuilding)";
  if (member.is_out_of_space()) return name + "(full)";
  return member.is_rejoining() ? name + "(rejoining)" : name;
}

void print_sets(const pb::ClusterStatus& status, const std::vector<const pb::SetStatus*>& sets) {
  std::vector<TableRow> rows{{"SET", "HEALTH", "SLOTS", "STORED", "SERVERS (* leader)"}};
  for (const pb::SetStatus* set : sets) {
    std::vector<std::string> members;
    for (const pb::MemberStatus& member : set->members()) members.push_back(format_member(*set, member));
    rows.push_back({std::to_string(set->id()),
                    get_name(set->health()) + (set->is_draining() ? ",draining" : ""),
                    std::to_string(set->slot_count()),
                    set->leader_name().empty() ? "unknown" : format_stored_size(status, set->stored_bytes()),
                    fmt::format("{}", fmt::join(members, " "))});
  }
  print_table(rows);
}

std::vector<const pb::SetStatus*> list_sets(const pb::ClusterStatus& status) {
  return {status.sets().pointer_begin(), status.sets().pointer_end()};
}

std::vector<std::string> list_server_names(const pb::ClusterStatus& status,
                                           bool (*is_listed)(const pb::ServerStatus&)) {
  std::vector<std::string> names;
  for (const pb::ServerStatus& server : status.servers()) {
    if (is_listed(server)) names.push_back(server.server().name());
  }
  return names;
}

std::vector<std::string> describe_wrong_clocks(const pb::ClusterStatus& status) {
  std::vector<std::string> descriptions;
  for (const pb::ServerStatus& server : status.servers()) {
    if (!has_wrong_clock(server)) continue;
    descriptions.push_back(fmt::format("{} at {} ({} {})", server.server().name(), server.server().address(),
                                       format_rounded_duration(std::abs(server.clock_offset_ms()) * 1ms),
                                       server.clock_offset_ms() > 0 ? "ahead" : "behind"));
  }
  return descriptions;
}

bool is_down(const pb::ServerStatus& server) {
  return !server.is_alive() && server.state() != pb::ServerStatus::REMOVED;
}

void print_least_healthy_sets(const pb::ClusterStatus& status, std::size_t printed_row_count) {
  std::vector<const pb::SetStatus*> sets = list_sets(status);
  const bool is_truncated = sets.size() > kMaxSummarySetCount;
  if (is_truncated) {
    std::erase_if(sets, [](const pb::SetStatus* set) {
      return set->health() == pb::SetStatus::HEALTHY && !set->is_draining();
    });
    std::ranges::sort(sets, {}, [](const pb::SetStatus* set) { return std::pair(set->health(), set->id()); });
    const std::size_t free_row_count = kMaxSummaryRowCount - std::min(printed_row_count, kMaxSummaryRowCount);
    sets.resize(std::min(sets.size(), std::clamp(free_row_count, kMinSummarySetCount, kMaxSummarySetCount)));
  }
  if (sets.empty()) return;
  fmt::print("\n");
  print_sets(status, sets);
  if (is_truncated) fmt::print("--sets lists all {} sets.\n", status.sets_size());
}

}  // namespace

std::vector<std::string> describe_stalled_store_members(const pb::ClusterStatus& status) {
  std::vector<std::string> descriptions;
  for (const pb::MemberStatus& member : status.config_replica().members()) {
    const std::string& address = member.member().address();
    const auto diagnostics = status.config_diagnostics().find(address);
    if (diagnostics != status.config_diagnostics().end() &&
        diagnostics->second.sync_latency().hung_seconds() > 0) {
      descriptions.push_back(fmt::format("the disk of configuration server {} hangs", address));
    } else if (member.is_out_of_space() && member.match_index() < status.config_replica().last_index()) {
      descriptions.push_back(fmt::format("configuration server {} has no space for its log", address));
    }
  }
  return descriptions;
}

bool is_store_healthy(const pb::ClusterStatus& status) {
  return is_store_available(status) && !status.is_store_rolled_back() &&
         describe_stalled_store_members(status).empty() &&
         std::ranges::all_of(status.config_replica().members(), &pb::MemberStatus::is_alive);
}

std::string get_health_name(const pb::ClusterStatus& status) {
  if (status.sets().empty()) return "no_volume";
  if (!status.recovery_progress().empty()) return "recovering";
  if (!status.is_serving()) return "unavailable";
  const auto is_healthy = [](const pb::SetStatus& set) { return set.health() == pb::SetStatus::HEALTHY; };
  const auto is_stuck = [](const pb::MoveProgress& move) { return !move.error().empty(); };
  if (std::ranges::any_of(status.servers(), has_damaged_blobs) ||
      std::ranges::any_of(status.moves(), is_stuck))
    return "degraded";
  return is_store_healthy(status) && std::ranges::all_of(status.sets(), is_healthy) ? "healthy" : "degraded";
}

Json to_json(const pb::ClusterStatus& status) {
  Json sets = Json::array();
  for (const pb::SetStatus& set : status.sets()) sets.push_back(to_json(status, set));
  Json servers = Json::array();
  for (const pb::ServerStatus& server : status.servers()) servers.push_back(to_json(status, server));
  Json json{{"health", get_health_name(status)},
            {"config_version", status.config_version()},
            {"layout_version", status.layout_version()},
            {"config_store", get_store_json(status)},
            {"balanced", status.is_balanced()},
            {"total_bytes", status.usage().total_bytes()},
            {"available_bytes", status.usage().available_bytes()},
            {"warnings", std::vector(status.warnings().begin(), status.warnings().end())},
            {"replica_sets", sets},
            {"servers", servers}};
  json.update(get_diagnostics_json(status));
  return json;
}

void print_status_summary(const pb::ClusterStatus& status) {
  const std::vector<std::string> down_names = list_server_names(status, is_down);
  const std::vector<std::string> near_full_names = list_server_names(status, is_near_full);
  std::vector<std::string> shared_domain_set_ids;
  for (const pb::SetStatus& set : status.sets()) {
    if (set.shares_failure_domain()) shared_domain_set_ids.push_back(std::to_string(set.id()));
  }
  std::vector<TableRow> rows{
      {"Health:", get_health_name(status)},
      {"Configuration:", format_store(status)},
      {"Servers:",
       format_counts(status.servers(), [](const auto& server) { return get_name(server.state()); })},
      {"Replica sets:", format_counts(status.sets(), [](const auto& set) { return get_name(set.health()); })},
      {"Space:", fmt::format("{} available of {}", format_rounded_size(status.usage().available_bytes()),
                             format_rounded_size(status.usage().total_bytes()))}};
  if (status.has_volume()) rows.push_back({"Rebalance:", format_rebalance(status)});
  std::ranges::move(describe_diagnostics(status), std::back_inserter(rows));
  if (!down_names.empty()) rows.push_back({"Down:", format_short_list(down_names)});
  if (!near_full_names.empty()) rows.push_back({"Near full:", format_short_list(near_full_names)});
  for (int index = 0; index < std::min(status.warnings_size(), kMaxSummaryWarningCount); ++index)
    rows.push_back({"Warning:", status.warnings(index)});
  if (status.warnings_size() > kMaxSummaryWarningCount)
    rows.push_back({"Warning:", fmt::format("--json lists all {} warnings", status.warnings_size())});
  if (const std::vector<std::string> clocks = describe_wrong_clocks(status); !clocks.empty())
    rows.push_back({"Wrong clock:", format_short_list(clocks)});
  if (!shared_domain_set_ids.empty()) {
    rows.push_back({"Warning:", "sets with two members in one failure domain: " +
                                    format_short_list(shared_domain_set_ids)});
  }
  std::ranges::move(describe_member_problems(status), std::back_inserter(rows));
  print_table(rows);
  print_least_healthy_sets(status, rows.size());
}

void print_set_table(const pb::ClusterStatus& status) { print_sets(status, list_sets(status)); }

void print_server_table(const pb::ClusterStatus& status) {
  std::vector<TableRow> rows{
      {"SERVER", "ADDRESS", "DOMAIN", "STATE", "SET", "STORED", "AVAILABLE", "HEARTBEAT"}};
  std::ranges::move(get_diagnostics_headers(), std::back_inserter(rows.back()));
  for (const pb::ServerStatus& server : status.servers()) {
    rows.push_back(
        {server.server().name(), server.server().address(), server.server().failure_domain(),
         get_name(server.state()), server.set_id() == 0 ? "-" : std::to_string(server.set_id()),
         format_stored_size(status, server.stored_bytes()),
         format_stored_size(status, server.available_bytes()),
         server.is_alive() ? "up" : "down for " + format_rounded_duration(server.silence_ms() * 1ms)});
    std::ranges::move(get_diagnostics_cells(server), std::back_inserter(rows.back()));
  }
  print_table(rows);
}

}  // namespace shoal
