#include "server/leases/watch_table.h"

#include "base/common/safety_rule.h"
#include "protocol/file_cache_rules.h"
#include "protocol/slot_complement.h"
#include "server/service/clock_error.h"

namespace shoal {
namespace {

// An unlogged watch is renewed late when a host is busy. Its grantor can afford to keep it longer.
constexpr Duration kShortWatchRetention = 1500ms;
static_assert(kShortWatchRetention >= add_clock_error(kInheritedShortWatchTerm));
// A holder must request a watch again after this time. That ends the watches that it does not know of.
constexpr Duration kMaxWatchLifetime = 5min;
constexpr Duration kHolderRetention = 10min;
constexpr Duration kLapseRetention = kMaxMissedPageRenewalCount * kPageRenewalPeriod - kLongWatchTerm;
constexpr Duration kPushPeriod = 100ms;
constexpr int kMaxTransferredWatchCount = 65536;

}  // namespace

WatchTable::WatchTable(LeaderContext& context, LeaseLog& log, HolderConnections& connections)
    : context_(context),
      log_(log),
      connections_(connections),
      epoch_(context.loop.generate_random() | 1U),
      owned_slots_(context.state.get_owned_slots()) {
  context_.state.lease_records.changed_inode_ids.emplace();
  take_over_slots(owned_slots_, std::nullopt);
  tasks_.spawn(remove_expired_watches());
}

WatchTable::~WatchTable() { context_.state.lease_records.changed_inode_ids.reset(); }

void WatchTable::handle_applied_command() {
  const SlotSet& slots = context_.state.get_owned_slots();
  if (slots == owned_slots_) return;
  const SlotSet acquired_slots = slots.intersect(get_complement(owned_slots_));
  owned_slots_ = slots;
  if (!acquired_slots.empty())
    take_over_slots(acquired_slots, context_.state.get_slot_map().get_max_epoch(acquired_slots));
  if (!is_enforced(SafetyRule::kEndRenewalOfMovedWatches)) return;
  for (auto& [id, watch] : watches_) {
    if (!slots.contains(get_slot(id.first))) end_renewals(id, watch);
  }
}

void WatchTable::take_over_slots(const SlotSet& slots, std::optional<std::uint64_t> move_epoch) {
  takeovers_.push_back({slots, context_.loop.now() + add_clock_error(kInheritedShortWatchTerm),
                        context_.state.get_counters().last_id(), move_epoch});
  if (!is_enforced(SafetyRule::kInheritLoggedWatches)) return;
  for (const auto& [id, record] : context_.state.lease_records.get_records()) {
    if (id.first != kProxyClientsId && slots.contains(get_slot(id.first)))
      inherit_watch(record, kLongWatchTerm);
  }
}

void WatchTable::inherit_watch(const pb::LeaseRecord& record, Duration term) {
  const MonotonicTime now = holders_[record.holder_id()].inheritance_time = context_.loop.now();
  const LeaseRecordId id(record.inode_id(), record.holder_id());
  Watch& watch = watches_[id];
  watch.sequence = std::max(watch.sequence, record.sequence());
  watch.inherited_expiry_time = std::max(watch.inherited_expiry_time, now + add_clock_error(term));
  watch.lifetime_end = std::max(watch.lifetime_end, watch.inherited_expiry_time);
}

void WatchTable::export_watches(const SlotSet& slots, SetId successor_id, pb::FileUses& transfer) {
  const MonotonicTime now = context_.loop.now();
  SlotSet known_slots = slots;
  for (const Takeover& takeover : takeovers_) {
    if (now < takeover.expiry_time) known_slots = known_slots.intersect(get_complement(takeover.slots));
  }
  absl::btree_set<std::uint64_t> holder_ids;
  for (const auto& [id, watch] : watches_) {
    if (!slots.contains(get_slot(id.first)) || get_expiry_time(id.second, watch) <= now) continue;
    holder_ids.insert(id.second);
    // After a handoff the records are gone, so this can include logged watches.
    if (now - watch.grant_time >= kShortWatchRetention && watch.inherited_expiry_time <= now) continue;
    if (transfer.unlogged_watches_size() == kMaxTransferredWatchCount) known_slots = {};
    if (known_slots.empty()) continue;
    pb::LeaseRecord& record = *transfer.add_unlogged_watches();
    record.set_inode_id(id.first);
    record.set_holder_id(id.second);
    record.set_sequence(watch.sequence);
  }
  if (!known_slots.empty()) *transfer.mutable_watched_slots() = known_slots.to_slot_list();
  for (const std::uint64_t holder_id : holder_ids) connections_.announce_successor(holder_id, successor_id);
}

void WatchTable::import_watches(const pb::FileUses& transfer, std::optional<std::uint64_t> move_epoch) {
  const auto takeover = std::ranges::find(takeovers_, move_epoch, &Takeover::move_epoch);
  if (takeover == takeovers_.end()) return;
  for (const pb::LeaseRecord& record : transfer.unlogged_watches()) {
    if (takeover->slots.contains(get_slot(record.inode_id())) &&
        is_enforced(SafetyRule::kTransferUnloggedWatches))
      inherit_watch(record, kInheritedShortWatchTerm);
  }
  takeover->slots = takeover->slots.intersect(get_complement(SlotSet(transfer.watched_slots())));
}

bool WatchTable::needs_record(LeaseRecordId id, std::uint64_t sequence) const {
  const auto is_other_session = [&](std::uint64_t writer_id) { return writer_id != id.second; };
  return !log_.is_logged(id, sequence) && is_enforced(SafetyRule::kLogWatchBesideWriter) &&
         (pending_writer_inode_ids_.contains(id.first) ||
          context_.state.lease_records.has_writer(id.first, is_other_session));
}

std::shared_ptr<void> WatchTable::try_add_writer(LeaseRecordId id) {
  if (has_unlogged_watch(id.first, id.second)) return nullptr;
  holders_[id.second].contact_time = context_.loop.now();
  return {this, [position = pending_writer_inode_ids_.insert(id.first)](WatchTable* table) {
            table->pending_writer_inode_ids_.erase(position);
          }};
}

std::uint64_t WatchTable::add_watch(LeaseRecordId id, std::uint64_t sequence) {
  Holder& holder = holders_[id.second];
  Watch& watch = watches_[id];
  lapse_end_times_.erase(id);
  watch.grant_time = holder.contact_time = context_.loop.now();
  watch.sequence = std::max(watch.sequence, sequence);
  if (!log_.is_logged(id, sequence)) {
    watch.lifetime_end = std::max(watch.lifetime_end, watch.grant_time + kShortWatchRetention);
    return 0;
  }
  watch.lifetime_end = MonotonicTime::max();
  holder.outdated_inode_ids.erase(id.first);
  return epoch_;
}

void WatchTable::set_page_removal_time(LeaseRecordId id, Duration duration) {
  if (Watch& watch = watches_.at(id); log_.is_logged(id, watch.sequence))
    watch.page_removal_time = std::max(watch.page_removal_time, duration);
}

void WatchTable::end_renewals(LeaseRecordId id, Watch& watch) {
  if (watch.lifetime_end != MonotonicTime::max()) return;
  watch.lifetime_end = get_term_end(id.second, watch);
  holders_.at(id.second).outdated_inode_ids.insert(id.first);
}

// The new request gives the watcher the changes of which it gets no notification, such as that of the mode.
void WatchTable::mark_changed_files() {
  for (const InodeId inode_id : std::exchange(*context_.state.lease_records.changed_inode_ids, {})) {
    for (auto& [id, watch] : get_inode_items(watches_, inode_id)) end_renewals(id, watch);
  }
}

void WatchTable::renew_holder(std::uint64_t holder_id, pb::WatchRenewal& renewal) {
  renewal.set_epoch(epoch_);
  const auto holder = holders_.find(holder_id);
  if (holder == holders_.end()) return;
  mark_changed_files();
  holder->second.contact_time = context_.loop.now();
  for (const InodeId inode_id : holder->second.outdated_inode_ids) renewal.add_outdated_inode_ids(inode_id);
}

void WatchTable::apply_releases(std::uint64_t holder_id,
                                const google::protobuf::RepeatedPtrField<pb::LeaseRelease>& releases,
                                bool is_logged) {
  std::vector<pb::LeaseRelease> unlogged_releases;
  Urgency urgency = Urgency::kDeferred;
  for (const pb::LeaseRelease& release : releases) {
    const LeaseRecordId id(release.inode_id(), holder_id);
    const auto watch = watches_.find(id);
    if (watch != watches_.end() && !release.keeps_watch() &&
        (watch->second.sequence <= release.sequence() || !is_enforced(SafetyRule::kCheckReleaseSequence)))
      remove_watch(id);
    if (!release.keeps_watch()) lapse_end_times_.erase(id);
    if (is_logged) continue;
    unlogged_releases.push_back(make_release(id, release.sequence(), release.keeps_watch()));
    if (context_.state.lease_records.find_write_lease(id.first) != nullptr) urgency = Urgency::kImmediate;
  }
  if (!unlogged_releases.empty()) log_.start_releases(unlogged_releases, urgency);
}

void WatchTable::remove_watch(LeaseRecordId id) {
  holders_.at(id.second).outdated_inode_ids.erase(id.first);
  watches_.erase(id);
}

MonotonicTime WatchTable::get_renewal_time(std::uint64_t holder_id) const {
  const auto holder = holders_.find(holder_id);
  return holder == holders_.end() ? MonotonicTime::min()
                                  : std::max(holder->second.contact_time, holder->second.inheritance_time);
}

MonotonicTime WatchTable::get_contact_time(std::uint64_t holder_id) const {
  const auto holder = holders_.find(holder_id);
  return holder == holders_.end() ? MonotonicTime::min() : holder->second.contact_time;
}

MonotonicTime WatchTable::get_term_end(std::uint64_t holder_id, const Watch& watch) const {
  return std::min(watch.lifetime_end, get_renewal_time(holder_id) + add_clock_error(kLongWatchTerm));
}

MonotonicTime WatchTable::get_expiry_time(std::uint64_t holder_id, const Watch& watch) const {
  return get_term_end(holder_id, watch) + watch.page_removal_time;
}

MonotonicTime WatchTable::get_expiry_time(LeaseRecordId id) const {
  const auto watch = watches_.find(id);
  return watch == watches_.end() ? MonotonicTime::min() : get_expiry_time(id.second, watch->second);
}

// A writer that has released its watch may have got an unlogged one afterwards.
WatchTable::ExpiryTimes WatchTable::find_unknown_watches(InodeId inode_id) const {
  const Slot slot = get_slot(inode_id);
  const auto has_watch = [&](std::uint64_t writer_id) { return watches_.contains({inode_id, writer_id}); };
  ExpiryTimes watchers;
  for (const Takeover& takeover : takeovers_) {
    if (context_.loop.now() < takeover.expiry_time && takeover.slots.contains(slot) &&
        inode_id - get_first_hash(slot) <= takeover.last_id &&
        is_enforced(SafetyRule::kWaitOutPreviousWatches) &&
        !context_.state.lease_records.has_writer(inode_id, has_watch))
      watchers[kUnknownWatcherId] = takeover.expiry_time;
  }
  return watchers;
}

WatchTable::ExpiryTimes WatchTable::find_watches(InodeId inode_id, std::optional<std::uint64_t> session_id,
                                                 std::size_t max_count) const {
  ExpiryTimes watchers = find_unknown_watches(inode_id);
  for (const auto& [id, watch] : get_inode_items(watches_, inode_id)) {
    if (watchers.size() >= max_count) break;
    const MonotonicTime expiry_time = get_expiry_time(id.second, watch);
    if (id.second != session_id && expiry_time > context_.loop.now()) watchers[id.second] = expiry_time;
  }
  return watchers;
}

WatchTable::ExpiryTimes WatchTable::find_inherited_watches(InodeId inode_id, std::uint64_t session_id) const {
  ExpiryTimes watchers = find_unknown_watches(inode_id);
  if (takeovers_.empty()) return watchers;
  for (const auto& [id, watch] : get_inode_items(watches_, inode_id)) {
    if (id.second != session_id && watch.inherited_expiry_time > context_.loop.now())
      watchers[id.second] = watch.inherited_expiry_time;
  }
  return watchers;
}

bool WatchTable::has_lapsed_watch(InodeId inode_id) const {
  const auto has_lapsed = [this](const auto& item) {
    const auto& [id, watch] = item;
    return get_expiry_time(id.second, watch) <= context_.loop.now() && log_.is_logged(id, watch.sequence);
  };
  return !get_inode_items(lapse_end_times_, inode_id).empty() ||
         std::ranges::any_of(get_inode_items(watches_, inode_id), has_lapsed);
}

bool WatchTable::has_unlogged_watch(InodeId inode_id, std::uint64_t session_id) const {
  return !find_unknown_watches(inode_id).empty() ||
         std::ranges::any_of(get_inode_items(watches_, inode_id), [&](const auto& item) {
           const auto& [id, watch] = item;
           return id.second != session_id && !log_.is_logged(id, watch.sequence) &&
                  get_expiry_time(id.second, watch) > context_.loop.now();
         });
}

Duration WatchTable::get_push_period() const {
  return !takeovers_.empty() && context_.loop.now() < takeovers_.back().expiry_time ? kTakeoverPushPeriod
                                                                                    : kPushPeriod;
}

Task<> WatchTable::remove_expired_watches() {
  while (true) {
    co_await sleep_for(context_.loop, kShortWatchRetention);
    const MonotonicTime now = context_.loop.now();
    mark_changed_files();
    std::vector<LeaseRecordId> expired_ids;
    for (auto& [id, watch] : watches_) {
      if (now - watch.grant_time >= kMaxWatchLifetime) end_renewals(id, watch);
      if (get_expiry_time(id.second, watch) > now) continue;
      expired_ids.push_back(id);
      if (log_.is_logged(id, watch.sequence))
        lapse_end_times_[id] = get_term_end(id.second, watch) + kLapseRetention;
    }
    absl::erase_if(lapse_end_times_, [now](const auto& item) { return item.second <= now; });
    for (const LeaseRecordId& id : expired_ids) remove_watch(id);
    std::vector<pb::LeaseRelease> revocations;
    for (const auto& [id, record] : context_.state.lease_records.get_records()) {
      if (id.first != kProxyClientsId && record.write_lease_id() == 0 && !watches_.contains(id) &&
          !lapse_end_times_.contains(id))
        revocations.push_back(make_release(id, record.sequence()));
    }
    log_.start_releases(revocations, Urgency::kDeferred);
    absl::erase_if(holders_, [&](const auto& item) {
      return now >= std::max(item.second.contact_time, item.second.inheritance_time) + kHolderRetention;
    });
    // By then the inherited watches have expired too.
    while (!takeovers_.empty() && takeovers_.front().expiry_time + add_clock_error(kLongWatchTerm) <= now)
      takeovers_.pop_front();
  }
}

}  // namespace shoal
