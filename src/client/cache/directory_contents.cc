#include "client/cache/directory_contents.h"

#include <algorithm>
#include <utility>

namespace shoal {
namespace {

// About 10 MiB with short names.
constexpr std::size_t kCapacity = 131072;
// A server lists about this many entries for the cost of one request.
constexpr std::uint32_t kEntriesPerRequest = 128;
constexpr Duration kMaxMissInterval = 1s;

}  // namespace

const DirectoryContents::Entries* DirectoryContents::find_entries(const pb::Attributes& directory) {
  const pb::DirectoryState& state = directory.directory();
  if (!directory.has_directory() || state.spread() != pb::SPREAD_NARROW) return nullptr;
  const auto known = directories_.find(directory.inode_id());
  if (known != directories_.end() && known->second.version == state.modified_at())
    return &known->second.entries;
  if (state.entry_count() != 0) return nullptr;
  add_listing(directory.inode_id(), state.modified_at(), {});
  return &directories_.at(directory.inode_id()).entries;
}

std::optional<std::vector<DirectoryEntry>> DirectoryContents::find_listing(const pb::Attributes& directory) {
  const Entries* entries = find_entries(directory);
  if (entries == nullptr) return std::nullopt;
  std::vector<std::pair<std::uint64_t, std::string_view>> order;
  order.reserve(entries->size());
  for (const auto& [name, target] : *entries) order.emplace_back(hash_name(directory.inode_id(), name), name);
  std::ranges::sort(order);
  std::vector<DirectoryEntry> listing;
  listing.reserve(order.size());
  for (const auto& [hash, name] : order) {
    const auto& [stored_name, target] = *entries->find(std::string(name));
    listing.push_back({.name = stored_name, .inode_id = target.inode_id, .file_type = target.file_type});
  }
  return listing;
}

void DirectoryContents::add_listing(InodeId directory_id, Timestamp version,
                                    std::span<const DirectoryEntry> entries) {
  if (added_count_ >= kCapacity) {
    directories_.clear();
    added_count_ = 0;
  }
  Directory& directory = directories_[directory_id];
  if (directory.version == version) return;
  added_count_ += 1 + entries.size();
  directory = {.version = version};
  directory.entries.reserve(entries.size());
  for (const DirectoryEntry& entry : entries)
    directory.entries[entry.name] = {entry.inode_id, entry.file_type};
}

void DirectoryContents::apply_change(const pb::Execute& change, const pb::ShortLeaseGrant& grant) {
  const auto known = directories_.find(grant.directory().inode_id());
  if (known == directories_.end() || known->second.version != grant.previous_directory_version() ||
      added_count_ >= 2 * kCapacity) {
    return;
  }
  Entries& entries = known->second.entries;
  Target renamed;
  for (const pb::Step& step : change.steps()) {
    const pb::EntryName* name = find_entry_name(step);
    if (name == nullptr || name->directory_id() != known->first) continue;
    if (step.has_remove_entry()) {
      if (const auto removed = entries.extract(name->name())) renamed = removed.mapped();
      continue;
    }
    const pb::Entry& inserted = step.has_create_entry() ? grant.created_entry() : step.insert_entry().entry();
    const Target target =
        inserted.inode_id() != 0 ? Target{inserted.inode_id(), inserted.file_type()} : renamed;
    // The entry has come from another directory.
    if (target.inode_id == 0) return directories_.erase(known);
    entries[name->name()] = target;
    ++added_count_;
  }
  known->second.version = grant.directory().directory().modified_at();
}

bool DirectoryContents::count_missing_name(const pb::Attributes& directory, MonotonicTime now) {
  RecentMisses& misses = misses_[directory.inode_id()];
  if (now - std::exchange(misses.last_time, now) >= kMaxMissInterval) misses.count = 0;
  if (++misses.count < 2 + directory.directory().entry_count() / kEntriesPerRequest) return false;
  misses.count = 0;
  return true;
}

}  // namespace shoal
