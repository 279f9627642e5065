#include "fuse/kernel_timeouts.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "fuse/thread_status.h"
#include "layout/lease_names.h"
#include "posix/acl.h"

namespace shoal {
namespace {

// Shorter than the pause after which the client stops counting a record as in use.
constexpr Duration kMaxAttributeTimeout = 1s;
constexpr Duration kMinEntryTimeout = 20ms;
// An entry's timeout is this fraction of its directory's quiet time. The second applies after an own change,
// because the caller of the next one can wait out that timeout under the directory's lock.
constexpr int kQuietTimeDivisor = 2;
constexpr int kChangedQuietTimeDivisor = 32;
// The time from a grant to the write of its reply.
constexpr Duration kWriteMargin = 5ms;
// The time from that write until the caller starts the timeout.
constexpr Duration kResumeMargin = 3ms;
// A revocation begins this long before its lease expires.
constexpr Duration kRevocationMargin = SharedTimeouts::kGracePeriod + 2ms;

std::string get_acl_value(const Attributes& attributes) {
  if (attributes.access_acl.empty()) return {};
  const auto acl = get_access_acl(attributes);
  return acl ? encode_acl(*acl) : attributes.access_acl;
}

}  // namespace

MonotonicTime LeasedEntry::get_expiry_time() const {
  const MonotonicTime name_expiry_time = name_lease.get_any_expiry_time();
  return node_id == 0 ? name_expiry_time : std::min(name_expiry_time, inode_lease.get_any_expiry_time());
}

KernelTimeouts::KernelTimeouts(EventLoop& loop, Client& client, KernelCaller& kernel, Watchdog& watchdog,
                               const NodeTable& nodes)
    : loop_(loop),
      kernel_(kernel),
      watchdog_(watchdog),
      nodes_(nodes),
      replies_(loop),
      check_timer_(loop),
      entries_expired_(loop),
      recalls_(client.get_recall_hooks(), std::bind_front(&KernelTimeouts::handle_recall, this)) {}

KernelTimeouts::CachedNode* KernelTimeouts::find_node(NodeKey key) {
  const auto node = cached_nodes_.find(key);
  return node == cached_nodes_.end() ? nullptr : &node->second;
}

KernelTimeouts::Entry* KernelTimeouts::find_entry(NodeKey key, const std::string& name) {
  CachedNode* node = find_node(key);
  if (node == nullptr) return nullptr;
  const auto entry = node->entries.find(name);
  return entry == node->entries.end() ? nullptr : &entry->second;
}

bool KernelTimeouts::may_have_used_name(InodeId inode_id, MonotonicTime min_start_time,
                                        MonotonicTime min_use_time) {
  bool has_entry = false;
  for (auto item = entries_by_inode_.lower_bound({inode_id, {}, {}});
       item != entries_by_inode_.end() && std::get<InodeId>(*item) == inode_id; ++item) {
    if (find_entry(std::get<NodeKey>(*item), std::get<std::string>(*item))->is_usable) return true;
    has_entry = true;
  }
  const NameEndTimes* times = name_end_times_.find(inode_id);
  return times == nullptr ||
         (times->unusable_at >= min_start_time && (has_entry || times->expired_at >= min_use_time));
}

void KernelTimeouts::record_unusable_entry(Entry& entry) {
  if (std::exchange(entry.is_usable, false) && entry.inode_id != 0)
    name_end_times_[entry.inode_id].unusable_at = loop_.now();
}

void KernelTimeouts::detach_from_inode(NodeKey key, const std::string& name, Entry& entry) {
  if (entries_by_inode_.erase({entry.inode_id, key, name}) == 0) return;
  record_unusable_entry(entry);
  // A rename on this mount may have moved the dentry with its timeout.
  name_end_times_[entry.inode_id].expired_at = loop_.now() + kMaxEntryTimeout;
}

void KernelTimeouts::remove_entry(NodeKey key, const std::string& name) {
  CachedNode& node = cached_nodes_.at(key);
  const auto entry = node.entries.extract(name);
  if (entry.mapped().is_revoked) --node.revoked_count;
  detach_from_inode(key, name, entry.mapped());
}

Duration KernelTimeouts::limit_timeout(MonotonicTime expiry_time, Duration max_timeout) {
  const MonotonicTime start_time =
      loop_.now() + kWriteMargin + kResumeMargin + kRevocationMargin + get_timeout_rounding();
  return expiry_time <= start_time + 1ms ? 0s : std::min(expiry_time - start_time, max_timeout);
}

Duration KernelTimeouts::grant_entry_timeout(const NodeLocation& location, const LeasedEntry& leased,
                                             pid_t thread_id) {
  Duration timeout = limit_timeout(leased.get_expiry_time(), kMaxEntryTimeout);
  if (timeout == 0s || !kernel_.can_expire_entries() || !is_visible_in_proc(thread_id)) return 0s;
  run_due_checks();
  if (has_revoked_entries(location.parent)) return 0s;
  const MonotonicTime now = loop_.now();
  NodeHistory& history = histories_[location.parent];
  MonotonicTime& quiet_since = history.quiet_since;
  const NodeKey key = make_key(location.parent);
  // O_EXCL looks a cached name up again, under the directory's lock. Its callers poll a lock file.
  const auto is_repeated = [&](const std::shared_ptr<EntryReply>& reply) {
    return reply->thread_id == thread_id && now < reply->sent_at + reply->timeout / 2;
  };
  const Entry* previous = (leased.node_id & kDirectoryBit) == 0 ? find_entry(key, location.name) : nullptr;
  if (quiet_since == MonotonicTime() ||
      (previous != nullptr && std::ranges::any_of(previous->replies, is_repeated)))
    quiet_since = now;
  const int divisor = history.has_own_change ? kChangedQuietTimeDivisor : kQuietTimeDivisor;
  timeout = limit_timeout(leased.get_expiry_time(),
                          std::clamp((now - quiet_since) / divisor, kMinEntryTimeout, kMaxEntryTimeout));
  if (timeout == 0s) return 0s;
  // The caller then discards the reply's attributes. It sleeps neither to allocate an inode nor to remove
  // pages.
  if (leased.node_id != 0 && !kernel_.try_invalidate_attributes(leased.node_id)) return 0s;
  Entry& entry = cached_nodes_[key].entries[location.name];
  detach_from_inode(key, location.name, entry);
  entry.is_usable = true;
  entry.leased = leased;
  entry.inode_id = nodes_.get_inode_id(leased.node_id);
  if (entry.inode_id != 0) entries_by_inode_.emplace(entry.inode_id, key, location.name);
  entry.deadline = leased.get_expiry_time() - kRevocationMargin;
  replies_.remove_expired(entry.replies);
  entry.replies.push_back(replies_.add_reply(thread_id, timeout));
  schedule_check(key, location.name, entry.check_time, entry.deadline);
  reply_guard_.set_deadline(now + kWriteMargin);
  return timeout;
}

Duration KernelTimeouts::grant_attribute_timeout(NodeId node_id, const Attributes& attributes,
                                                 MonotonicTime fetch_time) {
  const MonotonicTime now = loop_.now();
  const Duration timeout = limit_timeout(attributes.lease.get_any_expiry_time(), kMaxAttributeTimeout);
  if (timeout == 0s) return 0s;
  run_due_checks();
  if (has_revoked_entries(node_id) || fetch_time <= histories_[node_id].suspended_until) return 0s;
  record_acl(node_id, get_acl_value(attributes));
  if (std::exchange(histories_[node_id].has_mixed_acls, false)) {
    kernel_.invalidate_attributes(node_id);
    return 0s;
  }
  const NodeKey key = make_key(node_id);
  CachedNode& node = cached_nodes_[key];
  node.attribute_deadline = attributes.lease.get_any_expiry_time() - kRevocationMargin;
  schedule_check(key, {}, node.check_time, node.attribute_deadline);
  if (!node.attributes) node.attributes = watchdog_.get_timeout_publisher().add_node(node_id);
  if (!node.attributes) return 0s;
  reply_guard_.set_deadline(now + kWriteMargin);
  return timeout;
}

void KernelTimeouts::record_request(pid_t thread_id) {
  replies_.confirm_reply(thread_id);
  // After a stop, requests can be handled before the timer.
  run_due_checks();
}

void KernelTimeouts::record_acl(NodeId node_id, std::string_view value) {
  NodeHistory& history = histories_[node_id];
  const std::size_t hash = absl::HashOf(value);
  history.has_mixed_acls |= std::exchange(history.acl_hash, hash).value_or(hash) != hash;
}

void KernelTimeouts::record_acl_reply(NodeId node_id, std::string_view value) {
  record_acl(node_id, value);
  if (histories_[node_id].has_mixed_acls) revoke_attributes(make_key(node_id));
}

void KernelTimeouts::suspend_attribute_timeouts(NodeId node_id, Duration duration) {
  MonotonicTime& suspended_until = histories_[node_id].suspended_until;
  suspended_until = std::max(suspended_until, loop_.now() + duration);
  revoke_attributes(make_key(node_id));
}

void KernelTimeouts::record_own_change(NodeId node_id) {
  histories_[node_id].quiet_since = loop_.now();
  histories_[node_id].has_own_change = true;
  suspend_attribute_timeouts(node_id, 0s);
}

void KernelTimeouts::record_rename(const NodeLocation& source, const NodeLocation& destination,
                                   pid_t thread_id) {
  const Entry* moved = find_entry(make_key(source.parent), source.name);
  if (moved == nullptr) return;
  name_end_times_[moved->inode_id].unusable_at = loop_.now();
  std::vector<std::shared_ptr<EntryReply>> replies = moved->replies;
  replies_.remove_expired(replies);
  if (replies.empty()) return;
  const MonotonicTime expiry_time = std::ranges::max(replies, {}, &EntryReply::expiry_time)->expiry_time;
  replies.push_back(
      replies_.add_rename_reply(thread_id, std::min<Duration>(expiry_time - loop_.now(), kMaxEntryTimeout)));
  const NodeKey key = make_key(destination.parent);
  Entry& entry = cached_nodes_[key].entries[destination.name];
  std::ranges::move(replies, std::back_inserter(entry.replies));
  revoke_entry(key, entry);
  schedule_check(key, destination.name, entry.check_time, loop_.now() + kMaxEntryTimeout);
}

Task<> KernelTimeouts::handle_recall(LeaseKey key) {
  const bool is_inode_key = key.name.empty() || key.name == kDirectoryAttributesName;
  for (auto node = cached_nodes_.lower_bound({key.inode_id, 0});
       node != cached_nodes_.end() && node->first.first == key.inode_id; ++node) {
    if (Entry* entry = find_entry(node->first, key.name)) revoke_entry(node->first, *entry);
    if (!is_inode_key) continue;
    revoke_attributes(node->first);
    // A directory's lease can cover its missing names.
    for (auto& [name, entry] : node->second.entries) {
      if (entry.leased.get_expiry_time() <= loop_.now()) revoke_entry(node->first, entry);
    }
  }
  if (!is_inode_key) co_return;
  for (auto item = entries_by_inode_.lower_bound({key.inode_id, {}, {}});
       item != entries_by_inode_.end() && std::get<InodeId>(*item) == key.inode_id; ++item) {
    const auto& [inode_id, directory_key, name] = *item;
    Entry& entry = *find_entry(directory_key, name);
    if (entry.leased.get_expiry_time() <= loop_.now()) revoke_entry(directory_key, entry);
  }
}

void KernelTimeouts::revoke_attributes(NodeKey key) {
  CachedNode* node = find_node(key);
  if (node == nullptr || !node->attributes) return;
  kernel_.invalidate_attributes(key.second);
  node->attributes.reset();
}

void KernelTimeouts::revoke_entry(const NodeLocation& location) {
  const NodeKey key = make_key(location.parent);
  if (Entry* entry = find_entry(key, location.name)) revoke_entry(key, *entry);
}

void KernelTimeouts::revoke_entry(NodeKey key, Entry& entry) {
  record_unusable_entry(entry);
  replies_.remove_expired(entry.replies);
  if (entry.replies.empty() || std::exchange(entry.is_revoked, true)) return;
  ++cached_nodes_.at(key).revoked_count;
  revoke_attributes(key);
}

bool KernelTimeouts::has_revoked_entries(NodeId node_id) {
  const CachedNode* node = find_node(make_key(node_id));
  return node != nullptr && node->revoked_count != 0;
}

std::vector<std::string> KernelTimeouts::poll_revoked_entries(NodeKey key) {
  std::vector<std::string> names;
  std::vector<std::string> expired_names;
  for (auto& [name, entry] : cached_nodes_.at(key).entries) {
    if (entry.is_revoked && replies_.poll_replies(entry.replies))
      (entry.replies.empty() ? expired_names : names).push_back(name);
  }
  for (const std::string& name : expired_names) remove_entry(key, name);
  return names;
}

Task<> KernelTimeouts::wait_for_revoked_entries(NodeId node_id) {
  const NodeKey key = make_key(node_id);
  for (Duration delay = 200us; CachedNode* node = find_node(key);
       delay = std::min<Duration>(2 * delay, 10ms)) {
    std::vector<std::string> names = poll_revoked_entries(key);
    if (node->revoked_count == 0) break;
    if (!names.empty() && !node->is_expiring_entries) tasks_.spawn(expire_entries(key, std::move(names)));
    co_await entries_expired_.wait_for(delay);
  }
}

Task<> KernelTimeouts::expire_entries(NodeKey key, std::vector<std::string> names) {
  CachedNode& node = cached_nodes_.at(key);
  absl::flat_hash_map<std::string, std::vector<std::shared_ptr<EntryReply>>> applied_replies;
  for (const std::string& name : names) applied_replies[name] = node.entries.at(name).replies;
  node.is_expiring_entries = true;
  const bool has_succeeded = co_await kernel_.expire_entries(key.second, std::move(names));
  node.is_expiring_entries = false;
  schedule_check(key, {}, node.check_time, loop_.now() + kMaxEntryTimeout);
  if (!has_succeeded) co_return;
  for (const auto& [name, replies] : applied_replies) {
    Entry* entry = find_entry(key, name);
    if (entry == nullptr) continue;
    for (const std::shared_ptr<EntryReply>& reply : replies) std::erase(entry->replies, reply);
  }
  entries_expired_.notify_all();
}

void KernelTimeouts::schedule_check(NodeKey key, const std::string& name, MonotonicTime& check_time,
                                    MonotonicTime time) {
  if (check_time <= time) return;
  check_time = time;
  const auto check = checks_.emplace(time, std::pair(key, name));
  if (check == checks_.begin()) start_check_timer();
}

void KernelTimeouts::start_check_timer() {
  watchdog_.get_timeout_publisher().set_check_time(checks_.empty() ? MonotonicTime::max()
                                                                   : checks_.begin()->first);
  if (checks_.empty()) return;
  check_timer_.start(std::max<Duration>(checks_.begin()->first - loop_.now(), 0s), [this] {
    run_due_checks();
    start_check_timer();
  });
}

void KernelTimeouts::run_due_checks() {
  const auto is_due = [this] { return !checks_.empty() && checks_.begin()->first <= loop_.now(); };
  if (!is_due()) return;
  while (is_due()) {
    const auto check = checks_.extract(checks_.begin());
    const auto& [key, name] = check.mapped();
    CachedNode* node = find_node(key);
    if (node == nullptr) continue;
    if (name.empty() && node->check_time == check.key()) check_attributes(key, *node);
    if (Entry* entry = find_entry(key, name); entry != nullptr && entry->check_time == check.key())
      check_entry(key, name, *entry);
    if (!node->attributes && node->entries.empty() && !node->is_expiring_entries) cached_nodes_.erase(key);
  }
  start_check_timer();
}

void KernelTimeouts::check_attributes(NodeKey key, CachedNode& node) {
  node.check_time = MonotonicTime::max();
  if (node.attributes && loop_.now() < node.attribute_deadline) {
    schedule_check(key, {}, node.check_time, node.attribute_deadline);
  } else {
    revoke_attributes(key);
  }
}

void KernelTimeouts::check_entry(NodeKey key, const std::string& name, Entry& entry) {
  entry.check_time = MonotonicTime::max();
  replies_.poll_replies(entry.replies);
  if (entry.replies.empty()) return remove_entry(key, name);
  const MonotonicTime now = loop_.now();
  if (const MonotonicTime expiry_time = entry.leased.get_expiry_time(); expiry_time > now)
    entry.deadline = expiry_time - kRevocationMargin;
  if (entry.deadline <= now) revoke_entry(key, entry);
  schedule_check(key, name, entry.check_time, entry.is_revoked ? now + kMaxEntryTimeout : entry.deadline);
}

}  // namespace shoal
