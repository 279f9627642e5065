#include "mount/snapshot/snapshot_session.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>

#include <cerrno>
#include <cstdlib>

#include "mount/kernel/fuse_mount.h"
#include "mount/snapshot/snapshot_file_system.h"
#include "mount/snapshot/snapshot_selection.h"

namespace shoal {

Task<Status> serve_snapshot(EpollEventLoop& loop, Client& client, KernelCaller& kernel, Watchdog& watchdog,
                            const MountOptions& options, bool squashes_root,
                            const std::function<void()>& report_ready) {
  if (!options.metrics_address.empty())
    co_return Error{ErrorCode::kInvalidArgument, "the mount of a snapshot serves no metrics"};
  SHOAL_CO_ASSIGN(SnapshotSelector selector,
                  parse_snapshot_selector(options.snapshot_name, options.snapshot_time));
  SHOAL_CO_ASSIGN(const InodeId project_id,
                  co_await look_up_snapshot_project(client, options.project_path.value_or("/")));
  SHOAL_CO_ASSIGN(const SnapshotReader reader,
                  co_await open_snapshot(client.get_router(), project_id, std::move(selector)));
  SHOAL_CO_ASSIGN(SnapshotInode root, co_await reader.get_inode(reader.get_root_id()));
  client.describe_process(options.mount_point.string());

  const Promise<Status> ended(loop);
  loop.set_termination_handler([ended] { ended.set_value({}); });
  fuse_session* session = nullptr;
  fuse_buf buffer = {};
  // The file system ends first, because its unfinished operations reply when they are cancelled.
  const absl::Cleanup end_session = [&] {
    std::free(buffer.mem);  // NOLINT(cppcoreguidelines-no-malloc): libfuse allocates it.
    if (session == nullptr) return;
    unmount_fuse_session(session, kernel.get_mount_point());
    fuse_session_destroy(session);
  };
  SnapshotFileSystem file_system(client, kernel, watchdog, reader, std::move(root), squashes_root, options);
  SHOAL_CO_TRY(mount_fuse_session(options.mount_point, make_fuse_options(options),
                                  SnapshotFileSystem::make_operation_table(), &file_system, session));
  const int descriptor = fuse_session_fd(session);
  SHOAL_CO_TRY(kernel.attach_device(descriptor, options.mount_point));
  SHOAL_CO_TRY(watchdog.start_process(descriptor, kernel.get_mount_point().device));
  file_system.attach_session(session);
  const std::unique_ptr<DescriptorWatch> watch = loop.watch_descriptor(descriptor, [&] {
    do {
      const int size = fuse_session_receive_buf(session, &buffer);
      if (size <= 0 && size != -EAGAIN && size != -EINTR) ended.set_value({});
      if (size <= 0) return;
      const auto* header = static_cast<const fuse_in_header*>(buffer.mem);
      if (header->opcode == FUSE_NOTIFY_REPLY) {
        watchdog.record_marker(header->unique);
      } else {
        fuse_session_process_buf(session, &buffer);
      }
    } while (file_system.has_forwarded_request());
  });
  const auto supervise_watchdog = [&]() -> Task<> {
    const Status failure = co_await watchdog.supervise_process(loop);
    ended.set_value(failure);
  };
  TaskScope supervisor;
  supervisor.spawn(supervise_watchdog());
  loop.get_logger().info("process {} serves a snapshot at {}", ::getpid(), options.mount_point.string());
  report_ready();
  const Status status = co_await ended.get_future();
  watchdog.keep_entries();
  loop.set_termination_handler([] {});
  loop.get_logger().info("unmounted {}", options.mount_point.string());
  co_return status;
}

}  // namespace shoal
