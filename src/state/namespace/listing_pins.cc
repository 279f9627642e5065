#include "state/namespace/listing_pins.h"

#include <algorithm>

#include "state/namespace/records.h"

namespace shoal {

Status ListingPins::load() {
  pins_.clear();
  return scan_prefix(store_, make_key(Table::kListingPin),
                     [this](std::string_view /*key*/, std::string_view value) {
                       const auto pin = parse_record<pb::ListingPin>(value);
                       pins_.emplace(get_pin_id(pin), pin);
                       return true;
                     });
}

void ListingPins::save(pb::ListingPin pin) {
  const PinId pin_id = get_pin_id(pin);
  put_record(store_, make_key(Table::kListingPin, pin_id.first, pin_id.second), pin);
  pins_.insert_or_assign(pin_id, std::move(pin));
}

void ListingPins::add(pb::ListingPin pin) {
  SlotSet slots(pin.slots());
  if (const pb::ListingPin* covering = find_covering(get_pin_id(pin), slots)) {
    if (pin.snapshot_timestamp() <= covering->snapshot_timestamp()) return;
    pb::ListingPin updated = *covering;
    updated.set_snapshot_timestamp(pin.snapshot_timestamp());
    return save(std::move(updated));
  }
  if (const auto existing = pins_.find(get_pin_id(pin)); existing != pins_.end()) {
    slots.add(SlotSet(existing->second.slots()));
    *pin.mutable_slots() = slots.to_slot_list();
    pin.set_pinned_at(std::max(pin.pinned_at(), existing->second.pinned_at()));
  }
  save(std::move(pin));
}

void ListingPins::add(const pb::ListingId& listing, const pb::SlotList& slots, Timestamp pinned_at) {
  pb::ListingPin pin;
  pin.set_directory_id(listing.directory_id());
  pin.set_listing_id(listing.listing_id());
  *pin.mutable_slots() = slots;
  pin.set_pinned_at(pinned_at);
  pin.set_snapshot_timestamp(listing.snapshot_timestamp());
  add(std::move(pin));
}

void ListingPins::remove(PinId pin_id) {
  if (pins_.erase(pin_id) != 0) store_.remove(make_key(Table::kListingPin, pin_id.first, pin_id.second));
}

void ListingPins::retain_slots(const SlotSet& slots) {
  for (auto [pin_id, pin] : std::map(pins_)) {
    const SlotSet remaining = SlotSet(pin.slots()).intersect(slots);
    *pin.mutable_slots() = remaining.to_slot_list();
    if (remaining.empty()) {
      remove(pin_id);
    } else {
      save(std::move(pin));
    }
  }
}

const pb::ListingPin* ListingPins::find_covering(PinId pin_id, const SlotSet& slots) const {
  const auto position = pins_.find(pin_id);
  if (position == pins_.end() || !SlotSet(position->second.slots()).contains(slots)) return nullptr;
  return &position->second;
}

bool ListingPins::may_list_entry(InodeId directory_id, Timestamp created_at) const {
  return std::any_of(pins_.lower_bound({directory_id, 0}), pins_.upper_bound({directory_id, UINT64_MAX}),
                     [created_at](const auto& item) {
                       const Timestamp timestamp = item.second.snapshot_timestamp();
                       return timestamp == 0 || created_at <= timestamp;
                     });
}

std::optional<Timestamp> ListingPins::find_oldest(InodeId directory_id) const {
  std::optional<Timestamp> oldest;
  for (auto position = pins_.lower_bound({directory_id, 0});
       position != pins_.end() && position->first.first == directory_id; ++position) {
    oldest = std::min(oldest.value_or(UINT64_MAX), position->second.pinned_at());
  }
  return oldest;
}

}  // namespace shoal
