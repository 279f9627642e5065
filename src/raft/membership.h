// Who belongs to the group, according to the log.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "base/runtime/task.h"
#include "raft/entries.h"

namespace shoal::raft {

using MemberId = std::uint64_t;

// Returns null if `members` has no element with that id.
template <typename Members>
auto* find_member(Members& members, MemberId id) {
  const auto found = std::find_if(members.begin(), members.end(),
                                  [id](const pb::RaftMember& member) { return member.id() == id; });
  return found == members.end() ? nullptr : &*found;
}

// Returns the size of `members` if it has no element with that id.
int find_member_index(const google::protobuf::RepeatedPtrField<pb::RaftMember>& members, MemberId id);

inline bool is_voter(const wire::Membership& membership, MemberId id) {
  return find_member(membership.voters(), id) != nullptr;
}
inline bool is_member(const wire::Membership& membership, MemberId id) {
  return is_voter(membership, id) || find_member(membership.learners(), id) != nullptr;
}
inline bool is_removed(const wire::Membership& membership, MemberId id) {
  return std::ranges::count(membership.removed_ids(), id) != 0;
}
inline int get_majority(int voter_count) { return voter_count / 2 + 1; }

// The voters that replace each other, or zeros. Each is left out of one of the two majorities of a quorum.
using VoterSwap = std::array<MemberId, 2>;
inline VoterSwap get_voter_swap(const wire::Membership& membership) {
  return {membership.incoming_id(), membership.outgoing_id()};
}

// Moves each desired voter to its index in desired_members. The owner gives a successor the index of the
// member that it replaces, so the voter at the index of a desired member without a vote is its predecessor.
void align_voters(wire::Membership& membership);
// Voters first.
std::vector<pb::RaftMember> list_members(const wire::Membership& membership);
// Checks a list of initial members or desired members.
Status validate_members(const std::vector<pb::RaftMember>& members);

// The applied membership, followed by those of the entries that are not applied yet.
class MembershipLog {
 public:
  explicit MembershipLog(StorageEngine& engine) : engine_(engine) {}

  // Starts again from the engine's applied record, or from `initial_membership` if it has none.
  void reset(const wire::Membership& initial_membership);
  // Records the membership entries that the log holds after the applied index. Call it once, at startup.
  Task<Status> scan_log();

  void record_append(const LogEntry& entry);
  void record_truncation(LogIndex first_removed_index);
  void record_apply(LogIndex index);

  // The latest membership is the one in force. Both are empty on an empty disk.
  [[nodiscard]] const wire::Membership& get_latest() const {
    return forced_ ? *forced_ : memberships_.back();
  }
  [[nodiscard]] const wire::Membership& get_applied() const { return memberships_.front(); }

  // Puts `membership` in force without an entry, until it is cleared or a membership entry is appended.
  void set_forced(std::optional<wire::Membership> membership) { forced_ = std::move(membership); }

  // Keeps the owner's list if `version` is the greatest so far.
  void set_desired_members(std::uint64_t version, std::vector<pb::RaftMember> members);
  // Copies the owner's list into `membership` if it is newer than the list there.
  bool update_desired_members(wire::Membership& membership) const;
  void set_address_overrides(std::vector<pb::RaftMember> members) { address_overrides_ = std::move(members); }
  // Prefers the owner's list, so that a group finds its members again after all their addresses changed.
  [[nodiscard]] const Address& resolve_address(const pb::RaftMember& member) const;

 private:
  StorageEngine& engine_;
  std::deque<wire::Membership> memberships_{1};
  std::optional<wire::Membership> forced_;
  std::uint64_t desired_version_ = 0;
  std::vector<pb::RaftMember> desired_members_;
  std::vector<pb::RaftMember> address_overrides_;
};

}  // namespace shoal::raft
