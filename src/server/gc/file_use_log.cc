#include "server/gc/file_use_log.h"

#include <absl/container/btree_map.h>
#include <sys/stat.h>

#include <algorithm>

#include "protocol/protocol_limits.h"
#include "protocol/slot_complement.h"
#include "rpc/message_codec.h"
#include "state/namespace/blockers.h"

namespace shoal {
namespace {

constexpr Duration kUseDuration = 1s;
constexpr Duration kExpiryPeriod = 1s;
// After a longer pause of the leader, renewals have not been received. An overdue proposal blocks them too,
// and so can an unrecorded move.
constexpr Duration kMaxPause = 5s;
constexpr Duration kSourceContactTimeout = 4 * MoveSourceProber::kProbePeriod;
constexpr std::size_t kMaxUseCount = 262144;
// Of all gaps together. With kMaxUseCount, it keeps an export below 8 MiB.
constexpr std::size_t kMaxGapIntervalCount = kSlotCount;

bool creates_openable_file(const pb::SetRequest& request) {
  return std::ranges::any_of(get_steps(request), [](const pb::Step* step) {
    const pb::NewInode& inode =
        step->has_create_entry() ? step->create_entry().inode() : step->create_inode().inode();
    return S_ISREG(inode.mode()) && !inode.is_left_closed();
  });
}

}  // namespace

std::map<std::uint64_t, SlotSet> find_unrecorded_slots(const LeaderContext& context) {
  std::map<std::uint64_t, SlotSet> slots_by_epoch;
  const SetState& state = context.state;
  SlotSet redirected_slots;
  for (const auto& [source_id, contact] : context.source_contacts) {
    const auto& [slots, contact_time] = contact;
    if (context.loop.now() - contact_time < kSourceContactTimeout) redirected_slots.add(slots);
  }
  const SlotSet candidate_slots = state.get_owned_slots().intersect(get_complement(redirected_slots));
  state.get_slot_map().visit(candidate_slots, [&](Interval slots, const SlotOwner& owner) {
    pb::Move move;
    move.set_epoch(owner.epoch);
    *move.mutable_slots() = SlotSet(slots).to_slot_list();
    if (!context.layout.has_recorded(move)) slots_by_epoch[owner.epoch].add(slots);
  });
  return slots_by_epoch;
}

FileUseLog::FileUseLog(LeaderContext& context, Transport& transport, const OverloadDetector& overload)
    : context_(context), transport_(transport), overload_(overload), expired_at_(context.loop.now()) {
  add_gap(context.state.get_owned_slots(), kTermStartEpoch);
  handle_applied_command();
  tasks_.spawn(expire_uses());
}

void FileUseLog::record_reply(ConnectionId connection_id, const pb::SetRequest& request,
                              const pb::SetResponse& response) {
  const std::uint64_t session_id =
      creates_openable_file(request) ? request.retry_id().session_id() : request.opener_session_id();
  if (session_id == 0) return;
  const auto add_file = [&](const pb::Attributes& attributes) {
    if (S_ISREG(attributes.mode())) add_use(attributes.inode_id(), session_id, connection_id);
  };
  add_file(response.outcome().attributes());
  add_file(response.inode().attributes());
  std::ranges::for_each(response.many_attributes(), add_file);
  for (const InodeId inode_id : request.renew_handles().inode_ids())
    add_use(inode_id, session_id, connection_id);
}

void FileUseLog::add_use(InodeId inode_id, std::uint64_t session_id, ConnectionId connection_id) {
  const MonotonicTime now = context_.loop.now();
  FileUse& recent = recent_uses_.at((inode_id + session_id) % recent_uses_.size());
  if (recent.inode_id == inode_id && recent.session_id == session_id && now <= recent.end_time) return;
  recent = uses_.emplace_back(FileUse{inode_id, session_id, connection_id, now + kUseDuration});
  drop_excess_uses();
}

void FileUseLog::drop_excess_uses() {
  if (uses_.size() <= kMaxUseCount) return;
  while (uses_.size() > kMaxUseCount) uses_.pop_front();
  mark_loss();
}

void FileUseLog::record_report(ConnectionId connection_id, const pb::SetRequest& request) {
  if (reports_.size() >= kMaxUseCount) return;
  const std::uint64_t session_id = request.opener_session_id();
  const bool has_ended = request.report_closed_files().ends_session() || has_session_ended(session_id);
  reports_[session_id] = {connection_id, context_.loop.now(), has_ended};
}

bool FileUseLog::has_session_ended(std::uint64_t session_id) const {
  const auto report = reports_.find(session_id);
  return report != reports_.end() && report->second.has_ended;
}

ConnectionId FileUseLog::find_connection(const FileUse& use) const {
  if (use.connection_id != 0) return use.connection_id;
  const auto report = reports_.find(use.session_id);
  return report == reports_.end() ? 0 : report->second.connection_id;
}

void FileUseLog::add_gap(SlotSet slots, std::optional<std::uint64_t> import_epoch) {
  gaps_.push_back(
      {std::move(slots), context_.loop.now(), context_.state.get_counters().last_id(), import_epoch});
  merge_excess_gaps();
}

void FileUseLog::merge_excess_gaps() {
  std::size_t interval_count = 0;
  for (const Gap& gap : gaps_) interval_count += gap.slots.get_intervals().size();
  if (interval_count > kMaxGapIntervalCount) mark_loss();
}

void FileUseLog::erase_slots(const SlotSet& slots) {
  const SlotSet other_slots = get_complement(slots);
  for (Gap& gap : gaps_) gap.slots = gap.slots.intersect(other_slots);
  std::erase_if(gaps_, [](const Gap& gap) { return gap.slots.empty(); });
  std::erase_if(uses_, [&](const FileUse& use) { return slots.contains(get_slot(use.inode_id)); });
  recent_uses_ = {};
}

void FileUseLog::mark_loss() {
  gaps_ = {Gap{kAllSlots, context_.loop.now(), context_.state.get_counters().last_id(), std::nullopt}};
}

void FileUseLog::handle_applied_command() {
  const SetState& state = context_.state;
  const Timestamp acquired_at = state.get_identity().last_acquired_at();
  if (slot_map_ ? acquired_at == last_acquired_at_ : !state.is_initialized()) return;
  if (slot_map_) {
    SlotSet acquired;
    const SlotMap& previous_map = *slot_map_;
    state.get_slot_map().visit(state.get_owned_slots(), [&](Interval slots, const SlotOwner& owner) {
      previous_map.visit(SlotSet(slots), [&](Interval part, const SlotOwner& previous_owner) {
        if (previous_owner != owner) acquired.add(part);
      });
    });
    // The new gap, or the import that closes it, covers the records of an earlier ownership. Keeping them
    // would double them at each return of the slots.
    erase_slots(acquired);
    add_gap(acquired, state.get_slot_map().get_max_epoch(acquired));
  }
  slot_map_ = state.get_slot_map();
  last_acquired_at_ = acquired_at;
}

std::optional<pb::FileUses> FileUseLog::export_uses(const SlotSet& slots, SetId successor_id) {
  if (uses_.size() == kMaxUseCount || context_.loop.now() - expired_at_ > kMaxPause) return std::nullopt;
  // Ages are lower bounds, and exclude the transfer. So nothing expires earlier at the successor.
  const auto get_age_ms = [this](MonotonicTime time) {
    const Duration age = expired_at_ - std::max(time, overloaded_at_);
    return static_cast<std::uint32_t>(std::max(age, Duration::zero()) / 1ms);
  };
  pb::FileUses exported;
  for (const Gap& gap : gaps_) {
    const SlotSet gap_slots = gap.slots.intersect(slots);
    if (gap_slots.empty()) continue;
    pb::FileUses::Gap& exported_gap = *exported.add_gaps();
    *exported_gap.mutable_slots() = gap_slots.to_slot_list();
    exported_gap.set_age_ms(get_age_ms(gap.time));
    exported_gap.set_last_id(gap.last_id);
  }
  // The set's next leader may begin with slots whose acquisition this one has not applied.
  if (successor_id == context_.state.get_set_id() && slots != kAllSlots) {
    pb::FileUses::Gap& exported_gap = *exported.add_gaps();
    *exported_gap.mutable_slots() = get_complement(slots).to_slot_list();
    exported_gap.set_last_id(UINT64_MAX);
  }
  absl::btree_map<std::uint64_t, ConnectionId> connection_ids;  // By session.
  for (const FileUse& use : uses_) {
    if (!slots.contains(get_slot(use.inode_id)) || has_session_ended(use.session_id)) continue;
    exported.add_inode_ids(use.inode_id);
    exported.add_session_ids(use.session_id);
    exported.add_ages_ms(get_age_ms(use.end_time));
    if (const ConnectionId connection_id = find_connection(use); connection_id != 0)
      connection_ids[use.session_id] = connection_id;
  }
  // The answer to an empty poll gives the successor a connection for its own polls.
  pb::Recall recall;
  recall.mutable_handle_poll()->set_set_id(successor_id);
  for (const auto& [session_id, connection_id] : connection_ids) {
    recall.set_session_id(session_id);
    transport_.push(connection_id, Service::kClient, encode_message(recall));
  }
  return exported;
}

void FileUseLog::import_uses(const pb::FileUses& uses, const SlotSet& slots, std::uint64_t epoch) {
  const auto is_closed = [&](const Gap& gap) {
    return gap.import_epoch == epoch && slots.contains(gap.slots);
  };
  if (std::erase_if(gaps_, is_closed) == 0) return;
  const MonotonicTime now = context_.loop.now();
  for (const pb::FileUses::Gap& gap : uses.gaps())
    gaps_.push_back({SlotSet(gap.slots()), now - gap.age_ms() * 1ms, gap.last_id(), std::nullopt});
  std::deque<FileUse> imported;
  for (int index = 0; index < uses.inode_ids_size(); ++index)
    imported.push_back({uses.inode_ids(index), uses.session_ids(index), 0, now - uses.ages_ms(index) * 1ms});
  const std::deque<FileUse> own = std::exchange(uses_, {});
  std::ranges::merge(imported, own, std::back_inserter(uses_), {}, &FileUse::end_time, &FileUse::end_time);
  drop_excess_uses();
}

bool FileUseLog::is_complete(InodeId inode_id) const {
  const Slot slot = get_slot(inode_id);
  return context_.state.owns(slot) && std::ranges::none_of(gaps_, [&](const Gap& gap) {
           return inode_id - get_first_hash(slot) <= gap.last_id && gap.slots.contains(slot);
         });
}

void FileUseLog::add_unrecorded_move_gaps() {
  const MonotonicTime now = context_.loop.now();
  const std::map<std::uint64_t, SlotSet> slots_by_epoch = find_unrecorded_slots(context_);
  std::erase_if(unrecorded_since_, [&](const auto& move) { return !slots_by_epoch.contains(move.first); });
  for (const auto& [epoch, slots] : slots_by_epoch) {
    const MonotonicTime silent_since =
        unrecorded_since_.try_emplace(epoch, now - kSourceContactTimeout).first->second;
    if (now - silent_since >= kMaxPause - kExpiryPeriod) add_gap(slots, std::nullopt);
  }
}

Task<> FileUseLog::expire_uses() {
  while (true) {
    co_await sleep_for(context_.loop, kExpiryPeriod);
    const MonotonicTime now = context_.loop.now();
    if (now - std::exchange(expired_at_, now) > kMaxPause || context_.deadlines.has_overdue_proposal())
      mark_loss();
    add_unrecorded_move_gaps();
    if (overload_.may_delay_renewals()) overloaded_at_ = now;
    if (now <= overloaded_at_ + kUseRetention) continue;
    while (!uses_.empty() && now - uses_.front().end_time > kUseRetention) uses_.pop_front();
    std::erase_if(gaps_, [&](const Gap& gap) { return now - gap.time > kUseRetention; });
    absl::erase_if(reports_, [&](const auto& report) {
      return now - report.second.time > kUseDuration + kUseRetention;
    });
  }
}

}  // namespace shoal
