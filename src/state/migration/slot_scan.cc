#include "state/migration/slot_scan.h"

#include <algorithm>

#include "state/namespace/keys.h"

namespace shoal {
namespace {

// A seek costs about as much as stepping over this many keys.
constexpr std::size_t kKeysPerSeek = 16;

// Returns the least key after `key`, which is not in `slots`, that can be in them.
std::string find_next_candidate(std::string_view key, const SlotSet& slots) {
  const std::optional<std::size_t> slot_offset = find_slot_offset(get_table(key));
  if (!slot_offset) return std::string(key) + '\0';
  std::string candidate(key.substr(0, *slot_offset));
  const Interval* interval = slots.find_next(read_big_endian<std::uint16_t>(key, *slot_offset));
  if (interval == nullptr) return get_prefix_end(std::move(candidate));
  append_big_endian(candidate, to_key_field(interval->begin));
  return candidate;
}

}  // namespace

Result<std::optional<std::string>> scan_slots(Store& store, const SlotSet& slots, std::string cursor,
                                              std::size_t max_key_count, ScanVisitor visitor) {
  std::size_t key_count = 0;
  for (const Table table : kSlotTables) {
    const std::string end = get_prefix_end(make_key(table));
    cursor = std::max(cursor, make_key(table));
    while (cursor < end) {
      if (key_count >= max_key_count) return std::optional(std::move(cursor));
      std::size_t miss_count = 0;
      const std::string begin = std::exchange(cursor, end);
      SHOAL_TRY(store.scan(begin, end, [&](std::string_view key, std::string_view value) {
        ++key_count;
        if (!slots.contains(*find_record_slot(key, value))) {
          if (++miss_count < kKeysPerSeek) return true;
          cursor = find_next_candidate(key, slots);
          return false;
        }
        miss_count = 0;
        if (!visitor(key, value)) key_count = max_key_count;
        if (key_count < max_key_count) return true;
        cursor = std::string(key) + '\0';
        return false;
      }));
    }
  }
  return std::nullopt;
}

}  // namespace shoal
