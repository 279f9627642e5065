// A Store that also logs the key of every write to a slot that is being moved. The log is replicated
// state, so a new leader of the source continues the move where the destination has got to.
#pragma once

#include <cstdint>

#include "protocol/interval_set.h"
#include "protocol/placement.h"
#include "state/migration/move_checksum.h"
#include "storage/forwarding_store.h"

namespace shoal {

class ChangeLoggingStore final : public ForwardingStore {
 public:
  explicit ChangeLoggingStore(Store& store) : ForwardingStore(store) {}

  // Logs the changes to `slots` from now on; none if it is empty.
  Status set_logged_slots(SlotSet slots);
  [[nodiscard]] bool is_logged(Slot slot) const { return logged_slots_.contains(slot); }
  // Change ids start at 1 in each move.
  [[nodiscard]] std::uint64_t get_last_change_id() const { return last_change_id_; }
  // For writes that are not changes: imports and purges.
  Store& get_unlogged_store() { return store_; }
  // It follows the logged writes.
  MoveChecksum& get_checksum() { return checksum_; }
  // Adds one page of `slots` to the checksum. That omits retry records, so they are logged as changes.
  Status extend_checksum(const SlotSet& slots);

  void put(std::string_view key, std::string_view value) override;
  void put_blob(std::string_view key, std::size_t payload_index) override;
  void remove(std::string_view key) override;

 private:
  void log_change(std::string_view key, std::optional<std::string_view> value);
  void append_key(std::string_view key);
  void save_last_change_id();

  SlotSet logged_slots_;
  MoveChecksum checksum_{store_};
  std::uint64_t last_change_id_ = 0;
};

}  // namespace shoal
