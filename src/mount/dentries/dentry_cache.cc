#include "mount/dentries/dentry_cache.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "base/runtime/monotonic_clock.h"
#include "mount/dentries/cache_timeout.h"
#include "mount/kernel/node_paths.h"

namespace shoal {
namespace {

// These constants affect the cost of a walk, and no answer.
//
// A fill costs about as much as this many LOOKUPs.
constexpr std::uint32_t kMinWalkCount = 16;
// A directory with this many shares the fill of a descendant, and adds its count.
constexpr std::uint32_t kMinSharedWalkCount = 4;
constexpr Duration kMinLeaseRetryDelay = 2ms;
constexpr Duration kMinFillRetryDelay = 10ms;
constexpr Duration kMinTimeout = 100ms;
constexpr std::size_t kMaxFillCount = 16;
// Each GETATTR of the parent compares this many leases at most.
constexpr std::size_t kMaxEntriesPerDirectory = 64;
// The request that waits for a fill may hold a lock that the fill needs.
constexpr Duration kFillTimeout = 1s;
// For the walks that have passed the parent to send their LOOKUPs.
constexpr Duration kDrainDelay = 200us;
constexpr Duration kMaxPause = 10ms;
// After fills have kept failing, a directory has been renamed, or a caller has had to wait for a timeout.
constexpr Duration kCooldown = 5s;
// For a notification that may be waiting for the lock of the caller.
constexpr Duration kNotificationTimeout = 50ms;

template <typename Index>
typename Index::mapped_type copy_list(const Index& index, const typename Index::key_type& key) {
  const auto position = index.find(key);
  return position == index.end() ? typename Index::mapped_type() : position->second;
}

template <typename Index>
bool has_match(const Index& index, const typename Index::key_type& key, const auto& predicate) {
  const auto position = index.find(key);
  return position != index.end() && std::ranges::any_of(position->second, predicate);
}

template <typename Index>
void erase_matches(Index& index, const typename Index::key_type& key, const auto& predicate) {
  const auto position = index.find(key);
  if (position == index.end()) return;
  std::erase_if(position->second, predicate);
  if (position->second.empty()) index.erase(position);
}

}  // namespace

bool DentryCache::may_be_cached(const Entry& entry) const {
  return !entry.is_removed && loop_.now() < entry.get_end_time();
}

NameLease DentryCache::find_lease(const NodeLocation& location, NodeId node_id) const {
  return client_.find_name_lease({nodes_.get_inode_id(location.parent), location.name},
                                 nodes_.get_inode_id(node_id));
}

bool DentryCache::is_fill_thread(pid_t thread_id) const {
  return thread_id != 0 &&
         std::ranges::any_of(fills_, [&](const auto& item) { return *item.second.thread_id == thread_id; });
}

bool DentryCache::can_cache(NodeId node_id) {
  const NodeLocation location = nodes_.get_location(node_id);
  const NodeState* parent = nodes_.find_state(location.parent);
  if (parent == nullptr || parent->has_invisible_caller || nodes_.find_directory(location) != node_id)
    return false;
  const MonotonicTime* cooldown_end_time = cooldown_end_times_.find(location.parent);
  if (cooldown_end_time != nullptr && loop_.now() < *cooldown_end_time) return false;
  const auto siblings = cached_entries_by_parent_.find(location.parent);
  if (siblings != cached_entries_by_parent_.end() && siblings->second.size() >= kMaxEntriesPerDirectory)
    return false;
  erase_matches(moving_replies_, node_id,
                [](const auto& reply) { return ReplyTracker::poll_thread(*reply); });
  return !moving_replies_.contains(node_id);
}

Duration DentryCache::compute_timeout(NodeId node_id) const {
  return compute_cache_timeout(find_lease(nodes_.get_location(node_id), node_id).get_expiry_time(),
                               loop_.now());
}

std::vector<NodeId> DentryCache::count_walk(NodeId node_id, pid_t thread_id) {
  if (!kernel_.can_expire_entries() || is_fill_thread(thread_id)) return {};
  const MonotonicTime now = loop_.now();
  Usage& usage = usage_[node_id];
  if (now >= usage.period_end) {
    usage.period_end = now + kMaxCacheTimeout;
    usage.walk_count = 0;
  }
  // At the minimum rate, the first walk follows the end of a timeout within this interval.
  const auto has_just_ended = [&](const EntryPointer& entry) {
    return now - kMaxCacheTimeout / kMinWalkCount < entry->get_end_time() &&
           now + get_timeout_rounding() >= entry->get_end_time();
  };
  if (has_match(entries_by_node_, node_id, has_just_ended)) usage.walk_count += kMinSharedWalkCount / 2;
  if (++usage.walk_count < kMinSharedWalkCount || now < usage.next_fill_time || fills_.contains(node_id) ||
      fills_.size() >= kMaxFillCount || !can_cache(node_id))
    return {};
  if (compute_timeout(node_id) < kMinTimeout) {
    if (usage.walk_count < kMinWalkCount || now < usage.next_lease_request_time) return {};
    // A server refuses the first requests, until it has logged that the directory has leases.
    usage.lease_retry_delay = std::clamp(2 * usage.lease_retry_delay, kMinLeaseRetryDelay, 2 * kMinTimeout);
    usage.next_lease_request_time = now + usage.lease_retry_delay;
    const NodeLocation location = nodes_.get_location(node_id);
    tasks_.spawn(client_.request_name_lease({nodes_.get_inode_id(location.parent), location.name},
                                            nodes_.get_inode_id(node_id)));
    return {};
  }
  usage.lease_retry_delay = 0s;
  std::uint32_t walk_count = 0;
  std::vector<NodeId> node_ids = nodes_.list_path_nodes(node_id);
  std::erase_if(node_ids, [&](NodeId path_node_id) {
    const Usage* found = usage_.find(path_node_id);
    if (found == nullptr || found->walk_count < kMinSharedWalkCount || now >= found->period_end ||
        now < found->next_fill_time || fills_.contains(path_node_id) || !can_cache(path_node_id) ||
        compute_timeout(path_node_id) < kMinTimeout)
      return true;
    walk_count += found->walk_count;
    return false;
  });
  if (walk_count < kMinWalkCount) return {};
  for (const NodeId filled_id : node_ids) usage_[filled_id].walk_count = 0;
  return node_ids;
}

Task<> DentryCache::fill_entries(std::vector<NodeId> node_ids) {
  const NodeId node_id = node_ids.front();
  tasks_.spawn(run_fill(std::move(node_ids)));
  const MonotonicTime deadline = loop_.now() + kFillTimeout;
  while (fills_.contains(node_id) && loop_.now() < deadline)
    co_await changed_.wait_for(deadline - loop_.now());
}

Task<> DentryCache::run_fill(std::vector<NodeId> node_ids) {
  const std::optional<std::vector<std::string>> names = nodes_.find_path(node_ids.front());
  if (!names) co_return;
  const auto thread_id = std::make_shared<std::atomic<pid_t>>();
  std::vector<std::shared_ptr<Timeout>> timeouts(names->size());
  for (const NodeId node_id : node_ids) {
    Fill& fill = fills_[node_id] = {.parent = nodes_.get_location(node_id).parent, .thread_id = thread_id};
    fill.is_contended = has_match(entries_by_node_, node_id, [this](const EntryPointer& entry) {
      return loop_.now() + get_timeout_rounding() < entry->get_end_time();
    });
    if (fill.is_contended) attributes_.revoke_node(fill.parent);
    timeouts[nodes_.list_path_nodes(node_id).size() - 1] = fill.timeout;
  }
  // Unlike open_names, it makes no copy of the mount, whose removal waits for an RCU grace period.
  const std::function<int()> walk_path = [mount_point = kernel_.get_mount_point(), names = *names, thread_id,
                                          timeouts] {
    *thread_id = ::gettid();
    FileDescriptor directory = open_mount_root(mount_point);
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (directory) directory = open_name(directory, names[index]);
      // The next call can wait for a lock whose holder waits for the end of this timeout.
      if (const std::shared_ptr<Timeout>& timeout = timeouts[index])
        timeout->end_time = read_monotonic_clock() + timeout->duration.load() + get_timeout_rounding();
    }
    *thread_id = 0;
    return 0;
  };
  const MonotonicTime start_time = loop_.now();
  co_await kernel_.call_as_application(walk_path);
  for (const NodeId node_id : node_ids) {
    const Fill fill = std::move(fills_.extract(node_id).mapped());
    Usage& usage = usage_[node_id];
    if (fill.timeout->duration.load() != 0s) {
      usage.fill_retry_delay = 0s;
      continue;
    }
    // Most failures are races with an earlier timeout or with the end of a lease.
    usage.fill_retry_delay = std::clamp(2 * usage.fill_retry_delay, kMinFillRetryDelay, kCooldown);
    usage.next_fill_time = loop_.now() + usage.fill_retry_delay;
    if (loop_.now() - start_time >= kFillRequestTimeout)
      cooldown_end_times_[fill.parent] = loop_.now() + kCooldown;
  }
  changed_.notify_all();
}

Duration DentryCache::grant_timeout(const NodeLocation& location, NodeId node_id, pid_t thread_id) {
  const auto fill = fills_.find(node_id);
  if (fill == fills_.end() || thread_id == 0 || *fill->second.thread_id != thread_id ||
      fill->second.timeout->end_time.load() != MonotonicTime::max() ||
      nodes_.get_location(node_id) != location || !can_cache(node_id))
    return 0s;
  // The reply's attributes can be older than the lease.
  const NameLease lease = find_lease(location, node_id);
  const Duration timeout = compute_cache_timeout(lease.get_expiry_time(), loop_.now());
  if (timeout == 0s ||
      nodes_.find_state(node_id)->sent_permissions != PermissionBits{lease.mode, lease.uid, lease.gid})
    return 0s;
  fill->second.timeout->duration = std::max(fill->second.timeout->duration.load(), timeout);
  // The new entry stands for the calls that have used these.
  for (const EntryPointer& entry : copy_list(entries_by_node_, node_id)) {
    if (entry->location == location && !may_be_cached(*entry)) remove_entry(entry);
  }
  add_entry({.location = location, .node_id = node_id, .lease = lease, .timeout = fill->second.timeout});
  return timeout;
}

void DentryCache::add_entry(Entry entry) {
  const auto added = std::make_shared<Entry>(std::move(entry));
  entries_by_node_[added->node_id].push_back(added);
  entries_by_location_[added->location].push_back(added);
  cached_entries_by_parent_[added->location.parent].push_back(added);
  attributes_.revoke_node(added->location.parent);
}

void DentryCache::remove_entry(const EntryPointer& entry) {
  const auto is_entry = [&](const EntryPointer& other) { return other == entry; };
  erase_matches(entries_by_node_, entry->node_id, is_entry);
  erase_matches(entries_by_location_, entry->location, is_entry);
  erase_matches(cached_entries_by_parent_, entry->location.parent, is_entry);
}

void DentryCache::forget_node(NodeId node_id) {
  moving_replies_.erase(node_id);
  for (const EntryPointer& entry : copy_list(entries_by_node_, node_id)) {
    entry->is_removed = true;
    remove_entry(entry);
    changed_.notify_all();
  }
}

DentryCache::EntryPointer DentryCache::find_unverified_entry(NodeId directory) {
  const auto entries = cached_entries_by_parent_.find(directory);
  if (entries == cached_entries_by_parent_.end()) return nullptr;
  const MonotonicTime now = loop_.now();
  std::erase_if(entries->second, [&](const EntryPointer& entry) { return now >= entry->get_end_time(); });
  const NodeState* node = nodes_.find_state(directory);
  for (const EntryPointer& entry : entries->second) {
    if (node != nullptr && node->has_invisible_caller) return entry;
    if (now < entry->lease.get_expiry_time()) continue;
    // Another lease can have replaced it.
    NameLease lease = find_lease(entry->location, entry->node_id);
    if (now >= lease.get_expiry_time() || std::tie(lease.mode, lease.uid, lease.gid) !=
                                              std::tie(entry->lease.mode, entry->lease.uid, entry->lease.gid))
      return entry;
    entry->lease = std::move(lease);
  }
  if (entries->second.empty()) cached_entries_by_parent_.erase(entries);
  return nullptr;
}

Task<> DentryCache::verify_entries(NodeId directory, pid_t thread_id) {
  while (const EntryPointer entry = find_unverified_entry(directory)) co_await expire_entry(entry);
  if (!fills_.empty()) co_await yield_to_fills(directory, thread_id);
}

Task<> DentryCache::yield_to_fills(NodeId directory, pid_t thread_id) {
  const auto fill = std::ranges::find_if(
      fills_, [&](const auto& item) { return item.second.is_contended && item.second.parent == directory; });
  if (fill == fills_.end()) co_return;
  if (is_fill_thread(thread_id)) {
    fill->second.pause_end_time = loop_.now() + kMaxPause;
    co_return co_await sleep_for(loop_, kDrainDelay);
  }
  const NodeId node_id = fill->first;
  const MonotonicTime deadline = fill->second.pause_end_time;
  while (fills_.contains(node_id) && loop_.now() < deadline)
    co_await changed_.wait_for(deadline - loop_.now());
}

bool DentryCache::are_entries_covered(NodeId directory) const {
  const auto outlasts_lease = [this](const EntryPointer& entry) {
    return may_be_cached(*entry) && entry->get_end_time() > entry->lease.get_expiry_time();
  };
  return !has_match(cached_entries_by_parent_, directory, outlasts_lease) &&
         std::ranges::none_of(fills_, [&](const auto& item) { return item.second.parent == directory; });
}

NodeId DentryCache::find_leased_parent(NodeId node_id, MonotonicTime now) {
  if (const auto entries = entries_by_node_.find(node_id); entries != entries_by_node_.end()) {
    const Entry& entry = *entries->second.back();
    if (now < entry.lease.entry.get_expiry_time()) return entry.location.parent;
  }
  LeasedLocation& leased = leased_locations_[node_id];
  if (now >= leased.lease.get_expiry_time() || nodes_.find_directory(leased.location) != node_id) {
    leased.location = nodes_.get_location(node_id);
    leased.lease = nodes_.find_directory(leased.location) == node_id ? find_lease(leased.location, node_id)
                                                                     : NameLease();
  }
  return now < leased.lease.get_expiry_time() ? leased.location.parent : 0;
}

// Names that are leased at one time form no cycle.
bool DentryCache::is_path_leased(NodeId node_id) {
  const MonotonicTime now = loop_.now();
  while (node_id != kRootNodeId && node_id != 0) node_id = find_leased_parent(node_id, now);
  return node_id == kRootNodeId;
}

bool DentryCache::has_other_entry(const NodeLocation& location, NodeId node_id) const {
  return has_match(entries_by_location_, location,
                   [&](const auto& entry) { return entry->node_id != node_id; });
}

void DentryCache::record_rename(const NodeLocation& source, const NodeLocation& destination) {
  // Siblings are likely to be renamed too, and the next holder of the parent's lock would wait for a timeout.
  if (nodes_.find_directory(source)) cooldown_end_times_[source.parent] = loop_.now() + kCooldown;
  for (const EntryPointer& entry : copy_list(entries_by_location_, source)) {
    if (may_be_cached(*entry))
      add_entry({.location = destination, .node_id = entry->node_id, .timeout = entry->timeout});
  }
}

// A rename holds the source's parent's lock across its two lookups, and sends no request between them.
Task<bool> DentryCache::prepare_move(NodeId node_id, NodeLocation location, pid_t thread_id) {
  erase_matches(moving_replies_, node_id, [&](const auto& reply) {
    return reply->thread_id == thread_id || ReplyTracker::poll_thread(*reply);
  });
  moving_replies_[node_id].push_back(replies_.add_reply(thread_id));
  const std::optional<MonotonicTime> reply_time = replies_.find_last_reply_time(thread_id);
  bool may_be_source = false;
  const EntryList entries = copy_list(entries_by_node_, node_id);
  for (const EntryPointer& entry : entries) {
    if (entry->location == location || reply_time >= entry->get_end_time()) continue;
    const MonotonicTime deadline = loop_.now() + kNotificationTimeout;
    tasks_.spawn(notify_kernel(entry));
    co_await expire_entry(entry);
    while (!entry->is_removed && loop_.now() < deadline) co_await changed_.wait_for(deadline - loop_.now());
    may_be_source |= !entry->is_removed;
  }
  co_return may_be_source;
}

Task<> DentryCache::notify_kernel(EntryPointer entry) {
  // A fill that has not returned could start its timeout afterwards.
  if (entry->get_end_time() == MonotonicTime::max() || std::exchange(entry->is_notifying, true)) co_return;
  const int error_number = co_await kernel_.expire_entry(entry->location.parent, entry->location.name);
  if (error_number != 0 && error_number != ENOENT) co_return;
  entry->is_removed = true;
  remove_entry(entry);
  changed_.notify_all();
}

// If the caller holds the parent's lock, the timeout ends before the notification.
Task<> DentryCache::expire_entry(EntryPointer entry) {
  const MonotonicTime start_time = loop_.now();
  while (may_be_cached(*entry)) {
    tasks_.spawn(notify_kernel(entry));
    co_await changed_.wait_for(
        std::clamp<Duration>(entry->get_end_time() - loop_.now(), 0s, kMaxCacheTimeout));
  }
  if (loop_.now() - start_time >= kNotificationTimeout)
    cooldown_end_times_[entry->location.parent] = loop_.now() + kCooldown;
}

Task<> DentryCache::expire_entries(EntryList entries) {
  for (const EntryPointer& entry : entries) co_await expire_entry(entry);
}

Task<> DentryCache::expire_node(NodeId node_id) {
  return expire_entries(copy_list(entries_by_node_, node_id));
}

Task<> DentryCache::expire_all_entries() {
  EntryList entries;
  for (const auto& [parent, siblings] : cached_entries_by_parent_)
    entries.insert(entries.end(), siblings.begin(), siblings.end());
  return expire_entries(std::move(entries));
}

}  // namespace shoal
