#include "server/gc/closed_file_collector.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/common/safety_rule.h"
#include "protocol/protocol_limits.h"
#include "protocol/stripes.h"
#include "rpc/message_codec.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

constexpr Duration kRoundPeriod = 500ms;
// A session that is in contact renews an open file within this time, whatever the use log knows of it.
constexpr Duration kRenewalTimeout = kHandleRenewalPeriod + 1s;
constexpr Duration kPollPeriod = kHandlePollDelay + kRoundPeriod;
constexpr Duration kRemovalDuration = 3s;
constexpr std::size_t kMaxOrphanCount = 131072;
constexpr std::size_t kBatchKeyCount = 256;
// Polls cost messages, so small files wait out the grace period unless they hold this part of the usable
// space.
constexpr std::int64_t kUsableBytesPerUnlinkedByte = 1024;
constexpr std::uint64_t kMaxCountedFileSize = 1024 * kGiB;

FileSpace estimate_file_space(const pb::Inode& inode) {
  const std::uint64_t stored_size = std::min(get_stored_size(inode.attributes()), kMaxCountedFileSize);
  const std::uint64_t first_chunk_size = std::min<std::uint64_t>(stored_size, kChunkSize);
  return {estimate_stored_bytes(first_chunk_size), static_cast<std::int64_t>(stored_size - first_chunk_size),
          static_cast<std::int64_t>(inode.ByteSizeLong())};
}

}  // namespace

std::int64_t estimate_local_bytes(const SetState& state, const FileSpace& space) {
  const auto slot_count = static_cast<std::int64_t>(state.get_owned_slots().count_values());
  return space.first_chunk_bytes + space.striped_bytes / std::int64_t{kSlotCount} * slot_count;
}

ClosedFileCollector::ClosedFileCollector(LeaderContext& context, Transport& transport, const FileUseLog& uses,
                                         GarbageCollector& garbage_collector, ChunkCollector& chunk_collector,
                                         QuotaGate& quota_gate)
    : context_(context),
      transport_(transport),
      garbage_collector_(garbage_collector),
      chunk_collector_(chunk_collector),
      quota_gate_(quota_gate),
      uses_(uses) {
  tasks_.spawn(run_rounds());
}

void ClosedFileCollector::renew_handles(const pb::InodeList& inodes) {
  for (const InodeId inode_id : inodes.inode_ids()) {
    if (const auto orphan = orphans_.find(inode_id); orphan != orphans_.end())
      orphan->second.open_until = context_.loop.now() + kRenewalTimeout;
  }
}

void ClosedFileCollector::record_closed_files(const pb::HandlePoll& answer) {
  const auto poll = polls_.extract(answer.poll_id());
  if (!poll) return;
  for (const InodeId inode_id : answer.inode_ids()) {
    if (orphans_.contains(inode_id))
      closed_times_[{inode_id, poll.mapped().session_id}] = poll.mapped().sent_at;
  }
}

FileSpace ClosedFileCollector::estimate_pending_space() {
  if (scanned_clock_ != context_.state.get_clock() && !find_orphans())
    scanned_clock_ = context_.state.get_clock();
  FileSpace space = unlinked_space_;
  for (const auto& [time, removed_space] : recent_removals_) space += removed_space;
  return space;
}

Task<> ClosedFileCollector::run_rounds() {
  while (true) {
    co_await sleep_for(context_.loop, kRoundPeriod);
    while (find_orphans()) co_await sleep_for(context_.loop, 1ms);
    const MonotonicTime now = context_.loop.now();
    expire_recent_removals();
    absl::erase_if(polls_, [&](const auto& poll) { return now - poll.second.sent_at > kOrphanGracePeriod; });
    co_await forget_removed_orphans();
    co_await remove_orphans(poll_sessions(select_candidates()));
  }
}

bool ClosedFileCollector::find_orphans() {
  SetState& state = context_.state;
  if (orphans_.size() >= kMaxOrphanCount) return false;
  if (const Timestamp acquired_at = state.get_identity().last_acquired_at();
      std::exchange(last_acquired_at_, acquired_at) != acquired_at)
    cursor_ = make_key(Table::kOrphan);
  const MonotonicTime now = context_.loop.now();
  std::size_t key_count = 0;
  const auto add_orphan = [&](std::string_view key, std::string_view /*value*/) {
    cursor_ = std::string(key) + '\0';
    const InodeId inode_id = parse_inode_id(key);
    const auto unlinked_at = read_big_endian<Timestamp>(key, 1);
    // A recovery may have undone an earlier unlink.
    if (const auto known = orphans_.find(inode_id);
        state.owns(get_slot(inode_id)) &&
        (known == orphans_.end() || known->second.unlinked_at != unlinked_at)) {
      const Result<pb::Inode> inode = get_inode(state, inode_id);
      const std::uint64_t size = inode ? inode->attributes().size() : 0;
      const Orphan orphan{.unlinked_at = unlinked_at,
                          .found_at = now,
                          .open_until = now,
                          .next_poll_time = now + kRenewalTimeout - kPollPeriod,
                          .space = inode ? estimate_file_space(*inode) : FileSpace(),
                          .is_striped = size > kChunkSize,
                          .project_id = inode ? inode->attributes().project_id() : kNoProject};
      orphans_.insert_or_assign(inode_id, orphan);
      unlinked_space_ += orphan.space;
    }
    return ++key_count < kBatchKeyCount;
  };
  return state.store.scan(std::string(cursor_), get_prefix_end(make_key(Table::kOrphan)), add_orphan) &&
         key_count == kBatchKeyCount;
}

void ClosedFileCollector::expire_recent_removals() {
  const MonotonicTime now = context_.loop.now();
  while (!recent_removals_.empty() && now - recent_removals_.front().first > kRemovalDuration)
    recent_removals_.pop_front();
}

Task<> ClosedFileCollector::forget_removed_orphans() {
  const MonotonicTime grace_start = context_.loop.now() - kOrphanGracePeriod;
  std::vector<InodeId> inode_ids;
  for (const auto& [inode_id, orphan] : orphans_) {
    if (orphan.found_at < grace_start) inode_ids.push_back(inode_id);
  }
  std::vector<InodeId> removed_ids;
  for (std::size_t read_count = 0; const InodeId inode_id : inode_ids) {
    const Result<std::optional<std::string_view>> record =
        context_.state.store.find(make_inode_key(inode_id));
    if (!record) co_return;
    if (!context_.state.owns(get_slot(inode_id)) || !record->has_value()) removed_ids.push_back(inode_id);
    if (++read_count % kBatchKeyCount == 0) co_await sleep_for(context_.loop, 1ms);
  }
  record_removals(removed_ids);
}

std::vector<InodeId> ClosedFileCollector::select_candidates() {
  const MonotonicTime now = context_.loop.now();
  const bool is_space_needed = estimate_local_bytes(context_.state, unlinked_space_) >=
                               context_.log.get_space().usable_bytes / kUsableBytesPerUnlinkedByte;
  unlinked_space_ = {};
  std::vector<InodeId> candidates;
  for (const auto& [inode_id, orphan] : orphans_) {
    if (now < orphan.open_until || !context_.state.owns(get_slot(inode_id))) continue;
    unlinked_space_ += orphan.space;
    // The chunks of a striped file may be on a set that is full.
    if ((is_space_needed || orphan.is_striped || quota_gate_.needs_unlinked_space(orphan.project_id)) &&
        (uses_.is_complete(inode_id) || !is_enforced(SafetyRule::kKnowEveryOpener)))
      candidates.push_back(inode_id);
  }
  return candidates;
}

std::vector<InodeId> ClosedFileCollector::poll_sessions(std::vector<InodeId> candidates) {
  if (candidates.empty()) return candidates;
  const MonotonicTime now = context_.loop.now();
  absl::flat_hash_map<InodeId, bool> may_be_open(candidates.size());
  for (const InodeId inode_id : candidates) may_be_open[inode_id] = false;
  absl::btree_map<std::uint64_t, std::pair<ConnectionId, absl::btree_set<InodeId>>> due_polls;  // By session.
  for (const FileUse& use : uses_.get_uses()) {
    const auto candidate = may_be_open.find(use.inode_id);
    if (candidate == may_be_open.end() || uses_.has_session_ended(use.session_id)) continue;
    const auto closed = closed_times_.find({use.inode_id, use.session_id});
    if (closed != closed_times_.end() && use.end_time < closed->second) continue;
    candidate->second = true;
    if (now < orphans_.at(use.inode_id).next_poll_time || uses_.find_connection(use) == 0) continue;
    auto& [connection_id, inode_ids] = due_polls[use.session_id];
    connection_id = uses_.find_connection(use);
    inode_ids.insert(use.inode_id);
  }
  for (const auto& [session_id, due_poll] : due_polls) {
    pb::Recall recall;
    recall.set_session_id(session_id);
    pb::HandlePoll& poll = *recall.mutable_handle_poll();
    poll.set_poll_id(context_.loop.generate_random());
    poll.set_set_id(context_.state.get_set_id());
    for (const InodeId inode_id : due_poll.second) {
      poll.add_inode_ids(inode_id);
      orphans_.at(inode_id).next_poll_time = now + kPollPeriod;
    }
    polls_[poll.poll_id()] = {session_id, now};
    transport_.push(due_poll.first, Service::kClient, encode_message(recall));
  }
  std::erase_if(candidates, [&](InodeId inode_id) { return may_be_open[inode_id]; });
  return candidates;
}

Task<> ClosedFileCollector::remove_orphans(std::vector<InodeId> inode_ids) {
  const MonotonicTime now = context_.loop.now();
  std::erase_if(inode_ids,
                [&](InodeId inode_id) { return now - orphans_.at(inode_id).found_at < kRenewalTimeout; });
  if (inode_ids.empty()) co_return;
  std::vector<std::string> keys;
  keys.reserve(inode_ids.size());
  for (const InodeId inode_id : inode_ids)
    keys.push_back(make_key(Table::kOrphan, orphans_.at(inode_id).unlinked_at, inode_id));
  if (co_await garbage_collector_.remove_keys(std::move(keys))) record_removals(inode_ids);
}

void ClosedFileCollector::record_removals(std::span<const InodeId> inode_ids) {
  if (inode_ids.empty()) return;
  FileSpace removed;
  for (const InodeId inode_id : inode_ids) removed += orphans_.extract(inode_id).mapped().space;
  unlinked_space_.first_chunk_bytes -= std::min(unlinked_space_.first_chunk_bytes, removed.first_chunk_bytes);
  unlinked_space_.striped_bytes -= std::min(unlinked_space_.striped_bytes, removed.striped_bytes);
  unlinked_space_.record_bytes -= std::min(unlinked_space_.record_bytes, removed.record_bytes);
  absl::erase_if(closed_times_, [&](const auto& closed) { return !orphans_.contains(closed.first.first); });
  recent_removals_.emplace_back(context_.loop.now(), removed);
  chunk_collector_.request_processing();
}

}  // namespace shoal
