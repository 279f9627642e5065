#include "control/config/spare_capacity.h"

#include <algorithm>

#include "control/config/set_formation.h"

namespace shoal {
namespace {

// An eighth of a smaller disk is left for its reserve, and for the writes that arrive during the rebuild.
constexpr std::uint64_t kUsedBytesPerMarginByte = 7;

// A disk as large as the members' has room for whatever they store besides the payloads.
std::uint64_t compute_required_bytes(const pb::Heartbeat& member, bool is_smaller_disk) {
  if (!is_smaller_disk) return member.stored_bytes();
  const std::uint64_t capacity_bytes = member.server().capacity_bytes();
  const std::uint64_t used_bytes =
      std::max(member.stored_bytes(),
               capacity_bytes - std::min(capacity_bytes, member.replica().disk_available_bytes()));
  return used_bytes + used_bytes / kUsedBytesPerMarginByte;
}

}  // namespace

bool is_smaller_than_set(const pb::ServerRecord& spare, const pb::SetRecord& set) {
  return spare.capacity_bytes() < set.weight() &&
         differ_by_more_than(spare.capacity_bytes(), set.weight(), kWeightTolerancePercent);
}

Status check_spare_capacity(const ServerMonitor& monitor, const pb::SetRecord& set,
                            const pb::ServerRecord& spare) {
  std::uint64_t required_bytes = 0;
  for (const auto* members : {&set.members(), &set.departing_members()}) {
    for (const pb::RaftMember& member : *members) {
      if (const pb::Heartbeat* heartbeat = monitor.find_heartbeat(member))
        required_bytes =
            std::max(required_bytes, compute_required_bytes(*heartbeat, is_smaller_than_set(spare, set)));
    }
  }
  const std::uint64_t available_bytes =
      monitor.find_heartbeat(spare.name())->replica().disk_available_bytes();
  if (available_bytes >= required_bytes) return {};
  return make_error(ErrorCode::kNoSpace,
                    "spare {} is too small for set {}: available_bytes={} required_bytes={}", spare.name(),
                    set.id(), available_bytes, required_bytes);
}

std::vector<const pb::ServerRecord*> list_spares(const ServerMonitor& monitor) {
  std::vector<const pb::ServerRecord*> spares;
  for (const auto& [name, server] : monitor.get_configuration().get_servers()) {
    if (server.is_added() && monitor.is_unassigned(server) && !monitor.is_disk_hung(make_member(server)))
      spares.push_back(&server);
  }
  return spares;
}

std::vector<std::string> list_spare_warnings(const ServerMonitor& monitor) {
  const std::vector<const pb::ServerRecord*> spares = list_spares(monitor);
  std::vector<std::string> warnings;
  for (const auto& [name, server] : monitor.get_configuration().get_servers()) {
    if (monitor.is_unassigned(server) && monitor.is_disk_hung(make_member(server)))
      warnings.push_back(fmt::format("server {} can join no set, because its disk hangs", name));
  }
  for (const auto& [set_id, set] : monitor.get_configuration().get_sets()) {
    Status status;
    for (const pb::ServerRecord* spare : spares) {
      status = check_spare_capacity(monitor, set, *spare);
      if (status) break;
    }
    for (const pb::RaftMember& member : set.members()) {
      if (status && !spares.empty() && monitor.find_heartbeat(member) == nullptr)
        status = to_status(choose_spare(monitor, set, member.name(), {}));
    }
    if (!status) warnings.push_back("no spare can replace a member: " + status.error().message);
  }
  return warnings;
}

}  // namespace shoal
