#include "server/lease_manager.h"

#include <sys/stat.h>

#include <algorithm>

#include "common/safety_rule.h"
#include "layout/protocol_limits.h"
#include "namespace/leases.h"
#include "namespace/silences.h"
#include "namespace/wide_directories.h"
#include "rpc/message_codec.h"
#include "server/clock_error.h"
#include "server/lease_targets.h"

namespace shoal {

struct LeaseManager::Revocation {
  explicit Revocation(EventLoop& loop) : recall_id(loop.generate_random()), acknowledged(loop) {}
  std::uint64_t recall_id;
  // For each session that has yet to acknowledge: when its lease expires, as of the start of the recall.
  std::map<std::uint64_t, MonotonicTime> deadlines;
  Notifier acknowledged;
};

namespace {

// Task directories and new files are removed soon, so their leases are short: a failover or a handoff
// delays their removal by at most one term. The term doubles as a record stays in use.
constexpr Duration kFirstTerm = 300ms;
constexpr int kAgePerTerm = 25;
// A holder asks again for a lease that it still uses, which tells the leader which marks it can remove.
constexpr int kTermsPerLifetime = 16;
constexpr Duration kSessionIdleTimeout = 2 * kTermsPerLifetime * kMaxDirectoryTerm;
// A record that changes while it is read is not leased again at once.
constexpr Duration kRecallBackoff = 1s;
constexpr Duration kMarkIdleTimeout = 5s;
// A silent writer is fenced without a conflict only after this long, since fencing can lose its writes.
constexpr Duration kWriteMarkIdleTimeout = 15min;
constexpr Duration kRecallRepeatPeriod = 500ms;
// Longer than the period of a live writer's renewals.
constexpr Duration kMinLoggedSilence = 1500ms;
constexpr std::size_t kMaxMarkCount = 65536;
constexpr std::size_t kRemovalBatchSize = 256;

pb::Recall make_recall(const std::string& key, std::uint64_t session_id, std::uint64_t recall_id) {
  pb::Recall recall;
  recall.set_session_id(session_id);
  if (get_table(key) == Table::kInode) {
    recall.set_inode_id(parse_inode_id(key));
  } else {
    recall.set_inode_id(parse_entry_key(key).directory_id);
    recall.set_name(std::string(parse_entry_key(key).name));
  }
  recall.set_slot(*find_record_slot(key, std::nullopt));
  recall.mutable_acknowledgement()->set_key(key);
  recall.mutable_acknowledgement()->set_recall_id(recall_id);
  return recall;
}

}  // namespace

LeaseManager::LeaseManager(LeaderContext& context, Transport& transport)
    : context_(context),
      transport_(transport),
      takeover_clock_(context.state.get_clock()),
      takeover_time_(context.loop.now()),
      recall_times_(1024) {
  tasks_.spawn(remove_unused_marks());
}

void LeaseManager::handle_applied_command() {
  if (context_.state.get_identity().last_acquired_at() <= takeover_clock_) return;
  takeover_clock_ = context_.state.get_clock();
  takeover_time_ = context_.loop.now();
  sessions_.end_epochs();
}

LeaseManager::Holders& LeaseManager::get_holders(const std::string& key) {
  return holders_.try_emplace(key, Holders{.last_used = context_.loop.now()}).first->second;
}

bool LeaseManager::was_recently_recalled(const std::string& key) {
  const MonotonicTime* recall_time = recall_times_.find(key);
  return recall_time != nullptr && context_.loop.now() - *recall_time < kRecallBackoff;
}

void LeaseManager::grant_read_lease(const pb::SetRequest& request, ConnectionId connection_id,
                                    pb::SetResponse& response) {
  const std::optional<LeaseTarget> target = find_lease_target(context_, request, response);
  if (!target || drained_slots_.contains(request.slot())) return;
  if (!target->is_directory && request.lease_interest() == pb::LEASE_INTEREST_DIRECTORY) return;
  const pb::LeaseMark* mark = context_.state.leases.find(target->key);
  if (mark != nullptr ? is_write_mark(*mark)
                      : context_.state.leases.size() >= kMaxMarkCount || was_recently_recalled(target->key)) {
    return;
  }
  Holders& holders = get_holders(target->key);
  if (!holders.revocation.expired()) return;
  holders.last_used = context_.loop.now();
  if (mark == nullptr) {
    if (holders.is_marking) return context_.log.flush_deferred();
    return tasks_.spawn(mark_record(target->key, kFirstTerm, target->covers_permissions_only));
  }
  if (std::exchange(holders.write_lease_id, 0) != 0) holders.by_session.clear();
  const Duration term = std::chrono::milliseconds(mark->term_ms());
  const Duration lifetime = kTermsPerLifetime * term;
  holders.by_session[request.session_id()] = {.term = term,
                                              .lifetime_end = holders.last_used + add_clock_error(lifetime)};
  holders.has_quiet_grants |= !target->max_lifetime;
  // The next owner of a slot waits out only one term, so the leases of a slot that has left are not renewed.
  if (leased_slots_ != context_.state.get_owned_slots()) {
    leased_slots_ = context_.state.get_owned_slots();
    sessions_.end_epochs();
  }
  pb::LeaseGrant& grant = *response.mutable_lease();
  grant.set_term_ms(mark->term_ms());
  grant.set_lifetime_ms(target->max_lifetime.value_or(lifetime) / 1ms);
  sessions_.renew_session(request.session_id(), connection_id, grant);
  if (term < target->max_term && context_.estimate_age(mark->marked_at()) >= 2 * term * kAgePerTerm &&
      !holders.is_marking) {
    tasks_.spawn(mark_record(target->key, 2 * term, target->covers_permissions_only));
  }
}

Task<> LeaseManager::mark_record(std::string key, Duration term, bool covers_permissions_only) {
  get_holders(key).is_marking = true;
  pb::SetCommand command;
  pb::MarkRecord& request = *command.mutable_mark_record();
  request.set_key(key);
  request.mutable_mark()->set_term_ms(term / 1ms);
  request.mutable_mark()->set_covers_permissions_only(covers_permissions_only);
  static_cast<void>(co_await context_.propose_for_slot(*find_record_slot(key, std::nullopt),
                                                       std::move(command), {}, Urgency::kDeferred));
  get_holders(key).is_marking = false;
}

void LeaseManager::acknowledge_recall(const pb::SetRequest& request) {
  sessions_.acknowledge_recall(request.session_id(), request.acknowledge_recall());
  const auto holders = holders_.find(request.acknowledge_recall().key());
  if (holders == holders_.end()) return;
  const std::shared_ptr<Revocation> revocation = holders->second.revocation.lock();
  if (!revocation || revocation->recall_id != request.acknowledge_recall().recall_id()) return;
  revocation->deadlines.erase(request.session_id());
  if (revocation->deadlines.empty()) revocation->acknowledged.notify_all();
}

// The holders stay, because one that misses this recall still relies on the directory's permissions.
void LeaseManager::invalidate_directory_times(InodeId directory_id) {
  const auto holders = holders_.find(make_directory_attributes_key(directory_id));
  if (holders == holders_.end() || !std::exchange(holders->second.has_quiet_grants, false)) return;
  const std::uint64_t recall_id = context_.loop.generate_random();
  for (const auto& [session_id, holder] : holders->second.by_session) {
    const pb::Recall recall = make_recall(holders->first, session_id, recall_id);
    sessions_.queue_recall(recall);
    sessions_.push_recall(recall);
  }
}

absl::flat_hash_map<std::uint64_t, std::uint32_t> LeaseManager::count_read_leases() const {
  const MonotonicTime now = context_.loop.now();
  absl::flat_hash_map<std::uint64_t, std::uint32_t> counts;
  for (const auto& [key, holders] : holders_) {
    for (const auto& [session_id, holder] : holders.by_session) {
      if (now < holder.lifetime_end && now < sessions_.get_renewal_time(session_id) + holder.term)
        ++counts[session_id];
    }
  }
  return counts;
}

MonotonicTime LeaseManager::get_inherited_expiry(const pb::LeaseMark& mark) const {
  if (mark.marked_at() > takeover_clock_ || !is_enforced(SafetyRule::kWaitOutPreviousLeases)) return {};
  return takeover_time_ + add_clock_error(mark.term_ms() * 1ms);
}

void LeaseManager::push_write_recall(const std::string& key, const Holders& holders) {
  for (const auto& [session_id, holder] : holders.by_session) {
    pb::Recall recall = make_recall(key, session_id, /*recall_id=*/0);
    recall.set_write_lease_id(holders.write_lease_id);
    if (holder.connection_id != 0)
      transport_.push(holder.connection_id, Service::kClient, encode_message(recall));
  }
}

Task<Status> LeaseManager::revoke(std::string key, pb::SetCommand& command, RevocationList& revocations) {
  const pb::LeaseMark* mark = context_.state.leases.find(key);
  if (mark == nullptr) co_return {};
  if (is_write_mark(*mark)) {
    const bool holds_budget = command.request().has_write_inode() || command.request().has_append();
    co_return co_await revoke_write_lease(std::move(key), mark->marked_at(), holds_budget);
  }
  revocations.push_back(co_await revoke_read_leases(key));
  command.add_revoked_keys(std::move(key));
  co_return {};
}

// A lease that has expired is not waited for, but it is recalled too, since a renewal would extend it.
std::shared_ptr<LeaseManager::Revocation> LeaseManager::start_revocation(const std::string& key,
                                                                         Holders& holders) {
  auto revocation = std::make_shared<Revocation>(context_.loop);
  holders.revocation = revocation;
  for (const auto& [session_id, holder] : std::exchange(holders.by_session, {})) {
    if (holder.lifetime_end <= context_.loop.now()) continue;
    sessions_.queue_recall(make_recall(key, session_id, revocation->recall_id));
    revocation->deadlines[session_id] =
        std::min(holder.lifetime_end, sessions_.get_renewal_time(session_id) + add_clock_error(holder.term));
  }
  return revocation;
}

Task<std::shared_ptr<LeaseManager::Revocation>> LeaseManager::revoke_read_leases(std::string key) {
  // The Holders stay in the map while the revocation exists.
  Holders& holders = get_holders(key);
  if (std::exchange(holders.write_lease_id, 0) != 0) holders.by_session.clear();
  std::shared_ptr<Revocation> revocation = holders.revocation.lock();
  const bool is_first = !revocation;
  if (is_first) revocation = start_revocation(key, holders);
  while (const pb::LeaseMark* mark = context_.state.leases.find(key)) {
    if (is_write_mark(*mark)) break;
    const MonotonicTime now = context_.loop.now();
    std::erase_if(revocation->deadlines, [&](const auto& item) { return item.second <= now; });
    MonotonicTime expiry_time = get_inherited_expiry(*mark);
    for (const auto& [session_id, deadline] : revocation->deadlines) {
      expiry_time = std::max(expiry_time, deadline);
      if (is_first) sessions_.push_recall(make_recall(key, session_id, revocation->recall_id));
    }
    if (expiry_time <= now) break;
    recall_times_[key] = now;
    co_await revocation->acknowledged.wait_for(std::min(expiry_time - now, kRecallRepeatPeriod));
  }
  co_return revocation;
}

bool LeaseManager::may_grant_write_lease(InodeId inode_id) {
  return context_.state.leases.size() < kMaxMarkCount && !was_recently_recalled(make_inode_key(inode_id));
}

// If a former leader or owner received the renewals, the writer's silence continues from the logged value.
LeaseManager::Holders& LeaseManager::get_writer(const std::string& key, const pb::LeaseMark& mark) {
  Holders& holders = get_holders(key);
  const std::uint64_t slot_epoch =
      context_.state.get_slot_map().find_owner(get_slot(parse_inode_id(key))).epoch;
  if (holders.write_lease_id != mark.marked_at() || holders.slot_epoch != slot_epoch) {
    holders.write_lease_id = mark.marked_at();
    holders.slot_epoch = slot_epoch;
    holders.earlier_silence = mark.silence_ms() * 1ms;
    holders.last_used = context_.loop.now();
    holders.by_session = {{mark.writer_session_id(), Holder{}}};
    holders.write_recall_time = mark.silence_ms() != 0 ? std::optional(holders.last_used) : std::nullopt;
    holders.is_fencing = false;
  }
  return holders;
}

Status LeaseManager::renew_write_lease(const pb::WriteLease& lease, ConnectionId connection_id) {
  if (!holds_write_lease(context_.state, lease.inode_id(), lease.lease_id())) return ErrorCode::kIo;
  const std::string key = make_inode_key(lease.inode_id());
  const pb::LeaseMark& mark = *context_.state.leases.find(key);
  Holders& holders = get_writer(key, mark);
  if (holders.is_fencing) return ErrorCode::kIo;
  holders.earlier_silence = {};
  holders.last_used = context_.loop.now();
  holders.by_session[mark.writer_session_id()].connection_id = connection_id;
  return holders.write_recall_time ? ErrorCode::kWouldBlock : Status();
}

// remove_unused_marks calls this every kMarkIdleTimeout, unless the process is paused.
void LeaseManager::detect_pause() {
  const MonotonicTime now = context_.loop.now();
  if (now - std::exchange(last_active_time_, now) > kMarkIdleTimeout + kWriteLeaseTerm / 5)
    resume_time_ = now;
}

Task<Status> LeaseManager::revoke_write_lease(std::string key, std::uint64_t lease_id, bool holds_budget) {
  const InodeId inode_id = parse_inode_id(key);
  MonotonicTime next_push_time;
  while (holds_write_lease(context_.state, inode_id, lease_id)) {
    const MonotonicTime now = context_.loop.now();
    const pb::LeaseMark& mark = *context_.state.leases.find(key);
    Holders& holders = get_writer(key, mark);
    const MonotonicTime recall_time = holders.write_recall_time.value_or(now);
    holders.write_recall_time = recall_time;
    recall_times_[key] = now;
    detect_pause();
    const Duration silence = holders.earlier_silence + (now - std::max(holders.last_used, resume_time_));
    if (silence >= add_clock_error(kWriteLeaseTerm)) {
      holders.is_fencing = true;
      pb::SetCommand command;
      command.mutable_fence_write_lease()->set_inode_id(inode_id);
      command.mutable_fence_write_lease()->set_lease_id(lease_id);
      command.mutable_fence_write_lease()->set_fences_chunks(true);
      co_return co_await context_.propose_for_slot(get_slot(inode_id), std::move(command));
    }
    if (now >= next_push_time) {
      push_write_recall(key, holders);
      next_push_time = now + kRecallRepeatPeriod;
    }
    if ((silence >= kMinLoggedSilence || mark.silence_ms() != 0) && now >= holders.next_silence_log_time) {
      holders.next_silence_log_time = now + kRecallRepeatPeriod;
      pb::SetCommand command;
      add_silence(command, key, lease_id, silence);
      tasks_.spawn(context_.propose_for_slot(get_slot(inode_id), std::move(command)));
    }
    // Writes that wait for a slow holder must not keep the admission budget from other files.
    if (holds_budget && now - recall_time >= kRecallRepeatPeriod &&
        transport_.get_admission_statistics().waiting_count != 0) {
      co_return ErrorCode::kUnavailable;
    }
    co_await context_.command_applied.wait_for(next_push_time - now);
  }
  co_return {};
}

Task<Status> LeaseManager::remove_marks(std::vector<std::string> keys) {
  std::vector<Task<Status>> batches;
  for (std::size_t index = 0; index < keys.size(); index += kRemovalBatchSize)
    batches.push_back(
        remove_mark_batch(std::span(keys).subspan(index, std::min(kRemovalBatchSize, keys.size() - index))));
  for (const Status& status : co_await await_all(context_.loop, std::move(batches))) SHOAL_CO_TRY(status);
  co_return {};
}

Task<Status> LeaseManager::remove_mark_batch(std::span<std::string> keys) {
  pb::SetCommand command;
  RevocationList revocations;
  std::vector<Task<Status>> tasks;
  tasks.reserve(keys.size());
  for (std::string& key : keys) tasks.push_back(revoke(std::move(key), command, revocations));
  for (const Status& status : co_await await_all(context_.loop, std::move(tasks))) SHOAL_CO_TRY(status);
  if (revocations.empty()) co_return {};
  command.mutable_raise_clock();
  co_return to_status((co_await context_.propose(command)).outcome());
}

Task<bool> LeaseManager::drain(SlotSet slots) {
  drained_slots_.add(slots);
  std::vector<std::string> keys = context_.state.leases.list_keys({});
  std::erase_if(keys, [&](const std::string& key) {
    return is_write_mark(*context_.state.leases.find(key)) ||
           !slots.contains(*find_record_slot(key, std::nullopt));
  });
  if (keys.empty()) co_return false;
  static_cast<void>(co_await remove_marks(std::move(keys)));
  co_return true;
}

Task<> LeaseManager::remove_unused_marks() {
  while (true) {
    co_await sleep_for(context_.loop, kMarkIdleTimeout);
    detect_pause();
    const MonotonicTime now = context_.loop.now();
    std::erase_if(holders_, [&](const auto& item) {
      return context_.state.leases.find(item.first) == nullptr && item.second.revocation.expired();
    });
    sessions_.remove_idle_sessions(kSessionIdleTimeout);
    std::vector<std::string> unused_keys;
    for (std::string& key : context_.state.leases.list_keys({})) {
      const pb::LeaseMark& mark = *context_.state.leases.find(key);
      Holders& holders = is_write_mark(mark) ? get_writer(key, mark) : get_holders(key);
      const Duration read_idle_timeout =
          std::max<Duration>(kMarkIdleTimeout, kTermsPerLifetime * (mark.term_ms() * 1ms));
      if (now - holders.last_used >= (is_write_mark(mark) ? kWriteMarkIdleTimeout : read_idle_timeout)) {
        unused_keys.push_back(std::move(key));
      } else if (!is_write_mark(mark)) {
        std::erase_if(holders.by_session,
                      [&](const auto& holder) { return holder.second.lifetime_end <= now; });
      }
    }
    tasks_.spawn(remove_marks(std::move(unused_keys)));
  }
}

}  // namespace shoal
