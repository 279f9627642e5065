#include "fuse/sync_barrier.h"

#include <fcntl.h>
#include <sys/mount.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "fuse/node_paths.h"

namespace shoal {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kRootReleaseInterval = 100ms;
constexpr int kMaxFailureCount = 5;
// While the host is above its threshold of dirty pages, the kernel writes each new sentinel back at once.
constexpr Duration kMinSaveInterval = 20ms;

FileDescriptor open_sentinel_directory(const MountPoint& mount_point) {
  return open_private_name(mount_point, kSentinelDirectoryId);
}

// Returns the node that the request is for, or that an own thread looks up by its private name.
NodeId get_target_node(const fuse_in_header& header) {
  if (header.opcode != FUSE_LOOKUP) return header.nodeid;
  const std::optional<NodeId> node_id = parse_private_name(reinterpret_cast<const char*>(&header + 1));
  return node_id && KernelCaller::is_own_thread(static_cast<pid_t>(header.pid)) ? *node_id : 0;
}

}  // namespace

void SyncBarrier::configure_connection(int device, bool receives_syncfs) {
  device_ = device;
  receives_syncfs_ = receives_syncfs;
}

bool SyncBarrier::handle_request(const fuse_in_header& header) {
  const NodeId node_id = get_target_node(header);
  if ((node_id & kSentinelBit) == 0 || header.opcode == FUSE_FORGET) return false;
  const auto sentinel = sentinels_.find(node_id);
  if (sentinel == sentinels_.end()) {
    SentinelInode(device_, node_id).handle_request(header);
    return true;
  }
  sentinel->second.handle_request(header);
  if (header.opcode == FUSE_SETATTR) {
    // No write depends on an unfinished attempt, which can itself wait for the writeback.
    if (armed_node_id_ == node_id) {
      armed_node_id_ = 0;
    } else {
      sentinel->second.finish_writeback();
    }
    changed_.notify_all();
  }
  return true;
}

Task<bool> SyncBarrier::try_arm(Duration timeout) {
  const MonotonicTime deadline = (is_arming_ ? attempt_time_ : loop_.now()) + timeout;
  while (!is_armed() && loop_.now() < deadline) {
    if (!is_arming_) {
      if (attempt_error_number_ != 0 && loop_.now() < attempt_time_ + kRetryInterval) break;
      tasks_.spawn(run_sentinel());
    }
    co_await changed_.wait_for(deadline - loop_.now());
  }
  co_return is_armed();
}

Task<> SyncBarrier::wait_for_attempt(Duration timeout) {
  const MonotonicTime deadline = attempt_time_ + timeout;
  while (is_arming_ && loop_.now() < deadline) co_await changed_.wait_for(deadline - loop_.now());
}

Task<> SyncBarrier::retain_root(std::function<bool()> is_needed) {
  if (!receives_syncfs_ && !is_holding_root_) tasks_.spawn(hold_root(std::move(is_needed)));
  const MonotonicTime deadline = loop_.now() + kRetryInterval;
  while (is_holding_root_ && !held_root_path_ && loop_.now() < deadline)
    co_await changed_.wait_for(deadline - loop_.now());
}

// Closing the copy can wait for this mount, so the descriptor belongs to an own thread.
Task<> SyncBarrier::hold_root(std::function<bool()> is_needed) {
  is_holding_root_ = true;
  std::promise<void> release;  // Its destruction ends the thread.
  const auto root_path = std::make_shared<std::filesystem::path>();
  const auto is_open = std::make_shared<std::atomic<bool>>();
  const std::function<int()> hold = [mount_point = kernel_.get_mount_point(), root_path, is_open,
                                     released = release.get_future().share()] {
    const FileDescriptor copy(::open_tree(open_mount_root(mount_point).get(), "",
                                          AT_EMPTY_PATH | OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
    if (!copy) return errno;
    std::error_code error;
    *root_path = "/proc" / std::filesystem::read_symlink("/proc/thread-self", error) / "fd" /
                 std::to_string(copy.get()) / "";
    *is_open = true;
    released.wait();
    return 0;
  };
  const std::function<bool()> has_opened = [is_open] { return is_open->load(); };
  co_await kernel_.call_until_blocked(hold, has_opened);
  held_root_path_ = *root_path;
  changed_.notify_all();
  while (is_needed()) co_await sleep_for(loop_, kRootReleaseInterval);
  held_root_path_.reset();
  is_holding_root_ = false;
}

MountPoint SyncBarrier::get_mount_point() const {
  MountPoint mount_point = kernel_.get_mount_point();
  if (held_root_path_ && !held_root_path_->empty()) mount_point.initial_path = *held_root_path_;
  return mount_point;
}

SentinelInode& SyncBarrier::add_sentinel(int writeback_error_number) {
  ++last_node_id_;
  return sentinels_.try_emplace(last_node_id_, device_, last_node_id_, writeback_error_number).first->second;
}

Task<> SyncBarrier::run_sentinel(int failure_count) {
  const SentinelInode& sentinel = add_sentinel();
  const NodeId node_id = sentinel.get_node_id();
  const std::function<int()> make_dirty = [mount_point = get_mount_point(), node_id,
                                           skips_fsync = skips_fsync_] {
    const FileDescriptor directory = open_sentinel_directory(mount_point);
    return directory ? make_sentinel_dirty(directory, node_id, skips_fsync) : errno;
  };
  is_arming_ = true;
  attempt_time_ = loop_.now();
  const int error_number = co_await kernel_.call(make_dirty);
  // A sentinel answers FSYNC with EOPNOTSUPP.
  if (error_number != 0) skips_fsync_ = error_number == EOPNOTSUPP;
  if (error_number != 0 && error_number != ENODEV && failure_count < kMaxFailureCount) {
    sentinels_.erase(node_id);
    co_return co_await run_sentinel(failure_count + 1);
  }
  is_arming_ = false;
  if (error_number == 0 && !sentinel.has_writeback_begun()) armed_node_id_ = node_id;
  if (std::exchange(attempt_error_number_, error_number) == 0 && error_number != 0) {
    loop_.get_logger().warn(
        "writes are not buffered, and page faults fail in files that are open with O_RDWR: {}",
        make_system_error(error_number, "arming the sync barrier").to_string());
  }
  changed_.notify_all();
  if (error_number == 0) {
    while (!sentinel.has_writeback_begun()) co_await changed_.wait();
    co_await sleep_for(loop_, std::max<Duration>(save_time_ + kMinSaveInterval - loop_.now(), 0s));
    save_time_ = loop_.now();
    const Status status = co_await save_writes_();
    if (!status) co_await report_error(to_errno(status.code()));
  }
  sentinels_.erase(node_id);
}

Task<> SyncBarrier::report_error(int error_number) {
  for (const bool skips_fsync : {false, true}) {
    const NodeId node_id = add_sentinel(error_number).get_node_id();
    const std::function<int(const FileDescriptor&)> write_back =
        [node_id, skips_fsync](const FileDescriptor& directory) {
          return write_back_sentinel(directory, node_id, skips_fsync);
        };
    const int result = co_await call_during_writeback(write_back);
    sentinels_.erase(node_id);
    if (result == 0) break;
  }
}

Task<std::optional<int>> SyncBarrier::sync_node(NodeId node_id) {
  const std::function<int(const FileDescriptor&)> sync = [node_id](const FileDescriptor& directory) {
    const FileDescriptor file(
        ::openat(directory.get(), make_private_name(node_id).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    if (!file) return -1;
    return ::fsync(file.get()) == 0 ? 0 : errno;
  };
  const int result = co_await call_during_writeback(sync);
  co_return result < 0 ? std::nullopt : std::optional(result);
}

bool SyncBarrier::is_syncing_thread(pid_t thread_id) const {
  return std::ranges::any_of(calls_, [&](const auto& call) { return call->thread_id == thread_id; });
}

// After an unmount, closing the directory destroys the superblock, which waits for the writeback. So this
// does not wait for a blocked close.
Task<int> SyncBarrier::call_during_writeback(std::function<int(const FileDescriptor&)> function) {
  const auto call = std::make_shared<Call>();
  const std::function<int()> run = [mount_point = get_mount_point(), function, call] {
    call->thread_id = ::gettid();
    const FileDescriptor directory = open_sentinel_directory(mount_point);
    call->result = function(directory);
    call->has_result = true;
    return 0;
  };
  const std::function<bool()> has_result = [call] { return call->has_result.load(); };
  calls_.push_back(call);
  co_await kernel_.call_until_blocked(run, has_result);
  std::erase(calls_, call);
  co_return call->result;
}

}  // namespace shoal
