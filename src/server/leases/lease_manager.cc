// The part of LeaseManager that recalls read leases, and removes their marks.
#include "server/leases/lease_manager.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "server/service/clock_error.h"
#include "state/namespace/leases.h"
#include "state/namespace/silences.h"

namespace shoal {

namespace {

// A record that changes while it is read is not leased again at once.
constexpr Duration kRecallBackoff = 1s;
constexpr Duration kMarkCheckPeriod = 5s;
constexpr std::size_t kRemovalBatchSize = 256;
// A failover or a move extends the wait for a silent proxy by up to this period.
constexpr Duration kSilenceLogPeriod = 250ms;
// Keeps a command below the size of a bulk command, which later ones can overtake.
constexpr std::size_t kMaxSilenceBatchSize = 128;

using MarkAges = std::vector<std::pair<MonotonicTime, std::string_view>>;  // Each key's last grant.

// An owner does not see the uses of a lease, so it goes by the time of the last grant.
void add_oldest_keys(MarkAges marks, std::size_t kept_count, std::vector<std::string>& keys) {
  if (marks.size() <= kept_count) return;
  const auto end = marks.end() - static_cast<std::ptrdiff_t>(kept_count);
  std::ranges::nth_element(marks, end);
  for (const auto& [time, key] : std::span(marks.begin(), end)) keys.emplace_back(key);
}

}  // namespace

LeaseManager::LeaseManager(LeaderContext& context, FileUseLog& file_uses)
    : context_(context),
      file_uses_(file_uses),
      takeover_clock_(context.state.get_clock()),
      takeover_time_(context.loop.now()) {
  resume_inherited_work();
  tasks_.spawn(remove_unused_marks());
}

void LeaseManager::handle_applied_command() {
  if (context_.state.get_identity().last_acquired_at() <= takeover_clock_) return;
  takeover_clock_ = context_.state.get_clock();
  takeover_time_ = context_.loop.now();
  proxies_.record_acquisition();
  resume_inherited_work();
}

void LeaseManager::resume_inherited_work() {
  for (const auto& [key, mark] : context_.state.leases.get_marks()) {
    // A silence stays true only if every later renewal of coverage carries the recall.
    if (is_revoked_mark(mark)) start_recalls(key, mark);
    if (mark.has_unsent_access_time()) start_sending_access_time(key);
  }
}

LeaseManager::MarkState& LeaseManager::get_mark_state(const std::string& key) {
  return mark_states_.try_emplace(key, MarkState{.last_grant_time = context_.loop.now()}).first->second;
}

bool LeaseManager::was_recently_recalled(const std::string& key) {
  const MonotonicTime* recall_time = recall_times_.find(key);
  return recall_time != nullptr && context_.loop.now() - *recall_time < kRecallBackoff;
}

void LeaseManager::send_to_holders(const std::string& key, const pb::LeaseMark& mark, pb::ReadRecall recall) {
  HoldersByProxy holders;
  collect_holders(key, holders);
  const LeaseKey lease_key = to_lease_key(key);
  recall.set_inode_id(lease_key.inode_id);
  recall.set_name(lease_key.name);
  for (auto& [proxy_id, proxy_holders] : holders) {
    *recall.mutable_holders() = std::move(proxy_holders);
    proxies_.start_recall(proxy_id, recall, get_grants(key, mark).lifetime_end, mark.silence_ms() * 1ms);
  }
}

void LeaseManager::start_recalls(const std::string& key, const pb::LeaseMark& mark) {
  record_holders_as_users(key, mark);
  send_to_holders(key, mark, {});
  get_grants(key, mark) = {};
}

void LeaseManager::start_sending_access_time(const std::string& key) {
  const pb::LeaseMark* mark = context_.state.leases.find(key);
  if (mark != nullptr && mark->has_unsent_access_time() && !get_mark_state(key).is_sending_access_time)
    tasks_.spawn(send_access_time(key));
}

Task<> LeaseManager::send_access_time(std::string key) {
  MarkState& state = get_mark_state(key);
  state.is_sending_access_time = true;
  for (Status status; status;) {
    const pb::LeaseMark* mark = context_.state.leases.find(key);
    if (mark == nullptr || !mark->has_unsent_access_time()) break;
    pb::ReadRecall recall;
    *recall.mutable_access_time() = mark->unsent_access_time();
    pb::SetCommand command;
    command.mutable_mark_record()->set_key(key);
    command.mutable_mark_record()->set_sent_access_time(recall.access_time().access_time());
    send_to_holders(key, *mark, std::move(recall));
    co_await proxies_.wait_for_recalls(to_lease_key(key));
    status = co_await context_.propose_for_slot(*find_record_slot(key, std::nullopt), std::move(command), {},
                                                Urgency::kDeferred);
  }
  state.is_sending_access_time = false;
}

void LeaseManager::invalidate_fenced_files(const pb::ExpireFileLocks& expiry) {
  for (const std::string& locks_key : expiry.keys()) {
    const std::string key = make_inode_key(read_big_endian<InodeId>(locks_key, 1));
    const pb::LeaseMark* mark = context_.state.leases.find(key);
    if (mark != nullptr && mark->is_outdated()) start_recalls(key, *mark);
  }
}

Task<Status> LeaseManager::revoke(std::string key, pb::SetCommand& command, RevocationList& revocations) {
  const pb::LeaseMark* mark = context_.state.leases.find(key);
  if (mark != nullptr && is_write_mark(*mark)) {
    // Only an earlier release grants write leases, and its clients cannot connect.
    pb::SetCommand fence;
    pb::WriteLease& lease = *fence.mutable_fence_write_lease();
    lease.set_inode_id(parse_inode_id(key));
    lease.set_lease_id(mark->marked_at());
    lease.set_fences_chunks(true);
    co_return co_await context_.propose_for_slot(get_slot(parse_inode_id(key)), std::move(fence));
  }
  // A mark that is being logged precedes `command`, and must get no grant either.
  revocations.push_back(co_await revoke_read_leases(key));
  if (context_.state.leases.find(key) == nullptr) co_return {};
  command.add_revoked_slot_epochs(get_slot_epoch(context_.state, key));
  command.add_revoked_keys(std::move(key));
  co_return {};
}

Task<std::shared_ptr<LeaseManager::Revocation>> LeaseManager::revoke_read_leases(std::string key) {
  // The MarkState stays in the map while the revocation exists.
  MarkState& state = get_mark_state(key);
  std::shared_ptr<Revocation> revocation = state.revocation.lock();
  if (!revocation) state.revocation = revocation = std::make_shared<Revocation>();
  const LeaseKey lease_key = to_lease_key(key);
  // The slot can leave and return meanwhile, with other leases.
  while (const pb::LeaseMark* mark = context_.state.leases.find(key)) {
    if (is_write_mark(*mark)) break;
    start_recalls(key, *mark);
    if (proxies_.get_remaining_time(lease_key) == 0s) break;
    recall_times_[key] = context_.loop.now();
    revoking_keys_.insert(key);
    if (silence_task_.empty()) silence_task_.spawn(log_proxy_silences());
    co_await proxies_.wait_for_recalls(lease_key);
    revoking_keys_.erase(key);
    recall_times_[key] = context_.loop.now();
    if (!is_enforced(SafetyRule::kRefuseGrantDuringChange)) break;
  }
  co_return revocation;
}

std::shared_ptr<LeaseManager::Revocation> LeaseManager::add_proxy_silence(const std::string& key,
                                                                          pb::SetCommand& command) {
  const pb::LeaseMark* mark = context_.state.leases.find(key);
  if (mark == nullptr || is_write_mark(*mark) || get_mark_state(key).revocation.expired()) return nullptr;
  // The slot may have left and returned, with other leases.
  start_recalls(key, *mark);
  const Duration remaining_time = proxies_.get_remaining_time(to_lease_key(key));
  if (remaining_time == 0s) return nullptr;
  add_silence(command, key, mark->marked_at(),
              std::max<Duration>(add_clock_error(proxies_.get_coverage_term()) - remaining_time, 0s));
  return get_mark_state(key).revocation.lock();
}

Task<> LeaseManager::log_proxy_silences() {
  while (!revoking_keys_.empty()) {
    const std::vector<std::string> keys(revoking_keys_.begin(), revoking_keys_.end());
    co_await sleep_for(context_.loop, kSilenceLogPeriod);
    for (auto key = keys.begin(); key != keys.end();) {
      pb::SetCommand command;
      // They prevent grants until the marks do, even if their requests are cancelled.
      RevocationList revocations;
      for (; key != keys.end() && revocations.size() < kMaxSilenceBatchSize; ++key) {
        if (std::shared_ptr<Revocation> revocation = add_proxy_silence(*key, command)) {
          revocations.push_back(std::move(revocation));
        } else {
          revoking_keys_.erase(*key);
        }
      }
      if (!revocations.empty())
        static_cast<void>(co_await context_.start_proposal(command, {}, Urgency::kImmediate));
    }
  }
}

Task<Status> LeaseManager::remove_marks(std::vector<std::string> keys) {
  // More concurrent recalls could overflow the invalidation log of a session.
  constexpr std::size_t kMaxConcurrentBatchCount = 4;
  std::vector<Task<Status>> batches;
  for (std::size_t index = 0; index < keys.size(); index += kRemovalBatchSize)
    batches.push_back(
        remove_mark_batch(std::span(keys).subspan(index, std::min(kRemovalBatchSize, keys.size() - index))));
  for (const Status& status : co_await await_all(context_.loop, std::move(batches), kMaxConcurrentBatchCount))
    SHOAL_CO_TRY(status);
  co_return {};
}

Task<> LeaseManager::refresh_leases(std::string key) {
  static_cast<void>(co_await remove_marks(std::vector{key}));
  recall_times_.erase(key);
}

Task<Status> LeaseManager::remove_mark_batch(std::span<std::string> keys) {
  pb::SetCommand command;
  RevocationList revocations;
  std::vector<Task<Status>> tasks;
  tasks.reserve(keys.size());
  for (std::string& key : keys) tasks.push_back(revoke(std::move(key), command, revocations));
  for (const Status& status : co_await await_all(context_.loop, std::move(tasks))) SHOAL_CO_TRY(status);
  if (command.revoked_keys().empty()) co_return {};
  command.mutable_raise_clock();
  co_return to_status((co_await context_.propose(command)).outcome());
}

std::vector<std::string> LeaseManager::list_unused_marks() {
  std::vector<std::string> keys;
  MarkAges shared_marks;
  MarkAges named_marks;
  auto state = mark_states_.begin();
  const auto erase_states_before = [&](const std::string* key) {
    while (state != mark_states_.end() && (key == nullptr || state->first < *key)) {
      const bool is_used = !state->second.revocation.expired() || state->second.is_marking ||
                           state->second.is_sending_access_time;
      state = is_used ? std::next(state) : mark_states_.erase(state);
    }
  };
  for (const auto& [key, mark] : context_.state.leases.get_marks()) {
    erase_states_before(&key);
    MonotonicTime grant_time = takeover_time_;
    if (state != mark_states_.end() && state->first == key) {
      grant_time = state->second.last_grant_time;
      if (!state++->second.revocation.expired()) continue;
    }
    // A mark of an earlier release names no holder that can still connect.
    const bool has_holders = !mark.holders().empty() || is_shared_mark(mark);
    const bool has_lifetime = mark.lifetime_ms() != 0;
    if (is_revoked_mark(mark) || !has_holders ||
        (has_lifetime && context_.loop.now() >= grant_time + add_clock_error(mark.lifetime_ms() * 1ms))) {
      keys.push_back(key);
    } else if (!has_lifetime) {
      (is_shared_mark(mark) ? shared_marks : named_marks).emplace_back(grant_time, key);
    }
  }
  erase_states_before(nullptr);
  shared_mark_count_ = shared_marks.size();
  add_oldest_keys(std::move(shared_marks), kMaxSharedMarkCount - kRemovalBatchSize, keys);
  add_oldest_keys(std::move(named_marks), kMaxMarkCount / 4, keys);
  return keys;
}

Task<> LeaseManager::remove_unused_marks() {
  while (true) {
    co_await sleep_for(context_.loop, kMarkCheckPeriod);
    std::vector<std::string> keys = list_unused_marks();
    if (removal_task_.empty()) removal_task_.spawn(remove_marks(std::move(keys)));
  }
}

}  // namespace shoal
