// Adds up what the leaders of all replica sets know about their clients and their load.
// Each reply is merged as it arrives, so memory grows with the clients and not with clients times sets.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "routing/router.h"

namespace shoal {

using ClientId = std::uint64_t;

struct LoadRates {
  double requests_per_second = 0;
  double read_bytes_per_second = 0;
  double written_bytes_per_second = 0;
};

struct ClientSummary {
  [[nodiscard]] std::uint64_t count_leases() const {
    return read_lease_count + write_lease_count + page_lease_count;
  }
  // False once it has disconnected or was evicted, unless it can still block other clients.
  [[nodiscard]] bool is_active() const { return !has_ended || lock_count + write_lease_count != 0; }

  LoadRates rates;
  std::optional<Duration> idle_time;
  std::uint64_t read_lease_count = 0;
  std::uint64_t write_lease_count = 0;
  std::uint64_t page_lease_count = 0;
  std::uint64_t lock_count = 0;
  SetId identity_set_id = kNoSet;  // A set that can describe it.
  bool has_ended = false;
};

struct VolumeActivity {
  void add_report(SetId set_id, const pb::ActivityReport& report);
  // Fails if no set has answered.
  [[nodiscard]] Status check_any_report() const;

  bool counts_leases_and_locks = false;
  LoadRates total;
  absl::flat_hash_map<ClientId, ClientSummary> clients;
  absl::flat_hash_map<std::uint64_t, LoadRates> users;
  absl::flat_hash_map<std::uint64_t, LoadRates> directories;
  absl::flat_hash_map<std::uint64_t, LoadRates> sets;
  std::map<SetId, Error> unavailable_sets;
};

using ClientIdentities = absl::flat_hash_map<ClientId, pb::ClientIdentity>;

// Asks all sets at once, also those that the replies add to the router's layout.
Task<VolumeActivity> survey_activity(Router& router, bool counts_leases_and_locks);

// Omits the clients that no set describes. Requires that `activity` has each of `client_ids`.
Task<ClientIdentities> fetch_identities(Router& router, const VolumeActivity& activity,
                                        std::vector<ClientId> client_ids);

// Returns false only if every set answers, and none knows the client or has evicted it.
Task<bool> may_client_exist(Router& router, ClientId client_id);

}  // namespace shoal
