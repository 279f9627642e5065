#include "control/config/space_planner.h"

#include <algorithm>
#include <numeric>
#include <queue>

namespace shoal {
namespace {

// Each move adds an interval to the layout, so it takes at least this part of a set's capacity.
constexpr double kMinMoveFraction = 1.0 / 256;
// An exchange aims to leave this part of each set usable. It starts below half of that.
constexpr double kHeadroomFraction = 1.0 / 4;
// Slots are exchanged only for ones that hold at most this part of their bytes.
constexpr double kMaxExchangedFraction = 3.0 / 4;

}  // namespace

double SpacePlanner::SetSpace::get_min_move_bytes() const { return total_bytes * kMinMoveFraction; }

SpacePlanner::SpacePlanner(const ServerMonitor& monitor, const SlotUsage* usage) : usage_(usage) {
  const Configuration& configuration = monitor.get_configuration();
  std::map<SetId, SlotSet> slots_by_owner =
      configuration.get_layout().get_slot_map().group_by_owner(kAllSlots);
  for (const auto& [set_id, set] : configuration.get_sets()) {
    std::uint64_t used_bytes = 0;
    std::uint64_t index_bytes = 0;
    std::uint64_t reserve_bytes = 0;
    for (const pb::RaftMember& member : set.members()) {
      const pb::Heartbeat* heartbeat = monitor.find_heartbeat(member);
      if (heartbeat == nullptr) continue;
      used_bytes = std::max(used_bytes, heartbeat->stored_bytes() + heartbeat->index_bytes());
      index_bytes = std::max(index_bytes, heartbeat->index_bytes());
      reserve_bytes = std::max(reserve_bytes, heartbeat->reserve_bytes());
    }
    const auto available_bytes = static_cast<double>(monitor.get_set_usage(set).available_bytes());
    sets_[set_id] = {.total_bytes = static_cast<double>(set.weight()),
                     .available_bytes = available_bytes,
                     .usable_bytes = available_bytes - static_cast<double>(reserve_bytes),
                     .used_bytes = static_cast<double>(used_bytes),
                     .index_bytes = static_cast<double>(index_bytes),
                     .slot_count = static_cast<double>(slots_by_owner[set_id].count_values())};
  }
  for (const auto& [source_id, move] : configuration.get_moves())
    reserve_space(source_id, move.destination().id(), SlotSet(move.slots()));
}

bool SpacePlanner::is_full(SetId set_id) const {
  const SetSpace& set = sets_.at(set_id);
  return set.usable_bytes < set.get_min_move_bytes();
}

std::map<SetId, SpacePlanner::Inflow> SpacePlanner::sum_inflows(
    std::span<const pb::PlannedMove> moves) const {
  std::map<SetId, Inflow> inflows;
  for (const pb::PlannedMove& move : moves) {
    const SetSpace& source = sets_.at(move.source_set_id());
    Inflow& inflow = inflows[move.destination_set_id()];
    inflow.byte_count += (source.used_bytes + source.reserved_bytes) * move.slot_count() /
                         (source.slot_count + source.incoming_slot_count);
    inflow.slot_count += move.slot_count();
  }
  return inflows;
}

Status SpacePlanner::check_moves_fit(std::span<const pb::PlannedMove> moves) const {
  for (const auto& [set_id, inflow] : sum_inflows(moves)) {
    const SetSpace& set = sets_.at(set_id);
    const double required_bytes = set.reserved_bytes + inflow.byte_count + set.get_min_move_bytes();
    if (required_bytes <= set.usable_bytes) continue;
    return make_error(ErrorCode::kNoSpace,
                      "set {} cannot hold its share of the data: required_bytes={:.0f} usable_bytes={:.0f}",
                      set_id, required_bytes, std::max(set.usable_bytes, 0.0));
  }
  return {};
}

Status SpacePlanner::check_slots_fit(const Configuration& configuration, SetId drained_id,
                                     std::uint64_t unmeasured_bytes) const {
  std::priority_queue<double> usable_bytes;
  for (const auto& [set_id, set] : configuration.get_sets()) {
    if (set_id != drained_id && !set.is_draining()) usable_bytes.push(sets_.at(set_id).usable_bytes);
  }
  const SlotMap slot_map = configuration.compute_future_slot_map();
  std::priority_queue<std::pair<double, Slot>> slots;
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if ((*usage_)[slot] == 0) continue;
    const SetId owner_id = slot_map.find_owner(slot).set_id;
    if (owner_id == drained_id || configuration.find_set(owner_id)->is_draining())
      slots.emplace((*usage_)[slot], slot);
  }
  // At worst, all unmeasured bytes are in one slot.
  constexpr Slot kUnmeasuredSlot = kSlotCount;
  if (unmeasured_bytes > 0) slots.emplace(unmeasured_bytes, kUnmeasuredSlot);
  // The largest slot goes to the set with the most space.
  for (; !slots.empty() && !usable_bytes.empty(); slots.pop()) {
    const auto [slot_bytes, slot] = slots.top();
    const double max_usable_bytes = usable_bytes.top();
    if (slot_bytes > max_usable_bytes && slot == kUnmeasuredSlot) {
      return make_error(
          ErrorCode::kNoSpace,
          "the measurement of set {} has timed out, and one of its slots may fit on no other set: "
          "repeat the command, or pass --allow-unmeasured: unmeasured_bytes={} usable_bytes={:.0f}",
          drained_id, unmeasured_bytes, std::max(max_usable_bytes, 0.0));
    }
    if (slot_bytes > max_usable_bytes) {
      return make_error(
          ErrorCode::kNoSpace,
          "no other set can hold slot {} of set {}, which moves as a whole: add a set, or free space: "
          "required_bytes={:.0f} usable_bytes={:.0f}",
          slot, drained_id, slot_bytes, std::max(max_usable_bytes, 0.0));
    }
    usable_bytes.pop();
    usable_bytes.push(max_usable_bytes - slot_bytes);
  }
  return {};
}

double SpacePlanner::estimate_bytes(SetId source_id, const SlotSet& slots) const {
  const SetSpace& source = sets_.at(source_id);
  if (usage_ == nullptr) return source.get_slot_bytes() * static_cast<double>(slots.count_values());
  double byte_count =
      source.index_bytes * static_cast<double>(slots.count_values()) / std::max(source.slot_count, 1.0);
  for (const Interval& interval : slots.get_intervals()) {
    byte_count +=
        static_cast<double>(std::reduce(usage_->begin() + interval.begin, usage_->begin() + interval.end));
  }
  return std::min(byte_count, source.used_bytes);
}

bool SpacePlanner::can_receive(SetId source_id, SetId destination_id, const SlotSet& slots) const {
  const SetSpace& destination = sets_.at(destination_id);
  return destination.reserved_bytes + estimate_bytes(source_id, slots) <= destination.usable_bytes;
}

void SpacePlanner::reserve_space(SetId source_id, SetId destination_id, const SlotSet& slots) {
  SetSpace& destination = sets_.at(destination_id);
  destination.reserved_bytes += estimate_bytes(source_id, slots);
  destination.incoming_slot_count += static_cast<double>(slots.count_values());
}

std::uint32_t SpacePlanner::compute_max_slot_count(SetId source_id) const {
  const SetSpace& source = sets_.at(source_id);
  const double max_bytes = std::max(source.available_bytes, source.get_min_move_bytes());
  return static_cast<std::uint32_t>(
      std::clamp<double>(max_bytes / (source.get_slot_bytes() + 1), 1, kSlotCount));
}

std::vector<pb::PlannedMove> SpacePlanner::plan_exchanges(std::span<const pb::PlannedMove> moves) const {
  const std::map<SetId, Inflow> inflows = sum_inflows(moves);
  // Beyond the headroom, after `moves`.
  const auto get_spare_bytes = [this](const auto& item) {
    const SetSpace& set = sets_.at(item.first);
    return set.usable_bytes - set.reserved_bytes - item.second.byte_count -
           set.total_bytes * kHeadroomFraction;
  };
  const auto emptiest = std::ranges::max_element(inflows, {}, get_spare_bytes);
  std::vector<pb::PlannedMove> exchanges;
  for (const auto& item : inflows) {
    const SetSpace& set = sets_.at(item.first);
    const double missing_bytes = -get_spare_bytes(item);
    const double incoming_slot_bytes = item.second.byte_count / item.second.slot_count;
    if (missing_bytes < set.total_bytes * kHeadroomFraction / 2 ||
        get_spare_bytes(*emptiest) < set.get_min_move_bytes() ||
        incoming_slot_bytes >= set.get_slot_bytes() * kMaxExchangedFraction)
      continue;
    const double slot_count = std::min(
        {std::min(missing_bytes, get_spare_bytes(*emptiest)) / (set.get_slot_bytes() - incoming_slot_bytes),
         emptiest->second.slot_count, set.slot_count});
    if (slot_count < 1) continue;
    pb::PlannedMove& exchange = exchanges.emplace_back();
    exchange.set_source_set_id(item.first);
    exchange.set_destination_set_id(emptiest->first);
    exchange.set_slot_count(static_cast<std::uint32_t>(slot_count));
  }
  return exchanges;
}

}  // namespace shoal
