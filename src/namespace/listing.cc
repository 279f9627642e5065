#include "namespace/listing.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "namespace/records.h"

namespace shoal {
namespace {

void add_entry(pb::SetResponse& response, std::string_view name, const pb::Entry& entry) {
  pb::NamedEntry& added = *response.add_entries();
  added.set_name(name.data(), name.size());
  added.set_inode_id(entry.inode_id());
  added.set_file_type(entry.file_type());
}

bool is_before(const EntryKeyParts& parts, const pb::ListingCursor& cursor) {
  return std::tuple(parts.hash, parts.name) < std::tuple(cursor.hash(), std::string_view(cursor.name()));
}

// Adds the entries of one table, and lowers the response's cursor if it reaches the limit. The client
// ignores the entries from the cursor on.
void add_page(SetState& state, Table table, const pb::ListWideDirectory& request, const SlotSet& slots,
              pb::SetResponse& response) {
  const EntryKeyParts start{request.listing().directory_id(), request.start().hash(), request.start().name()};
  std::uint32_t visited_count = 0;
  std::string previous_name;
  scan_wide_entries(state, table, start, slots, [&](std::string_view key, std::string_view value) {
    const EntryKeyParts parts = parse_entry_key(key);
    if (response.has_next_cursor() && !is_before(parts, response.next_cursor())) return false;
    // A page never ends between two versions of one name.
    if (parts.name != previous_name && visited_count++ == request.limit()) {
      response.mutable_next_cursor()->set_hash(parts.hash);
      response.mutable_next_cursor()->set_name(std::string(parts.name));
      return false;
    }
    previous_name = parts.name;
    const auto entry = parse_record<pb::Entry>(value);
    const bool was_removed = table == Table::kRemovedEntry && parse_removal_time(key) <= request.timestamp();
    if (entry.created_at() <= request.timestamp() && !was_removed) add_entry(response, parts.name, entry);
    return true;
  });
}

}  // namespace

void scan_wide_entries(SetState& state, Table table, const EntryKeyParts& start, const SlotSet& slots,
                       ScanVisitor visitor) {
  const std::string end = get_prefix_end(make_key(table, start.directory_id));
  std::optional<std::string> begin = make_entry_key(table, start);
  // Each scan ends at the first key outside `slots`, and the next starts at the following interval.
  while (begin) {
    const std::string scan_begin = *std::exchange(begin, std::nullopt);
    state.store.scan(scan_begin, end, [&](std::string_view key, std::string_view value) {
      const Slot slot = get_slot(parse_entry_key(key).hash);
      const Interval* interval = slots.find_next(slot);
      if (interval == nullptr) return false;
      if (interval->begin <= slot) return visitor(key, value);
      begin = make_key(table, start.directory_id, get_first_hash(interval->begin));
      return false;
    });
  }
}

void list_narrow_entries(SetState& state, InodeId directory_id, const SlotSet& slots,
                         pb::SetResponse& response) {
  scan_prefix(state.store, make_key(Table::kNarrowEntry, directory_id),
              [&](std::string_view key, std::string_view value) {
                const EntryKeyParts parts = parse_entry_key(key);
                if (slots.contains(get_slot(parts.hash)))
                  add_entry(response, parts.name, parse_record<pb::Entry>(value));
                return true;
              });
}

Status list_wide_entries(SetState& state, const pb::ListWideDirectory& request, const SlotSet& slots,
                         pb::SetResponse& response) {
  const pb::ListingPin* pin = state.pins.find_covering(ListingPins::get_pin_id(request.listing()), slots);
  if (pin == nullptr || pin->pinned_at() > request.timestamp()) {
    return Error{ErrorCode::kStaleHandle, "the listing has expired"};
  }
  add_page(state, Table::kWideEntry, request, slots, response);
  add_page(state, Table::kRemovedEntry, request, slots, response);
  return {};
}

}  // namespace shoal
