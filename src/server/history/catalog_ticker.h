// Logs the passing of monotonic time for the snapshot catalogs of which this set is the home.
#pragma once

#include "server/service/leader_context.h"

namespace shoal {

class CatalogTicker {
 public:
  explicit CatalogTicker(LeaderContext& context);

 private:
  Task<> log_ticks();
  Task<> run_verification();
  Task<> restart_histories();

  LeaderContext& context_;
  TaskScope verification_;  // Runs beside the ticks, since it waits for a set that is down.
  TaskScope tasks_;
};

}  // namespace shoal
