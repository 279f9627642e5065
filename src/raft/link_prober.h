// Measures the round-trip time to each other voter as a client would see it: one request at a time, on an
// otherwise idle connection, so that a lost packet costs a retransmission timeout. It runs only on the
// leader's order.
#pragma once

#include "raft/latency_meter.h"
#include "raft/messenger.h"

namespace shoal::raft {

class LinkProber {
 public:
  explicit LinkProber(Node& node) : node_(node) {}

  // The order expires after 1 s.
  void set_rate(wire::ProbeRate rate);
  // Covers the last heartbeat interval. Has no links unless the prober has run for that long.
  [[nodiscard]] const wire::LinkReport& get_report() const { return report_; }

 private:
  struct LoopDelay {
    Duration total{};
    Duration wakeup{};
  };

  Task<> run_probes();
  Task<> probe_member(pb::RaftMember member, LatencyMeter& meter);
  // Returns the greatest delays of a timer in one heartbeat interval.
  Task<LoopDelay> measure_loop_delay();
  [[nodiscard]] Duration get_wait_time() const;

  Node& node_;
  wire::ProbeRate rate_ = wire::PROBE_RATE_NONE;
  MonotonicTime order_expiry_;
  wire::LinkReport report_;
  TaskScope task_;
};

}  // namespace shoal::raft
