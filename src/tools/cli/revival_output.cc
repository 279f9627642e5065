#include "tools/cli/revival_output.h"

#include <fmt/ranges.h>

namespace shoal {
namespace {

std::vector<std::string> list_revoked_names(const pb::Revival& revival) {
  std::vector<std::string> names;
  for (const pb::RaftMember& member : revival.revoked_members()) names.push_back(member.name());
  return names;
}

std::uint64_t count_known_lost_entries(const pb::Revival& revival) {
  return std::max(revival.known_committed_index(), revival.survivor_last_index()) -
         revival.survivor_last_index();
}

void print_survivor(const pb::Revival& revival) {
  fmt::print(
      "Survivor: {}, whose log ends at entry {}. Every change that it lacks is lost for good, confirmed or "
      "not.\n",
      revival.survivor().name(), revival.survivor_last_index());
  if (const std::uint64_t entry_count = count_known_lost_entries(revival); entry_count > 0) {
    fmt::print("WARNING: at least {} confirmed log entries are lost.\n", entry_count);
  } else {
    fmt::print("No loss is known, but changes of the last 10 s before the failure may be missing.\n");
  }
}

}  // namespace

Json describe_revival(const pb::Revival& revival) {
  return {{"survivor", revival.starts_empty() ? Json() : Json(revival.survivor().name())},
          {"survivor_last_index", revival.survivor_last_index()},
          {"known_lost_entry_count", count_known_lost_entries(revival)},
          {"revoked_servers", list_revoked_names(revival)}};
}

void print_revival(const pb::Revival& revival) {
  if (revival.starts_empty()) {
    fmt::print("WARNING: no disk has survived. The set starts empty, and all its data is lost for good.\n");
  } else {
    print_survivor(revival);
  }
  fmt::print("The former disks of {} are never used again, and are erased if they return.\n",
             fmt::join(list_revoked_names(revival), ", "));
  fmt::print(
      "The whole volume stops for a recovery, which evicts all clients. `shoal fsck` waits for its end, and "
      "lists the damaged files.\n");
}

}  // namespace shoal
