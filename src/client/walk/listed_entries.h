// The entries that a listing has returned and a walk has yet to visit, in about 16 bytes and the name each.
// They only predict lookups, so they may be outdated.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "client/types.h"

namespace shoal {

// The orders in which programs visit entries: ls and tar; du, find, rm and cp; shells and scripts.
enum class WalkOrder : std::uint8_t { kListing, kInodeId, kName };

struct ListedEntry : DirectoryEntry {
  std::uint64_t index = 0;  // In the listing.
};

class ListedEntries {
 public:
  void add_page(std::span<const DirectoryEntry> entries);
  // Removes the oldest pages. Returns true if there were more than `max_count` entries.
  bool limit_entry_count(std::size_t max_count);
  // Includes the visited entries of the pages that have others.
  [[nodiscard]] std::size_t get_entry_count() const { return entry_count_; }
  void mark_visited(const ListedEntry& entry);

  // These three ignore visited entries, and take time in proportion to get_entry_count.
  [[nodiscard]] std::optional<ListedEntry> find_entry(std::string_view name) const;
  // Returns the order in which `entry` follows `previous`, or else is the first, with the fewest entries
  // skipped. A file skips only files, and a directory only directories. A tie goes to `preferred_order`.
  [[nodiscard]] std::optional<WalkOrder> find_order(const std::optional<ListedEntry>& previous,
                                                    const ListedEntry& entry,
                                                    WalkOrder preferred_order) const;
  // Returns the first `max_count` entries after `start`.
  [[nodiscard]] std::vector<ListedEntry> list_successors(const ListedEntry& start, WalkOrder order,
                                                         std::size_t max_count) const;

 private:
  struct Item {
    InodeId inode_id;
    std::uint32_t name_offset;
    std::uint16_t file_type;
    std::uint8_t name_size;
    bool is_visited;
  };

  struct Page {
    std::uint64_t first_index = 0;
    std::size_t unvisited_count = 0;
    std::string names;
    std::vector<Item> items;
  };

  // `visitor` returns false to stop.
  void scan_entries(std::uint64_t min_index, auto visitor) const;

  std::deque<Page> pages_;
  std::uint64_t next_index_ = 0;
  std::size_t entry_count_ = 0;
};

}  // namespace shoal
