#include "raft/link_prober.h"

#include <algorithm>
#include <array>
#include <map>

#include "raft/node.h"

namespace shoal::raft {
namespace {

constexpr Duration kOrderDuration = 1s;
constexpr Duration kProbeTimeout = 1s;
// At 5% loss, 98% of the heartbeat intervals then have a stalled probe in one of a link's two directions.
constexpr Duration kHighRateProbeGap = 5ms;
constexpr Duration kLoopDelaySamplePeriod = 5ms;
// The leader compares reports of different intervals, so a loop delay is reported for this many.
constexpr std::size_t kLoopDelayIntervalCount = 3;

}  // namespace

void LinkProber::set_rate(wire::ProbeRate rate) {
  rate_ = rate;
  order_expiry_ = node_.loop.now() + kOrderDuration;
  if (rate == wire::PROBE_RATE_NONE) {
    task_.cancel_all();
    report_.Clear();
  } else if (task_.empty()) {
    task_.spawn(run_probes());
  }
}

Task<> LinkProber::run_probes() {
  std::map<MemberId, LatencyMeter> meters;
  TaskScope probes;
  for (const pb::RaftMember& voter : node_.memberships.get_latest().voters()) {
    if (voter.id() != node_.get_id()) probes.spawn(probe_member(voter, meters[voter.id()]));
  }
  std::array<LoopDelay, kLoopDelayIntervalCount> loop_delays{};
  for (std::size_t index = 0; node_.loop.now() < order_expiry_; ++index) {
    const LoopDelay loop_delay = co_await measure_loop_delay();
    loop_delays[index % loop_delays.size()] = loop_delay;
    report_.Clear();
    report_.set_loop_delay_us(std::ranges::max(loop_delays, {}, &LoopDelay::total).total / 1us);
    report_.set_wakeup_delay_us(std::ranges::max(loop_delays, {}, &LoopDelay::wakeup).wakeup / 1us);
    for (auto& [member_id, meter] : meters) {
      meter.finish_interval(node_.loop.now());
      wire::LinkReport::Link& link = *report_.add_links();
      link.set_member_id(member_id);
      link.set_round_trip_us(meter.get_maximum() / 1us);
    }
  }
  report_.Clear();
}

Task<> LinkProber::probe_member(pb::RaftMember member, LatencyMeter& meter) {
  Packet probe;
  probe.envelope.mutable_link_probe();
  for (std::uint64_t number = 1;; ++number) {
    meter.record_request(number, node_.loop.now());
    const Result<Packet> reply = co_await node_.messenger.call(member, Channel::kBulk, probe, kProbeTimeout);
    if (reply) meter.record_reply(number, node_.loop.now());
    const Duration gap =
        rate_ == wire::PROBE_RATE_HIGH ? kHighRateProbeGap : node_.options.heartbeat_interval;
    co_await sleep_for(node_.loop, gap);
  }
}

Duration LinkProber::get_wait_time() const {
  return node_.options.sample_loop_usage ? node_.options.sample_loop_usage().wait_time : 0s;
}

// A loop that waits for longer than its timer has got no CPU. Its own work cannot cause that.
Task<LinkProber::LoopDelay> LinkProber::measure_loop_delay() {
  const MonotonicTime end_time = node_.loop.now() + node_.options.heartbeat_interval - kLoopDelaySamplePeriod;
  LoopDelay max_delay;
  Duration wait_time = get_wait_time();
  do {
    const MonotonicTime due_time = node_.loop.now() + kLoopDelaySamplePeriod;
    co_await sleep_for(node_.loop, kLoopDelaySamplePeriod);
    max_delay.total = std::max(max_delay.total, node_.loop.now() - due_time);
    const Duration previous_wait_time = std::exchange(wait_time, get_wait_time());
    max_delay.wakeup = std::max(max_delay.wakeup, wait_time - previous_wait_time - kLoopDelaySamplePeriod);
  } while (node_.loop.now() < end_time);
  co_return max_delay;
}

}  // namespace shoal::raft
