#include "control/config/cluster_clock.h"

#include <algorithm>
#include <vector>

namespace shoal {
namespace {

Duration get_clock_difference(const ServerReport& report) {
  return Duration(report.heartbeat.wall_time()) - report.received_at.time_since_epoch();
}

}  // namespace

void ClusterClock::update_median() {
  if (loop_.now() < next_update_time_) return;
  next_update_time_ = loop_.now() + 250ms;
  std::vector<Duration> differences;
  for (const auto& [name, report] : monitor_.get_reports()) {
    if (monitor_.is_possibly_alive(name)) differences.push_back(get_clock_difference(report));
  }
  median_.reset();
  if (differences.size() < 3 || 2 * differences.size() <= monitor_.get_configuration().get_servers().size())
    return;
  const auto middle = differences.begin() + std::ssize(differences) / 2;
  std::ranges::nth_element(differences, middle);
  median_ = *middle;
}

std::uint64_t ClusterClock::get_time_ns() const {
  return median_ ? (*median_ + loop_.now().time_since_epoch()).count() : 0;
}

void ClusterClock::add_clock_offsets(pb::ClusterStatus& status) const {
  if (!median_) return;
  for (pb::ServerStatus& server : *status.mutable_servers()) {
    if (!server.is_alive()) continue;
    const ServerReport& report = monitor_.get_reports().at(server.server().name());
    server.set_clock_offset_ms((get_clock_difference(report) - *median_) / 1ms);
  }
}

}  // namespace shoal
