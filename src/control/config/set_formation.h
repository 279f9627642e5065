// Chooses which servers form a set, and the set's weight.
#pragma once

#include <array>
#include <set>
#include <string>
#include <vector>

#include "control/config/server_monitor.h"

namespace shoal {

constexpr int kWeightTolerancePercent = 2;

using ServerGroup = std::array<pb::ServerRecord, kReplicaCount>;

// Forms up to `max_group_count` groups whose members are in different failure domains, as many as there can
// be, and removes them from `servers`. Servers of similar capacity go together. With
// `allow_shared_domains` it continues with the remaining servers.
std::vector<ServerGroup> form_groups(std::vector<pb::ServerRecord>& servers, std::size_t max_group_count,
                                     bool allow_shared_domains);

// True unless `server`, in place of `replaced_name`, would be the first to share a failure domain with
// another desired member of `set`.
bool is_domain_permitted(const Configuration& configuration, const pb::SetRecord& set,
                         const std::string& replaced_name, const pb::ServerRecord& server);

// True if two voters in the status of a set's `leader` are in one failure domain, besides one that is
// leaving.
bool do_voters_share_failure_domain(const Configuration& configuration, const pb::ReplicaStatus& leader);

// Returns the best spare to join `set` in place of the member named `replaced_name` (or of none).
// It prefers a new failure domain, then the set's capacity, then the replaced server with a new disk.
// The domain of another member, or of its departing predecessor, needs `allows_shared_domain`, or a set whose
// members already share one. A member's new disk is left to its own set, if that can use it. Fails with
// kNotFound if there is no spare, and otherwise with the reason why one is unsuitable.
Result<const pb::ServerRecord*> choose_spare(const ServerMonitor& monitor, const pb::SetRecord& set,
                                             const std::string& replaced_name,
                                             const std::set<std::string>& excluded_names,
                                             bool allows_shared_domain = false);

// Makes `spare` a member of `set` as of configuration `version`. The member with `replaced_id` departs,
// and `spare` takes its index, by which the set's leader pairs the two.
void replace_member(pb::SetRecord& set, std::uint64_t replaced_id, const pb::ServerRecord& spare,
                    std::uint64_t version);

bool differ_by_more_than(std::uint64_t left, std::uint64_t right, int percent);

// Gives sets whose capacities differ only by noise exactly equal weights, so that noise moves no slot.
class WeightChooser {
 public:
  explicit WeightChooser(const Configuration& configuration);
  // Returns a weight that is already in use and within 2% of `capacity_bytes`, or else `capacity_bytes`.
  std::uint64_t choose_weight(std::uint64_t capacity_bytes);

 private:
  std::set<std::uint64_t> weights_;
};

}  // namespace shoal
