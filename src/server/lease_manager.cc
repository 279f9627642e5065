#include "server/lease_manager.h"

#include <algorithm>

#include "layout/protocol_limits.h"
#include "namespace/leases.h"
#include "namespace/silences.h"
#include "rpc/message_codec.h"
#include "server/clock_error.h"

namespace shoal {

namespace {

// A record that changes while it is read is not leased again at once.
constexpr Duration kRecallBackoff = 1s;
constexpr Duration kMarkIdleTimeout = 5s;
// A silent writer is fenced without a conflict only after this long, since fencing can lose its writes.
constexpr Duration kWriteMarkIdleTimeout = 15min;
constexpr Duration kRecallRepeatPeriod = 500ms;
// Longer than the period of a live writer's renewals.
constexpr Duration kMinLoggedSilence = 1500ms;
constexpr std::size_t kRemovalBatchSize = 256;

}  // namespace

LeaseManager::LeaseManager(LeaderContext& context, Transport& transport, FileUseLog& file_uses)
    : context_(context),
      transport_(transport),
      file_uses_(file_uses),
      takeover_clock_(context.state.get_clock()),
      takeover_time_(context.loop.now()),
      recall_times_(1024) {
  tasks_.spawn(remove_unused_marks());
}

void LeaseManager::handle_applied_command() {
  if (leased_slots_ != context_.state.get_owned_slots()) recall_moved_leases();
  if (context_.state.get_identity().last_acquired_at() <= takeover_clock_) return;
  takeover_clock_ = context_.state.get_clock();
  takeover_time_ = context_.loop.now();
}

LeaseManager::Holders& LeaseManager::get_holders(const std::string& key) {
  return holders_.try_emplace(key, Holders{.last_used = context_.loop.now()}).first->second;
}

bool LeaseManager::was_recently_recalled(const std::string& key) {
  const MonotonicTime* recall_time = recall_times_.find(key);
  return recall_time != nullptr && context_.loop.now() - *recall_time < kRecallBackoff;
}

void LeaseManager::push_write_recall(const std::string& key, const Holders& holders) {
  if (holders.writer_connection_id == 0) return;
  pb::Recall recall;
  recall.set_session_id(holders.writer_session_id);
  recall.set_inode_id(parse_inode_id(key));
  recall.set_write_lease_id(holders.write_lease_id);
  transport_.push(holders.writer_connection_id, Service::kClient, encode_message(recall));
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
    holders.writer_session_id = mark.writer_session_id();
    holders.writer_connection_id = 0;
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
  holders.writer_connection_id = connection_id;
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
    const pb::LeaseMark& mark = *context_.state.leases.find(key);
    return is_write_mark(mark) || is_shared_mark(mark) ||
           !slots.contains(*find_record_slot(key, std::nullopt));
  });
  if (keys.empty()) co_return false;
  static_cast<void>(co_await remove_marks(std::move(keys)));
  co_return true;
}

// An owner does not see the uses of a shared key, so it goes by the time of the last grant.
std::vector<std::string> LeaseManager::list_oldest_shared_marks() {
  std::vector<std::pair<MonotonicTime, std::string_view>> marks;
  for (const auto& [key, mark] : context_.state.leases.get_marks()) {
    if (is_shared_mark(mark)) marks.emplace_back(get_holders(key).last_used, key);
  }
  std::ranges::partial_sort(marks, marks.begin() + kRemovalBatchSize);
  std::vector<std::string> keys;
  for (const auto& [time, key] : std::span(marks).first(kRemovalBatchSize)) keys.emplace_back(key);
  return keys;
}

Task<> LeaseManager::remove_unused_marks() {
  while (true) {
    co_await sleep_for(context_.loop, kMarkIdleTimeout);
    detect_pause();
    const MonotonicTime now = context_.loop.now();
    const auto& marks = context_.state.leases.get_marks();
    auto next_mark = marks.begin();
    std::erase_if(holders_, [&](const auto& item) {
      while (next_mark != marks.end() && next_mark->first < item.first) ++next_mark;
      return (next_mark == marks.end() || next_mark->first != item.first) &&
             item.second.revocation.expired() && !item.second.is_marking;
    });
    std::vector<std::string> unused_keys;
    shared_mark_count_ = 0;
    for (const auto& [key, mark] : marks) {
      if (is_shared_mark(mark)) {
        ++shared_mark_count_;
        continue;
      }
      const Holders& holders = is_write_mark(mark) ? get_writer(key, mark) : get_holders(key);
      const Duration read_idle_timeout =
          std::max<Duration>(kMarkIdleTimeout, kTermsPerLifetime * (mark.term_ms() * 1ms));
      if (now - holders.last_used >= (is_write_mark(mark) ? kWriteMarkIdleTimeout : read_idle_timeout))
        unused_keys.push_back(key);
    }
    if (shared_mark_count_ + kRemovalBatchSize > kMaxSharedMarkCount)
      tasks_.spawn(remove_marks(list_oldest_shared_marks()));
    tasks_.spawn(remove_marks(std::move(unused_keys)));
  }
}

}  // namespace shoal
