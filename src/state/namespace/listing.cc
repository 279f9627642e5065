#include "state/namespace/listing.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "base/common/safety_rule.h"
#include "protocol/protocol_limits.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

// The estimate of a share's size has a relative standard deviation of 1 / sqrt(kSampleSize).
constexpr std::uint64_t kSampleSize = 64;

constexpr std::size_t kMaxCachedNameBytes = 256 * kKiB;

bool is_in_page(const EntryKeyParts& parts, const pb::ListingPage& page) {
  return !page.has_next_cursor() || is_before(parts, page.next_cursor());
}

// Visits the records of `table` that are in the page, and ends the page earlier if they reach the limit.
Status scan_page(SetState& state, Table table, const pb::ListWideDirectory& request, const SlotSet& slots,
                 pb::ListingPage& page, std::invocable<std::string_view, const pb::Entry&> auto visit) {
  const EntryKeyParts start = to_key_parts(request.listing().directory_id(), request.start());
  std::uint32_t name_count = 0;
  std::string previous_name;
  std::string seek_key;
  const auto visit_record = [&](std::string_view key, std::string_view value) {
    const EntryKeyParts parts = parse_entry_key(key);
    if (!is_in_page(parts, page)) return false;
    // A page never ends between two versions of one name.
    const bool is_first_version = parts.name != previous_name;
    if (is_first_version && name_count++ == request.limit()) {
      *page.mutable_next_cursor() = to_cursor(parts);
      return false;
    }
    visit(key, parse_record<pb::Entry>(value));
    if (holds_removed_entries(table)) previous_name = parts.name;
    if (is_first_version) return true;
    // Of any number of versions, only the first that was removed after the snapshot can be part of it.
    seek_key = key.substr(0, key.size() - sizeof(Timestamp));
    append_big_endian(seek_key,
                      parse_removal_time(key) <= request.timestamp() ? request.timestamp() + 1 : UINT64_MAX);
    return false;
  };
  do {
    SHOAL_TRY(scan_entries(state, table, start, request.is_narrow() ? kAllSlots : slots, visit_record,
                           std::exchange(seek_key, {})));
  } while (!seek_key.empty());
  return {};
}

Timestamp get_change_time(const SetState& state, InodeId directory_id) {
  return std::max(state.directory_versions.get_change_time(directory_id),
                  state.get_identity().last_acquired_at());
}

// Requests with equal keys have equal pages.
std::string make_page_key(const SetState& state, pb::ListWideDirectory request, const SlotSet& slots) {
  request.mutable_listing()->clear_listing_id();
  request.mutable_version()->set_changed_at(get_change_time(state, request.listing().directory_id()));
  pb::SetRequest key;
  *key.mutable_slots() = slots.to_slot_list();
  *key.mutable_list_wide_directory() = std::move(request);
  return key.SerializeAsString();
}

Status list_unchanged_entries(SetState& state, const pb::ListWideDirectory& request, const SlotSet& slots,
                              pb::ListingPage& page) {
  const InodeId directory_id = request.listing().directory_id();
  if ((request.version().set_id() != state.get_set_id() ||
       request.version().changed_at() < get_change_time(state, directory_id) ||
       state.transactions.find_entry_lock(directory_id, slots, UINT64_MAX) != nullptr) &&
      is_enforced(SafetyRule::kCheckDirectoryVersion)) {
    return ErrorCode::kConflict;
  }
  const std::string page_key = make_page_key(state, request, slots);
  if (const pb::ListingPage* recent_page = state.recent_listing_pages.find(page_key)) {
    page = *recent_page;
    return {};
  }
  SHOAL_TRY(scan_page(state, Table::kWideEntry, request, slots, page,
                      [&](std::string_view key, const pb::Entry& entry) {
                        add_listed_entry(page, parse_entry_key(key).name, entry);
                      }));
  if (page.names().size() <= kMaxCachedNameBytes) state.recent_listing_pages[page_key] = page;
  return {};
}

Status list_pinned_entries(SetState& state, const pb::ListWideDirectory& request, const SlotSet& slots,
                           pb::ListingPage& page) {
  const pb::ListingPin* pin = state.pins.find_covering(ListingPins::get_pin_id(request.listing()), slots);
  if (pin == nullptr || pin->pinned_at() > request.timestamp()) {
    return Error{ErrorCode::kStaleHandle, "the listing has expired"};
  }
  // Either table can end the page, so the removed entries are added once its end is known.
  std::vector<std::pair<std::string, pb::Entry>> removed_entries;
  SHOAL_TRY(scan_page(state, request.is_narrow() ? Table::kRemovedNarrowEntry : Table::kRemovedEntry, request,
                      slots, page, [&](std::string_view key, const pb::Entry& entry) {
                        if (entry.created_at() <= request.timestamp() &&
                            request.timestamp() < parse_removal_time(key))
                          removed_entries.emplace_back(key, entry);
                      }));
  SHOAL_TRY(scan_page(state, request.is_narrow() ? Table::kNarrowEntry : Table::kWideEntry, request, slots,
                      page, [&](std::string_view key, const pb::Entry& entry) {
                        if (entry.created_at() <= request.timestamp())
                          add_listed_entry(page, parse_entry_key(key).name, entry);
                      }));
  for (const auto& [key, entry] : removed_entries) {
    if (const EntryKeyParts parts = parse_entry_key(key); is_in_page(parts, page))
      add_listed_entry(page, parts.name, entry);
  }
  return {};
}

}  // namespace

void add_listed_entry(pb::ListingPage& page, std::string_view name, const pb::Entry& entry) {
  page.mutable_names()->append(name).push_back('\0');
  page.add_inode_ids(entry.inode_id());
  page.add_file_types(entry.file_type());
}

EntryKeyParts to_key_parts(InodeId directory_id, const pb::ListingCursor& cursor) {
  return {directory_id, cursor.hash(), cursor.name()};
}

pb::ListingCursor to_cursor(const EntryKeyParts& parts) {
  pb::ListingCursor cursor;
  cursor.set_hash(parts.hash);
  cursor.set_name(std::string(parts.name));
  return cursor;
}

bool is_before(const EntryKeyParts& parts, const pb::ListingCursor& cursor) {
  return std::tuple(parts.hash, parts.name) < std::tuple(cursor.hash(), std::string_view(cursor.name()));
}

Status scan_entries(SetState& state, Table table, const EntryKeyParts& start, const SlotSet& slots,
                    ScanVisitor visitor, const std::string& min_key) {
  // Each scan ends at the first key outside `slots`, and the next starts at the following interval.
  const Interval* interval = slots.find_next(get_slot(start.hash));
  if (interval == nullptr) return {};
  const Slot end_slot = slots.get_intervals().back().end;
  const std::string end = end_slot == kSlotCount
                              ? get_prefix_end(make_key(table, start.directory_id))
                              : make_key(table, start.directory_id, get_first_hash(end_slot));
  for (bool has_next_interval = true; std::exchange(has_next_interval, false);) {
    const std::string begin =
        std::max({min_key, make_entry_key(table, start),
                  make_key(table, start.directory_id, get_first_hash(interval->begin))});
    SHOAL_TRY(state.store.scan(begin, end, [&](std::string_view key, std::string_view value) {
      const Slot slot = get_slot(parse_entry_key(key).hash);
      if (slot >= interval->end) interval = slots.find_next(slot);
      has_next_interval = slot < interval->begin;
      return !has_next_interval && visitor(key, value);
    }));
  }
  return {};
}

Status list_narrow_entries(SetState& state, const pb::Attributes& directory, pb::ListingPage& page) {
  if (directory.directory().entry_count() > kEntryPageSize) {
    page.set_snapshot_timestamp(state.get_clock());
    page.set_snapshot_entry_count(directory.directory().entry_count());
    return {};
  }
  SHOAL_TRY(scan_prefix(state.store, make_key(Table::kNarrowEntry, directory.inode_id()),
                        [&](std::string_view key, std::string_view value) {
                          add_listed_entry(page, parse_entry_key(key).name, parse_record<pb::Entry>(value));
                          return true;
                        }));
  if (std::cmp_greater_equal(page.inode_ids_size(), directory.directory().entry_count())) return {};
  return make_error(ErrorCode::kIo, "the scan of directory {} found {} entries, but its entry_count is {}",
                    directory.inode_id(), page.inode_ids_size(), directory.directory().entry_count());
}

Result<pb::DirectoryShare> describe_directory_share(SetState& state, InodeId directory_id,
                                                    const SlotSet& slots) {
  std::uint64_t entry_count = 0;
  Slot sample_end = kSlotCount;
  SHOAL_TRY(scan_entries(state, Table::kWideEntry, {.directory_id = directory_id}, slots,
                         [&](std::string_view key, std::string_view /*value*/) {
                           if (++entry_count == kSampleSize)
                             sample_end = get_slot(parse_entry_key(key).hash) + 1;
                           return entry_count < kSampleSize;
                         }));
  pb::DirectoryShare share;
  *share.mutable_slots() = slots.to_slot_list();
  share.mutable_version()->set_set_id(state.get_set_id());
  share.mutable_version()->set_changed_at(get_change_time(state, directory_id));
  const std::uint64_t sampled_slot_count = slots.intersect(SlotSet({0, sample_end})).count_values();
  share.set_estimated_entry_count(entry_count * slots.count_values() /
                                  std::max<std::uint64_t>(sampled_slot_count, 1));
  return share;
}

Status list_wide_entries(SetState& state, const pb::ListWideDirectory& request, const SlotSet& slots,
                         pb::ListingPage& page) {
  SHOAL_TRY(request.has_version() ? list_unchanged_entries(state, request, slots, page)
                                  : list_pinned_entries(state, request, slots, page));
  if (page.has_next_cursor()) {
    const Slot first_slot = request.is_narrow() ? 0 : get_slot(page.next_cursor().hash());
    *page.mutable_remaining_slots() = slots.intersect(SlotSet({first_slot, kSlotCount})).to_slot_list();
  }
  return {};
}

}  // namespace shoal
