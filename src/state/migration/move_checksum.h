// The checksum of the records that an outgoing move must deliver. Every replica of the source computes it in
// log entries, from its own index: it scans the slots page by page, and follows the writes behind its cursor.
// The destination computes the same sum from what it imports.
#pragma once

#include "proto/migration.pb.h"
#include "protocol/interval_set.h"
#include "storage/store.h"

namespace shoal {

// Returns a record's term of the sum. It is 0 without a value, and for a retry record, which an import merges
// and no purge removes. A blob counts by its key, since its value is local to a replica.
std::uint64_t hash_moved_record(std::string_view key, std::optional<std::string_view> value);

class MoveChecksum {
 public:
  explicit MoveChecksum(Store& store) : store_(store) {}

  Status load();
  [[nodiscard]] const std::optional<pb::MoveChecksum>& get_state() const { return state_; }

  void start();
  void remove();
  // Adds one page of the records of `slots`. It writes the state even if that is complete, so that
  // ReplicatedLog::confirm_writes covers it. Returns the keys of the page's retry records.
  Result<std::vector<std::string>> add_next_page(const SlotSet& slots);
  // Call before each write to those slots. `value` is absent for a removal.
  void record_write(std::string_view key, std::optional<std::string_view> value);

 private:
  void save();

  Store& store_;
  std::optional<pb::MoveChecksum> state_;
};

}  // namespace shoal
