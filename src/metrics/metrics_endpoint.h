// Serves Prometheus metrics over HTTP at /metrics, on threads of its own, until it is destroyed.
// Each scrape reads the process's statistics on the event loop, so they need no locks or atomics.
#pragma once

#include <functional>
#include <memory>

#include "common/result.h"
#include "metrics/metric_snapshot.h"
#include "rpc/transport.h"
#include "runtime/asio_event_loop.h"

namespace shoal {

class MetricsEndpoint {
 public:
  using Collector = std::function<void(MetricSnapshot&)>;

  // Returns null, and starts no thread, if `address` is empty. Destroy the endpoint on the thread of `loop`;
  // `collect_metrics` runs on that thread, and never after the destruction.
  static Result<std::unique_ptr<MetricsEndpoint>> open(AsioEventLoop& loop, const Address& address,
                                                       Collector collect_metrics);
  virtual ~MetricsEndpoint() = default;
};

}  // namespace shoal
