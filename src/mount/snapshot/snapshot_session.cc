#include "mount/snapshot/snapshot_session.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <cerrno>
#include <cstdlib>

#include "mount/kernel/fuse_mount.h"
#include "mount/snapshot/snapshot_file_system.h"
#include "mount/snapshot/snapshot_selection.h"

namespace shoal {

Task<Status> serve_snapshot(AsioEventLoop& loop, Client& client, KernelCaller& kernel,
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

  fuse_session* session = nullptr;
  MountPoint mount_point{.initial_path = options.mount_point};
  fuse_buf buffer = {};
  // The file system ends first, because its unfinished operations reply when they are cancelled.
  const absl::Cleanup end_session = [&] {
    std::free(buffer.mem);  // NOLINT(cppcoreguidelines-no-malloc): libfuse allocates it.
    if (session == nullptr) return;
    unmount_fuse_session(session, mount_point);
    fuse_session_destroy(session);
  };
  SnapshotFileSystem file_system(client, kernel, reader, std::move(root), squashes_root);
  SHOAL_CO_TRY(mount_fuse_session(options.mount_point, make_fuse_options(options),
                                  SnapshotFileSystem::make_operation_table(), &file_system, session));
  mount_point.device = get_file_id(AT_FDCWD, options.mount_point).first;
  SHOAL_CO_TRY(kernel.attach_mount_point(mount_point));
  file_system.set_session(session);
  const Promise<bool> ended(loop);
  const std::unique_ptr<DescriptorWatch> watch = loop.watch_descriptor(fuse_session_fd(session), [&] {
    const int size = fuse_session_receive_buf(session, &buffer);
    if (size > 0) fuse_session_process_buf(session, &buffer);
    if (size <= 0 && size != -EAGAIN && size != -EINTR) ended.set_value(true);
  });
  loop.set_termination_handler([ended] { ended.set_value(true); });
  loop.get_logger().info("process {} serves a snapshot at {}", ::getpid(), options.mount_point.string());
  report_ready();
  co_await ended.get_future();
  co_await file_system.stop_invalidations();
  loop.set_termination_handler([] {});
  loop.get_logger().info("unmounted {}", options.mount_point.string());
  co_return {};
}

}  // namespace shoal
