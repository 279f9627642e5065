#include "mount/kernel/node_opener.h"

#include <atomic>

#include "mount/kernel/node_paths.h"

namespace shoal {
namespace {

// A search of /proc is much slower than a lookup that is not blocked.
constexpr Duration kSearchDelay = 100ms;

FileDescriptor open_private_directory(const MountPoint& mount_point, int fuse_device) {
  if (FileDescriptor directory = open_held_directory(mount_point)) return directory;
  const std::string name = make_private_name(kPrivateDirectoryId);
  if (FileDescriptor directory = open_names(mount_point, {name})) return directory;
  return open_name(open_new_mount(fuse_device, mount_point.device), name);
}

}  // namespace

struct NodeOpener::Call {
  // Returns true for the first descriptor that `function` accepts.
  bool try_call(const FileDescriptor& node) {
    if (!node || has_started.exchange(true)) return false;
    if (function(node)) return true;
    has_started = false;
    return false;
  }

  bool try_process_descriptors(const MountPoint& mount_point, InodeId inode_id) {
    return visit_process_descriptors(mount_point, inode_id, std::bind_front(&Call::try_call, this));
  }

  NodeFunction function;
  bool uses_private_directory = false;
  std::atomic<bool> has_started = false;
};

struct NodeOpener::Lookup {
  explicit Lookup(EventLoop& loop) : finished(loop) {}

  bool is_blocked = false;
  bool is_finished = false;
  Notifier finished;
};

Task<> NodeOpener::run_lookup(bool detaches_mount, std::shared_ptr<Call> call,
                              std::shared_ptr<Lookup> lookup) {
  const std::function<int()> look_up_node = [mount_point = kernel_.get_mount_point(), inode_id = inode_id_,
                                             fuse_device = kernel_.get_device(), detaches_mount, call] {
    FileDescriptor node;
    if (call->uses_private_directory) {
      node = open_name(open_private_directory(mount_point, fuse_device), make_private_name(inode_id));
    } else if (const FileDescriptor root = open_mount_root(mount_point); !root) {
      node = open_name(open_new_mount(fuse_device, mount_point.device), make_private_name(inode_id));
    } else if (!detaches_mount) {
      node = open_name(root, make_private_name(inode_id));
    }
    if (!node && !call->has_started) node = open_private_name(mount_point, inode_id, inode_id);
    if (node && !call->try_call(node) && !call->has_started)
      call->try_process_descriptors(mount_point, inode_id);
    return 0;
  };
  co_await kernel_.call_for_node(inode_id_, look_up_node);
  if (lookup->is_blocked) --blocked_lookup_count_;
  lookup->is_finished = true;
  lookup->finished.notify_all();
}

Task<bool> NodeOpener::call_with_process_descriptor(std::shared_ptr<Call> call) {
  const std::function<int()> search_processes = [mount_point = kernel_.get_mount_point(),
                                                 inode_id = inode_id_, call] {
    return !call->has_started && call->try_process_descriptors(mount_point, inode_id) ? 0 : ENODEV;
  };
  const int error_number = co_await kernel_.call_for_node(inode_id_, search_processes);
  co_return error_number == 0;
}

Task<bool> NodeOpener::call_with_node(NodeFunction function, bool detaches_mount, bool* needs_lookup) {
  return run_call(std::make_shared<Call>(std::move(function)), detaches_mount, needs_lookup);
}

Task<bool> NodeOpener::call_with_private_node(NodeFunction function) {
  return run_call(std::make_shared<Call>(std::move(function), /*uses_private_directory=*/true),
                  /*detaches_mount=*/true, /*needs_lookup=*/nullptr);
}

Task<bool> NodeOpener::run_call(std::shared_ptr<Call> call, bool detaches_mount, bool* needs_lookup) {
  if (is_closed_) co_return true;
  // Each blocked lookup occupies a thread.
  if (blocked_lookup_count_ != 0) {
    const bool is_called = co_await call_with_process_descriptor(call);
    if (is_called) co_return true;
  }
  const auto lookup = std::make_shared<Lookup>(loop_);
  lookups_.spawn(run_lookup(detaches_mount, call, lookup));
  if (!lookup->is_finished) co_await lookup->finished.wait_for(kSearchDelay);
  if (!lookup->is_finished && !call->has_started) {
    lookup->is_blocked = true;
    ++blocked_lookup_count_;
    const bool is_called = co_await call_with_process_descriptor(call);
    if (is_called) co_return true;
    if (needs_lookup != nullptr) *needs_lookup = !call->has_started;
  }
  while (!lookup->is_finished) co_await lookup->finished.wait();
  co_return call->has_started.load();
}

}  // namespace shoal
