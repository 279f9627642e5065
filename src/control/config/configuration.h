// One version of the cluster's configuration. Its size depends on the number of servers, never on files.
// Invariants: a member id is in at most one set. The layout lists each set's members and departing members.
// The layout's version is the last configuration version that changed it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "control/config/slot_planner.h"
#include "proto/config.pb.h"
#include "protocol/volume_layout.h"

namespace shoal {

constexpr int kReplicaCount = 3;

inline bool is_removed(const pb::SetRecord& set) { return set.members().empty(); }
inline bool is_converged(const pb::SetRecord& set) {
  return set.converged_version() == set.membership_version();
}
bool has_member(const pb::SetRecord& set, std::uint64_t member_id);
pb::RaftMember make_member(const pb::ServerRecord& server);
// Returns the servers at which the leader of `set` may be.
pb::ReplicaSet make_replica_set(const pb::SetRecord& set, std::uint64_t version);
// Returns the record of set `set_id` once configuration `version` has removed it.
pb::SetRecord make_removed_set(SetId set_id, std::uint64_t version);

// Returns the first version of the generation after that of `version`. A restore starts a generation.
constexpr std::uint64_t get_next_generation(std::uint64_t version) {
  constexpr unsigned kGenerationShift = 32;
  return ((version >> kGenerationShift) + 1) << kGenerationShift;
}

class Configuration {
 public:
  static Result<Configuration> decode(std::string_view snapshot);
  [[nodiscard]] std::string encode() const;
  // Returns the change that creates this configuration from an empty one.
  [[nodiscard]] pb::ConfigurationChange to_change() const;

  // Returns an empty change from this version to the next.
  [[nodiscard]] pb::ConfigurationChange begin_change() const;
  // Fails with kConflict, and has no effect, unless change.base_version is this version.
  Status apply_change(const pb::ConfigurationChange& change);

  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  [[nodiscard]] bool has_volume() const { return volume_.id() != 0; }
  [[nodiscard]] const pb::VolumeRecord& get_volume() const { return volume_; }
  [[nodiscard]] const VolumeLayout& get_layout() const { return layout_; }
  [[nodiscard]] const std::map<std::string, pb::ServerRecord>& get_servers() const { return servers_; }
  // Includes removed sets, so that their ids are not reused.
  [[nodiscard]] const std::map<SetId, pb::SetRecord>& get_sets() const { return sets_; }
  // By source set.
  [[nodiscard]] const std::map<SetId, pb::Move>& get_moves() const { return moves_; }
  // The moves that their sources have cancelled, and whose destinations have yet to discard their copies.
  [[nodiscard]] const std::vector<pb::Move>& get_cancelled_moves() const { return cancelled_moves_; }
  [[nodiscard]] const pb::Move* find_cancelled_move(SetId destination_id) const;

  [[nodiscard]] const pb::ServerRecord* find_server(const std::string& name) const;
  [[nodiscard]] const pb::SetRecord* find_set(SetId set_id) const;
  // Returns the set in which `member_id` is a member or a departing member.
  [[nodiscard]] const pb::SetRecord* find_set_of_member(std::uint64_t member_id) const;
  // Returns the entry of `member_id` in that set.
  [[nodiscard]] const pb::RaftMember* find_member(std::uint64_t member_id) const;
  [[nodiscard]] bool shares_failure_domain(const pb::SetRecord& set) const;
  // Returns the result of a recent administrative request, or null.
  [[nodiscard]] const pb::AppliedRequest* find_applied_request(std::uint64_t request_id) const;

  // Returns the owners of the slots after the recorded moves.
  [[nodiscard]] SlotMap compute_future_slot_map() const;
  // Returns the sets that are not removed, with the slots that they will own after the recorded moves.
  [[nodiscard]] std::vector<SetShare> compute_shares() const;
  // Returns the moves that balance the volume after the recorded ones.
  [[nodiscard]] std::vector<pb::PlannedMove> plan_remaining_moves() const;

 private:
  void apply_layout_change(const pb::ConfigurationChange& change);
  void index_members();

  std::uint64_t version_ = 0;
  pb::VolumeRecord volume_;
  VolumeLayout layout_;
  std::map<std::string, pb::ServerRecord> servers_;
  std::map<SetId, pb::SetRecord> sets_;
  std::map<SetId, pb::Move> moves_;
  std::vector<pb::Move> cancelled_moves_;
  std::deque<pb::AppliedRequest> applied_requests_;
  absl::flat_hash_map<std::uint64_t, SetId> set_id_by_member_id_;
};

}  // namespace shoal
