#include "client/walk/listed_entries.h"

#include <algorithm>
#include <tuple>

namespace shoal {
namespace {

// A walk that filters by name skips entries.
constexpr std::size_t kMaxSkippedCount = 3;

struct EntryView {
  [[nodiscard]] ListedEntry to_entry() const { return {{std::string(name), inode_id, file_type}, index}; }

  std::string_view name;
  InodeId inode_id;
  std::uint32_t file_type;
  std::uint64_t index;
};

bool is_before(WalkOrder order, const auto& left, const auto& right) {
  if (order == WalkOrder::kListing) return left.index < right.index;
  if (order == WalkOrder::kName) return left.name < right.name;
  return std::tie(left.inode_id, left.index) < std::tie(right.inode_id, right.index);
}

}  // namespace

void ListedEntries::add_page(std::span<const DirectoryEntry> entries) {
  if (entries.empty()) return;
  Page& page = pages_.emplace_back(Page{.first_index = next_index_, .unvisited_count = entries.size()});
  page.items.reserve(entries.size());
  for (const DirectoryEntry& entry : entries) {
    page.items.push_back({entry.inode_id, static_cast<std::uint32_t>(page.names.size()),
                          static_cast<std::uint16_t>(entry.file_type),
                          static_cast<std::uint8_t>(entry.name.size()), /*is_visited=*/false});
    page.names += entry.name;
  }
  page.names.shrink_to_fit();
  next_index_ += entries.size();
  entry_count_ += entries.size();
}

bool ListedEntries::limit_entry_count(std::size_t max_count) {
  const bool is_over_limit = entry_count_ > max_count;
  for (; entry_count_ > max_count; pages_.pop_front()) entry_count_ -= pages_.front().items.size();
  return is_over_limit;
}

void ListedEntries::mark_visited(const ListedEntry& entry) {
  auto page = std::ranges::upper_bound(pages_, entry.index, {}, &Page::first_index);
  if (page == pages_.begin()) return;
  const std::uint64_t item_index = entry.index - (--page)->first_index;
  if (item_index >= page->items.size() || std::exchange(page->items[item_index].is_visited, true)) return;
  if (--page->unvisited_count != 0) return;
  entry_count_ -= page->items.size();
  pages_.erase(page);
}

void ListedEntries::scan_entries(std::uint64_t min_index, auto visitor) const {
  for (const Page& page : pages_) {
    if (page.first_index + page.items.size() <= min_index) continue;
    std::uint64_t index = page.first_index;
    for (const Item& item : page.items) {
      const EntryView entry{
          {&page.names[item.name_offset], item.name_size}, item.inode_id, item.file_type, index++};
      if (!item.is_visited && !visitor(entry)) return;
    }
  }
}

std::optional<ListedEntry> ListedEntries::find_entry(std::string_view name) const {
  std::optional<ListedEntry> found;
  scan_entries(0, [&](const EntryView& entry) {
    if (entry.name == name) found = entry.to_entry();
    return !found;
  });
  return found;
}

std::optional<WalkOrder> ListedEntries::find_order(const std::optional<ListedEntry>& previous,
                                                   const ListedEntry& entry,
                                                   WalkOrder preferred_order) const {
  std::optional<WalkOrder> best_order;
  std::size_t best_count = kMaxSkippedCount + 1;
  for (const WalkOrder order :
       {preferred_order, WalkOrder::kListing, WalkOrder::kInodeId, WalkOrder::kName}) {
    const bool follows_previous = previous && is_before(order, *previous, entry);
    std::size_t skipped_count = 0;
    scan_entries(0, [&](const EntryView& other) {
      if (S_ISDIR(other.file_type) == S_ISDIR(entry.file_type) && is_before(order, other, entry) &&
          (!follows_previous || is_before(order, *previous, other))) {
        ++skipped_count;
      }
      return skipped_count < best_count;
    });
    if (skipped_count >= best_count) continue;
    best_order = order;
    best_count = skipped_count;
  }
  return best_order;
}

std::vector<ListedEntry> ListedEntries::list_successors(const ListedEntry& start, WalkOrder order,
                                                        std::size_t max_count) const {
  const auto compare = [order](const EntryView& left, const EntryView& right) {
    return is_before(order, left, right);
  };
  const bool is_sorted = order == WalkOrder::kListing;
  std::vector<EntryView> selected;
  std::optional<EntryView> upper_bound;
  const auto trim_selection = [&] {
    std::ranges::nth_element(selected, selected.begin() + max_count, compare);
    upper_bound = selected[max_count];
    selected.resize(max_count);
  };
  scan_entries(is_sorted ? start.index : 0, [&](const EntryView& entry) {
    if ((!upper_bound || compare(entry, *upper_bound)) && is_before(order, start, entry))
      selected.push_back(entry);
    if (selected.size() == 2 * max_count) trim_selection();
    return !is_sorted || selected.size() < max_count;
  });
  if (selected.size() > max_count) trim_selection();
  if (!is_sorted) std::ranges::sort(selected, compare);
  std::vector<ListedEntry> successors;
  successors.reserve(selected.size());
  for (const EntryView& entry : selected) successors.push_back(entry.to_entry());
  return successors;
}

}  // namespace shoal
