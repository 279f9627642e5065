#include "mount/page_cache/file_table.h"

#include <fcntl.h>

#include <algorithm>

#include "client/file_status.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxConcurrentRemovalCount = 16;

Task<Status> remove_all_pages(std::shared_ptr<CachedFile> cache) {
  co_await cache->revoke_writable_pages();
  co_return {};
}

}  // namespace

FileTable::FileTable(const KernelAccess& kernel, Client& client) : kernel_(kernel), client_(client) {
  client.get_watches().enable_creation_watches();
}

std::uint64_t FileTable::add_handle(NodeId node_id, const Attributes& permissions, int flags) {
  const InodeId inode_id = permissions.inode_id;
  std::shared_ptr<OpenInode>& inode = inodes_[inode_id];
  if (!inode) {
    inode = std::make_shared<OpenInode>(kernel_, permissions.inode_id);
    const auto history = reply_histories_.find(inode_id);
    inode->cache = std::make_shared<CachedFile>(
        kernel_, client_, inode_id,
        history != reply_histories_.end() ? history->second : ReplyHistory{.may_be_greater = true});
    if (are_writable_fills_stopped_) inode->cache->stop_writable_fills();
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
                      .error_cursor = writeback_errors_.get_initial_cursor(inode_id)});
  return last_handle_id_;
}

void FileTable::remove_handle(std::uint64_t handle_id) {
  const OpenDescription& handle = *get_handle(handle_id);
  if (const auto history = reply_histories_.find(handle.inode->permissions.inode_id);
      history != reply_histories_.end() && handle.inode->handle_count == 1)
    history->second = handle.inode->cache->get_reply_history();
  handle.inode->releases.remove_handle(handle_id);
  handle.inode->cache->remove_handle(handle.open_flags);
  if (--handle.inode->handle_count == 0) inodes_.erase(handle.inode->permissions.inode_id);
  if (handle.inode->handle_count == 0)
    writeback_errors_.remove_reported_error(handle.inode->permissions.inode_id);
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

Task<Result<Attributes>> FileTable::prepare_reply(pid_t thread_id, Attributes attributes) {
  if (!S_ISREG(attributes.mode)) co_return attributes;
  if (const std::shared_ptr<CachedFile> cache = find_cache(attributes.inode_id)) {
    const auto needs_watch = [&] {
      return !cache->may_send_size() && !KernelCaller::is_own_thread(thread_id);
    };
    do {
      if (needs_watch()) SHOAL_CO_TRY(map_missing_inode(co_await cache->renew_watch()));
      attributes = co_await cache->prepare_reply(thread_id, attributes);
    } while (needs_watch());
  }
  record_closed_size(attributes);
  co_return attributes;
}

bool FileTable::record_closed_size(const Attributes& attributes) {
  if (!S_ISREG(attributes.mode)) return false;
  // The kernel applies the first reply for a node.
  ReplyHistory* history =
      &reply_histories_.try_emplace(attributes.inode_id, ReplyHistory{.size = attributes.size}).first->second;
  if (inodes_.contains(attributes.inode_id)) return false;
  const std::uint64_t older_size =
      attributes.version < history->version ? attributes.size : std::exchange(history->size, attributes.size);
  history->version = std::max(history->version, attributes.version);
  history->change_time = attributes.change_time;
  // It discards the replies from now on, until a handle corrects the size.
  if (older_size != history->size && !history->may_be_smaller && !history->may_be_greater)
    history->other_sizes.push_back(older_size);
  history->may_be_smaller |= older_size < history->size;
  history->may_be_greater |= older_size > history->size;
  return history->may_be_smaller || history->may_be_greater;
}

void FileTable::confirm_truncation(InodeId inode_id) {
  if (const std::shared_ptr<CachedFile> cache = find_cache(inode_id)) cache->confirm_truncation();
  if (const auto history = reply_histories_.find(inode_id); history != reply_histories_.end())
    history->second.truncating_thread_id.reset();
}

void FileTable::record_unconditional_reply(InodeId inode_id, pid_t thread_id) {
  if (const std::shared_ptr<CachedFile> cache = find_cache(inode_id))
    cache->record_unconditional_reply(thread_id);
  if (const auto history = reply_histories_.find(inode_id); history != reply_histories_.end())
    history->second.truncating_thread_id = thread_id;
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
  inode.cache->set_locks(*inode.locks);
  return *inode.locks;
}

Task<> FileTable::revoke_writable_pages() {
  are_writable_fills_stopped_ = true;
  std::vector<Task<Status>> removals;
  for (const auto& [inode_id, inode] : inodes_) {
    inode->cache->stop_writable_fills();
    if (inode->cache->allows_writable_mapping()) removals.push_back(remove_all_pages(inode->cache));
  }
  co_await await_all(kernel_.loop, std::move(removals), kMaxConcurrentRemovalCount);
}

void FileTable::record_disconnection() {
  for (const auto& [handle_id, handle] : handles_) {
    if ((handle->open_flags & O_ACCMODE) == O_RDWR && !handle->is_released)
      handle->inode->cache->record_disconnection();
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
