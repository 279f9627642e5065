// Tells storage servers their assignments and the layout: in heartbeat replies, and by one push to each
// server when the layout changes. A lost push is repaired by the next heartbeat.
#pragma once

#include <optional>

#include "base/runtime/task_scope.h"
#include "control/config/config_store.h"
#include "control/config/server_monitor.h"
#include "control/config/takeover_monitor.h"

namespace shoal {

class ServerUpdater {
 public:
  ServerUpdater(Transport& transport, ConfigStore& store, const ServerMonitor& monitor);

  // Returns an empty update while there is nothing to publish.
  [[nodiscard]] pb::ServerUpdate make_reply(const pb::Heartbeat& heartbeat) const;
  // Has no effect if the layout has not changed since the last call.
  void request_push();
  // Recomputes the usage that replies carry.
  void refresh_usage();
  // Logs the high-water marks that have advanced, so that they survive a power loss of every machine.
  Task<Status> store_high_water_marks();
  // Returns the greatest index that the marks of its members show as committed.
  [[nodiscard]] std::uint64_t get_committed_index(const pb::SetRecord& set) const;

 private:
  Task<> push_layouts();
  Task<> push_layout();
  [[nodiscard]] bool can_publish() const;
  [[nodiscard]] pb::HighWaterMark get_high_water_mark(const pb::RaftMember& member) const;

  Transport& transport_;
  ConfigStore& store_;
  const Configuration& configuration_;
  const ServerMonitor& monitor_;
  TakeoverMonitor takeovers_;
  std::uint64_t pushed_version_;
  std::optional<pb::VolumeUsage> usage_;
  TaskScope push_task_;
};

}  // namespace shoal
