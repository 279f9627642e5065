// Settings of the controller, which runs on the configuration leader.
#pragma once

#include "base/common/units.h"
#include "routing/repair_request.h"

namespace shoal {

struct ControllerOptions {
  // A server is reported dead after this long without a heartbeat. Several heartbeat intervals.
  Duration liveness_timeout = 5s;
  // A dead member is replaced from the spares after this long. It should exceed the time of a reboot.
  Duration replacement_delay = 10min;
  // Heavy slots are moved once a set's bytes have been far from its share for this long, at first.
  Duration leveling_delay = 30s;
  // The minimum time between two changes by the controller. Everything that is due goes into one change.
  Duration batch_interval = 50ms;
  // The period at which the servers' high-water marks are logged, if any has advanced.
  Duration high_water_mark_interval = 10s;
  RepairFunction repair_volume = nullptr;  // Required for a recovery.
};

}  // namespace shoal
