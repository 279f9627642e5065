#include "server/leases/short_lease_manager.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/common/safety_rule.h"
#include "rpc/message_codec.h"
#include "server/service/clock_error.h"
#include "server/service/record_reads.h"
#include "state/namespace/entries.h"

namespace shoal {
namespace {

// A record that several sessions use is not leased again at once.
constexpr Duration kRecallBackoff = 1s;
// A directory that has been unchanged for longer can have a read lease, which is renewed. A short lease
// covers the time until that is logged.
constexpr Duration kMaxDirectoryAge = 1s;
// A walk takes no lease on a directory that is being filled, since the recall would end its writer's leases.
constexpr Duration kMinWalkedDirectoryAge = 250ms;
// Other sessions often read a file while its writer still has the lease. Each holder costs a change one
// recall.
constexpr std::size_t kMaxFileHolderCount = 4;
constexpr Duration kRemovalPeriod = 250ms;

bool is_widening_name(const SetState& state, const pb::EntryName& name) {
  return !name.wide() && state.widening_directories.contains(name.directory_id());
}

// Returns the directory to which a successful step has given its name, or 0.
InodeId find_named_directory(const pb::Step& step, const pb::Outcome& outcome) {
  if (S_ISDIR(step.create_entry().inode().mode())) return outcome.attributes().inode_id();
  const pb::Entry& entry = step.insert_entry().entry();
  if (S_ISDIR(entry.file_type())) return entry.inode_id();
  return step.has_insert_entry() ? outcome.renamed_directory_id() : 0;
}

// A rename on one set raises the change time of a directory that it does not name. Returns its id, or 0.
InodeId find_renamed_directory(SetState& state, const pb::SetRequest& request) {
  if (request.execute().steps().empty() || !is_enforced(SafetyRule::kRecallRenamedDirectory)) return 0;
  const pb::Step::RemoveEntry& remove = request.execute().steps(0).remove_entry();
  if (!remove.reports_renamed_directory()) return 0;
  const Result<std::optional<pb::Entry>> entry = find_entry(state, remove.name());
  return entry && *entry && S_ISDIR((*entry)->file_type()) ? (*entry)->inode_id() : 0;
}

// True if the leader's own work may yet change the file.
bool has_unfinished_writes(const pb::StripeState& stripes) {
  return stripes.has_open_writes() || stripes.append_pending() || stripes.fence_epoch() != 0 ||
         !stripes.truncations().empty();
}

}  // namespace

ShortLeaseManager::Change::Change(ShortLeaseManager& manager, const pb::SetRequest& request)
    : manager_(manager), keys_(list_changed_keys(request)), session_id_(request.retry_id().session_id()) {
  if (const InodeId directory_id = find_renamed_directory(manager_.context_.state, request);
      directory_id != 0 && std::ranges::count(keys_, directory_id) == 0)
    keys_.push_back(directory_id);
  for (const ShortLeaseKey key : keys_) {
    PendingChanges& changes = manager_.pending_changes_[key];
    changes.have_overlapped |= ++changes.count > 1;
  }
  const pb::EntryName* name = find_last_entry_name(request);
  if (!request.wants_short_lease() || name == nullptr || name->wide()) return;
  if (const std::optional<pb::Attributes> attributes =
          manager_.find_directory_attributes(name->directory_id()))
    previous_directory_version_ = attributes->directory().modified_at();
}

ShortLeaseManager::Change::~Change() {
  for (const ShortLeaseKey key : keys_) {
    const auto changes = manager_.pending_changes_.find(key);
    if (--changes->second.count == 0) manager_.pending_changes_.erase(changes);
  }
}

bool ShortLeaseManager::Change::has_conflicts() const {
  return std::ranges::any_of(
      keys_, [this](ShortLeaseKey key) { return manager_.count_conflicts(key, session_id_) != 0; });
}

bool ShortLeaseManager::Change::is_only_change(ShortLeaseKey key) const {
  const auto changes = manager_.pending_changes_.find(key);
  return changes != manager_.pending_changes_.end() && !changes->second.have_overlapped;
}

void ShortLeaseManager::Change::grant_leases(const pb::SetRequest& request, ConnectionId connection_id,
                                             pb::Outcome& outcome) {
  const pb::EntryName* name = find_last_entry_name(request);
  if (!request.wants_short_lease() || name == nullptr || outcome.error_code() != 0 || outcome.is_repeated())
    return;
  const Holder holder{.session_id = session_id_, .connection_id = connection_id};
  pb::ShortLeaseGrant& grant = *outcome.mutable_short_lease();
  const pb::Step& step = *request.execute().steps().rbegin();
  const bool is_name_current = is_only_change(make_short_lease_key(name->directory_id(), name->name()));
  if (const InodeId directory_id = find_named_directory(step, outcome); directory_id != 0) {
    grant.mutable_created_entry()->set_inode_id(directory_id);
    grant.mutable_created_entry()->set_file_type(S_IFDIR);
    grant.set_covers_outcome(is_name_current && manager_.try_grant_name(*name, holder));
  } else if (is_name_current && step.has_create_entry() && !step.create_entry().inode().is_left_closed()) {
    // The leader does not count the creator of a file that is left closed among its users.
    grant.set_covers_outcome(manager_.try_grant_file(*name, outcome.attributes(), holder));
    grant.set_covers_final_name(manager_.try_grant_final_name(*name, holder));
  }
  if (grant.covers_outcome() || grant.covers_final_name()) manager_.complete_grant(session_id_, grant);
  if (name->wide() || !is_only_change(name->directory_id())) return;
  std::optional<pb::Attributes> directory = manager_.find_directory_attributes(name->directory_id());
  if (!directory || !manager_.try_grant_directory(*directory, holder)) return;
  if (grant.session_id() == 0) manager_.complete_grant(session_id_, grant);
  *grant.mutable_directory() = *std::move(directory);
  grant.set_previous_directory_version(previous_directory_version_);
  if (!step.has_create_entry()) return;
  grant.mutable_created_entry()->set_inode_id(outcome.attributes().inode_id());
  grant.mutable_created_entry()->set_file_type(outcome.attributes().mode() & S_IFMT);
}

void ShortLeaseManager::complete_grant(std::uint64_t session_id, pb::ShortLeaseGrant& grant) {
  grant.set_session_id(session_id);
  const Duration term = is_enforced(SafetyRule::kWaitOutShortLeases)
                            ? context_.log.delegate_lease(kMaxShortLeaseTerm)
                            : kMaxShortLeaseTerm;
  grant.set_term_ms(term / 1ms);
}

void ShortLeaseManager::grant_for_read(const pb::SetRequest& request, ConnectionId connection_id,
                                       bool is_shared, pb::Outcome& outcome) {
  const pb::Attributes& attributes = outcome.attributes();
  const ShortLeaseKey key =
      request.has_lookup() ? make_short_lease_key(request.lookup().directory_id(), request.lookup().name())
                           : attributes.inode_id();
  if (pending_changes_.contains(key) && is_enforced(SafetyRule::kRefuseShortLeaseDuringChange)) return;
  const Holder holder{.session_id = request.session_id(), .connection_id = connection_id};
  if (!request.has_lookup()) {
    if (!attributes.has_directory()) return;
    const bool is_quiet = context_.estimate_age(attributes.directory().modified_at()) >= kMaxDirectoryAge;
    if (!(is_quiet ? !is_shared : request.has_get_attributes()) || !try_grant_directory(attributes, holder))
      return;
  } else if (S_ISDIR(outcome.entry().file_type())) {
    if (is_shared || !try_grant_entry(request.lookup(), request.session_id(), connection_id)) return;
  } else if (outcome.has_entry()) {
    if (!try_grant_file(request.lookup(), attributes, holder)) return;
    outcome.mutable_short_lease()->set_covers_final_name(try_grant_final_name(request.lookup(), holder));
  } else if (!request.leases_missing_name() || !try_grant_name(request.lookup(), holder)) {
    return;
  }
  complete_grant(request.session_id(), *outcome.mutable_short_lease());
  outcome.mutable_short_lease()->set_covers_outcome(true);
}

bool ShortLeaseManager::try_grant_entry(const pb::EntryName& name, std::uint64_t session_id,
                                        ConnectionId connection_id) {
  return !is_widening_name(context_.state, name) &&
         context_.state.transactions.find_conflict({make_entry_key(name), false}) == nullptr &&
         try_grant_key(make_short_lease_key(name.directory_id(), name.name()),
                       {.session_id = session_id,
                        .connection_id = connection_id,
                        .slot = get_entry_slot(name),
                        .directory_id = name.directory_id()});
}

bool ShortLeaseManager::try_grant_inode(const pb::Attributes& attributes, std::uint64_t session_id,
                                        ConnectionId connection_id) {
  const InodeId inode_id = attributes.inode_id();
  const Holder holder{.session_id = session_id, .connection_id = connection_id, .slot = get_slot(inode_id)};
  if (attributes.has_directory()) {
    return !pending_changes_.contains(inode_id) &&
           context_.estimate_age(attributes.directory().modified_at()) >= kMinWalkedDirectoryAge &&
           try_grant_directory(attributes, holder);
  }
  return (attributes.link_count() == 1 || !is_enforced(SafetyRule::kRefuseBatchedHardLinks)) &&
         !attributes.has_writable_pages() && !has_unfinished_writes(attributes.stripes()) &&
         is_settled_inode(context_.state, inode_id) && try_grant_key(inode_id, holder);
}

bool ShortLeaseManager::try_grant_key(ShortLeaseKey key, const Holder& holder) {
  if (pending_changes_.contains(key) || !may_grant(key, holder)) return false;
  add_lease(key, holder);
  return true;
}

bool ShortLeaseManager::may_grant(ShortLeaseKey key, const Holder& holder, std::size_t max_holder_count) {
  if (key == 0 || holder.session_id == 0 || !context_.log.has_leader_lease() ||
      !context_.state.owns(holder.slot) || std::ranges::any_of(drained_slots_, [&](const auto& item) {
        return item.second.contains(holder.slot);
      })) {
    return false;
  }
  const auto leases = leases_.find(key);
  const auto is_backing_off = [this](const Lease& lease) {
    return context_.loop.now() < lease.next_grant_time;
  };
  return leases == leases_.end() || (std::ranges::none_of(leases->second, is_backing_off) &&
                                     count_conflicts(key, holder.session_id) < max_holder_count);
}

void ShortLeaseManager::add_lease(ShortLeaseKey key, const Holder& holder) {
  LeaseList& leases = leases_[key];
  const auto is_replaced = [&](const Lease& lease) { return !is_conflict(lease, holder.session_id); };
  leases.erase(std::remove_if(leases.begin(), leases.end(), is_replaced), leases.end());
  leases.push_back(
      {.holder = holder, .expiry_time = context_.loop.now() + add_clock_error(kMaxShortLeaseTerm)});
  if (removal_task_.empty()) removal_task_.spawn(remove_expired_leases());
}

bool ShortLeaseManager::try_grant_file(const pb::EntryName& name, const pb::Attributes& attributes,
                                       Holder holder) {
  const InodeId inode_id = attributes.inode_id();
  const ShortLeaseKey name_key = make_short_lease_key(name.directory_id(), name.name());
  Holder inode_holder = holder;
  inode_holder.slot = get_slot(inode_id);
  holder.slot = get_entry_slot(name);
  holder.directory_id = name.directory_id();
  if (!is_short_lease_file(attributes) || is_widening_name(context_.state, name) ||
      pending_changes_.contains(inode_id) || !may_grant(name_key, holder, kMaxFileHolderCount) ||
      !may_grant(inode_id, inode_holder, kMaxFileHolderCount)) {
    return false;
  }
  add_lease(name_key, holder);
  add_lease(inode_id, inode_holder);
  return true;
}

bool ShortLeaseManager::try_grant_directory(const pb::Attributes& attributes, Holder holder) {
  const InodeId directory_id = attributes.inode_id();
  holder.slot = get_slot(directory_id);
  holder.directory_id = directory_id;
  if (attributes.directory().spread() != pb::SPREAD_NARROW || !may_grant(directory_id, holder) ||
      context_.state.transactions.find_conflict({make_inode_key(directory_id), true}) != nullptr) {
    return false;
  }
  add_lease(directory_id, holder);
  return true;
}

bool ShortLeaseManager::try_grant_name(const pb::EntryName& name, Holder holder) {
  const ShortLeaseKey key = make_short_lease_key(name.directory_id(), name.name());
  holder.slot = get_entry_slot(name);
  holder.directory_id = name.directory_id();
  if (is_widening_name(context_.state, name) || !may_grant(key, holder)) return false;
  add_lease(key, holder);
  return true;
}

bool ShortLeaseManager::try_grant_final_name(pb::EntryName name, Holder holder) {
  std::string final_name(strip_temporary_affixes(name.name()));
  if (final_name.size() == name.name().size()) return false;
  name.set_name(std::move(final_name));
  if (pending_changes_.contains(make_short_lease_key(name.directory_id(), name.name())) ||
      context_.state.transactions.find_conflict({make_entry_key(name), false}) != nullptr) {
    return false;
  }
  const Result<std::optional<pb::Entry>> entry = find_entry(context_.state, name);
  return entry && !entry->has_value() && try_grant_name(name, holder);
}

std::optional<pb::Attributes> ShortLeaseManager::find_directory_attributes(InodeId directory_id) {
  Result<std::optional<pb::Attributes>> attributes = find_settled_attributes(context_.state, directory_id);
  return attributes ? *std::move(attributes) : std::nullopt;
}

bool ShortLeaseManager::is_conflict(const Lease& lease, std::uint64_t session_id) const {
  return lease.holder.session_id != session_id && context_.loop.now() < lease.expiry_time;
}

std::size_t ShortLeaseManager::count_conflicts(ShortLeaseKey key, std::uint64_t session_id) const {
  const auto leases = leases_.find(key);
  if (leases == leases_.end()) return 0;
  return std::ranges::count_if(leases->second,
                               [&](const Lease& lease) { return is_conflict(lease, session_id); });
}

void ShortLeaseManager::send_recall(ShortLeaseKey key, Lease& lease) {
  lease.recall_id = context_.loop.generate_random();
  lease.next_grant_time = context_.loop.now() + kRecallBackoff;
  pb::Recall recall;
  recall.set_session_id(lease.holder.session_id);
  recall.set_slot(lease.holder.slot);
  recall.mutable_acknowledgement()->set_short_lease_key(key);
  recall.mutable_acknowledgement()->set_recall_id(lease.recall_id);
  transport_.push(lease.holder.connection_id, Service::kClient, encode_message(recall));
}

// A lost recall is not repeated, since the lease expires about as soon.
Task<> ShortLeaseManager::recall_leases(ShortLeaseKeys keys, std::uint64_t session_id) {
  while (is_enforced(SafetyRule::kRecallShortLeases)) {
    MonotonicTime expiry_time;
    for (const ShortLeaseKey key : keys) {
      const auto leases = leases_.find(key);
      if (leases == leases_.end()) continue;
      for (Lease& lease : leases->second) {
        if (!is_conflict(lease, session_id)) continue;
        expiry_time = std::max(expiry_time, lease.expiry_time);
        if (lease.recall_id == 0) send_recall(key, lease);
      }
    }
    const MonotonicTime now = context_.loop.now();
    if (expiry_time <= now) break;
    co_await acknowledged_.wait_for(expiry_time - now);
  }
}

void ShortLeaseManager::acknowledge_recall(const pb::RecallAcknowledgement& acknowledgement) {
  const auto leases = leases_.find(acknowledgement.short_lease_key());
  if (leases == leases_.end() || acknowledgement.recall_id() == 0) return;
  auto* const lease = std::ranges::find(leases->second, acknowledgement.recall_id(), &Lease::recall_id);
  if (lease == leases->second.end()) return;
  lease->expiry_time = {};
  acknowledged_.notify_all();
}

ShortLeaseKeys ShortLeaseManager::list_leased_keys(absl::FunctionRef<bool(const Holder&)> predicate) const {
  ShortLeaseKeys keys;
  if (!is_enforced(SafetyRule::kDrainShortLeases)) return keys;
  const MonotonicTime now = context_.loop.now();
  const auto is_match = [&](const Lease& lease) {
    return now < lease.expiry_time && predicate(lease.holder);
  };
  for (const auto& [key, leases] : leases_) {
    if (std::ranges::any_of(leases, is_match)) keys.push_back(key);
  }
  std::ranges::sort(keys);  // The order of a hash map would make a simulation irreproducible.
  return keys;
}

Task<> ShortLeaseManager::recall_directory(InodeId directory_id) {
  return recall_leases(
      list_leased_keys([&](const Holder& holder) { return holder.directory_id == directory_id; }));
}

Task<bool> ShortLeaseManager::drain(Transfer transfer, SlotSet slots) {
  drained_slots_[transfer] = slots;
  ShortLeaseKeys keys = list_leased_keys([&](const Holder& holder) { return slots.contains(holder.slot); });
  const bool has_leases = !keys.empty();
  co_await recall_leases(std::move(keys));
  if (list_leased_keys([](const Holder&) { return true; }).empty()) context_.log.end_delegation();
  co_return has_leases;
}

Task<> ShortLeaseManager::remove_expired_leases() {
  while (!leases_.empty()) {
    co_await sleep_for(context_.loop, kRemovalPeriod);
    const MonotonicTime now = context_.loop.now();
    absl::erase_if(leases_, [now](const auto& item) {
      return std::ranges::all_of(item.second, [now](const Lease& lease) {
        return std::max(lease.expiry_time, lease.next_grant_time) <= now;
      });
    });
  }
}

}  // namespace shoal
