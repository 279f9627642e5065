// The output that `shoal clients` and `shoal top` share. A table is printed from the JSON objects of its
// rows.
#pragma once

#include <string>
#include <vector>

#include "tools/admin/activity_survey.h"
#include "tools/cli/output.h"

namespace shoal {

// A failover fits in it.
constexpr Duration kActivityRequestTimeout = 3s;

std::string format_client_id(ClientId client_id);

// Returns at most `max_count` keys, the one with the most requests first.
std::vector<std::uint64_t> rank_by_requests(const absl::flat_hash_map<std::uint64_t, LoadRates>& loads,
                                            std::size_t max_count = SIZE_MAX);

// Returns `object` with the fields of `rates`.
Json add_rates(Json object, const LoadRates& rates);
Task<Json> describe_clients(Router& router, const VolumeActivity& activity, std::vector<ClientId> client_ids);
Json describe_unavailable_sets(const VolumeActivity& activity);
// Prints a warning to standard error if a set has not answered.
void warn_of_unavailable_sets(const VolumeActivity& activity);

struct TableColumn {
  std::string heading;
  std::string key;
};

// Prints the columns `leading`, then those of add_rates, then `trailing`.
void print_load_table(const Json& objects, const std::vector<TableColumn>& leading,
                      const std::vector<TableColumn>& trailing);

}  // namespace shoal
