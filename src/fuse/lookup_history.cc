#include "fuse/lookup_history.h"

#include <absl/hash/hash.h>

namespace shoal {
namespace {

// GETATTR and GETXATTR of both parents and of a moved directory.
constexpr int kMaxChecksPerRename = 6;

}  // namespace

std::size_t LookupHistory::hash_lookup(CallingThread thread, const NodeLocation& location) {
  return absl::HashOf(thread.get_key(), location);
}

void LookupHistory::record_lookup(CallingThread thread, const NodeLocation& location, NodeId node_id,
                                  MonotonicTime now) {
  last_lookup_time_ = now;
  const std::size_t hash = hash_lookup(thread, location);
  const FoundNode* previous = found_nodes_.find(hash);
  const bool is_ambiguous = thread.thread_id == 0 && previous != nullptr && previous->node_id != node_id;
  FoundNode& found = found_nodes_[hash];
  found.node_id = node_id;
  found.cached_entry_count = cached_entry_count_;
  if (is_ambiguous) found.ambiguous_until = now + kAmbiguityPeriod;
  const NodeId source = find_rename_source(thread, location);
  threads_[thread.get_key()] = {.location_hash = hash,
                                .node_id = node_id,
                                .rename_source = source,
                                .remaining_check_count = kMaxChecksPerRename + 1,
                                .has_two_lookups = source != 0,
                                .lookup_parent = location.parent};
}

void LookupHistory::record_other_request(CallingThread thread) {
  if (ThreadState* state = threads_.find(thread.get_key()))
    *state = {.remaining_check_count = std::max(state->remaining_check_count - 1, 0),
              .has_two_lookups = state->has_two_lookups,
              .previous_unverified_parent = state->unverified_parent,
              .previous_lookup_parent = state->lookup_parent};
}

void LookupHistory::record_cached_entry(const NodeLocation& location, NodeId node_id, InodeId inode_id,
                                        MonotonicTime expiry_time) {
  const std::size_t hash = absl::HashOf(location);
  cached_entries_[hash] = {node_id, inode_id, ++cached_entry_count_};
  if (inode_id == 0) return;
  CachedInode& inode = cached_inodes_[inode_id];
  inode.location_hash = hash;
  inode.sequence_number = cached_entry_count_;
  inode.expiry_time = std::max(inode.expiry_time, expiry_time);
}

void LookupHistory::record_rename(const NodeLocation& source, const NodeLocation& destination) {
  const CachedEntry* entry = cached_entries_.find(absl::HashOf(source));
  if (entry == nullptr) return;
  record_cached_entry(destination, entry->node_id, entry->inode_id, {});
  cached_entries_.erase(absl::HashOf(source));
}

bool LookupHistory::may_have_other_cached_name(InodeId inode_id, const NodeLocation& location,
                                               MonotonicTime arrival_time, MonotonicTime now) {
  CachedInode* inode = cached_inodes_.find(inode_id);
  if (inode == nullptr) return false;
  if (inode->location_hash != 0 && inode->location_hash != absl::HashOf(location)) {
    inode->location_hash = 0;
    inode->ambiguous_until = std::max(now, inode->expiry_time) + kAmbiguityPeriod;
  }
  return arrival_time < inode->ambiguous_until;
}

void LookupHistory::record_refused_alias(CallingThread thread, InodeId inode_id) {
  if (thread.thread_id != 0) restart_times_[thread.thread_id] = last_lookup_time_;
  if (const CachedInode* inode = cached_inodes_.find(inode_id))
    refused_aliases_[{thread.get_key(), inode_id}] = inode->sequence_number;
}

MonotonicTime LookupHistory::get_restart_time(CallingThread thread) {
  const MonotonicTime* time = restart_times_.find(thread.thread_id);
  return time == nullptr ? MonotonicTime() : *time;
}

bool LookupHistory::has_refused_alias(CallingThread thread, InodeId inode_id) {
  const CachedInode* inode = cached_inodes_.find(inode_id);
  const std::uint64_t* sequence_number = refused_aliases_.find({thread.get_key(), inode_id});
  return inode != nullptr && sequence_number != nullptr && *sequence_number == inode->sequence_number;
}

std::optional<NodeId> LookupHistory::take_found_node(CallingThread thread, const NodeLocation& location,
                                                     MonotonicTime now) {
  const std::size_t hash = hash_lookup(thread, location);
  const FoundNode* found = found_nodes_.find(hash);
  if (found == nullptr || now < found->ambiguous_until) return std::nullopt;
  const NodeId node_id = found->node_id;
  const CachedEntry* cached = cached_entries_.find(absl::HashOf(location));
  const bool is_superseded =
      cached != nullptr && cached->node_id != node_id && cached->sequence_number > found->cached_entry_count;
  found_nodes_.erase(hash);
  return is_superseded ? std::nullopt : std::optional(node_id);
}

// The kernel looks a name up a second time if the first result invalidated its dentry.
NodeId LookupHistory::find_rename_source(CallingThread thread, const NodeLocation& location) {
  const ThreadState* state = threads_.find(thread.get_key());
  if (state == nullptr) return 0;
  return state->location_hash == hash_lookup(thread, location) ? state->rename_source : state->node_id;
}

bool LookupHistory::has_left_removed_directory(CallingThread thread, NodeId node_id) {
  const ThreadState* state = threads_.find(thread.get_key());
  return state != nullptr && state->previous_unverified_parent == node_id;
}

bool LookupHistory::is_renaming(CallingThread thread) {
  return may_be_renaming(thread) && threads_.find(thread.get_key())->has_two_lookups;
}

bool LookupHistory::may_be_renaming(CallingThread thread) {
  const ThreadState* state = threads_.find(thread.get_key());
  return state != nullptr && state->remaining_check_count != 0;
}

bool LookupHistory::may_hold_lock(CallingThread thread, NodeId directory) {
  const ThreadState* state = threads_.find(thread.get_key());
  return state != nullptr && (state->previous_lookup_parent == directory || is_renaming(thread));
}

}  // namespace shoal
