// Detects from the storage servers' heartbeats that the configuration store has gone back in time.
//
// Such a store would issue versions and set ids a second time, so it must change and publish nothing. The
// evidence is not replicated: the version stays fixed, so each leader gets it again from the same servers.
#pragma once

#include <map>
#include <string>

#include "control/config/configuration.h"

namespace shoal {

class RollbackDetector {
 public:
  // Requires that `configuration` holds every change that was committed when `heartbeat` was sent.
  void record_heartbeat(const Configuration& configuration, const pb::Heartbeat& heartbeat);
  // Fails with kNotPermitted while the last heartbeat of any server refutes the configuration.
  [[nodiscard]] Status check_no_rollback() const;

 private:
  std::map<std::string, std::string> evidence_by_server_name_;
};

}  // namespace shoal
