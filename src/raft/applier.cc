#include "raft/applier.h"

#include "base/common/prototype_option.h"
#include "base/runtime/iteration_end.h"
#include "raft/divergence.h"
#include "raft/node.h"

namespace shoal::raft {
namespace {

const bool kAppliesEarly = get_prototype_option("EARLY") != 0;
constexpr int kMaxBatchEntryCount = 1024;
constexpr std::uint64_t kReadBytes = 256 * kKiB;
// Well below the election timeout, since heartbeats wait meanwhile.
constexpr Duration kMaxBatchDuration = 50ms;
constexpr Duration kBacklogPollInterval = 1ms;

}  // namespace

Applier::Applier(Node& node) : node_(node) {}

LogIndex Applier::get_applied_index() const { return node_.engine.get_applied_position().index; }

void Applier::advance_commit_index(LogIndex index) {
  commit_index_ = std::max(commit_index_, index);
  apply_entries();
}

void Applier::pause() {
  is_paused_ = true;
  continuation_.cancel_all();
}

void Applier::resume() {
  is_paused_ = false;
  commit_index_ = get_applied_index();
  checksums_.reset(commit_index_);
  check_applied_membership(node_);
}

bool Applier::has_applicable_entry() const {
  const LogIndex index = get_applied_index() + 1;
  if (is_paused_ || !node_.is_running() || index > commit_index_) return false;
  return index <= node_.engine.get_durable_index() ||
         (node_.leader && get_kind(*node_.engine.find_cached_entry(index)) == EntryKind::kCommand &&
          node_.engine.can_apply_before_sync());
}

// No reply waits for a follower to apply, so it first starts its write and sends its acknowledgement. A
// leader first sends and writes its later entries, so that their syncs overlap with the applying and the
// replies.
bool Applier::should_replicate_first() const {
  return !node_.leader || node_.engine.get_unsynced_bytes() > 0;
}

void Applier::apply_entries() {
  if (!continuation_.empty() || !has_applicable_entry()) return;
  if (should_replicate_first()) {
    continuation_.spawn(node_.leader && kAppliesEarly ? apply_after_replication() : continue_later());
  } else if (!apply_cached_entries()) {
    continuation_.spawn(continue_later());
  }
}

bool Applier::apply_cached_entries() {
  for (int entry_count = 0; has_applicable_entry(); ++entry_count) {
    const LogEntryPointer entry = node_.engine.find_cached_entry(get_applied_index() + 1);
    if (!entry || entry_count == kMaxBatchEntryCount || node_.engine.has_write_backlog()) return false;
    apply_entry(*entry);
  }
  return true;
}

// The replies leave in this iteration. The next one would first serve all new requests.
Task<> Applier::apply_after_replication() {
  // AppendScheduler runs in the first round of deferred callbacks, and its messages and write in the second.
  co_await wait_for_iteration_end(node_.loop);
  co_await wait_for_iteration_end(node_.loop);
  if (!apply_cached_entries()) co_await continue_later();
}

// A backlog gets as much time as the rest of the loop's iteration took. With a fixed batch, the requests of
// an overloaded leader's clients would take all of its time, and none would finish.
Task<> Applier::continue_later() {
  MonotonicTime deadline;
  while (has_applicable_entry()) {
    // A small command can rewrite a large record, so the bound on the log's bytes does not bound these.
    if (node_.engine.has_write_backlog()) {
      co_await sleep_for(node_.loop, kBacklogPollInterval);
      continue;
    }
    if (const MonotonicTime yield_time = node_.loop.now(); yield_time >= deadline) {
      co_await sleep_for(node_.loop, Duration::zero());
      deadline = node_.loop.now() + std::min<Duration>(node_.loop.now() - yield_time, kMaxBatchDuration);
    }
    const auto entries = co_await node_.engine.read_entries(get_applied_index() + 1, kReadBytes);
    if (!entries) {
      // kOutOfRange reports a concurrent truncation of later entries.
      if (entries.code() != ErrorCode::kOutOfRange) node_.fail(entries.error());
      continue;
    }
    for (const LogEntryPointer& entry : *entries) {
      if (!has_applicable_entry() || node_.engine.has_write_backlog()) break;
      apply_entry(*entry);
    }
  }
}

void Applier::apply_entry(const LogEntry& entry) {
  const AppliedPosition& applied = node_.engine.get_applied_position();
  SHOAL_CHECK(entry.index == applied.index + 1 && entry.term >= applied.term,
              "entries apply in log order: index={} term={} applied_index={} applied_term={}", entry.index,
              entry.term, applied.index, applied.term);
  SHOAL_CHECK(entry.index <= commit_index_, "only a committed entry applies: index={} commit_index={}",
              entry.index, commit_index_);
  verify_entry_checksum(entry, ChecksumScope::kSmallPart);
  if (get_kind(entry) == EntryKind::kCommand && !prepare_known_command(node_, entry)) return;
  std::any result;
  node_.engine.begin_entry(entry.index);
  if (get_kind(entry) == EntryKind::kCommand) {
    payload_sizes_.clear();
    for (const Bytes& payload : entry.payloads) payload_sizes_.push_back(payload.size());
    result = node_.state_machine.apply_command(entry.command, payload_sizes_);
  } else if (get_kind(entry) == EntryKind::kMembership) {
    node_.engine.set_applied_record(std::string(entry.command.view()));
    node_.dropped_entries.apply_membership(entry);
  }
  node_.engine.finish_entry();
  if (!node_.is_running()) return;
  checksums_.add_entry(node_.engine.get_write_checksum());

  if (get_kind(entry) == EntryKind::kComparison) {
    node_.comparison.keep_checkpoint();
    result = entry.index;
  } else if (get_kind(entry) == EntryKind::kMembership) {
    node_.memberships.record_apply(entry.index);
    if (entry.term == node_.get_term()) node_.rejoin.end_confirmation();
    node_.notify_status_change();
    check_applied_membership(node_);
    if (!node_.is_running()) return;
  }
  if (node_.leader) node_.leader->handle_applied_entry(entry, std::move(result));
}

}  // namespace shoal::raft
