// The open listings of wide directories. It writes through to the Store, and mirrors the pins in memory.
// Invariant: for a pin's slots, every entry of its directory that was removed after pinned_at is kept,
// unless it was created after the pin's snapshot_timestamp.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "proto/set_service.pb.h"
#include "protocol/interval_set.h"
#include "state/namespace/keys.h"

namespace shoal {

class ListingPins {
 public:
  using PinId = std::pair<InodeId, std::uint64_t>;

  explicit ListingPins(Store& store) : store_(store) {}

  static PinId get_pin_id(const auto& message) { return {message.directory_id(), message.listing_id()}; }

  Status load();
  // Extends an existing pin, whose pinned_at becomes the later of the two.
  void add(pb::ListingPin pin);
  void add(const pb::ListingId& listing, const pb::SlotList& slots, Timestamp pinned_at);
  void remove(PinId pin_id);
  // Narrows every pin to `slots`.
  void retain_slots(const SlotSet& slots);

  // Returns the pin if it covers `slots`, otherwise null.
  [[nodiscard]] const pb::ListingPin* find_covering(PinId pin_id, const SlotSet& slots) const;
  // True if a listing of the directory may return an entry that was created at `created_at`.
  [[nodiscard]] bool may_list_entry(InodeId directory_id, Timestamp created_at) const;
  // Returns the earliest pinned_at of the directory's pins.
  [[nodiscard]] std::optional<Timestamp> find_oldest(InodeId directory_id) const;
  [[nodiscard]] const std::map<PinId, pb::ListingPin>& get_all() const { return pins_; }

 private:
  void save(pb::ListingPin pin);

  Store& store_;
  std::map<PinId, pb::ListingPin> pins_;
};

}  // namespace shoal
