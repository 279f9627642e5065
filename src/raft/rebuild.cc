#include "raft/rebuild.h"

#include "base/common/escape.h"
#include "raft/node.h"

namespace shoal::raft {
namespace {

constexpr Duration kBatchTimeout = 5s;
constexpr Duration kMaxSourceSilence = 10s;
constexpr Duration kRetryDelay = 200ms;
constexpr int kWaitTimePerAttemptTime = 10;
// Each of two sources has then failed, and one of them twice.
constexpr int kMinReportedFailureCount = 3;

Task<> write_batch(CheckpointInstaller& installer, Bytes content, Promise<Status> written) {
  written.set_value(co_await installer.write_batch(std::move(content)));
}

}  // namespace

Rebuild::Rebuild(Node& node) : node_(node), order_received_(node.loop) {}

void Rebuild::start(const wire::RebuildOrder& order) {
  if (order.sources().empty() || node_.applier.get_commit_index() >= order.min_index()) return;
  order_ = order;
  order_received_.notify_all();
  if (!is_running()) task_.spawn(run_attempts());
}

// Another source is tried at once if the leader has withdrawn the one that failed. Otherwise its next order
// starts the next attempt.
Task<> Rebuild::run_attempts() {
  pb::RaftMember source;
  do {
    source = order_.sources(failure_count_ % order_.sources_size());
    co_await run_attempt(source, order_.min_index());
  } while (failure_count_ > 0 && !is_source_listed(source));
  if (failure_count_ > 0) co_await sleep_for(node_.loop, kRetryDelay);
  node_.notify_status_change();
}

std::string Rebuild::get_repeated_failure() const {
  const bool is_needed = node_.applier.get_commit_index() < order_.min_index();
  const bool has_passed_failure = received_bytes_ > last_failure_bytes_;
  return is_needed && failure_count_ >= kMinReportedFailureCount && !has_passed_failure ? last_failure_ : "";
}

bool Rebuild::is_source_listed(const pb::RaftMember& source) const {
  return find_member(order_.sources(), source.id()) != nullptr;
}

// The wait for a source that the latest order omits is bounded by the time that the attempt had run.
bool Rebuild::should_wait_for_source(const pb::RaftMember& source, MonotonicTime silent_since) const {
  const Duration silence = node_.loop.now() - silent_since;
  return silence < kMaxSourceSilence &&
         (is_source_listed(source) || silence < silent_since - attempt_start_time_);
}

Task<> Rebuild::run_attempt(pb::RaftMember source, LogIndex min_index) {
  attempt_start_time_ = node_.loop.now();
  spdlog::logger& logger = node_.loop.get_logger();
  logger.info("raft: rebuilding from {}: min_index={}", source.name(), min_index);
  received_bytes_ = 0;
  node_.notify_status_change();
  if (const Status status = co_await transfer(source, min_index); status) {
    failure_count_ = 0;
    discard_deadline_.reset();
    logger.info("raft: rebuilt: applied_index={} bytes={}", node_.applier.get_applied_index(),
                received_bytes_);
    notify_leader();
  } else {
    ++failure_count_;
    last_failure_bytes_ = received_bytes_;
    last_failure_ = fmt::format("the copy from {} has failed: {}", source.name(),
                                escape_name(status.error().to_string()));
    logger.warn("raft: the rebuild failed and will be repeated: {}", status.error().to_string());
    if (status.code() == ErrorCode::kNoSpace && co_await wait_for_other_copies()) co_await discard_state();
  }
}

void Rebuild::notify_leader() {
  if (node_.get_known_leader().id() == 0) return;
  Packet packet;
  packet.envelope.mutable_rebuild_notice();
  node_.messenger.send(node_.get_known_leader(), Channel::kHeartbeat, std::move(packet));
}

// Writes each batch while it fetches the next.
Task<Status> Rebuild::transfer(pb::RaftMember source, LogIndex min_index) {
  SHOAL_CO_ASSIGN(const auto installer, co_await node_.engine.create_installer());
  wire::CheckpointRequest request;
  request.set_session_id(node_.loop.generate_random());
  request.set_min_index(min_index);
  Result<Packet> batch = co_await fetch_batch(source, request);
  SHOAL_CO_TRY(batch);
  const wire::CheckpointReply first = batch->envelope.checkpoint_reply();
  TaskScope writer;
  for (bool is_last = false; !is_last;) {
    SHOAL_CO_TRY(batch);
    const wire::CheckpointReply& reply = batch->envelope.checkpoint_reply();
    const Promise<Status> written(node_.loop);
    writer.spawn(write_batch(*installer, batch->payloads.front(), written));
    is_last = reply.is_last();
    request.set_cursor(reply.next_cursor());
    request.set_index(first.index());
    if (!is_last) batch = co_await fetch_batch(source, request);
    SHOAL_CO_TRY(co_await written.get_future());
  }
  co_return co_await install(*installer, {first.index(), first.term(), first.applied_record()},
                             batch->envelope.checkpoint_reply().has_verified_keys());
}

Task<Result<Packet>> Rebuild::fetch_batch(const pb::RaftMember& source, wire::CheckpointRequest request) {
  Packet packet;
  *packet.envelope.mutable_checkpoint_request() = std::move(request);
  const MonotonicTime start_time = node_.loop.now();
  Result<Packet> reply = co_await node_.messenger.call(source, Channel::kBulk, packet, kBatchTimeout);
  while (reply.code() == ErrorCode::kUnavailable && should_wait_for_source(source, start_time)) {
    co_await order_received_.wait_for(kRetryDelay);
    reply = co_await node_.messenger.call(source, Channel::kBulk, packet, kBatchTimeout);
  }
  SHOAL_CO_TRY(reply);
  if (!reply->envelope.has_checkpoint_reply() || reply->payloads.size() != 1) {
    co_return make_error(ErrorCode::kInvalidArgument, "malformed checkpoint batch from {}", source.name());
  }
  node_.observe_term(reply->envelope.term());
  const std::uint64_t byte_count = reply->payloads.front().size();
  received_bytes_ += byte_count;
  const Duration min_duration(byte_count * Duration(1s).count() / node_.options.rebuild_bytes_per_second);
  co_await sleep_for(node_.loop, std::max(start_time + min_duration - node_.loop.now(), Duration::zero()));
  co_return reply;
}

Task<Status> Rebuild::install(CheckpointInstaller& installer, AppliedPosition position,
                              bool has_verified_keys) {
  // The metadata also describes the old state, which stays if the installation is skipped or interrupted.
  has_verified_keys = has_verified_keys && !node_.comparison.may_lack_keys();
  node_.metadata.edit().set_has_verified_keys(has_verified_keys);
  node_.metadata.edit().set_unverified_copy_index(position.index);
  node_.metadata.save();
  // The term must also be durable before a state from that term is.
  co_await node_.metadata.wait_until_saved();
  if (!node_.is_running()) co_return Error{ErrorCode::kUnavailable, "the replica is out of service"};
  // A log that holds the checkpoint's entry may hold later ones that this replica has acknowledged.
  if (node_.applier.get_commit_index() >= position.index ||
      node_.engine.get_term(position.index) == position.term) {
    node_.applier.advance_commit_index(position.index);
    co_return Status();
  }
  co_return co_await replace_state(installer, std::move(position));
}

// A follower that stepped down would forget its leader's connection, and so not notice if it is killed.
void Rebuild::begin_installation() {
  if (node_.leader) node_.step_down();
  node_.election.abandon_campaign();
  is_installing_ = true;
}

// Returns true once a new order shows that a majority without this replica is available and has applied what
// this replica would discard. Without such a majority the group commits nothing until this replica is
// rebuilt, so after max_discard_delay the leader's complete copy suffices. Returns false if the orders end,
// or if another attempt is due, since the disk may have gained space.
Task<bool> Rebuild::wait_for_other_copies() {
  const MonotonicTime retry_time =
      node_.loop.now() +
      std::max(kBatchTimeout, (node_.loop.now() - attempt_start_time_) * kWaitTimePerAttemptTime);
  while (node_.applier.get_applied_index() != 0 && node_.loop.now() < retry_time &&
         co_await order_received_.wait_for(kBatchTimeout)) {
    if (order_.sources_size() >= get_majority(node_.memberships.get_latest().desired_members_size()))
      co_return true;
    if (!discard_deadline_) {
      discard_deadline_ = node_.loop.now() + node_.options.max_discard_delay;
      node_.loop.get_logger().warn(
          "raft: keeping the old state for up to {} s, until more members are available: source_count={}",
          node_.options.max_discard_delay / 1s, order_.sources_size());
    }
    if (node_.loop.now() >= *discard_deadline_) co_return true;
  }
  co_return false;
}

// Makes room on a disk that cannot hold two states. A majority without this replica holds entry `min_index`
// of the latest order. If this log lacks that entry, whatever it has from there on is uncommitted, so that
// majority holds every committed entry that is discarded. The replica goes on voting as if it had its log:
// another member may be lost, and the remaining one cannot lead without this vote.
Task<> Rebuild::discard_state() {
  const LogIndex min_index = order_.min_index();
  const Term min_index_term = order_.min_index_term();
  const auto installer = co_await node_.engine.create_installer();
  if (!installer || !node_.is_running() || node_.applier.get_applied_index() == 0 || min_index_term == 0)
    co_return;
  if (node_.engine.get_term(min_index) == min_index_term) node_.applier.advance_commit_index(min_index);
  if (node_.applier.get_commit_index() >= min_index) co_return;
  node_.loop.get_logger().warn("raft: discarding the state to make room for a rebuild: last_index={}",
                               node_.engine.get_last_index());
  begin_installation();
  co_await node_.rejoin.save_voting_position();
  node_.rejoin.renew_incarnation();
  static_cast<void>(co_await replace_state(**installer, {}));
}

Task<Status> Rebuild::replace_state(CheckpointInstaller& installer, AppliedPosition position) {
  begin_installation();
  node_.applier.pause();
  node_.follower.reset();
  const Status status = co_await installer.commit(std::move(position));
  is_installing_ = false;
  if (!status) {
    node_.fail(status.error());
    co_return status;
  }
  node_.memberships.reset(node_.metadata.get().initial_membership());
  node_.state_machine.load_state();
  node_.applier.resume();
  co_return Status();
}

}  // namespace shoal::raft
