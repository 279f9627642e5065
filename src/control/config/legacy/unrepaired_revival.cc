#include "control/config/legacy/unrepaired_revival.h"

namespace shoal {

bool has_unrepaired_revival(const ServerMonitor& monitor) {
  const Configuration& configuration = monitor.get_configuration();
  const pb::VolumeRecord& volume = configuration.get_volume();
  if (!configuration.has_volume() || volume.is_reconciling() || volume.incarnation().version() != 0)
    return false;
  // Releases before 0.3.0 kept no count.
  const auto was_revived = [](const auto& set) { return set.second.revival().version() != 0; };
  std::uint64_t revival_count = std::ranges::any_of(configuration.get_sets(), was_revived) ? 1 : 0;
  // A count needs two reports, so that one diverged member cannot stop the volume.
  std::uint64_t max_reported_count = 0;
  for (const auto& [name, report] : monitor.get_reports()) {
    if (report.heartbeat.volume_id() != volume.id()) continue;
    const std::uint64_t reported_count = report.heartbeat.revival_count();
    revival_count = std::max(revival_count, std::min(reported_count, max_reported_count));
    max_reported_count = std::max(max_reported_count, reported_count);
  }
  return revival_count != 0 || configuration.get_layout().get_revival_count() != 0;
}

}  // namespace shoal
