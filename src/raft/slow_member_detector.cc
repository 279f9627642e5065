#include "raft/slow_member_detector.h"

#include <algorithm>

#include "raft/node.h"

namespace shoal::raft {
namespace {

// A latency is slow if it exceeds this multiple of the other members' by the margin.
constexpr int kMinSlowdownFactor = 3;
constexpr Duration kLatencyMargin = 10ms;
// The scheduler of a busy host delays single threads by tens of milliseconds.
constexpr Duration kWakeupMargin = 30ms;
// Followers may read nothing, so a read of the leader has no reference to be compared with.
constexpr Duration kHungReadDuration = 2s;
// Two thirds of the samples must be slow, and at least 8.
constexpr int kSlowSampleScore = 1;
constexpr int kNormalSampleScore = -2;
// Only some of a member's links are slow. Random loss often spares one, so this is weaker evidence of health.
constexpr int kPartialSampleScore = -1;
constexpr int kConfirmationScore = 8;
constexpr int kMaxScore = 12;
// If all links lose packets, those between the other members can still have no loss for this long.
constexpr Duration kReferenceStallDuration = 2s;
// At least 2, so that one client never moves a leader.
constexpr std::uint32_t kClientCountMargin = 2;
// A leader that sends this much has a queue because of its load, as its successor would.
constexpr std::uint64_t kHighThroughputBytesPerSecond = 32 * kMiB;

constexpr int kMinLateTickCount = 2;
// A lost heartbeat is retransmitted when the next one arrives.
constexpr int kRetransmissionPercent = 75;  // Of the heartbeat interval.
// A burst of probes ends after this many samples without a suspect. Loss also delays the reports.
constexpr int kBurstSampleCount = 3;
constexpr Duration kBurstTimeout = 2s;
constexpr int kBurstTokenCount = 10;
constexpr Duration kBurstRefillPeriod = 15s;
static_assert(kBurstRefillPeriod < kSlowStatusDuration);
// Clients also search because of the election that has started this term.
constexpr Duration kElectionSearchDuration = 2s;

bool is_slower(Duration latency, Duration reference_latency) {
  return latency > kMinSlowdownFactor * reference_latency + kLatencyMargin;
}

int get_sample_score(bool is_slow) { return is_slow ? kSlowSampleScore : kNormalSampleScore; }

Duration find_round_trip_time(const wire::LinkReport& report, MemberId member_id) {
  const auto link = std::ranges::find(report.links(), member_id, &wire::LinkReport::Link::member_id);
  return link == report.links().end() ? Duration::zero() : link->round_trip_us() * 1us;
}

}  // namespace

SlowMemberDetector::SlowMemberDetector(Node& node, Quorum& quorum)
    : node_(node),
      quorum_(quorum),
      start_time_(node.loop.now()),
      previous_tick_time_(start_time_),
      burst_refill_time_(start_time_) {}

void SlowMemberDetector::handle_tick(bool is_idle) {
  const MonotonicTime now = node_.loop.now();
  quorum_.get_own_write_latency().finish_interval(now);
  for (auto& [id, member] : quorum_.get_members()) {
    member.replicator.get_write_latency().finish_interval(now);
    member.heartbeat_latency.finish_interval(now);
  }
  std::erase_if(evidence_,
                [now](const auto& item) { return item.second.sample_time + kSlowStatusDuration < now; });
  has_suspect_ = has_network_suspect_ = has_cpu_suspect_ = false;
  const Duration tick_delay = now - previous_tick_time_ - node_.options.get_heartbeat_interval(is_idle);

  const ClientTraffic traffic = node_.state_machine.measure_client_traffic();
  const std::vector<Voter> voters = list_voters();
  measure_throughput(traffic);
  // Otherwise every commit needs every available voter, whichever of them leads.
  if (std::ssize(voters) > get_majority(node_.memberships.get_latest().voters_size())) {
    compare_disks(voters);
    compare_links(voters);
    compare_wakeups(voters);
    select_probe_rate(voters, traffic, is_idle, tick_delay);
  } else {
    probe_rate_ = wire::PROBE_RATE_NONE;
  }
  compare_client_counts(traffic);
  node_.link_prober.set_rate(probe_rate_);

  for (auto& [id, member] : quorum_.get_members()) {
    member.slow_cause = member.contact.speed.slow_cause();
    if (!member.is_slow()) member.slow_cause = find_cause(id, kSlowStatusDuration);
  }
}

std::vector<SlowMemberDetector::Voter> SlowMemberDetector::list_voters() const {
  std::vector<Voter> voters{
      {node_.get_id(), quorum_.get_own_write_latency(), Duration::max(), 0s, node_.link_prober.get_report()}};
  for (auto& [id, member] : quorum_.get_members()) {
    if (!member.is_voter || !member.is_available()) continue;
    voters.push_back({id, member.replicator.get_write_latency(),
                      member.contact.speed.write_latency_us() * 1us, member.heartbeat_latency.get_maximum(),
                      member.contact.speed.link_report()});
  }
  return voters;
}

// The leader's event loop times all writes, so its own load delays them alike.
void SlowMemberDetector::compare_disks(const std::vector<Voter>& voters) {
  std::vector<Duration> latencies;
  latencies.reserve(voters.size());
  // The age of a write that has just started does not show that a disk is fast.
  for (const Voter& voter : voters)
    latencies.push_back(
        std::max(voter.write_latency.get_maximum(), voter.write_latency.get_last_reply_latency()));
  std::ranges::sort(latencies);
  const Duration median_latency = latencies[latencies.size() / 2];
  for (const Voter& voter : voters) {
    if (voter.id == node_.get_id() && detect_hung_read()) {
      add_sample(voter.id, pb::SLOW_CAUSE_DISK, kSlowSampleScore);
      continue;
    }
    if (!voter.write_latency.has_sample()) continue;
    const Duration latency = std::min(voter.write_latency.get_maximum(), voter.local_write_latency);
    add_sample(voter.id, pb::SLOW_CAUSE_DISK,
               get_sample_score(is_slower(latency, median_latency + voter.heartbeat_latency)));
  }
}

bool SlowMemberDetector::detect_hung_read() {
  const std::uint64_t read_id = node_.engine.get_oldest_read_id();
  if (std::exchange(oldest_read_id_, read_id) != read_id) oldest_read_time_ = node_.loop.now();
  return read_id != 0 && node_.loop.now() - oldest_read_time_ >= kHungReadDuration;
}

// A member's network is slow if its fastest link is slower than every link between the others, and the delay
// of its event loop does not explain that.
void SlowMemberDetector::compare_links(const std::vector<Voter>& voters) {
  if (std::ranges::any_of(voters, [](const Voter& voter) { return voter.link_report.links().empty(); }))
    return;
  burst_sample_count_ = std::max(burst_sample_count_ - 1, 0);
  for (const Voter& voter : voters) {
    Duration min_own_time = Duration::max();
    Duration max_own_time{};
    Duration max_other_time{};
    for (const Voter& first : voters) {
      for (const Voter& second : voters) {
        if (first.id >= second.id) continue;
        const Duration time = std::max(find_round_trip_time(first.link_report, second.id),
                                       find_round_trip_time(second.link_report, first.id));
        if (first.id == voter.id || second.id == voter.id) {
          min_own_time = std::min(min_own_time, time);
          max_own_time = std::max(max_own_time, time);
        } else {
          max_other_time = std::max(max_other_time, time);
        }
      }
    }
    MonotonicTime& stall_time = evidence_[{voter.id, pb::SLOW_CAUSE_NETWORK}].reference_stall_time;
    if (max_other_time > node_.options.heartbeat_interval) stall_time = node_.loop.now();
    const auto is_slow = [&](Duration time) {
      return node_.loop.now() > stall_time + kReferenceStallDuration &&
             is_slower(time, max_other_time + voter.link_report.loop_delay_us() * 1us) &&
             (voter.id != node_.get_id() || !has_high_throughput_);
    };
    const bool is_partial = is_slow(max_own_time) && !is_slow(min_own_time);
    add_sample(voter.id, pb::SLOW_CAUSE_NETWORK,
               is_partial ? kPartialSampleScore : get_sample_score(is_slow(min_own_time)));
  }
}

void SlowMemberDetector::compare_wakeups(const std::vector<Voter>& voters) {
  if (std::ranges::any_of(voters, [](const Voter& voter) { return voter.link_report.links().empty(); }))
    return;
  for (const Voter& voter : voters) {
    Duration max_other_delay{};
    for (const Voter& other : voters) {
      if (other.id != voter.id)
        max_other_delay = std::max<Duration>(max_other_delay, other.link_report.loop_delay_us() * 1us);
    }
    const Duration delay = voter.link_report.wakeup_delay_us() * 1us;
    add_sample(voter.id, pb::SLOW_CAUSE_CPU,
               get_sample_score(is_slower(delay - kWakeupMargin, max_other_delay)));
  }
}

// A searching client probes every member. So the leader's count includes a follower's, unless those clients
// cannot reach the leader, or it is too busy to read their requests. A handover would move a queue of
// requests to the successor, and have all of them sent again.
void SlowMemberDetector::compare_client_counts(const ClientTraffic& traffic) {
  std::uint32_t searching_count = 0;
  for (const auto& [id, member] : quorum_.get_members()) {
    if (member.is_voter && member.is_available())
      searching_count = std::max(searching_count, member.contact.speed.searching_client_count());
  }
  add_sample(node_.get_id(), pb::SLOW_CAUSE_UNREACHABLE,
             get_sample_score(searching_count >= traffic.connection_count + kClientCountMargin &&
                              !traffic.has_queue &&
                              !is_saturated(node_.load_meter.get_reported_load().value_or(wire::Load()))));
}

void SlowMemberDetector::measure_throughput(const ClientTraffic& traffic) {
  std::uint64_t byte_count = traffic.reply_bytes - std::exchange(previous_reply_bytes_, traffic.reply_bytes);
  for (auto& [id, member] : quorum_.get_members()) byte_count += member.replicator.take_acknowledged_bytes();
  const MonotonicTime now = node_.loop.now();
  const std::uint64_t elapsed_ms = (now - std::exchange(previous_tick_time_, now)) / 1ms;
  has_high_throughput_ = byte_count > kHighThroughputBytesPerSecond / 1000 * elapsed_ms;
}

// Delay shows at the low rate. Loss shows only at the high rate, whose cost a token bucket bounds.
void SlowMemberDetector::select_probe_rate(const std::vector<Voter>& voters, const ClientTraffic& traffic,
                                           bool is_idle, Duration tick_delay) {
  const MonotonicTime now = node_.loop.now();
  const bool has_load = !is_idle || traffic.connection_count > 0;
  const Duration latency =
      has_load ? std::ranges::max_element(voters, {}, &Voter::heartbeat_latency)->heartbeat_latency : 0s;
  const bool is_late = latency > kLatencyMargin || (has_load && tick_delay > kWakeupMargin);
  late_tick_count_ = is_late ? std::min(late_tick_count_ + 1, kMinLateTickCount) : 0;

  const bool has_new_search =
      traffic.searching_count > std::exchange(previous_searching_count_, traffic.searching_count) &&
      now - start_time_ > kElectionSearchDuration;
  const bool suspects_loss = (has_network_suspect_ && probe_rate_ == wire::PROBE_RATE_HIGH) ||
                             has_new_search ||
                             latency > node_.options.heartbeat_interval * kRetransmissionPercent / 100;
  const bool is_burst_running = burst_sample_count_ > 0 && now < burst_expiry_;
  const bool starts_burst =
      !is_burst_running && suspects_loss && burst_refill_time_ - now < kBurstTokenCount * kBurstRefillPeriod;
  if (starts_burst) burst_refill_time_ = std::max(burst_refill_time_, now) + kBurstRefillPeriod;
  if (starts_burst || (is_burst_running && has_network_suspect_)) {
    burst_sample_count_ = kBurstSampleCount;
    burst_expiry_ = now + kBurstTimeout;
  }
  probe_rate_ = late_tick_count_ == kMinLateTickCount || has_network_suspect_ || has_cpu_suspect_
                    ? wire::PROBE_RATE_LOW
                    : wire::PROBE_RATE_NONE;
  if (starts_burst || is_burst_running) probe_rate_ = wire::PROBE_RATE_HIGH;
}

void SlowMemberDetector::add_sample(MemberId member_id, pb::SlowCause cause, int score) {
  Evidence& evidence = evidence_[{member_id, cause}];
  evidence.sample_time = node_.loop.now();
  evidence.score = std::clamp(evidence.score + score, 0, kMaxScore);
  // Probes continue until the score has decided either way. Restarting them takes a lost heartbeat.
  const bool is_undecided = evidence.score > 0 && evidence.score < kConfirmationScore;
  has_network_suspect_ |= is_undecided && cause == pb::SLOW_CAUSE_NETWORK;
  has_cpu_suspect_ |= is_undecided && cause == pb::SLOW_CAUSE_CPU;
  if (score < 0) return;
  has_suspect_ |= is_undecided;
  if (is_undecided) return;
  evidence.confirmation_time = evidence.sample_time;
  if (member_id == node_.get_id())
    healthy_duration_ = std::min(healthy_duration_, evidence.sample_time - start_time_);
}

pb::SlowCause SlowMemberDetector::get_own_cause(Duration max_age) const {
  return find_cause(node_.get_id(), max_age);
}

// Each cause can also produce the later ones.
pb::SlowCause SlowMemberDetector::find_cause(MemberId member_id, Duration max_age) const {
  for (const pb::SlowCause cause :
       {pb::SLOW_CAUSE_CPU, pb::SLOW_CAUSE_NETWORK, pb::SLOW_CAUSE_DISK, pb::SLOW_CAUSE_UNREACHABLE}) {
    const auto found = evidence_.find({member_id, cause});
    if (found != evidence_.end() && node_.loop.now() < found->second.confirmation_time + max_age)
      return cause;
  }
  return pb::SLOW_CAUSE_NONE;
}

}  // namespace shoal::raft
