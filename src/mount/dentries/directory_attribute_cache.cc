#include "mount/dentries/directory_attribute_cache.h"

#include <tuple>

#include "mount/dentries/cache_timeout.h"
#include "protocol/lease_names.h"

namespace shoal {
namespace {

auto tie_cached_fields(const Attributes& inode) {
  return std::tie(inode.mode, inode.uid, inode.gid, inode.link_count, inode.size, inode.access_time,
                  inode.modification_time, inode.change_time, inode.parent_id, inode.subdirectory_count);
}

}  // namespace

DirectoryAttributeCache::DirectoryAttributeCache(EventLoop& loop, Client& client, KernelCaller& kernel,
                                                 Watchdog& watchdog, NodeTable& nodes, bool is_enabled)
    : loop_(loop), client_(client), kernel_(kernel), watchdog_(watchdog), nodes_(nodes) {
  if (!is_enabled) return;
  subscription_.emplace(client_.get_recall_hooks(),
                        std::bind_front(&DirectoryAttributeCache::handle_recall, this));
  client_.set_short_lease_listener(std::bind_front(&DirectoryAttributeCache::revoke_inode, this));
}

DirectoryAttributeCache::~DirectoryAttributeCache() {
  client_.set_short_lease_listener(nullptr);
  revoke_all_grants();
}

Duration DirectoryAttributeCache::grant_timeout(NodeId node_id, const Attributes& attributes) {
  const InodeId inode_id = attributes.inode_id;
  if (node_id == kRootNodeId || nodes_.find_node(inode_id) != node_id || has_removed_child(node_id))
    return 0s;
  // Changes of a wide directory's entries wait for no recall.
  const std::optional<LeasedDirectory> leased = client_.find_directory_lease(inode_id);
  if (!leased || leased->attributes.is_wide ||
      tie_cached_fields(leased->attributes) != tie_cached_fields(attributes))
    return 0s;
  const Duration timeout = compute_cache_timeout(leased->expiry_time, loop_.now());
  if (timeout == 0s) return 0s;
  if (const auto other = grants_.find(inode_id); other != grants_.end() && other->second.node_id != node_id)
    revoke_inode(inode_id);
  Grant& grant = grants_[inode_id];
  if (grant.grant_id == 0)
    grant = {
        .node_id = node_id, .grant_id = ++last_grant_id_, .watchdog_entry = watchdog_.add_entry(node_id)};
  expiry_times_.erase({grant.expiry_time, inode_id});
  grant.watchdog_entry->expiry_time = grant.expiry_time = leased->expiry_time;
  expiry_times_.emplace(grant.expiry_time, inode_id);
  if (expiry_times_.begin()->second == inode_id) start_expiry_timer();
  return timeout;
}

std::uint64_t DirectoryAttributeCache::find_grant_id(NodeId node_id) const {
  const auto grant = grants_.find(nodes_.get_inode_id(node_id));
  const bool is_valid =
      grant != grants_.end() && grant->second.node_id == node_id && loop_.now() < grant->second.expiry_time;
  return is_valid ? grant->second.grant_id : 0;
}

Task<> DirectoryAttributeCache::handle_recall(LeaseKey key) {
  revoke_inode(key.inode_id);
  // The parent's GETATTR verifies the permissions of a cached dentry, which either of these leases covers.
  if (key.name.empty() || key.name == kDirectoryAttributesName)
    revoke_inode(nodes_.get_parent_inode_id(nodes_.find_node(key.inode_id)));
  co_return;
}

void DirectoryAttributeCache::revoke_inode(InodeId inode_id) {
  const auto grant = grants_.extract(inode_id);
  if (grant.empty()) return;
  kernel_.invalidate_attributes(grant.mapped().node_id);
  expiry_times_.erase({grant.mapped().expiry_time, inode_id});
}

void DirectoryAttributeCache::revoke_expired_grants() {
  while (!expiry_times_.empty() && expiry_times_.begin()->first <= loop_.now())
    revoke_inode(expiry_times_.begin()->second);
}

void DirectoryAttributeCache::revoke_all_grants() {
  while (!expiry_times_.empty()) revoke_inode(expiry_times_.begin()->second);
}

void DirectoryAttributeCache::start_expiry_timer() {
  if (expiry_times_.empty()) return;
  expiry_timer_.start(expiry_times_.begin()->first - loop_.now(), [this] {
    revoke_expired_grants();
    start_expiry_timer();
  });
}

void DirectoryAttributeCache::record_removed_child(NodeId parent, NodeId child) {
  if (!is_enabled() || parent == kRootNodeId) return;
  removed_children_[parent].insert(child);
  if (has_removed_child(parent)) revoke_node(parent);
}

bool DirectoryAttributeCache::has_removed_child(NodeId node_id) {
  const auto children = removed_children_.find(node_id);
  if (children == removed_children_.end()) return false;
  absl::erase_if(children->second, [this](NodeId child) { return nodes_.find_state(child) == nullptr; });
  return !children->second.empty();
}

}  // namespace shoal
