// Brings a configuration that was restored from a backup up to date with the sets, whose logs are the
// authority on their members and slots. Until then the store publishes no layout, and orders no erasure or
// move.
#pragma once

#include "control/config/config_store.h"
#include "control/config/server_monitor.h"

namespace shoal {

// Records the members that the servers report. Then asks every set, also those formed after the backup, and
// commits what they hold in a new generation of versions. Fails with kUnavailable unless every set answers.
Task<Status> reconcile_with_sets(Transport& transport, ConfigStore& store, const ServerMonitor& monitor);

}  // namespace shoal
