#include "raft/replicator.h"

#include "raft/node.h"

namespace shoal::raft {
namespace {

constexpr std::uint64_t kMaxBatchBytes = kMiB;
constexpr std::uint64_t kMaxWindowBytes = 16 * kMiB;
constexpr int kMaxStalledTickCount = 2;
constexpr int kMaxTickCountSinceLoss = 20;

}  // namespace

Replicator::Replicator(Node& node, pb::RaftMember member, LogIndex next_index)
    : node_(node), member_(std::move(member)), next_index_(next_index) {}

void Replicator::send_entries(LogIndex last_index) {
  last_sendable_index_ = last_index;
  send_batches();
}

bool Replicator::can_send() const {
  return !is_probing_ && !rebuild_index_ && next_index_ <= last_sendable_index_ &&
         window_bytes_ < kMaxWindowBytes;
}

void Replicator::send_batches() {
  while (can_send() && log_read_.empty()) {
    if (!send_batch({})) {
      log_read_.spawn(read_and_send());
      return;
    }
  }
}

bool Replicator::send_batch(std::span<const LogEntryPointer> read_entries) {
  std::optional<Packet> packet = create_append();
  if (!packet) return true;
  const LogIndex first_index = next_index_;
  std::uint64_t byte_count = 0;
  for (; next_index_ <= last_sendable_index_; ++next_index_) {
    const std::size_t position = next_index_ - first_index;
    const LogEntryPointer entry =
        position < read_entries.size() ? read_entries[position] : node_.engine.find_cached_entry(next_index_);
    if (!entry) break;
    const std::uint64_t entry_bytes = get_charged_bytes(*entry);
    if (position > 0 && (byte_count + entry_bytes > kMaxBatchBytes ||
                         packet->payloads.size() + entry->payloads.size() >= kMaxPayloadCount)) {
      break;
    }
    // The follower refuses a damaged bulk payload. The leader's own write, or else this check, ends its
    // repetition.
    const ChecksumScope scope = entry->index > node_.engine.get_durable_index() ? ChecksumScope::kSmallPart
                                                                                : ChecksumScope::kWholeEntry;
    encode_entry(*entry, scope, *packet->envelope.mutable_append(), packet->payloads);
    byte_count += entry_bytes;
  }
  if (next_index_ == first_index) return false;
  window_.push_back({next_index_ - 1, byte_count});
  window_bytes_ += byte_count;
  write_latency_.record_request(next_index_ - 1, node_.loop.now());
  node_.messenger.send(member_, Channel::kDefault, *std::move(packet));
  return true;
}

Task<> Replicator::read_and_send() {
  while (can_send() && node_.is_running()) {
    const LogIndex first_index = next_index_;
    const auto entries = co_await node_.engine.read_entries(first_index, kMaxBatchBytes);
    if (first_index != next_index_ || !can_send()) continue;
    if (entries) {
      send_batch(*entries);
    } else if (first_index <= node_.applier.get_applied_index()) {
      order_rebuild(first_index);
    } else {
      node_.fail(entries.error());
    }
  }
}

std::optional<Packet> Replicator::create_append() {
  SHOAL_CHECK(match_index_ < next_index_ && next_index_ <= node_.engine.get_last_index() + 1,
              "a member's progress is within the log: member={} match_index={} next_index={} last_index={}",
              member_.name(), match_index_, next_index_, node_.engine.get_last_index());
  const std::optional<Term> previous_term = node_.engine.get_term(next_index_ - 1);
  if (!previous_term) {
    order_rebuild(node_.engine.get_first_index() - 1);
    return std::nullopt;
  }
  Packet packet;
  wire::Append& append = *packet.envelope.mutable_append();
  append.set_previous_index(next_index_ - 1);
  append.set_previous_term(*previous_term);
  append.set_commit_index(node_.applier.get_commit_index());
  return packet;
}

void Replicator::send_probe() {
  is_probing_ = true;
  stalled_tick_count_ = 0;
  if (std::optional<Packet> packet = create_append()) {
    node_.messenger.start_call(member_, Channel::kDefault, *std::move(packet));
  }
}

void Replicator::order_rebuild(LogIndex min_index) {
  node_.loop.get_logger().info("raft: {} needs a rebuild: min_index={}", member_.name(), min_index);
  rebuild_index_ = min_index;
  is_recovering_ = true;
  clear_window();
  // The order is sent in a heartbeat, and commits may be waiting for this member.
  node_.leader->request_heartbeats();
}

void Replicator::clear_window() {
  window_.clear();
  window_bytes_ = 0;
  write_latency_.discard_requests();
}

void Replicator::restart() {
  match_index_ = 0;
  received_index_ = 0;
  has_accepted_append_ = false;
  tick_count_since_loss_.reset();
  next_index_ = node_.engine.get_last_index() + 1;
  rebuild_index_.reset();
  clear_window();
  send_probe();
}

void Replicator::record_loss() {
  if (has_accepted_append_ && !tick_count_since_loss_ && received_index_ < last_sendable_index_)
    tick_count_since_loss_ = 0;
}

bool Replicator::is_delivery_failing() const { return tick_count_since_loss_ == kMaxTickCountSinceLoss; }

void Replicator::handle_tick(bool is_member_silent) {
  if (is_member_silent) has_accepted_append_ = false;
  if (is_member_silent || rebuild_index_) tick_count_since_loss_.reset();
  if (tick_count_since_loss_ && !is_delivery_failing()) ++*tick_count_since_loss_;
  if (rebuild_index_ || (!is_probing_ && match_index_ + 1 == next_index_)) return;
  if (is_member_silent) {
    is_probing_ = true;
  } else if (is_probing_ || ++stalled_tick_count_ >= kMaxStalledTickCount) {
    send_probe();
  }
}

void Replicator::handle_accepted(const wire::AppendAccepted& accepted) {
  if (rebuild_index_ || accepted.received_index() > node_.engine.get_last_index()) return;
  has_accepted_append_ = true;
  if (accepted.received_index() > received_index_) {
    received_index_ = accepted.received_index();
    tick_count_since_loss_.reset();
  }
  if (const LogIndex index = std::min(accepted.durable_index(), accepted.received_index());
      index > match_index_) {
    match_index_ = index;
    write_latency_.record_reply(index, node_.loop.now());
    stalled_tick_count_ = 0;
  }
  for (; !window_.empty() && window_.front().last_index <= match_index_; window_.pop_front()) {
    window_bytes_ -= window_.front().byte_count;
    acknowledged_bytes_ += window_.front().byte_count;
  }
  if (accepted.received_index() + 1 >= next_index_) {
    next_index_ = accepted.received_index() + 1;
    is_probing_ = false;
  }
  send_batches();
}

void Replicator::handle_rejected(const wire::AppendRejected& rejected) {
  const bool is_stale =
      is_probing_ ? rejected.previous_index() != next_index_ - 1 : rejected.previous_index() <= match_index_;
  if (rebuild_index_ || is_stale || rejected.hint_index() >= next_index_) return;
  const std::optional<LogIndex> index =
      find_last_index(node_.engine, rejected.hint_index(), rejected.hint_term());
  if (!index) {
    order_rebuild(node_.engine.get_first_index() - 1);
    return;
  }
  next_index_ = std::max(*index, match_index_) + 1;
  record_loss();
  clear_window();
  send_probe();
}

}  // namespace shoal::raft
