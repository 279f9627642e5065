#include "state/migration/move_checksum.h"

#include "base/common/hash.h"
#include "state/migration/slot_scan.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

// One page occupies the event loop of each replica for about a millisecond.
constexpr std::size_t kPageKeyCount = 2048;

}  // namespace

std::uint64_t hash_moved_record(std::string_view key, std::optional<std::string_view> value) {
  if (!value || get_table(key) == Table::kRetry) return 0;
  return is_blob_key(key) ? hash_bytes(key) : hash_bytes(*value, hash_bytes(key));
}

Status MoveChecksum::load() {
  SHOAL_ASSIGN(state_, get_record<pb::MoveChecksum>(store_, make_key(Table::kMoveChecksum)));
  return {};
}

void MoveChecksum::save() { put_record(store_, make_key(Table::kMoveChecksum), *state_); }

void MoveChecksum::start() {
  state_.emplace();
  save();
}

void MoveChecksum::remove() {
  if (std::exchange(state_, std::nullopt)) store_.remove(make_key(Table::kMoveChecksum));
}

Result<std::vector<std::string>> MoveChecksum::add_next_page(const SlotSet& slots) {
  std::vector<std::string> retry_keys;
  if (!state_) return retry_keys;
  if (!state_->is_complete()) {
    const auto add_record = [&](std::string_view key, std::string_view value) {
      if (get_table(key) == Table::kRetry) retry_keys.emplace_back(key);
      state_->set_value(state_->value() + hash_moved_record(key, value));
      return true;
    };
    SHOAL_ASSIGN(const std::optional<std::string> cursor,
                 scan_slots(store_, slots, state_->cursor(), kPageKeyCount, add_record));
    state_->set_cursor(cursor.value_or(""));
    state_->set_is_complete(!cursor);
  }
  save();
  return retry_keys;
}

void MoveChecksum::record_write(std::string_view key, std::optional<std::string_view> value) {
  if (!state_ || get_table(key) == Table::kRetry || (!state_->is_complete() && key >= state_->cursor()))
    return;
  // After a failed read, the store saves no write.
  const Result<std::optional<std::string_view>> previous_value = store_.find(key);
  if (!previous_value) return;
  state_->set_value(state_->value() - hash_moved_record(key, *previous_value) +
                    hash_moved_record(key, value));
  save();
}

}  // namespace shoal
