#include "tools/cli/activity_output.h"

#include <algorithm>
#include <cmath>

#include "base/common/escape.h"

namespace shoal {
namespace {

Json to_text_or_null(const std::string& bytes) { return bytes.empty() ? Json() : Json(escape_name(bytes)); }

Json describe_client(ClientId client_id, const ClientSummary& summary, const pb::ClientIdentity& identity) {
  const pb::ClientDescription& description = identity.description();
  return add_rates({{"id", format_client_id(client_id)},
                    {"host", to_text_or_null(description.host_name())},
                    {"address", to_text_or_null(identity.address())},
                    {"process_id", identity.has_description() ? Json(description.process_id()) : Json()},
                    {"program", to_text_or_null(description.program_name())},
                    {"mount_point", to_text_or_null(description.mount_point())},
                    {"version", to_text_or_null(description.version())},
                    {"credential", to_text_or_null(identity.credential_name())},
                    {"role", to_text_or_null(identity.role_name())},
                    {"idle_ms", summary.idle_time ? Json(*summary.idle_time / 1ms) : Json()}},
                   summary.rates);
}

std::string format_cell(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

std::string format_client_id(ClientId client_id) { return fmt::format("{:016x}", client_id); }

std::vector<std::uint64_t> rank_by_requests(const absl::flat_hash_map<std::uint64_t, LoadRates>& loads,
                                            std::size_t max_count) {
  std::vector<std::uint64_t> keys;
  keys.reserve(loads.size());
  for (const auto& [key, rates] : loads) keys.push_back(key);
  std::ranges::sort(
      keys, {}, [&loads](std::uint64_t key) { return std::pair(-loads.at(key).requests_per_second, key); });
  keys.resize(std::min(keys.size(), max_count));
  return keys;
}

Json add_rates(Json object, const LoadRates& rates) {
  object["requests_per_second"] = std::round(rates.requests_per_second * 10) / 10;
  object["read_bytes_per_second"] = std::llround(rates.read_bytes_per_second);
  object["written_bytes_per_second"] = std::llround(rates.written_bytes_per_second);
  return object;
}

Task<Json> describe_clients(Router& router, const VolumeActivity& activity,
                            std::vector<ClientId> client_ids) {
  ClientIdentities identities = co_await fetch_identities(router, activity, client_ids);
  Json clients = Json::array();
  for (const ClientId client_id : client_ids) {
    const ClientSummary& summary = activity.clients.at(client_id);
    Json& client = clients.emplace_back(describe_client(client_id, summary, identities[client_id]));
    if (!activity.counts_leases_and_locks) continue;
    client.update({{"lease_count", summary.count_leases()},
                   {"read_lease_count", summary.read_lease_count},
                   {"write_lease_count", summary.write_lease_count},
                   {"page_lease_count", summary.page_lease_count},
                   {"lock_count", summary.lock_count}});
  }
  co_return clients;
}

Json describe_unavailable_sets(const VolumeActivity& activity) {
  Json sets = Json::array();
  for (const auto& [set_id, error] : activity.unavailable_sets)
    sets.push_back({{"id", set_id}, {"error", error.to_string()}});
  return sets;
}

void warn_of_unavailable_sets(const VolumeActivity& activity) {
  if (activity.unavailable_sets.empty()) return;
  std::vector<std::string> set_ids;
  set_ids.reserve(activity.unavailable_sets.size());
  for (const auto& [set_id, error] : activity.unavailable_sets) set_ids.push_back(std::to_string(set_id));
  std::fflush(stdout);
  fmt::print(stderr,
             "Warning: the output lacks the clients, requests, leases and locks of replica set{} {} ({})\n",
             set_ids.size() == 1 ? "" : "s", format_short_list(set_ids),
             activity.unavailable_sets.begin()->second.to_string());
}

void print_load_table(const Json& objects, const std::vector<TableColumn>& leading,
                      const std::vector<TableColumn>& trailing) {
  std::vector<TableRow> rows(1);
  for (const TableColumn& column : leading) rows.front().push_back(column.heading);
  rows.front().insert(rows.front().end(), {"REQUESTS/S", "READ/S", "WRITTEN/S"});
  for (const TableColumn& column : trailing) rows.front().push_back(column.heading);
  for (const Json& object : objects) {
    TableRow& row = rows.emplace_back();
    for (const TableColumn& column : leading) row.push_back(format_cell(object.at(column.key)));
    row.push_back(fmt::format("{:.1f}", object.at("requests_per_second").get<double>()));
    row.push_back(format_rounded_size(object.at("read_bytes_per_second")));
    row.push_back(format_rounded_size(object.at("written_bytes_per_second")));
    for (const TableColumn& column : trailing) row.push_back(format_cell(object.at(column.key)));
  }
  print_table(rows);
}

}  // namespace shoal
