#include "mount/syncfs/sync_barrier.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "mount/kernel/node_paths.h"

namespace shoal {
namespace {

constexpr Duration kRetryInterval = 1s;
// A failed open removes its handle without notify_handle_removed.
constexpr Duration kHandleCheckInterval = 1s;
constexpr int kMaxFailureCount = 5;
// While the host is above its threshold of dirty pages, the kernel writes each new sentinel back at once.
constexpr Duration kMinSaveInterval = 20ms;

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
  changed_.notify_all();
  const auto sentinel = sentinels_.find(node_id);
  if (sentinel == sentinels_.end()) {
    SentinelInode(device_, node_id).handle_request(header);
    return true;
  }
  sentinel->second.handle_request(header);
  if (header.opcode == FUSE_SETATTR && armed_node_id_ == node_id) armed_node_id_ = 0;
  // No write depends on an unfinished attempt, which can itself wait for the writeback.
  if (!unsaved_node_ids_.contains(node_id)) sentinel->second.finish_writeback();
  return true;
}

Task<bool> SyncBarrier::try_arm(Duration timeout) {
  const MonotonicTime deadline = (is_arming_ ? attempt_time_ : loop_.now()) + timeout;
  ++arm_waiter_count_;
  const absl::Cleanup remove_waiter = [this] { --arm_waiter_count_; };
  while (!is_armed() && loop_.now() < deadline) {
    if (!is_arming_) {
      if (attempt_error_number_ != 0 && loop_.now() < attempt_time_ + kRetryInterval) break;
      tasks_.spawn(run_sentinel());
    }
    co_await changed_.wait_for(deadline - loop_.now());
  }
  co_return is_armed();
}

Task<> SyncBarrier::prepare_for_unmount(bool may_disarm, Duration timeout) {
  MonotonicTime deadline = attempt_time_ + timeout;
  while (is_arming_ && loop_.now() < deadline) co_await changed_.wait_for(deadline - loop_.now());
  const auto is_unmount_blocked = [this, max_node_id = last_node_id_] {
    return std::any_of(holders_.begin(), holders_.upper_bound(max_node_id),
                       [](const auto& entry) { return entry.second->blocks_unmount(); });
  };
  if (!may_disarm || is_arming_ || !is_unmount_blocked()) co_return;
  armed_node_id_ = 0;
  changed_.notify_all();
  deadline = loop_.now() + timeout;
  while (is_unmount_blocked() && loop_.now() < deadline) co_await changed_.wait_for(deadline - loop_.now());
}

SentinelInode& SyncBarrier::add_sentinel(int writeback_error_number) {
  ++last_node_id_;
  return sentinels_.try_emplace(last_node_id_, device_, last_node_id_, writeback_error_number).first->second;
}

void SyncBarrier::finish_attempt(int error_number) {
  is_arming_ = false;
  if (std::exchange(attempt_error_number_, error_number) == 0 && error_number != 0) {
    loop_.get_logger().warn("page faults fail in files that are open with O_RDWR: {}",
                            make_system_error(error_number, "arming the sync barrier").to_string());
  }
  changed_.notify_all();
}

Task<> SyncBarrier::run_holder(std::shared_ptr<SentinelHolder> holder, NodeId node_id, int failure_count) {
  const std::function<int()> hold_sentinel = [device = kernel_.get_device(),
                                              mount_point = kernel_.get_mount_point(), holder, node_id,
                                              skips_fsync = skips_fsync_] {
    if (const int error_number = close_device_in_thread(device)) return error_number;
    return holder->hold_sentinel(mount_point, node_id, skips_fsync);
  };
  const int error_number = co_await kernel_.call(hold_sentinel);
  holders_.erase(node_id);
  changed_.notify_all();
  if (error_number == 0) co_return;
  // A sentinel answers FSYNC with EOPNOTSUPP.
  skips_fsync_ = error_number == EOPNOTSUPP;
  if (error_number != ENODEV && failure_count < kMaxFailureCount) {
    tasks_.spawn(run_sentinel(failure_count + 1));
  } else {
    finish_attempt(error_number);
  }
}

bool SyncBarrier::needs_close(const SentinelHolder& holder) const {
  // An open adds its handle after try_arm.
  return (holder.blocks_unmount() || holder.has_mount_table_changed()) && arm_waiter_count_ == 0 &&
         !has_writable_handles_();
}

Task<> SyncBarrier::run_sentinel(int failure_count) {
  const NodeId page_node_id = kernel_.permits_unanswered_writeback() ? add_sentinel().get_node_id() : 0;
  const SentinelInode& sentinel = add_sentinel();
  const NodeId node_id = sentinel.get_node_id();
  const auto holder = holders_[node_id] = std::make_shared<SentinelHolder>(page_node_id);
  // The close must follow the save, because syncfs does not wait for the writeback of a close.
  const absl::Cleanup close_sentinel = [&] {
    unsaved_node_ids_.erase(node_id);
    sentinels_.erase(page_node_id);
    sentinels_.erase(node_id);
    holder->request_close();
  };
  is_arming_ = true;
  attempt_time_ = loop_.now();
  tasks_.spawn(run_holder(holder, node_id, failure_count));
  while (!holder->is_dirty()) {
    if (!holders_.contains(node_id)) co_return;
    co_await changed_.wait();
  }
  if (!sentinel.has_writeback_begun()) {
    armed_node_id_ = node_id;
    unsaved_node_ids_.insert(node_id);
  }
  last_armed_holder_ = holder;
  kernel_.set_held_directory_path(holder->get_directory_path());
  finish_attempt(0);
  while (armed_node_id_ == node_id && !needs_close(*holder)) co_await changed_.wait_for(kHandleCheckInterval);
  if (armed_node_id_ == node_id) armed_node_id_ = 0;
  if (sentinel.has_writeback_begun()) {
    co_await sleep_for(loop_, std::max<Duration>(save_time_ + kMinSaveInterval - loop_.now(), 0s));
    save_time_ = loop_.now();
  }
  const Status status = co_await save_writes_();
  if (!status) start_error_report();
  while (is_reporting_) co_await changed_.wait();
}

void SyncBarrier::start_error_report() {
  has_queued_error_ = true;
  if (!std::exchange(is_reporting_, true)) tasks_.spawn(report_queued_errors());
}

Task<Status> SyncBarrier::wait_for_error_report(Duration timeout) {
  const MonotonicTime deadline = loop_.now() + timeout;
  while (is_reporting_ && loop_.now() < deadline) co_await changed_.wait_for(deadline - loop_.now());
  if (is_reporting_) co_return make_error(ErrorCode::kIo, "stores to a shared mapping were lost");
  co_return {};
}

Task<> SyncBarrier::report_queued_errors() {
  bool has_warned = false;
  while (std::exchange(has_queued_error_, false)) {
    const int result = co_await report_error();
    if (result == 0) continue;
    if (!std::exchange(has_warned, true))
      loop_.get_logger().warn("{}",
                              make_system_error(result, "recording lost stores for syncfs").to_string());
    has_queued_error_ = true;
    co_await sleep_for(loop_, kRetryInterval);
  }
  is_reporting_ = false;
  changed_.notify_all();
}

Task<int> SyncBarrier::report_error() {
  int result = 0;
  for (const bool skips_fsync : {false, true}) {
    const NodeId node_id = add_sentinel(EIO).get_node_id();
    const std::function<int(const FileDescriptor&)> write_back =
        [node_id, skips_fsync](const FileDescriptor& directory) {
          return directory ? SentinelFile(directory, node_id).write_back_inode(skips_fsync) : errno;
        };
    result = co_await call_during_writeback(write_back);
    sentinels_.erase(node_id);
    if (result == 0) break;
  }
  co_return result;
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
  const std::function<int()> run = [device = kernel_.get_device(), mount_point = kernel_.get_mount_point(),
                                    function, call] {
    call->thread_id = ::gettid();
    const FileDescriptor directory =
        close_device_in_thread(device) == 0 ? SentinelHolder::open_directory(mount_point) : FileDescriptor();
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
