#include "tools/cli/confirmation_output.h"

namespace shoal {
namespace {

std::string get_disk_state(const pb::ReplicaStatus& replica) {
  if (replica.is_rolled_back()) return "rolled-back";
  return replica.is_unproven() ? "unproven" : "proven";
}

std::vector<std::string> list_risks(const WaitingGroup& group) {
  if (group.members.empty()) return {};
  std::vector<std::string> risks;
  if (std::ranges::all_of(group.members,
                          [](const auto& member) { return member.replica.lacks_marked_entries(); }))
    risks.emplace_back("a member has reported committed changes that no running member holds");
  for (const RunningMember& member : group.members) {
    if (const std::uint64_t index = member.replica.torn_last_index(); index != 0) {
      risks.push_back(fmt::format(
          "the last log write of {} ({}) is invalid: it was interrupted, or damaged after its "
          "acknowledgement",
          member.name, index == UINT64_MAX ? "of unknown length" : fmt::format("up to index {}", index)));
    }
    if (member.replica.is_unproven() && !group.absent_names.empty())
      risks.push_back(
          fmt::format("the disk of {} may have been restored from a copy, or have lost writes", member.name));
  }
  return risks;
}

}  // namespace

Json get_waiting_group_json(const WaitingGroup& group, bool is_store) {
  Json members = Json::array();
  for (const RunningMember& member : group.members) {
    members.push_back({{"server", member.name},
                       {"disk", get_disk_state(member.replica)},
                       {"last_term", member.replica.last_term()},
                       {"last_index", member.replica.last_index()},
                       {"invalid_last_write", member.replica.torn_last_index() != 0}});
  }
  return {{"set_id", is_store ? Json() : Json(group.group_id)},
          {"members", members},
          {"absent", group.absent_names},
          {"risks", list_risks(group)},
          {"confirmed", group.confirmed_names},
          {"error", group.status ? Json() : Json(group.status.error().to_string())}};
}

void print_waiting_group(const WaitingGroup& group, bool is_store) {
  const std::string name = is_store ? "the configuration store" : fmt::format("set {}", group.group_id);
  fmt::print("Members of {}:\n", name);
  std::vector<std::string> unconfirmed_names;
  for (const RunningMember& member : group.members) {
    fmt::print("  {}: {}, and its log ends at term {}, index {}\n", member.name,
               get_disk_state(member.replica), member.replica.last_term(), member.replica.last_index());
    if (group.absent_names.empty() ? member.replica.torn_last_index() != 0 : member.replica.is_unproven())
      unconfirmed_names.push_back(member.name);
  }
  for (const std::string& absent_name : group.absent_names)
    fmt::print("  {}: its disk is absent, and may hold the only copy of later changes\n", absent_name);
  for (const std::string& risk : list_risks(group)) fmt::print("  Risk: {}\n", risk);
  if (!group.confirmed_names.empty()) {
    fmt::print("Confirmed in {}: {}\n", name, format_short_list(group.confirmed_names));
  } else if (group.status && !unconfirmed_names.empty()) {
    fmt::print("Would confirm in {}: {}\n", name, format_short_list(unconfirmed_names));
  }
  if (!group.status) fmt::print("Still waiting: {}: {}\n", name, group.status.error().to_string());
}

}  // namespace shoal
