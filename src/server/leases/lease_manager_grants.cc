// The part of LeaseManager that grants read leases, and knows their holders.
#include <algorithm>
#include <array>

#include "base/common/safety_rule.h"
#include "protocol/lease_names.h"
#include "server/directories/move_announcer.h"
#include "server/leases/lease_manager.h"
#include "server/service/clock_error.h"
#include "state/namespace/leases.h"

namespace shoal {
namespace {

constexpr Duration kMaxMarkWait = 100ms;

SetId find_last_set_id(const VolumeLayout& layout) {
  return layout.get_sets().empty() ? kNoSet : layout.get_sets().rbegin()->first;
}

pb::LeaseMark make_mark(const LeaseTarget& target) {
  pb::LeaseMark mark;
  mark.set_covers_permissions_only(target.covers_permissions_only);
  return mark;
}

pb::LeaseHolder make_holder(const pb::SetRequest& request) {
  pb::LeaseHolder holder;
  holder.set_proxy_set_id(request.lease_request().session_proxy_set_id());
  holder.set_session_id(request.session_id());
  return holder;
}

const pb::Attributes& get_attributes(const pb::SetResponse& response) {
  return response.has_inode() ? response.inode().attributes() : response.outcome().attributes();
}

// A leader removes an unlinked inode and ends open writes without a recall, so their leases need a lifetime.
bool is_settled(const pb::SetRequest& request, const pb::Attributes& attributes) {
  return request.has_lookup() || attributes.inode_id() == 0 ||
         (attributes.link_count() != 0 && !attributes.stripes().has_open_writes() &&
          !attributes.stripes().append_pending() && !attributes.has_writable_pages());
}

std::array<std::string, 2> make_inode_mark_keys(InodeId inode_id) {
  return {make_inode_key(inode_id), make_directory_attributes_key(inode_id)};
}

}  // namespace

std::optional<std::string> LeaseManager::grant_read_lease(const pb::SetRequest& request,
                                                          pb::SetResponse& response) {
  const pb::Attributes& attributes = get_attributes(response);
  const bool is_from_proxy = request.lease_request().proxy_set_id() != kNoSet;
  if (is_from_proxy && attributes.inode_id() != 0)
    record_proxy_use(attributes.inode_id(), attributes.has_directory(),
                     request.lease_request().proxy_set_id());
  const std::optional<LeaseTarget> target = find_lease_target(context_, request, response);
  if (!target) return std::nullopt;
  const pb::LeaseMark* mark = context_.state.leases.find(target->key);
  if (mark != nullptr && is_write_mark(*mark)) return std::nullopt;
  const bool may_grant =
      mark != nullptr ? !is_revoked_mark(*mark)
                      : context_.state.leases.size() < kMaxMarkCount && !was_recently_recalled(target->key);
  const bool is_mark_full = mark != nullptr && mark->holders_size() >= kMaxNamedHolderCount &&
                            !names_holder(*mark, make_holder(request));
  // Proxies also combine the reads of a directory that has just changed.
  const bool should_share = (sharing_.record_read(*target, request, context_.loop.now()) || is_mark_full) &&
                            shared_mark_count_ < kMaxSharedMarkCount && (may_grant || target->is_directory);
  const bool has_shared_mark = mark != nullptr && is_shared_mark(*mark);
  response.set_is_shared((should_share || has_shared_mark) && is_settled(request, attributes));
  if (!may_grant) return std::nullopt;
  if (const auto state = mark_states_.find(target->key); state != mark_states_.end() &&
                                                         !state->second.revocation.expired() &&
                                                         is_enforced(SafetyRule::kRefuseGrantDuringChange))
    return std::nullopt;
  if (response.is_shared()) {
    grant_to_proxy(*target, request, response);
    if (is_from_proxy && !response.has_lease() && get_mark_state(target->key).is_marking) return target->key;
  } else if (!has_shared_mark && !is_mark_full && request.lease_request().session_proxy_set_id() != kNoSet &&
             request.lease_interest() >=
                 (target->is_directory ? pb::LEASE_INTEREST_DIRECTORY : pb::LEASE_INTEREST_READ)) {
    grant_to_session(*target, request, response);
    // A directory's lease lasts, so the wait for its mark occurs once, and saves another read.
    if (target->is_directory && response.is_lease_pending()) return target->key;
  }
  return std::nullopt;
}

void LeaseManager::grant_to_session(const LeaseTarget& target, const pb::SetRequest& request,
                                    pb::SetResponse& response) {
  const pb::LeaseMark* mark = context_.state.leases.find(target.key);
  if (mark != nullptr &&
      (names_holder(*mark, make_holder(request)) || !is_enforced(SafetyRule::kLogReadLeaseHolders))) {
    std::optional<Duration> lifetime;
    if (!is_settled(request, get_attributes(response))) lifetime = kFileLeaseLifetime;
    if (mark->lifetime_ms() != 0) lifetime = mark->lifetime_ms() * 1ms;
    add_grant(target.key, *mark, lifetime, response).has_named_holders = true;
    return;
  }
  response.set_is_lease_pending(true);
  if (get_mark_state(target.key).is_marking) return context_.log.flush_deferred();
  pb::LeaseMark added = make_mark(target);
  *added.add_holders() = make_holder(request);
  if (!target.is_directory) added.set_lifetime_ms(kFileLeaseLifetime / 1ms);
  tasks_.spawn(mark_record(target.key, std::move(added)));
}

void LeaseManager::grant_to_proxy(const LeaseTarget& target, const pb::SetRequest& request,
                                  pb::SetResponse& response) {
  const SetId proxy_id = request.lease_request().proxy_set_id();
  const SetId last_set_id = std::max(find_last_set_id(context_.layout), context_.state.get_set_id());
  // The layout may lack the newest sets, but a successor must be able to call every set up to the mark's.
  if (proxy_id > last_set_id + kSlotCount) return;
  const pb::LeaseMark* mark = context_.state.leases.find(target.key);
  if (mark == nullptr || !is_shared_mark(*mark) ||
      (mark->max_proxy_set_id() < proxy_id && is_enforced(SafetyRule::kLogProxySets))) {
    if (get_mark_state(target.key).is_marking) return;
    if (mark == nullptr || !is_shared_mark(*mark)) ++shared_mark_count_;
    pb::LeaseMark added = make_mark(target);
    added.set_max_proxy_set_id(std::max(last_set_id, proxy_id));
    tasks_.spawn(mark_record(target.key, std::move(added)));
  } else if (proxy_id != kNoSet) {
    add_grant(target.key, *mark, /*lifetime=*/std::nullopt, response).proxy_ids.add(proxy_id);
  }
}

LeaseManager::Grants& LeaseManager::add_grant(const std::string& key, const pb::LeaseMark& mark,
                                              std::optional<Duration> lifetime, pb::SetResponse& response) {
  const MonotonicTime now = get_mark_state(key).last_grant_time = context_.loop.now();
  response.mutable_lease()->set_key_name(to_lease_key(key).name);
  if (lifetime) response.mutable_lease()->set_lifetime_ms(*lifetime / 1ms);
  Grants& grants = get_grants(key, mark);
  grants.lifetime_end =
      std::max(grants.lifetime_end, lifetime ? now + add_clock_error(*lifetime) : MonotonicTime::max());
  return grants;
}

Task<> LeaseManager::mark_record(std::string key, pb::LeaseMark mark) {
  MarkState& state = get_mark_state(key);
  state.is_marking = true;
  state.last_grant_time = context_.loop.now();
  // Takes stock of the inherited leases before the mark widens. Without a mark there are none.
  const pb::LeaseMark* existing = context_.state.leases.find(key);
  get_grants(key, existing != nullptr ? *existing : pb::LeaseMark::default_instance());
  pb::SetCommand command;
  command.mutable_mark_record()->set_key(key);
  *command.mutable_mark_record()->mutable_mark() = std::move(mark);
  static_cast<void>(co_await context_.propose_for_slot(*find_record_slot(key, std::nullopt),
                                                       std::move(command), {}, Urgency::kDeferred));
  state.is_marking = false;
  marking_finished_.notify_all();
}

Task<> LeaseManager::wait_for_mark(std::string key) {
  context_.log.flush_deferred();
  const MonotonicTime deadline = context_.loop.now() + kMaxMarkWait;
  while (get_mark_state(key).is_marking && context_.loop.now() < deadline)
    co_await marking_finished_.wait_for(deadline - context_.loop.now());
}

LeaseManager::Grants& LeaseManager::get_grants(const std::string& key, const pb::LeaseMark& mark) {
  MarkState& state = get_mark_state(key);
  const std::uint64_t slot_epoch = get_slot_epoch(context_.state, key);
  if (std::exchange(state.known_slot_epoch, slot_epoch) == slot_epoch ||
      (mark.holders().empty() && !is_shared_mark(mark)) || !is_enforced(SafetyRule::kRecallInheritedLeases))
    return state.grants;
  state.grants = {.proxy_ids = IntervalSet({1, mark.max_proxy_set_id() + 1}),
                  .has_named_holders = true,
                  .lifetime_end = mark.lifetime_ms() != 0
                                      ? takeover_time_ + add_clock_error(mark.lifetime_ms() * 1ms)
                                      : MonotonicTime::max()};
  return state.grants;
}

void LeaseManager::collect_holders(const std::string& key, HoldersByProxy& holders) {
  const pb::LeaseMark* mark = context_.state.leases.find(key);
  if (mark == nullptr || is_write_mark(*mark)) return;
  const Grants& grants = get_grants(key, *mark);
  for (const Interval& proxy_ids : grants.proxy_ids.get_intervals()) {
    for (SetId proxy_id = proxy_ids.begin; proxy_id < proxy_ids.end; ++proxy_id)
      holders[proxy_id].set_has_proxied_leases(true);
  }
  if (!grants.has_named_holders) return;
  for (const pb::LeaseHolder& holder : mark->holders()) {
    pb::ProxyHolders& named = holders[holder.proxy_set_id()];
    if (std::ranges::count(named.session_ids(), holder.session_id()) == 0)
      named.add_session_ids(holder.session_id());
  }
}

void LeaseManager::count_read_leases(absl::flat_hash_map<std::uint64_t, std::uint32_t>& counts) const {
  for (const auto& [key, mark] : context_.state.leases.get_marks()) {
    for (const pb::LeaseHolder& holder : mark.holders()) {
      if (const auto count = counts.find(holder.session_id()); count != counts.end()) ++count->second;
    }
  }
}

void LeaseManager::record_proxy_use(InodeId inode_id, bool is_directory, SetId proxy_id) {
  if (!is_directory) {
    if (is_enforced(SafetyRule::kCountProxiedOpeners)) file_uses_.record_unknown_use(inode_id);
    return;
  }
  ProxyUses& uses = proxy_uses_[inode_id];
  uses.last_use_time = context_.loop.now();
  uses.holders[proxy_id].set_has_proxied_leases(true);
}

void LeaseManager::record_holders_as_users(const std::string& key, const pb::LeaseMark& mark) {
  const LeaseKey lease_key = to_lease_key(key);
  if (mark.covers_permissions_only() || lease_key.name == kDirectoryAttributesName) {
    ProxyUses& uses = proxy_uses_[lease_key.inode_id];
    if (context_.loop.now() - uses.last_use_time >= MoveAnnouncer::kWatchDuration) uses.holders.clear();
    uses.last_use_time = context_.loop.now();
    collect_holders(key, uses.holders);
  } else if (lease_key.name.empty() && is_shared_mark(mark)) {
    record_proxy_use(lease_key.inode_id, /*is_directory=*/false, kNoSet);
  }
}

LeaseManager::HoldersByProxy LeaseManager::list_watching_proxies(InodeId directory_id) {
  HoldersByProxy holders;
  if (const ProxyUses* uses = proxy_uses_.find(directory_id);
      uses != nullptr && context_.loop.now() - uses->last_use_time < MoveAnnouncer::kWatchDuration)
    holders = uses->holders;
  for (const std::string& key : make_inode_mark_keys(directory_id)) collect_holders(key, holders);
  std::erase_if(holders, [&](const auto& item) { return context_.layout.is_removed(item.first); });
  return holders;
}

}  // namespace shoal
