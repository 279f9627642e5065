#include "client/cache/read_history.h"

#include <algorithm>

namespace shoal {
namespace {

// A lease costs a log entry, and a recall when its record changes. It pays for a directory from its second
// read, and for a file that is read this often, with pauses shorter than kReadInterval.
constexpr std::uint32_t kFileReadCount = 6;
constexpr Duration kReadInterval = 2s;
constexpr int kMinSharedEntryScore = -4;
constexpr int kMaxSharedEntryScore = 8;

}  // namespace

ReadHistory::Advice ReadHistory::count_read(const LeaseKey& key, MonotonicTime now) {
  Item& item = items_[key];
  const bool is_first_read = item.recent_read_count == 0;
  if (now - std::exchange(item.last_read_time, now) >= kReadInterval) item.recent_read_count = 0;
  item.recent_read_count = std::min(item.recent_read_count + 1, kFileReadCount);
  if (is_first_read) return {.is_first_read = true};
  return {.interest = item.recent_read_count == kFileReadCount ? pb::LEASE_INTEREST_READ
                                                               : pb::LEASE_INTEREST_DIRECTORY};
}

void ReadHistory::record_answer(const LeasedRead& read, const pb::Outcome& outcome, bool is_shared) {
  const std::optional<bool> was_shared =
      std::exchange(items_[{read.inode_id, read.name}].get_sharing(read), is_shared);
  if (read.name.empty()) return;
  if (!was_shared.has_value()) {
    int& score = items_[{.inode_id = read.inode_id}].shared_entry_score;
    score = std::clamp(score + (is_shared ? 2 : -1), kMinSharedEntryScore, kMaxSharedEntryScore);
  }
  if (outcome.has_entry() && is_shared && was_shared != true)
    items_[{.inode_id = outcome.entry().inode_id()}].is_shared = true;
}

bool ReadHistory::is_probably_shared(const LeasedRead& read) {
  Item& item = items_[{read.inode_id, read.name}];
  if (const std::optional<bool> is_shared = item.get_sharing(read)) return *is_shared;
  if (read.name.empty()) return item.is_shared.value_or(false);
  const Item* directory = items_.find({.inode_id = read.inode_id});
  if (directory == nullptr) return false;
  const bool is_directory_shared = directory->is_shared == true || directory->are_attributes_shared == true;
  return directory->shared_entry_score >= (is_directory_shared ? 0 : 1);
}

void ReadHistory::record_change(const LeaseKey& key) {
  if (Item* item = items_.find(key)) *item = {.is_shared = false};
  if (Item* directory = items_.find({.inode_id = key.inode_id}))
    directory->shared_entry_score = kMinSharedEntryScore;
}

}  // namespace shoal
