// Serves Prometheus metrics over HTTP at /metrics, on threads of its own, until it is destroyed.
// Each scrape reads the process's statistics on the event loop, so they need no locks or atomics.
#pragma once

#include <functional>
#include <memory>

#include "base/common/result.h"
#include "base/metrics/metric_snapshot.h"
#include "base/runtime/epoll_event_loop.h"
#include "rpc/transport.h"

namespace shoal {

class MetricsEndpoint {
 public:
  using Collector = std::function<void(MetricSnapshot&)>;

  // Returns null, and starts no thread, if `address` is empty. Destroy the endpoint on the thread of `loop`;
  // `collect_metrics` runs on that thread, and never after the destruction. Blocks for up to 10 s while
  // the port is in use.
  static Result<std::unique_ptr<MetricsEndpoint>> open(EpollEventLoop& loop, const Address& address,
                                                       Collector collect_metrics);
  virtual ~MetricsEndpoint() = default;

  // Releases the port within 2 s, the poll interval of the HTTP library. Unlike the destructor, it does not
  // block.
  virtual void start_shutdown() = 0;
};

}  // namespace shoal
