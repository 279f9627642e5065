// The operations of a mount, one coroutine for each kind of kernel request, on one event loop.
//
// The kernel caches no name, attribute or file content on behalf of a later call: every timeout is 0 and
// files use direct I/O. All caching is done by the Client, under leases. Permissions are checked here.
// An operation that has sent no reply of its own is answered with the errno of its Status, or with success.
// The definitions are in the *_operations.cc files.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/client.h"
#include "fuse/create_conflicts.h"
#include "fuse/directory_handle.h"
#include "fuse/file_creations.h"
#include "fuse/file_table.h"
#include "fuse/lookup_history.h"
#include "fuse/node_table.h"
#include "fuse/request.h"
#include "fuse/truncation_tracker.h"
#include "runtime/async.h"

namespace shoal {

struct FileSystemOptions {
  bool squashes_root = false;
  // Reads go through the page cache, which the kernel validates with a GETATTR before each one. It gains
  // shared mmap on kernels before 6.6; turn it on only for that. It is off because it adds a request to
  // each uncached read, and a race in the kernel can return outdated bytes (journal/mount.md).
  bool uses_page_cache = false;
  // Requires that the kernel sends no request for a new file between MKNOD and OPEN. With the mount option
  // default_permissions it sends one, so this must be false.
  bool commits_create_in_open = true;
};

struct FilePosition {
  std::uint64_t handle_id = 0;
  std::uint64_t offset = 0;
};

class FileSystem {
 public:
  FileSystem(EventLoop& loop, Client& client, FileSystemOptions options);

  // Runs `operation` up to its first suspension. The reply is sent when it finishes.
  template <typename... Parameters, typename... Arguments>
  void start_operation(fuse_req_t handle, Task<Status> (FileSystem::*operation)(Request&, Parameters...),
                       Arguments&&... arguments) {
    tasks_.spawn(run_operation<Parameters...>(handle, operation, std::forward<Arguments>(arguments)...));
  }
  void forget_node(NodeId node_id, std::uint64_t lookup_count);
  // Finishes the running operations and closes every file. Call it after the last request.
  Task<> close_all_files();

  // Names.
  Task<Status> look_up_name(Request& request, NodeLocation location);
  Task<Status> create_node(Request& request, NodeLocation location, NewFile file);
  Task<Status> create_link(Request& request, NodeId node_id, NodeLocation location);
  Task<Status> remove_file(Request& request, NodeLocation location);
  Task<Status> remove_directory(Request& request, NodeLocation location);
  Task<Status> rename_entry(Request& request, NodeLocation source, NodeLocation destination, unsigned flags);

  // Inodes.
  Task<Status> get_attributes(Request& request, NodeId node_id, bool is_cache_validation);
  Task<Status> set_attributes(Request& request, NodeId node_id, AttributeChanges changes,
                              bool is_open_for_writing);
  Task<Status> test_access(Request& request, NodeId node_id, int access_mask);
  Task<Status> read_symlink(Request& request, NodeId node_id);
  Task<Status> get_usage(Request& request);

  // Regular files.
  Task<Status> create_file(Request& request, NodeLocation location, std::uint32_t mode, int flags);
  Task<Status> create_regular_node(Request& request, NodeLocation location, std::uint32_t mode);
  Task<Status> open_file(Request& request, NodeId node_id, int flags);
  Task<Status> read_file(Request& request, std::uint64_t handle_id, std::uint64_t offset, std::size_t length);
  Task<Status> write_file(Request& request, fuse_file_info info, std::uint64_t offset, Bytes content);
  Task<Status> copy_range(Request& request, FilePosition source, FilePosition destination,
                          std::uint64_t length);
  Task<Status> allocate_range(Request& request, std::uint64_t handle_id, int mode, std::uint64_t offset,
                              std::uint64_t length);
  Task<Status> seek_file(Request& request, std::uint64_t handle_id, std::uint64_t offset, SeekTarget target);
  Task<Status> sync_file(Request& request, std::uint64_t handle_id);
  Task<Status> flush_file(Request& request, fuse_file_info info);
  Task<Status> release_file(Request& request, fuse_file_info info);

  // Advisory locks.
  Task<Status> test_lock(Request& request, std::uint64_t handle_id, pb::FileLock lock);
  Task<Status> acquire_lock(Request& request, std::uint64_t handle_id, pb::FileLock lock, bool is_blocking);
  Task<Status> release_lock(Request& request, std::uint64_t handle_id, pb::FileLock range);

  // Directories.
  Task<Status> open_directory(Request& request, NodeId node_id);
  Task<Status> read_directory(Request& request, std::uint64_t handle_id, std::uint64_t offset,
                              std::size_t max_size);
  Task<Status> release_directory(Request& request, std::uint64_t handle_id);

  // Extended attributes. A `max_size` of 0 asks for the size; no `value` removes the attribute.
  Task<Status> get_extended_attribute(Request& request, NodeId node_id, std::string name,
                                      std::size_t max_size);
  Task<Status> list_extended_attributes(Request& request, NodeId node_id, std::size_t max_size);
  Task<Status> set_extended_attribute(Request& request, NodeId node_id, std::string name,
                                      std::optional<std::string> value, int flags);

 private:
  template <typename... Parameters>
  Task<> run_operation(fuse_req_t handle, Task<Status> (FileSystem::*operation)(Request&, Parameters...),
                       Parameters... arguments) {
    Request request = make_request(handle);
    const Status status = co_await (this->*operation)(request, std::move(arguments)...);
    finish_request(request, status);
  }
  Request make_request(fuse_req_t handle);
  void finish_request(Request& request, const Status& status);

  // As map_missing_inode, but a missing directory has the attributes that were seen last.
  Result<Attributes> map_missing_node(NodeId node_id, Result<Attributes> fetched) const;

  [[nodiscard]] Location to_location(const NodeLocation& location) const;
  // Returns the current mode, uid and gid.
  Task<Result<Attributes>> get_permissions(NodeId node_id);
  // Returns the lookup by which the current system call reached `node_id`, or null.
  const LookupRecord* find_preceding_lookup(Request& request, NodeId node_id) const;
  // Sends no request for root. `access_mask` must not contain X_OK unless the node is a directory.
  Task<Status> check_node_access(const Caller& caller, NodeId node_id, int access_mask);
  // Returns the permissions of `directory` if the caller may add and remove its entries.
  Task<Result<Attributes>> check_directory_change(const Caller& caller, NodeId directory);
  Task<Status> check_removal(const Caller& caller, NodeLocation location);
  Task<Result<Attributes>> create_inode(const Caller& caller, NodeLocation location, NewFile file);
  Task<Status> apply_attribute_changes(Request& request, NodeId node_id, AttributeChanges changes,
                                       bool is_open_for_writing);
  Task<Result<Attributes>> change_attributes(const Caller& caller, Attributes permissions,
                                             AttributeChanges changes, bool is_open_for_writing);

  // Counts a lookup of the node that it returns. The node differs from `excluded_lookup`'s.
  NodeId add_node(const NodeLocation& location, const Attributes& attributes,
                  const LookupRecord& excluded_lookup = {});
  void reply_entry(Request& request, NodeId node_id, const Attributes& attributes);
  static fuse_entry_param make_entry(NodeId node_id, const Attributes& attributes);

  // Checks the open flags against the permissions and applies O_TRUNC.
  Task<Result<Attributes>> prepare_open(const Caller& caller, Attributes attributes, int flags);
  Task<Result<Attributes>> commit_creation(const FileCreation& creation);
  // Succeeds if the creation should be repeated. On kStaleHandle the kernel resolves the path again.
  Task<Status> wait_for_removal(const FileCreation& creation);
  Task<Result<Attributes>> create_or_find_file(const FileCreation& creation);
  // Finishes the creation of `node_id`, if it has one. Returns true if it has answered the request.
  Task<Result<bool>> open_created_file(Request& request, NodeId node_id, int flags);
  fuse_file_info add_file_handle(const Attributes& permissions, int flags);
  void reply_open(Request& request, const Attributes& permissions, int flags);
  Task<Status> clear_privilege_bits(const Caller& caller, const OpenInode& inode);
  // Stops at the end of the destination's chunk. Returns the number of copied bytes.
  Task<Result<std::size_t>> copy_chunk(const Caller& caller, FilePosition source, FilePosition destination,
                                       std::uint64_t max_length);
  Task<> close_file_handle(std::uint64_t handle_id);

  EventLoop& loop_;
  Client& client_;
  FileSystemOptions options_;
  NodeTable nodes_;
  LookupHistory lookup_history_;
  FileTable files_;
  FileCreations creations_;
  CreateConflicts create_conflicts_;
  TruncationTracker truncations_;
  bool has_refused_create_ = false;  // Until then, only mknod(2) sends MKNOD.
  std::uint64_t last_directory_handle_id_ = 0;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<DirectoryHandle>> directories_;
  bool is_closing_ = false;
  Notifier operation_finished_;
  TaskScope tasks_;
};

}  // namespace shoal
