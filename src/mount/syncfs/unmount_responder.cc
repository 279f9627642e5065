#include "mount/syncfs/unmount_responder.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cerrno>
#include <vector>

#include "base/runtime/async.h"

namespace shoal {
namespace {

constexpr Duration kCheckDelay = 250ms;

Task<> wait_for_request(EpollEventLoop& loop, int device) {
  const Promise<bool> readable(loop);
  const auto watch = loop.watch_descriptor(device, [&] { readable.set_value(true); });
  co_await readable.get_future();
}

// The kernel removes the superblock from the connection before it sends DESTROY, and then finds no inode for
// a notification. An empty store has no other effect.
bool is_superblock_removed(int device) {
  const struct {
    fuse_out_header header;
    fuse_notify_store_out body;
  } notification{{sizeof(notification), FUSE_NOTIFY_STORE, 0}, {.nodeid = FUSE_ROOT_ID}};
  return ::write(device, &notification, sizeof(notification)) < 0 && errno == ENOENT;
}

}  // namespace

Task<> answer_unmount(EpollEventLoop& loop, const SharedRequests& requests, int mount_device) {
  while (true) {
    if (requests.consumed_size == requests.forwarded_size) co_await wait_for_request(loop, mount_device);
    co_await sleep_for(loop, kCheckDelay);
    if (!is_superblock_removed(mount_device)) continue;
    std::vector<char> buffer(kRequestBufferSize);
    fail_listed_requests(requests, mount_device);
    fail_queued_requests(mount_device, buffer, /*keeps_sync_barrier=*/false);
  }
}

}  // namespace shoal
