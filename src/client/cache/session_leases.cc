#include "client/cache/session_leases.h"

#include "base/common/check.h"
#include "base/common/safety_rule.h"

namespace shoal {
namespace {

void add_ended_keys(const LeaseList& ended_leases, SessionLeases::Effects& effects) {
  for (const std::shared_ptr<ReadLease>& lease : ended_leases) effects.ended_keys.push_back(lease->key);
}

std::uint64_t get_end_position(const pb::SessionUpdate& update) {
  return update.start_position() + update.entries_size();
}

}  // namespace

SessionLeases::Effects SessionLeases::change_proxy(SetId proxy_id) {
  Effects effects;
  add_ended_keys(table.invalidate_slots(kAllSlots, kAllSlots), effects);
  table.renewal_time = MonotonicTime::min();
  proxy_id_ = proxy_id;
  epoch_ = 0;
  position_ = 0;
  ++epoch_count_;
  return effects;
}

SessionLeases::Effects SessionLeases::apply_reply(const LeasedRead* read, const SetReply& reply,
                                                  RequestStart start) {
  Effects effects;
  if (reply.response.has_session_update()) {
    const pb::SessionUpdate& update = reply.response.session_update();
    if (!try_renew(update, reply.send_time, start, effects)) return effects;
    // The reply's own entries are older than its grants.
    if (position_ == get_end_position(update)) start.invalidation_count = table.get_invalidation_count();
  }
  if (read == nullptr) return effects;
  LeaseTable::Update grants = table.add_grants(*read, reply, start.invalidation_count);
  effects.lease = std::move(grants.lease);
  add_ended_keys(grants.ended_leases, effects);
  return effects;
}

bool SessionLeases::try_renew(const pb::SessionUpdate& update, MonotonicTime send_time, RequestStart start,
                              Effects& effects) {
  const bool is_new_epoch = update.epoch() != epoch_;
  // Epochs have no order, but a request that follows the start of one epoch cannot reach an earlier one.
  if (update.proxy_set_id() != proxy_id_ || (is_new_epoch && start.epoch_count != epoch_count_)) return false;
  if (is_new_epoch || update.start_position() > position_) {
    if (epoch_ == 0 || is_enforced(SafetyRule::kEndLeasesWithEpoch))
      add_ended_keys(table.invalidate_slots(kAllSlots, SlotSet(update.uncovered_slots())), effects);
    table.renewal_time = send_time;
    epoch_count_ += static_cast<std::uint64_t>(is_new_epoch);
    epoch_ = update.epoch();
    position_ = get_end_position(update);
    return true;
  }
  apply_entries(update, effects);
  table.renewal_time = std::max(table.renewal_time, send_time);
  return true;
}

SessionLeases::Effects SessionLeases::apply_push(const pb::SessionUpdate& update) {
  Effects effects;
  if (update.proxy_set_id() == proxy_id_ && update.epoch() == epoch_ && update.start_position() <= position_)
    apply_entries(update, effects);
  return effects;
}

void SessionLeases::apply_entries(const pb::SessionUpdate& update, Effects& effects) {
  SHOAL_CHECK(update.start_position() <= position_, "start_position={} position={}", update.start_position(),
              position_);
  for (; position_ < get_end_position(update); ++position_) {
    const pb::Invalidation& entry = update.entries(static_cast<int>(position_ - update.start_position()));
    if (entry.has_slots()) {
      SlotSet slots(entry.slots());
      SlotSet uncovered_slots(update.uncovered_slots());
      slots.add(uncovered_slots);
      add_ended_keys(table.invalidate_slots(slots, std::move(uncovered_slots)), effects);
    } else if (entry.has_access_time()) {
      table.apply_access_time({entry.inode_id(), entry.name()}, entry.access_time());
    } else {
      static_cast<void>(
          table.invalidate_key(effects.ended_keys.emplace_back(entry.inode_id(), entry.name())));
    }
  }
}

}  // namespace shoal
