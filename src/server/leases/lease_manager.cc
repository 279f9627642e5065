#include "server/leases/lease_manager.h"

#include <algorithm>

#include "protocol/protocol_limits.h"
#include "state/namespace/leases.h"

namespace shoal {

namespace {

// A record that changes while it is read is not leased again at once.
constexpr Duration kRecallBackoff = 1s;
constexpr Duration kMarkIdleTimeout = 5s;
constexpr std::size_t kRemovalBatchSize = 256;

}  // namespace

LeaseManager::LeaseManager(LeaderContext& context, HolderConnections& connections, FileUseLog& file_uses)
    : context_(context),
      connections_(connections),
      file_uses_(file_uses),
      takeover_clock_(context.state.get_clock()),
      takeover_time_(context.loop.now()),
      grantor_(context, connections, /*is_proxy=*/false),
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

Task<Status> LeaseManager::revoke(std::string key, pb::SetCommand& command, RevocationList& revocations) {
  const pb::LeaseMark* mark = context_.state.leases.find(key);
  if (mark == nullptr) co_return {};
  if (is_write_mark(*mark)) {
    // Only an earlier release grants write leases, and its clients cannot connect.
    pb::SetCommand fence;
    pb::WriteLease& lease = *fence.mutable_fence_write_lease();
    lease.set_inode_id(parse_inode_id(key));
    lease.set_lease_id(mark->marked_at());
    lease.set_fences_chunks(true);
    co_return co_await context_.propose_for_slot(get_slot(parse_inode_id(key)), std::move(fence));
  }
  revocations.push_back(co_await revoke_read_leases(key));
  command.add_revoked_keys(std::move(key));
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
  if (revocations.empty()) co_return {};
  command.mutable_raise_clock();
  co_return to_status((co_await context_.propose(command)).outcome());
}

void LeaseManager::announce_successor(const SlotSet& slots, SetId successor_id) {
  std::set<std::uint64_t> client_ids;
  for (const auto& [key, mark] : context_.state.leases.get_marks()) {
    if (slots.contains(*find_record_slot(key, std::nullopt)))
      client_ids.insert(mark.client_ids().begin(), mark.client_ids().end());
  }
  for (const std::uint64_t client_id : client_ids) connections_.announce_successor(client_id, successor_id);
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
        if (mark.silence_ms() != 0 && get_holders(key).revocation.expired()) unused_keys.push_back(key);
        continue;
      }
      if (is_write_mark(mark) || now - get_holders(key).last_used >= kTermsPerLifetime * kReadLeaseTerm)
        unused_keys.push_back(key);
    }
    if (shared_mark_count_ + kRemovalBatchSize > kMaxSharedMarkCount)
      tasks_.spawn(remove_marks(list_oldest_shared_marks()));
    tasks_.spawn(remove_marks(std::move(unused_keys)));
  }
}

}  // namespace shoal
