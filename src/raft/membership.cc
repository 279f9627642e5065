#include "raft/membership.h"

#include "rpc/message_codec.h"

namespace shoal::raft {
namespace {

// These keep the initial membership and the marks within the engine's metadata record.
constexpr std::size_t kMaxMemberCount = 7;
constexpr std::size_t kMaxNameAndAddressLength = 512;

}  // namespace

int find_member_index(const google::protobuf::RepeatedPtrField<pb::RaftMember>& members, MemberId id) {
  return static_cast<int>(std::ranges::find(members, id, &pb::RaftMember::id) - members.begin());
}

void align_voters(wire::Membership& membership) {
  auto& voters = *membership.mutable_voters();
  for (int index = 0; index < std::min(voters.size(), membership.desired_members_size()); ++index) {
    const int voter_index = find_member_index(voters, membership.desired_members(index).id());
    if (voter_index < voters.size()) voters.SwapElements(index, voter_index);
  }
}

std::vector<pb::RaftMember> list_members(const wire::Membership& membership) {
  std::vector<pb::RaftMember> members(membership.voters().begin(), membership.voters().end());
  members.insert(members.end(), membership.learners().begin(), membership.learners().end());
  return members;
}

Status validate_members(const std::vector<pb::RaftMember>& members) {
  if (members.empty() || members.size() > kMaxMemberCount) {
    return make_error(ErrorCode::kInvalidArgument, "member_count={} is not in [1, {}]", members.size(),
                      kMaxMemberCount);
  }
  for (const pb::RaftMember& member : members) {
    if (member.id() == 0 || find_member(members, member.id()) != &member) {
      return make_error(ErrorCode::kInvalidArgument, "member id is 0 or repeated: id={:x}", member.id());
    }
    if (member.address().empty() ||
        member.name().size() + member.address().size() > kMaxNameAndAddressLength) {
      return make_error(ErrorCode::kInvalidArgument,
                        "member address is empty, or name and address exceed {} bytes: id={:x}",
                        kMaxNameAndAddressLength, member.id());
    }
  }
  return {};
}

void MembershipLog::reset(const wire::Membership& initial_membership) {
  const std::string& record = engine_.get_applied_position().record;
  memberships_.assign(1, record.empty() ? initial_membership : *decode_body<wire::Membership>(Bytes(record)));
}

Task<Status> MembershipLog::scan_log() {
  return visit_unapplied_entries(engine_, [this](const LogEntry& entry) {
    if (get_kind(entry) == EntryKind::kMembership) record_append(entry);
  });
}

void MembershipLog::record_append(const LogEntry& entry) {
  SHOAL_CHECK(entry.index > memberships_.back().index(),
              "memberships are in log order: index={} latest_index={}", entry.index,
              memberships_.back().index());
  forced_.reset();
  memberships_.push_back(*decode_body<wire::Membership>(entry.command));
}

void MembershipLog::record_truncation(LogIndex first_removed_index) {
  SHOAL_CHECK(first_removed_index > memberships_.front().index(),
              "an applied membership is never removed: first_removed_index={} applied_index={}",
              first_removed_index, memberships_.front().index());
  while (memberships_.back().index() >= first_removed_index) memberships_.pop_back();
}

void MembershipLog::record_apply(LogIndex index) {
  memberships_.pop_front();
  SHOAL_CHECK(!memberships_.empty() && get_applied().index() == index, "index={}", index);
}

void MembershipLog::set_desired_members(std::uint64_t version, std::vector<pb::RaftMember> members) {
  if (version <= desired_version_) return;
  desired_version_ = version;
  desired_members_ = std::move(members);
}

bool MembershipLog::update_desired_members(wire::Membership& membership) const {
  if (desired_version_ <= membership.desired_version()) return false;
  align_voters(membership);  // The log of an earlier release may have them in any order.
  membership.set_desired_version(desired_version_);
  membership.mutable_desired_members()->Assign(desired_members_.begin(), desired_members_.end());
  return true;
}

const Address& MembershipLog::resolve_address(const pb::RaftMember& member) const {
  if (const pb::RaftMember* moved = find_member(address_overrides_, member.id())) return moved->address();
  const pb::RaftMember* desired = desired_version_ >= get_latest().desired_version()
                                      ? find_member(desired_members_, member.id())
                                      : find_member(get_latest().desired_members(), member.id());
  return (desired != nullptr ? *desired : member).address();
}

}  // namespace shoal::raft
