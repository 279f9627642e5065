// Finds the voters, the leader included, whose disk, network or CPU is much slower than that of the others
// (journal/slow-members.md). Every rule but that for a hung read compares members, so a fault that they all
// share marks none. No safety property depends on the result.
#pragma once

#include <map>
#include <vector>

#include "raft/quorum.h"
#include "raft/replicated_log.h"

namespace shoal::raft {

class SlowMemberDetector {
 public:
  SlowMemberDetector(Node& node, Quorum& quorum);

  // Call once per heartbeat interval. Sets RemoteMember::slow_cause.
  void handle_tick(bool is_idle);

  [[nodiscard]] wire::ProbeRate get_probe_rate() const { return probe_rate_; }
  // True while an idle group's longer heartbeat interval would delay a result.
  [[nodiscard]] bool needs_samples() const { return probe_rate_ != wire::PROBE_RATE_NONE || has_suspect_; }
  // The leader's, if it was confirmed within `max_age`.
  [[nodiscard]] pb::SlowCause get_own_cause(Duration max_age) const;
  // From the start of the term until the leader was first found to be slow.
  [[nodiscard]] Duration get_healthy_duration() const { return healthy_duration_; }

 private:
  // Of one member and one cause.
  struct Evidence {
    int score = 0;
    MonotonicTime sample_time = MonotonicTime::min();
    MonotonicTime confirmation_time = MonotonicTime::min();
    MonotonicTime reference_stall_time = MonotonicTime::min();  // Of a link between the other members.
  };
  // The measurements of the leader or of an available voter.
  struct Voter {
    MemberId id;
    const LatencyMeter& write_latency;
    Duration local_write_latency;  // As a follower reports it.
    Duration heartbeat_latency;
    const wire::LinkReport& link_report;
  };

  [[nodiscard]] std::vector<Voter> list_voters() const;
  void compare_disks(const std::vector<Voter>& voters);
  bool detect_hung_read();
  void compare_links(const std::vector<Voter>& voters);
  void compare_wakeups(const std::vector<Voter>& voters);
  void compare_client_counts(const ClientTraffic& traffic);
  void measure_throughput(const ClientTraffic& traffic);
  void select_probe_rate(const std::vector<Voter>& voters, const ClientTraffic& traffic, bool is_idle,
                         Duration tick_delay);
  void add_sample(MemberId member_id, pb::SlowCause cause, int score);
  [[nodiscard]] pb::SlowCause find_cause(MemberId member_id, Duration max_age) const;

  Node& node_;
  Quorum& quorum_;
  const MonotonicTime start_time_;
  Duration healthy_duration_ = Duration::max();
  std::map<std::pair<MemberId, pb::SlowCause>, Evidence> evidence_;
  // In this tick, a member had a slow sample for a cause that is not confirmed.
  bool has_suspect_ = false;
  bool has_network_suspect_ = false;  // In this tick, a sample has left a member's network score undecided.
  bool has_cpu_suspect_ = false;      // Likewise.

  std::uint64_t oldest_read_id_ = 0;
  MonotonicTime oldest_read_time_;  // When that read was first seen to be the oldest.

  MonotonicTime previous_tick_time_;
  std::uint64_t previous_reply_bytes_ = 0;
  bool has_high_throughput_ = false;

  wire::ProbeRate probe_rate_ = wire::PROBE_RATE_NONE;
  int late_tick_count_ = 0;     // Consecutive ticks that were late, or had a late heartbeat reply.
  int burst_sample_count_ = 0;  // Remaining in the current burst of probes.
  MonotonicTime burst_expiry_;
  std::uint32_t previous_searching_count_ = 0;
  MonotonicTime burst_refill_time_;  // When the token bucket of bursts is full again.
};

}  // namespace shoal::raft
