#include "mount/page_cache/file_table.h"

#include <fcntl.h>

#include <algorithm>

#include "client/file_status.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxConcurrentRemovalCount = 16;

Task<Status> remove_all_pages(std::shared_ptr<CachedFile> cache) {
  co_await cache->get_remover().revoke_writable_pages();
  co_return {};
}

Task<> keep_closed_cache(std::shared_ptr<CachedFile> cache) { co_await cache->wait_for_size_effects(); }

}  // namespace

FileTable::FileTable(const KernelAccess& kernel, Client& client) : kernel_(kernel), client_(client) {
  client.get_watches().enable_creation_watches();
}

std::uint64_t FileTable::add_handle(NodeId node_id, const Attributes& permissions, int flags) {
  const InodeId inode_id = permissions.inode_id;
  std::shared_ptr<OpenInode>& inode = inodes_[inode_id];
  if (!inode) {
    inode = std::make_shared<OpenInode>(kernel_, permissions.inode_id);
    NodeAttributes node = nodes_.contains(inode_id) ? nodes_.at(inode_id) : NodeAttributes();
    if (!node.kernel_size) {
      node.kernel_size = std::make_shared<KernelSize>(0);
      node.kernel_size->record_unknown_size();
    }
    inode->cache = std::make_shared<CachedFile>(kernel_, client_, inode_id, std::move(node));
    if (are_writable_fills_stopped_) inode->cache->get_filler().stop_writable_fills();
  }
  inode->permissions = permissions;
  inode->cache->add_handle(flags);
  ++inode->handle_count;
  handles_[++last_handle_id_] = std::make_shared<OpenDescription>(
      OpenDescription{.inode = inode,
                      .file = client_.open_file(inode_id),
                      .node_id = node_id,
                      .open_flags = flags,
                      .is_writable = (flags & O_ACCMODE) != O_RDONLY,
                      .error_cursor = get_writeback_errors().get_initial_cursor(inode_id)});
  return last_handle_id_;
}

std::uint64_t FileTable::add_internal_handle(NodeId node_id, const Attributes& permissions) {
  const auto inode = inodes_.find(permissions.inode_id);
  return add_handle(node_id, inode == inodes_.end() ? permissions : inode->second->permissions, O_PATH);
}

void FileTable::remove_handle(std::uint64_t handle_id) {
  OpenDescription& handle = *get_handle(handle_id);
  handle.execution.reset();
  handle.inode->releases.remove_handle(handle_id);
  if (std::optional<NodeAttributes> closed = handle.inode->cache->remove_handle(handle.open_flags)) {
    // The kernel may have forgotten the node, and then looked up another.
    if (const InodeId inode_id = handle.inode->permissions.inode_id;
        find_kernel_size(inode_id) == closed->kernel_size.get())
      nodes_[inode_id] = std::move(*closed);
    closed_caches_.spawn(keep_closed_cache(handle.inode->cache));
  }
  if (--handle.inode->handle_count == 0) inodes_.erase(handle.inode->permissions.inode_id);
  if (handle.inode->handle_count == 0)
    get_writeback_errors().remove_reported_error(handle.inode->permissions.inode_id);
  handles_.erase(handle_id);
}

std::shared_ptr<OpenInode> FileTable::find_inode(InodeId inode_id) const {
  const auto inode = inodes_.find(inode_id);
  return inode == inodes_.end() ? nullptr : inode->second;
}

std::shared_ptr<CachedFile> FileTable::find_cache(InodeId inode_id) const {
  const auto inode = inodes_.find(inode_id);
  return inode == inodes_.end() ? nullptr : inode->second->cache;
}

KernelSize* FileTable::find_kernel_size(InodeId inode_id) const {
  const auto node = nodes_.find(inode_id);
  return node == nodes_.end() ? nullptr : node->second.kernel_size.get();
}

Task<Result<Attributes>> FileTable::prepare_reply(pid_t thread_id, Attributes attributes, SizeReplyUse use) {
  if (!S_ISREG(attributes.mode)) co_return attributes;
  Attributes sent = attributes;
  while (const std::shared_ptr<CachedFile> cache = find_cache(attributes.inode_id)) {
    const auto needs_watch = [&] {
      return !cache->may_send_size() && !KernelCaller::is_own_thread(thread_id);
    };
    if (needs_watch()) SHOAL_CO_TRY(map_missing_inode(co_await cache->renew_watch()));
    SHOAL_CO_ASSIGN(sent, co_await cache->get_updater().prepare_reply(thread_id, attributes, use));
    if (find_cache(attributes.inode_id) == cache && !needs_watch()) co_return sent;
  }
  // A reply that changes the size makes its caller remove pages, possibly after another thread's open.
  if (record_closed_size(sent)) kernel_.caller.invalidate_attributes(sent.inode_id);
  sent.size = find_kernel_size(sent.inode_id)->get_target();
  co_return sent;
}

bool FileTable::record_closed_size(const Attributes& attributes) {
  if (!S_ISREG(attributes.mode)) return false;
  NodeAttributes& node = nodes_[attributes.inode_id];
  // The kernel applies the first reply for a node.
  if (!node.kernel_size) node.kernel_size = std::make_shared<KernelSize>(attributes.size);
  if (inodes_.contains(attributes.inode_id)) return false;
  KernelSize& size = *node.kernel_size;
  if (attributes.version >= node.version) size.set_target(attributes.size);
  node.version = std::max(node.version, attributes.version);
  node.change_time = attributes.change_time;
  if (const std::optional<pid_t> thread_id = size.find_assigning_thread();
      thread_id && !size.is_exact() && has_applied_reply(*thread_id))
    size.confirm_idle_thread(*thread_id);
  return !size.is_exact();
}

void FileTable::confirm_earlier_callers(InodeId inode_id) {
  if (KernelSize* size = find_kernel_size(inode_id)) size->confirm_callers();
}

void FileTable::record_unconditional_reply(InodeId inode_id, pid_t thread_id, bool is_truncation) {
  if (KernelSize* size = find_kernel_size(inode_id)) size->record_assignment_reply(thread_id, is_truncation);
  if (const std::shared_ptr<CachedFile> cache = find_cache(inode_id))
    cache->get_write_path().clear_write_failure();
}

FileLocks& FileTable::get_locks(std::uint64_t handle_id) {
  OpenInode& inode = *get_handle(handle_id)->inode;
  if (!inode.locks) {
    inode.locks = client_.open_locks(inode.permissions.inode_id);
    inode.locks->set_release_barrier(
        [&inode, &kernel = kernel_.caller, node_id = get_handle(handle_id)->node_id] {
          return inode.releases.wait_for_releases(kernel, node_id);
        });
  }
  inode.cache->get_filler().set_locks(*inode.locks);
  return *inode.locks;
}

Task<> FileTable::revoke_writable_pages() {
  are_writable_fills_stopped_ = true;
  std::vector<Task<Status>> removals;
  for (const auto& [inode_id, inode] : inodes_) {
    inode->cache->get_filler().stop_writable_fills();
    if (inode->cache->allows_writable_mapping()) removals.push_back(remove_all_pages(inode->cache));
  }
  co_await await_all(kernel_.loop, std::move(removals), kMaxConcurrentRemovalCount);
}

void FileTable::record_disconnection() {
  for (const auto& [handle_id, handle] : handles_) {
    if ((handle->open_flags & O_ACCMODE) == O_RDWR && !handle->is_released)
      handle->inode->cache->get_remover().record_disconnection();
  }
}

void FileTable::update_permissions(const Attributes& permissions) {
  const auto inode = inodes_.find(permissions.inode_id);
  if (inode != inodes_.end()) inode->second->permissions = permissions;
}

std::vector<std::uint64_t> FileTable::list_handle_ids() const {
  std::vector<std::uint64_t> handle_ids;
  handle_ids.reserve(handles_.size());
  for (const auto& [handle_id, handle] : handles_) handle_ids.push_back(handle_id);
  return handle_ids;
}

bool FileTable::has_writable_handles() const {
  return std::ranges::any_of(handles_, [](const auto& handle) { return handle.second->is_writable; });
}

bool FileTable::allows_writable_mapping() const {
  return std::ranges::any_of(
      inodes_, [](const auto& inode) { return inode.second->cache->allows_writable_mapping(); });
}

absl::flat_hash_map<NodeId, std::shared_ptr<OpenInode>> FileTable::list_nodes_with_writable_pages() const {
  absl::flat_hash_map<NodeId, std::shared_ptr<OpenInode>> nodes;
  for (const auto& [handle_id, handle] : handles_) {
    if (handle->inode->mapping_registration) nodes.emplace(handle->node_id, handle->inode);
  }
  return nodes;
}

}  // namespace shoal
