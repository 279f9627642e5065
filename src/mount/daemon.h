// Runs a service in a background process and reports the result of its startup to the calling process.
#pragma once

#include <functional>

#include "base/common/result.h"

namespace shoal {

// A service calls `report_ready` once it has started. Until then its stderr is the caller's.
using DaemonService = std::function<Status(const std::function<void()>& report_ready)>;

// Returns when `service` is ready, or with its error. The process must have no other threads.
Status start_daemon(const DaemonService& service);

}  // namespace shoal
