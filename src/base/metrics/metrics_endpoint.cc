#include "base/metrics/metrics_endpoint.h"

#include <prometheus/exposer.h>

#include <future>
#include <thread>

#include "base/common/version.h"
#include "base/runtime/wait_for_release.h"
#include "rpc/address.h"

namespace shoal {
namespace {

// A scrape of a blocked or stopped loop returns no samples after this time.
constexpr Duration kCollectionTimeout = 3s;

using MetricFamilies = std::vector<prometheus::MetricFamily>;

class LoopCollectable final : public prometheus::Collectable {
 public:
  LoopCollectable(EpollEventLoop& loop, std::weak_ptr<MetricsEndpoint::Collector> collector)
      : loop_(loop), collector_(std::move(collector)) {}

  MetricFamilies Collect() const override {
    std::promise<MetricFamilies> promise;
    std::future<MetricFamilies> families = promise.get_future();
    loop_.post_from_other_thread([weak_collector = collector_, promise = std::move(promise)]() mutable {
      MetricSnapshot snapshot;
      snapshot.add_gauge("shoal_build_info", "Always 1. The label is the release of the process", 1,
                         {{"version", std::string(get_release_version())}});
      if (const auto collector = weak_collector.lock()) (*collector)(snapshot);
      promise.set_value(snapshot.take_families());
    });
    if (families.wait_for(kCollectionTimeout) != std::future_status::ready) return {};
    return families.get();
  }

 private:
  EpollEventLoop& loop_;
  std::weak_ptr<MetricsEndpoint::Collector> collector_;
};

class HttpEndpoint final : public MetricsEndpoint {
 public:
  HttpEndpoint(EpollEventLoop& loop, const Address& address, Collector collect_metrics)
      : collector_(std::make_shared<Collector>(std::move(collect_metrics))),
        collectable_(std::make_shared<LoopCollectable>(loop, collector_)),
        exposer_(std::make_unique<prometheus::Exposer>(address)) {
    exposer_->RegisterCollectable(collectable_);
  }

  void start_shutdown() override {
    shutdown_thread_ = std::jthread([exposer = std::move(exposer_)]() mutable { exposer.reset(); });
  }

 private:
  std::shared_ptr<Collector> collector_;
  std::shared_ptr<LoopCollectable> collectable_;
  std::unique_ptr<prometheus::Exposer> exposer_;  // Its destructor joins the HTTP threads.
  std::jthread shutdown_thread_;
};

}  // namespace

Result<std::unique_ptr<MetricsEndpoint>> MetricsEndpoint::open(EpollEventLoop& loop, const Address& address,
                                                               Collector collect_metrics) {
  if (address.empty()) return {nullptr};
  if (const Result<HostAndPort> parsed = parse_address(address); !parsed) {
    return make_error(parsed.code(), "metrics_address: {}", parsed.error().to_string());
  }
  return wait_for_release(ErrorCode::kUnavailable, [&]() -> Result<std::unique_ptr<MetricsEndpoint>> {
    try {
      return {std::make_unique<HttpEndpoint>(loop, address, collect_metrics)};
    } catch (const std::runtime_error&) {
      // The HTTP library does not report the errno.
      return make_error(ErrorCode::kUnavailable,
                        "cannot listen on metrics_address={}: the port is in use or the host is not local",
                        address);
    }
  });
}

}  // namespace shoal
