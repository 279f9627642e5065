#include "server/service/local_state_file.h"

#include "control/node/directory_owner.h"
#include "control/node/disk_job.h"
#include "control/node/record_file.h"

namespace shoal {
namespace {

constexpr Duration kMinSaveInterval = 1s;

}  // namespace

Result<pb::LocalState> LocalStateFile::load(EventLoop& loop, Disk& disk) {
  pb::LocalState state;
  const Status status = read_record_file(disk, kLocalStatePath, kLocalStateFormatVersion, state);
  if (status) return state;
  if (status.code() == ErrorCode::kUnsupported) return status.error();
  if (status.code() != ErrorCode::kNotFound) {
    loop.get_logger().warn("ignoring the file {}: {}", kLocalStatePath, status.error().to_string());
  }
  return pb::LocalState();
}

LocalStateFile::LocalStateFile(EventLoop& loop, Disk& disk, std::function<pb::LocalState()> get_state)
    : loop_(loop), disk_(disk), get_state_(std::move(get_state)) {}

void LocalStateFile::request_save() {
  is_dirty_ = true;
  if (tasks_.empty()) tasks_.spawn(save_periodically());
}

Task<> LocalStateFile::flush() {
  if (!std::exchange(is_dirty_, false)) {
    co_await wait_for_disk_queue(loop_, disk_, DiskQueue::kBackground);
    co_return;
  }
  const Status status =
      co_await run_disk_job(loop_, disk_, DiskQueue::kBackground, [&disk = disk_, state = get_state_()] {
        return write_record_file(disk, kLocalStatePath, kLocalStateFormatVersion, state);
      });
  if (status) co_return;
  loop_.get_logger().warn("cannot save the file {}: {}", kLocalStatePath, status.error().to_string());
  is_dirty_ = true;
}

Task<> LocalStateFile::save_periodically() {
  while (is_dirty_) {
    co_await flush();
    co_await sleep_for(loop_, kMinSaveInterval);
  }
}

}  // namespace shoal
