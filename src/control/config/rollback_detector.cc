#include "control/config/rollback_detector.h"

#include <optional>

namespace shoal {
namespace {

std::optional<std::string> find_evidence(const Configuration& configuration, const pb::Heartbeat& heartbeat) {
  const pb::VolumeRecord& volume = configuration.get_volume();
  if (!configuration.has_volume() || volume.is_reconciling() || heartbeat.volume_id() != volume.id())
    return std::nullopt;
  if (heartbeat.layout_version() > configuration.get_version()) {
    return fmt::format("has layout_version={}, but the store has version={}", heartbeat.layout_version(),
                       configuration.get_version());
  }
  if (heartbeat.config_version() > configuration.get_version()) {
    return fmt::format("has seen version={}, but the store has version={}", heartbeat.config_version(),
                       configuration.get_version());
  }
  const std::uint64_t group_id = heartbeat.replica().group_id();
  if (group_id == kNoSet) return std::nullopt;
  const pb::SetRecord* set = configuration.find_set(group_id);
  if (set == nullptr) return fmt::format("belongs to the unknown set {}", group_id);
  if (set->instance_id() != 0 && heartbeat.set_instance_id() != 0 &&
      set->instance_id() != heartbeat.set_instance_id())
    return fmt::format("belongs to another set with the id {}", group_id);
  return std::nullopt;
}

}  // namespace

void RollbackDetector::record_heartbeat(const Configuration& configuration, const pb::Heartbeat& heartbeat) {
  if (std::optional<std::string> evidence = find_evidence(configuration, heartbeat)) {
    evidence_by_server_name_[heartbeat.server().name()] = *std::move(evidence);
  } else {
    evidence_by_server_name_.erase(heartbeat.server().name());
  }
}

Status RollbackDetector::check_no_rollback() const {
  if (evidence_by_server_name_.empty()) return {};
  const auto& [name, evidence] = *evidence_by_server_name_.begin();
  return make_error(
      ErrorCode::kNotPermitted,
      "the configuration store went back in time, and changes nothing: server {} {}. Take a backup, "
      "empty the configuration servers' data directories, and run `shoal restore`",
      name, evidence);
}

}  // namespace shoal
