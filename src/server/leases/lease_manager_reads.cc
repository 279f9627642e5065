// The part of LeaseManager that grants and revokes read leases.
#include <algorithm>
#include <array>
#include <bit>

#include "base/common/safety_rule.h"
#include "protocol/lease_names.h"
#include "server/directories/move_announcer.h"
#include "server/leases/lease_manager.h"
#include "server/service/clock_error.h"
#include "state/namespace/leases.h"
#include "state/namespace/silences.h"

namespace shoal {
namespace {

// Every proxy renews at every owner, and a set that is down delays changes to its keys for a term. The term
// therefore grows with the volume, so that a leader gets at most this many renewals in each such period.
constexpr std::size_t kMaxProxyRenewalCount = 32;
constexpr Duration kMinProxyRenewalPeriod = 1s;
constexpr Duration kMaxMarkWait = 100ms;
// A failover or a move extends the wait for a silent proxy by up to this period.
constexpr Duration kSilenceLogPeriod = 250ms;
// Keeps a command below the size of a bulk command, which later ones can overtake.
constexpr std::size_t kMaxSilenceBatchSize = 128;

SetId find_last_set_id(const VolumeLayout& layout) {
  return layout.get_sets().empty() ? kNoSet : layout.get_sets().rbegin()->first;
}

pb::LeaseMark make_mark(const LeaseTarget& target, Duration term, SetId max_proxy_set_id = kNoSet) {
  pb::LeaseMark mark;
  mark.set_term_ms(term / 1ms);
  mark.set_covers_permissions_only(target.covers_permissions_only);
  mark.set_max_proxy_set_id(max_proxy_set_id);
  return mark;
}

const pb::Attributes& get_attributes(const pb::SetResponse& response) {
  return response.has_inode() ? response.inode().attributes() : response.outcome().attributes();
}

bool is_inode_key(const LeaseKey& key) { return key.name.empty() || key.name == kDirectoryAttributesName; }

// A leader removes an unlinked inode and ends open writes without a recall, so their leases need a lifetime.
bool is_settled(const pb::Attributes& attributes) {
  return attributes.link_count() != 0 && !attributes.stripes().has_open_writes() &&
         !attributes.stripes().append_pending() && !attributes.has_writable_pages();
}

}  // namespace

std::optional<std::string> LeaseManager::grant_read_lease(const pb::SetRequest& request,
                                                          ConnectionId connection_id,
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
  const bool may_grant = mark != nullptr || (context_.state.leases.size() < kMaxMarkCount &&
                                             !was_recently_recalled(target->key));
  // Proxies also combine the reads of a directory that has just changed.
  const bool should_share = sharing_.record_read(*target, request, context_.loop.now()) &&
                            shared_mark_count_ < kMaxSharedMarkCount && (may_grant || target->is_directory);
  const bool has_shared_mark = mark != nullptr && is_shared_mark(*mark);
  response.set_is_shared((should_share || has_shared_mark) &&
                         (request.has_lookup() || attributes.inode_id() == 0 || is_settled(attributes)));
  if (!may_grant) return std::nullopt;
  if (response.is_shared()) {
    grant_to_proxy(*target, request, connection_id, response);
    if (is_from_proxy && !response.has_lease() && get_holders(target->key).is_marking) return target->key;
  } else if (!has_shared_mark &&
             request.lease_interest() >=
                 (target->is_directory ? pb::LEASE_INTEREST_DIRECTORY : pb::LEASE_INTEREST_READ)) {
    grant_to_client(*target, request, connection_id, response);
  }
  return std::nullopt;
}

void LeaseManager::grant_to_client(const LeaseTarget& target, const pb::SetRequest& request,
                                   ConnectionId connection_id, pb::SetResponse& response) {
  Holders& holders = get_holders(target.key);
  if (!holders.revocation.expired()) return;
  const pb::LeaseMark* mark = context_.state.leases.find(target.key);
  if (mark != nullptr &&
      (names_client(*mark, request.session_id()) || !is_enforced(SafetyRule::kLogReadLeaseHolders))) {
    holders.last_used = context_.loop.now();
    return add_grant(target, request, connection_id, kReadLeaseTerm, kTermsPerLifetime * kReadLeaseTerm,
                     response);
  }
  if (holders.is_marking) return context_.log.flush_deferred();
  if (mark != nullptr && mark->client_ids_size() >= kMaxMarkedClientCount) return;
  holders.last_used = context_.loop.now();
  pb::LeaseMark added = make_mark(target, kReadLeaseTerm);
  added.add_client_ids(request.session_id());
  tasks_.spawn(mark_record(target.key, std::move(added)));
}

void LeaseManager::grant_to_proxy(const LeaseTarget& target, const pb::SetRequest& request,
                                  ConnectionId connection_id, pb::SetResponse& response) {
  Holders& holders = get_holders(target.key);
  const SetId proxy_set_id = request.lease_request().proxy_set_id();
  const SetId last_set_id = std::max(find_last_set_id(context_.layout), context_.state.get_set_id());
  // The layout may lack the newest sets, but a successor must be able to call every set up to the mark's.
  if (!holders.revocation.expired() || proxy_set_id > last_set_id + kSlotCount) return;
  holders.last_used = context_.loop.now();
  if (const LeaseKey key = to_lease_key(target.key); target.is_directory && is_inode_key(key))
    record_proxy_use(key.inode_id, /*is_directory=*/true, proxy_set_id);
  const Duration term = update_proxy_term();
  const pb::LeaseMark* mark = context_.state.leases.find(target.key);
  if (mark != nullptr && mark->silence_ms() != 0) return;
  if (mark == nullptr || !is_shared_mark(*mark) || mark->term_ms() * 1ms < term ||
      (mark->max_proxy_set_id() < proxy_set_id && is_enforced(SafetyRule::kLogProxySets))) {
    if (holders.is_marking) return;
    if (mark == nullptr || !is_shared_mark(*mark)) ++shared_mark_count_;
    tasks_.spawn(mark_record(target.key, make_mark(target, term, std::max(last_set_id, proxy_set_id))));
  } else if (proxy_set_id != kNoSet) {
    add_grant(target, request, connection_id, term, /*lifetime=*/std::nullopt, response);
  }
}

void LeaseManager::add_grant(const LeaseTarget& target, const pb::SetRequest& request,
                             ConnectionId connection_id, Duration term, std::optional<Duration> lifetime,
                             pb::SetResponse& response) {
  const LeaseKey key = to_lease_key(target.key);
  pb::LeaseGrant& grant = *response.mutable_lease();
  grantor_.renew_session(request, connection_id, term, grant);
  grantor_.add_lease(request.session_id(), key, term, lifetime);
  grant.set_key_name(key.name);
  if (lifetime) grant.set_lifetime_ms(*lifetime / 1ms);
}

void LeaseManager::renew_proxy_session(const pb::SetRequest& request, ConnectionId connection_id,
                                       pb::SetResponse& response) {
  grantor_.renew_session(request, connection_id, update_proxy_term(), *response.mutable_lease());
}

// All leases of an epoch have one term, which their marks cover.
Duration LeaseManager::update_proxy_term() {
  // A power of 2, because each change of the term ends all leases of proxies.
  const std::size_t set_count =
      std::bit_ceil(std::max(context_.layout.get_sets().size(), kMaxProxyRenewalCount));
  const Duration term =
      kProxyRenewalMargin + kMinProxyRenewalPeriod * static_cast<int>(set_count / kMaxProxyRenewalCount);
  if (std::exchange(proxy_term_, term) != term) grantor_.end_proxy_epochs();
  return term;
}

Task<> LeaseManager::mark_record(std::string key, pb::LeaseMark mark) {
  get_holders(key).is_marking = true;
  pb::SetCommand command;
  std::shared_ptr<Revocation> revocation;
  const pb::LeaseMark* existing = context_.state.leases.find(key);
  if (existing != nullptr && is_shared_mark(mark) && !is_shared_mark(*existing)) {
    revocation = co_await revoke_read_leases(key);
    command.add_revoked_keys(key);
  }
  command.mutable_mark_record()->set_key(key);
  *command.mutable_mark_record()->mutable_mark() = std::move(mark);
  static_cast<void>(
      co_await context_.propose_for_slot(*find_record_slot(key, std::nullopt), std::move(command), {},
                                         revocation ? Urgency::kImmediate : Urgency::kDeferred));
  get_holders(key).is_marking = false;
  marking_finished_.notify_all();
}

Task<> LeaseManager::wait_for_mark(std::string key) {
  context_.log.flush_deferred();
  const MonotonicTime deadline = context_.loop.now() + kMaxMarkWait;
  while (get_holders(key).is_marking && context_.loop.now() < deadline)
    co_await marking_finished_.wait_for(deadline - context_.loop.now());
}

void LeaseManager::invalidate_fenced_files(const pb::ExpireFileLocks& expiry) {
  for (const std::string& locks_key : expiry.keys()) {
    const std::string key = make_inode_key(read_big_endian<InodeId>(locks_key, 1));
    const pb::LeaseMark* mark = context_.state.leases.find(key);
    if (mark == nullptr || is_write_mark(*mark)) continue;
    recall_inherited_leases(key, *mark);
    grantor_.start_recall(to_lease_key(key));
  }
}

MonotonicTime LeaseManager::get_inherited_expiry(const pb::LeaseMark& mark) const {
  if (mark.marked_at() > takeover_clock_ || !is_enforced(SafetyRule::kRecallInheritedLeases)) return {};
  return std::min(takeover_time_, context_.loop.now() - mark.silence_ms() * 1ms) +
         add_clock_error(mark.term_ms() * 1ms);
}

void LeaseManager::recall_inherited_leases(const std::string& key, const pb::LeaseMark& mark) {
  const MonotonicTime expiry_time = get_inherited_expiry(mark);
  if (expiry_time <= context_.loop.now()) return;
  Holders& holders = get_holders(key);
  // A later takeover brings no further leases under a mark with a silence.
  if (mark.silence_ms() != 0 &&
      std::exchange(holders.recalled_mark_timestamp, mark.marked_at()) == mark.marked_at())
    return;
  if (std::exchange(holders.recalled_takeover_clock, takeover_clock_) == takeover_clock_) return;
  for (SetId set_id = 1; set_id <= mark.max_proxy_set_id(); ++set_id)
    grantor_.start_inherited_recall(to_lease_key(key), /*session_id=*/0, set_id, expiry_time);
  for (const std::uint64_t client_id : mark.client_ids())
    grantor_.start_inherited_recall(to_lease_key(key), client_id, kNoSet, expiry_time);
}

// The next owner of a slot counts on their expiry, so this set must not renew them.
void LeaseManager::recall_moved_leases() {
  leased_slots_ = context_.state.get_owned_slots();
  if (!is_enforced(SafetyRule::kRecallMovedLeases)) return;
  for (const auto& [key, holders] : holders_) {
    if (!leased_slots_.contains(*find_record_slot(key, std::nullopt)))
      grantor_.start_recall(to_lease_key(key));
  }
}

Task<std::shared_ptr<LeaseManager::Revocation>> LeaseManager::revoke_read_leases(std::string key) {
  // The Holders stay in the map while the revocation exists.
  Holders& holders = get_holders(key);
  std::shared_ptr<Revocation> revocation = holders.revocation.lock();
  if (!revocation) holders.revocation = revocation = std::make_shared<Revocation>();
  const LeaseKey lease_key = to_lease_key(key);
  grantor_.start_recall(lease_key);
  // The slot can leave and return meanwhile, with other leases.
  while (const pb::LeaseMark* mark = context_.state.leases.find(key)) {
    if (is_write_mark(*mark)) break;
    recall_inherited_leases(key, *mark);
    if (is_shared_mark(*mark) && is_inode_key(lease_key))
      record_proxy_use(lease_key.inode_id, mark->covers_permissions_only() || !lease_key.name.empty());
    if (!grantor_.has_pending_recall(lease_key)) break;
    recall_times_[key] = context_.loop.now();
    if (is_shared_mark(*mark)) {
      revoking_shared_keys_.insert(key);
      if (silence_task_.empty()) silence_task_.spawn(log_proxy_silences());
    }
    co_await grantor_.wait_for_recalls(lease_key);
    recall_times_[key] = context_.loop.now();
  }
  co_return revocation;
}

std::shared_ptr<LeaseManager::Revocation> LeaseManager::add_proxy_silence(const std::string& key,
                                                                          pb::SetCommand& command) {
  const pb::LeaseMark* mark = context_.state.leases.find(key);
  if (mark == nullptr || !is_shared_mark(*mark) || get_holders(key).revocation.expired()) return nullptr;
  // The slot may have left and returned, with other leases.
  recall_inherited_leases(key, *mark);
  const Duration remaining_time = grantor_.get_remaining_recall_time(to_lease_key(key));
  if (remaining_time == 0s) return nullptr;
  add_silence(command, key, mark->marked_at(),
              std::max<Duration>(add_clock_error(mark->term_ms() * 1ms) - remaining_time, 0s));
  return get_holders(key).revocation.lock();
}

Task<> LeaseManager::log_proxy_silences() {
  while (!revoking_shared_keys_.empty()) {
    co_await sleep_for(context_.loop, kSilenceLogPeriod);
    for (std::set<std::string> keys = std::exchange(revoking_shared_keys_, {}); !keys.empty();) {
      pb::SetCommand command;
      // They prevent grants until the marks do, even if their requests are cancelled.
      RevocationList revocations;
      while (!keys.empty() && revocations.size() < kMaxSilenceBatchSize) {
        auto key = keys.extract(keys.begin());
        if (std::shared_ptr<Revocation> revocation = add_proxy_silence(key.value(), command)) {
          revocations.push_back(std::move(revocation));
          revoking_shared_keys_.insert(std::move(key));
        }
      }
      if (!revocations.empty())
        static_cast<void>(co_await context_.start_proposal(command, {}, Urgency::kImmediate));
    }
  }
}

void LeaseManager::record_proxy_use(InodeId inode_id, bool is_directory, SetId proxy_set_id) {
  if (!is_directory) {
    if (is_enforced(SafetyRule::kCountProxiedOpeners)) file_uses_.record_unknown_use(inode_id);
    return;
  }
  if (proxy_uses_.find(inode_id) == nullptr)
    proxy_uses_[inode_id] = {.takeover_clock = takeover_clock_,
                             .has_earlier_uses = is_directory_shared(inode_id)};
  ProxyUses& uses = proxy_uses_[inode_id];
  uses.last_use_time = context_.loop.now();
  if (proxy_set_id != kNoSet) uses.set_ids.insert(proxy_set_id);
}

bool LeaseManager::is_directory_shared(InodeId directory_id) const {
  const std::array keys{make_inode_key(directory_id), make_directory_attributes_key(directory_id)};
  return std::ranges::any_of(keys, [this](const std::string& key) {
    const pb::LeaseMark* mark = context_.state.leases.find(key);
    return mark != nullptr && is_shared_mark(*mark);
  });
}

std::vector<SetId> LeaseManager::list_watching_proxies(InodeId directory_id) {
  const ProxyUses* uses = proxy_uses_.find(directory_id);
  const bool was_used_lately =
      uses != nullptr && context_.loop.now() - uses->last_use_time < MoveAnnouncer::kWatchDuration;
  if (!was_used_lately && !is_directory_shared(directory_id)) return {};
  std::vector<SetId> set_ids = context_.layout.list_current_sets();
  if (uses != nullptr && !uses->has_earlier_uses && uses->takeover_clock == takeover_clock_)
    std::erase_if(set_ids, [uses](SetId set_id) { return !uses->set_ids.contains(set_id); });
  return set_ids;
}

}  // namespace shoal
