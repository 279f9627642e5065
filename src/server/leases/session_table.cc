#include "server/leases/session_table.h"

#include <algorithm>

#include "base/common/check.h"
#include "base/common/safety_rule.h"
#include "protocol/lease_terms.h"
#include "server/service/clock_error.h"

namespace shoal {
namespace {

// Each push is acknowledged, so frequent repetitions would add to the backlog of a saturated leader.
constexpr Duration kPushRepeatPeriod = 200ms;
// Beyond either of these, the keys that were granted longest ago are recalled.
constexpr std::size_t kMaxKeyCount = 131072;
constexpr std::size_t kMaxLeaseCount = 1048576;
// Beyond either of these, the older half of the expired sessions is removed.
constexpr std::size_t kMaxSessionCount = 32768;
constexpr std::size_t kMaxTotalEntryCount = 131072;
constexpr Duration kMaxIdleTime = 1h;

}  // namespace

SessionTable::SessionTable(SetId set_id, std::span<const std::uint64_t> inherited_ids,
                           MonotonicTime takeover_time, std::uint64_t first_epoch)
    : set_id_(set_id), takeover_time_(takeover_time), last_epoch_(first_epoch) {
  if (!is_enforced(SafetyRule::kRecallInheritedProxyClients)) return;
  for (const std::uint64_t session_id : inherited_ids) {
    Session& session = add_session(session_id);
    session.contact.time = takeover_time;
    session.last_wait = {session_id, session.start_position,
                         takeover_time + add_clock_error(kProxyClientTerm)};
    inherited_ids_.insert(session_id);
  }
}

SessionTable::Session& SessionTable::add_session(std::uint64_t session_id) {
  const auto [position, is_new] = sessions_.try_emplace(session_id);
  if (is_new) position->second.epoch = position->second.generation = ++last_epoch_;
  return position->second;
}

void SessionTable::acknowledge_position(std::uint64_t session_id, const pb::LeaseRequest& request) {
  const auto position = sessions_.find(session_id);
  if (position == sessions_.end()) return;
  Session& session = position->second;
  if (!is_enforced(SafetyRule::kRequireAcknowledgedEpoch)) inherited_ids_.erase(session_id);
  if (request.session_epoch() != session.epoch ||
      request.acknowledged_position() <= session.acknowledged_position)
    return;
  session.acknowledged_position = std::min(request.acknowledged_position(), session.get_end_position());
  truncate_log(session, session.acknowledged_position);
  inherited_ids_.erase(session_id);
}

void SessionTable::renew_session(std::uint64_t session_id, const pb::LeaseRequest& request,
                                 const Contact& contact, pb::SessionUpdate& update) {
  Session& session = add_session(session_id);
  SHOAL_CHECK(contact.time >= session.contact.time, "session_id={:016x}", session_id);
  session.contact = contact;
  acknowledge_position(session_id, request);
  fill_update(session, /*position=*/0, update);
  if (!is_enforced(SafetyRule::kCarryRecallsInRenewal)) update.clear_entries();
  update.set_needs_acknowledgement(is_waiting(session.last_wait, contact.time));
}

void SessionTable::fill_update(Session& session, std::uint64_t position, pb::SessionUpdate& update) {
  if (!session.changed_slots.empty()) {
    pb::Invalidation entry;
    *entry.mutable_slots() = std::exchange(session.changed_slots, {}).to_slot_list();
    append_entry(session, std::move(entry));
  }
  update.set_proxy_set_id(set_id_);
  update.set_epoch(session.epoch);
  update.set_start_position(std::max(position, session.start_position));
  for (std::size_t index = update.start_position() - session.start_position; index < session.log.size();
       ++index)
    *update.add_entries() = session.log[index];
  if (!uncovered_slots_.empty()) *update.mutable_uncovered_slots() = uncovered_slots_.to_slot_list();
}

void SessionTable::end_session(std::uint64_t session_id) {
  if (const auto session = sessions_.extract(session_id)) entry_count_ -= session.mapped().log.size();
  inherited_ids_.erase(session_id);
}

void SessionTable::append_entry(Session& session, pb::Invalidation entry) {
  session.log_size += entry.ByteSizeLong();
  session.log.push_back(std::move(entry));
  ++entry_count_;
  if (session.log_size <= kMaxLogSize) return;
  truncate_log(session, session.get_end_position());
  session.generation = ++last_epoch_;
}

void SessionTable::truncate_log(Session& session, std::uint64_t position) {
  SHOAL_CHECK(position <= session.get_end_position(), "position={} end_position={}", position,
              session.get_end_position());
  for (; session.start_position < position; ++session.start_position) {
    session.log_size -= session.log.front().ByteSizeLong();
    session.log.pop_front();
    --entry_count_;
  }
}

void SessionTable::add_holder(std::uint64_t session_id, const LeaseKey& key, MonotonicTime now) {
  const auto [position, is_new_key] = holders_.try_emplace(key);
  Holders& holders = position->second;
  if (is_new_key) holders.grant_position = grant_order_.insert(grant_order_.end(), key);
  grant_order_.splice(grant_order_.end(), grant_order_, holders.grant_position);
  if (holders.generations.insert_or_assign(session_id, sessions_.at(session_id).generation).second)
    ++lease_count_;
  while (lease_count_ > kMaxLeaseCount || holders_.size() > kMaxKeyCount)
    invalidate_key(LeaseKey(grant_order_.front()), {}, now);
}

bool SessionTable::is_holder(std::uint64_t session_id, const LeaseKey& key) const {
  const auto holders = holders_.find(key);
  if (holders == holders_.end()) return false;
  const auto grant = holders->second.generations.find(session_id);
  return grant != holders->second.generations.end() && grant->second == sessions_.at(session_id).generation;
}

void SessionTable::invalidate_key(const LeaseKey& key, const pb::ProxyHolders& holders, MonotonicTime now) {
  if (!is_enforced(SafetyRule::kKeepUnacknowledgedWaits)) waits_.erase(key);
  if (const auto own_holders = holders_.extract(key)) {
    grant_order_.erase(own_holders.mapped().grant_position);
    lease_count_ -= own_holders.mapped().generations.size();
    for (const auto& [session_id, generation] : own_holders.mapped().generations)
      recall_lease(session_id, key, /*is_proxied=*/true, now);
  }
  for (const std::uint64_t session_id : holders.session_ids())
    recall_lease(session_id, key, /*is_proxied=*/false, now);
}

// A session that has expired is not waited for, but gets the entry too, since a renewal would extend its
// lease.
void SessionTable::recall_lease(std::uint64_t session_id, const LeaseKey& key, bool is_proxied,
                                MonotonicTime now) {
  const auto position = sessions_.find(session_id);
  if (position == sessions_.end()) return;
  Session& session = position->second;
  pb::Invalidation entry;
  entry.set_inode_id(key.inode_id);
  entry.set_name(key.name);
  append_entry(session, std::move(entry));
  const Wait wait{session_id, session.get_end_position(),
                  session.contact.time + add_clock_error(get_read_lease_term(key, is_proxied))};
  if (wait.deadline <= now ||
      !is_enforced(is_proxied ? SafetyRule::kWaitForProxyClients : SafetyRule::kWaitForNamedSessions))
    return;
  waits_.emplace(key, wait);
  session.last_wait = {session_id, wait.position, std::max(wait.deadline, session.last_wait.deadline)};
}

Duration SessionTable::report_silence(std::uint64_t session_id, const LeaseKey& key, Duration timeout,
                                      MonotonicTime now) {
  SHOAL_CHECK(timeout >= add_clock_error(kLongWatchTerm), "timeout_ms={}", timeout / 1ms);
  const Contact* contact = find_contact(session_id);
  const MonotonicTime renewal_time = contact != nullptr ? contact->time : forgotten_renewal_time_;
  if (now < renewal_time + timeout) return renewal_time + timeout - now;
  recall_lease(session_id, key, /*is_proxied=*/false, now);
  return 0s;
}

void SessionTable::invalidate_slots(const SlotSet& slots, SlotSet uncovered_slots) {
  uncovered_slots_ = std::move(uncovered_slots);
  for (auto& [session_id, session] : sessions_) session.changed_slots.add(slots);
}

void SessionTable::append_access_time(const pb::ReadRecall& recall) {
  pb::Invalidation entry;
  entry.set_inode_id(recall.inode_id());
  entry.set_name(recall.name());
  *entry.mutable_access_time() = recall.access_time();
  std::vector<std::uint64_t> session_ids = list_holders({recall.inode_id(), recall.name()});
  std::ranges::copy(recall.holders().session_ids(), std::back_inserter(session_ids));
  for (const std::uint64_t session_id : session_ids) {
    if (const auto session = sessions_.find(session_id); session != sessions_.end())
      append_entry(session->second, entry);
  }
}

std::vector<SessionTable::Wait> SessionTable::list_waits(const LeaseKey& key, const pb::ProxyHolders& holders,
                                                         MonotonicTime now) const {
  std::vector<Wait> waits;
  for (auto [wait, end] = waits_.equal_range(key); wait != end; ++wait) waits.push_back(wait->second);
  const MonotonicTime deadline =
      takeover_time_ + add_clock_error(get_read_lease_term(key, /*is_proxied=*/true));
  if (holders.has_proxied_leases() && now < deadline) {
    for (const std::uint64_t session_id : inherited_ids_) waits.push_back({session_id, 1, deadline});
  }
  std::erase_if(waits, [&](const Wait& wait) { return !is_waiting(wait, now); });
  return waits;
}

bool SessionTable::is_waiting(const Wait& wait, MonotonicTime now) const {
  const auto session = sessions_.find(wait.session_id);
  return now < wait.deadline && session != sessions_.end() &&
         session->second.acknowledged_position < wait.position;
}

std::optional<pb::SessionUpdate> SessionTable::make_push(std::uint64_t session_id, MonotonicTime now) {
  Session& session = sessions_.at(session_id);
  if (session.pushed_position == session.get_end_position() && now < session.push_time + kPushRepeatPeriod)
    return std::nullopt;
  pb::SessionUpdate update;
  fill_update(session, session.pushed_position, update);
  return update;
}

void SessionTable::record_push(std::uint64_t session_id, MonotonicTime now) {
  Session& session = sessions_.at(session_id);
  session.pushed_position = session.get_end_position();
  session.push_time = now;
}

const SessionTable::Contact* SessionTable::find_contact(std::uint64_t session_id) const {
  const auto session = sessions_.find(session_id);
  return session == sessions_.end() ? nullptr : &session->second.contact;
}

std::vector<std::uint64_t> SessionTable::list_holders(const LeaseKey& key) const {
  std::vector<std::uint64_t> session_ids;
  if (const auto holders = holders_.find(key); holders != holders_.end()) {
    for (const auto& [session_id, generation] : holders->second.generations)
      session_ids.push_back(session_id);
  }
  return session_ids;
}

void SessionTable::count_valid_leases(absl::flat_hash_map<std::uint64_t, std::uint32_t>& counts,
                                      MonotonicTime now) const {
  for (const auto& [key, holders] : holders_) {
    for (const auto& [session_id, generation] : holders.generations) {
      const auto session = sessions_.find(session_id);
      if (session != sessions_.end() && session->second.generation == generation &&
          now < session->second.contact.time + get_read_lease_term(key, /*is_proxied=*/true))
        ++counts[session_id];
    }
  }
}

void SessionTable::remove_expired_state(MonotonicTime now) {
  absl::erase_if(waits_, [&](const auto& item) { return !is_waiting(item.second, now); });
  std::vector<std::pair<MonotonicTime, std::uint64_t>> expired_sessions;
  for (const auto& [session_id, session] : sessions_) {
    if (session.contact.time + add_clock_error(kProxyClientTerm) <= now)
      expired_sessions.emplace_back(session.contact.time, session_id);
  }
  std::ranges::sort(expired_sessions);
  const bool is_full = sessions_.size() > kMaxSessionCount || entry_count_ > kMaxTotalEntryCount;
  for (std::size_t index = 0; index < expired_sessions.size(); ++index) {
    const auto& [renewal_time, session_id] = expired_sessions[index];
    if ((is_full && 2 * index < expired_sessions.size()) || now - renewal_time >= kMaxIdleTime ||
        inherited_ids_.contains(session_id)) {
      forgotten_renewal_time_ = std::max(forgotten_renewal_time_, renewal_time);
      end_session(session_id);
    }
  }
}

}  // namespace shoal
