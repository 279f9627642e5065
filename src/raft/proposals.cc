#include "raft/proposals.h"

#include "base/common/safety_rule.h"
#include "raft/node.h"
#include "base/common/prototype_option.h"
#include "base/common/prototype_trace.h"

namespace shoal::raft {
namespace {

const Duration kInterval = get_prototype_option("INTERVAL") * 1us;
constexpr Duration kMaxDeferral = 200ms;
constexpr std::uint64_t kMinBulkBytes = 64 * kKiB;
// The narrow window applies to the next few bulk entries after each urgent small entry.
constexpr std::uint64_t kNarrowBulkWindowBytes = 2 * kMiB;
constexpr std::uint64_t kWideBulkWindowBytes = 16 * kMiB;
constexpr int kNarrowWindowEntryCount = 8;

// A paced proposal is examined once per tick, and delays every read from its deadline until it is failed.
// Returns a past deadline if `deadline` can precede the next tick, which may be one interval late.
MonotonicTime get_paced_deadline(const Node& node, MonotonicTime deadline) {
  const MonotonicTime now = node.loop.now();
  return deadline <= now + 2 * node.options.heartbeat_interval ? now : deadline;
}

}  // namespace

Proposals::Proposals(Node& node, Quorum& quorum)
    : node_(node),
      released_index_(node.engine.get_last_index()),
      deferral_timer_(node.loop),
      interval_timer_(node.loop),
      append_scheduler_(node, quorum),
      pacer_(node, quorum) {}

void Proposals::propose(std::shared_ptr<LogEntry> entry, Urgency urgency, Promise<Result<std::any>> promise,
                        MonotonicTime deadline) {
  const std::uint64_t byte_count = get_charged_bytes(*entry);
  if (byte_count > kMaxEntryBytes || entry->payloads.size() > kMaxEntryPayloadCount) {
    promise.set_value(make_error(ErrorCode::kInvalidArgument,
                                 "command too large: byte_count={} (limit {}) payload_count={} (limit {})",
                                 byte_count, kMaxEntryBytes, entry->payloads.size(), kMaxEntryPayloadCount));
    return;
  }
  // Bulk proposals cannot take the last quarter, so that they do not starve small ones.
  const bool is_bulk = byte_count >= kMinBulkBytes;
  if (pending_bytes_ >= node_.options.max_pending_bytes / 4 * (is_bulk ? 3 : 4)) {
    promise.set_value(
        make_error(ErrorCode::kUnavailable, "leader overloaded: pending_bytes={}", pending_bytes_));
    return;
  }
  pending_bytes_ += byte_count;
  entry->checksum = compute_entry_checksum(*entry);
  const MonotonicTime borrow_time =
      MonotonicTime(node_.loop.now().time_since_epoch() / 2 + deadline.time_since_epoch() / 2);
  append_or_queue_proposal(
      {std::move(promise), byte_count, std::move(entry), urgency, deadline, borrow_time});
}

void Proposals::handle_tick() {
  pacer_.handle_tick();
  may_borrow_ = false;
  for (std::deque<Proposal>* queue : {&queued_bulk_, &paused_}) {
    std::erase_if(*queue, [this](const Proposal& proposal) { return fail_if_expired(proposal); });
    for (const Proposal& proposal : *queue) may_borrow_ |= node_.loop.now() >= proposal.borrow_time;
  }
  if (!is_paused_) resume();
}

void Proposals::pause() {
  is_paused_ = true;
  released_index_ = node_.engine.get_last_index();
  commit_meter_.record_release(released_index_, node_.loop.now());
  append_scheduler_.release(released_index_, /*needs_all_members=*/true);
}

void Proposals::resume() {
  is_paused_ = false;
  append_bulk_proposals();
  for (Proposal& proposal : std::exchange(paused_, {})) append_or_queue_proposal(std::move(proposal));
}

bool Proposals::fail_if_expired(const Proposal& proposal) {
  if (node_.loop.now() < proposal.deadline || !is_enforced(SafetyRule::kRefuseExpiredRequest)) return false;
  pending_bytes_ -= proposal.byte_count;
  proposal.promise.set_value(
      Error{ErrorCode::kUnavailable, "the deadline passed before the command was appended"});
  return true;
}

void Proposals::append_or_queue_proposal(Proposal proposal) {
  if (fail_if_expired(proposal)) return;
  const bool is_bulk =
      proposal.byte_count >= kMinBulkBytes ||
      (!proposal.entry->payloads.empty() && !pacer_.has_small_payload_credit(proposal.byte_count));
  if (is_paused_) return paused_.push_back(std::move(proposal));
  if (!paused_.empty() ||
      (!is_bulk && !pacer_.try_reserve_bytes(proposal.byte_count, is_bulk, may_borrow_))) {
    proposal.deadline = get_paced_deadline(node_, proposal.deadline);
    if (!fail_if_expired(proposal)) paused_.push_back(std::move(proposal));
    return;
  }
  const Urgency urgency = proposal.urgency;
  if (is_bulk) {
    queued_bulk_.push_back(std::move(proposal));
    append_bulk_proposals();
    return;
  }
  append_proposal(std::move(proposal));
  if (urgency == Urgency::kImmediate || urgency == Urgency::kGrouped)
    narrow_window_entry_count_ = kNarrowWindowEntryCount;
  if (urgency == Urgency::kGrouped) {
    flush_after_interval();
  } else if (urgency != Urgency::kDeferred) {
    flush();
  } else if (!std::exchange(is_deferral_timer_running_, true)) {
    deferral_timer_.start(kMaxDeferral, [this] {
      is_deferral_timer_running_ = false;
      flush();
    });
  }
}

void Proposals::append_unconditionally(std::shared_ptr<LogEntry> entry) {
  entry->checksum = compute_entry_checksum(*entry);
  append_entry(std::move(entry));
  flush();
}

LogIndex Proposals::append_entry(std::shared_ptr<LogEntry> entry) {
  const LogIndex index = entry->index = node_.engine.get_last_index() + 1;
  entry->term = node_.get_term();
  node_.engine.append(std::move(entry));
  return index;
}

void Proposals::append_proposal(Proposal proposal) {
  proposal.index = append_entry(std::move(proposal.entry));
  trace.record(kAppended, proposal.index);
  trace.is_urgent[proposal.index % 65536] = proposal.urgency != Urgency::kDeferred;
  appended_.push_back(std::move(proposal));
}

void Proposals::append_bulk_proposals() {
  while (!is_paused_ && !queued_bulk_.empty() &&
         appended_bulk_bytes_ <
             (narrow_window_entry_count_ > 0 ? kNarrowBulkWindowBytes : kWideBulkWindowBytes)) {
    if (fail_if_expired(queued_bulk_.front())) {
      queued_bulk_.pop_front();
      continue;
    }
    if (!pacer_.try_reserve_bytes(queued_bulk_.front().byte_count, /*is_bulk=*/true, may_borrow_)) {
      for (Proposal& proposal : queued_bulk_)
        proposal.deadline = get_paced_deadline(node_, proposal.deadline);
      std::erase_if(queued_bulk_, [this](const Proposal& proposal) { return fail_if_expired(proposal); });
      return;
    }
    Proposal proposal = std::move(queued_bulk_.front());
    queued_bulk_.pop_front();
    narrow_window_entry_count_ = std::max(narrow_window_entry_count_ - 1, 0);
    if (proposal.byte_count >= kMinBulkBytes) appended_bulk_bytes_ += proposal.byte_count;
    append_proposal(std::move(proposal));
    flush();
  }
}

void Proposals::flush_after_interval() {
  const MonotonicTime now = node_.loop.now();
  const MonotonicTime flush_time = append_scheduler_.get_send_time() + kInterval;
  if (now >= flush_time) return flush();
  if (!std::exchange(is_interval_timer_running_, true))
    interval_timer_.start(flush_time - now, [this] { flush(); });
}

void Proposals::flush() {
  if (std::exchange(is_interval_timer_running_, false)) interval_timer_.cancel();
  const LogIndex last_index = node_.engine.get_last_index();
  if (std::exchange(released_index_, last_index) == last_index) return;
  commit_meter_.record_release(last_index, node_.loop.now());
  append_scheduler_.release(last_index, appended_bulk_bytes_ != 0);
}

void Proposals::handle_applied_entry(LogIndex index, std::any result) {
  if (appended_.empty() || appended_.front().index > index) return;
  SHOAL_CHECK(appended_.front().index == index,
              "every proposal gets its result: proposal_index={} applied_index={}", appended_.front().index,
              index);
  const std::uint64_t byte_count = appended_.front().byte_count;
  appended_.front().promise.set_value(std::move(result));
  appended_.pop_front();
  trace.finish(index);
  SHOAL_CHECK(pending_bytes_ >= byte_count, "every proposal is counted: pending_bytes={} byte_count={}",
              pending_bytes_, byte_count);
  pending_bytes_ -= byte_count;
  if (byte_count < kMinBulkBytes) return;
  appended_bulk_bytes_ -= byte_count;
  append_bulk_proposals();
}

void Proposals::fail_all() {
  for (std::deque<Proposal>* queue : {&queued_bulk_, &paused_}) {
    for (const Proposal& proposal : std::exchange(*queue, {}))
      proposal.promise.set_value(ErrorCode::kNotLeader);
  }
  for (const Proposal& proposal : appended_) {
    proposal.promise.set_value(
        make_error(ErrorCode::kUnavailable, "leadership ended before index={} was applied", proposal.index));
  }
  appended_.clear();
}

}  // namespace shoal::raft
