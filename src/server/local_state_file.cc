#include "server/local_state_file.h"

#include "node/checksummed_record.h"
#include "node/disk_job.h"

namespace shoal {
namespace {

constexpr const char* kPath = "local-state";
constexpr const char* kTemporaryPath = "local-state.tmp";
constexpr std::uint32_t kFormatVersion = 1;
constexpr std::uint64_t kMaxSize = 32 * kMiB;
constexpr Duration kMinSaveInterval = 1s;

Result<pb::LocalState> read_state(Disk& disk) {
  SHOAL_ASSIGN(const std::shared_ptr<File> file, disk.open_file(kPath, {}));
  SHOAL_ASSIGN(const std::uint64_t size, file->get_size());
  std::string record(std::min(size, kMaxSize), '\0');
  SHOAL_TRY(file->read(0, record));
  pb::LocalState state;
  SHOAL_TRY(decode_record(record, kFormatVersion, state));
  return state;
}

Status write_state(Disk& disk, const pb::LocalState& state) {
  SHOAL_ASSIGN(const std::shared_ptr<File> file, disk.open_file(kTemporaryPath, {.create = true}));
  SHOAL_TRY(file->truncate(0));
  SHOAL_TRY(file->write(0, encode_record(state, kFormatVersion)));
  SHOAL_TRY(file->sync());
  SHOAL_TRY(disk.rename_file(kTemporaryPath, kPath));
  return disk.sync_directory(".");
}

}  // namespace

Result<pb::LocalState> LocalStateFile::load(EventLoop& loop, Disk& disk) {
  Result<pb::LocalState> state = read_state(disk);
  if (state || state.code() == ErrorCode::kUnsupported) return state;
  if (state.code() != ErrorCode::kNotFound) {
    loop.get_logger().warn("ignoring the file {}: {}", kPath, state.error().to_string());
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
      co_await run_disk_job(loop_, disk_, DiskQueue::kBackground,
                            [&disk = disk_, state = get_state_()] { return write_state(disk, state); });
  if (status) co_return;
  loop_.get_logger().warn("cannot save the file {}: {}", kPath, status.error().to_string());
  is_dirty_ = true;
}

Task<> LocalStateFile::save_periodically() {
  while (is_dirty_) {
    co_await flush();
    co_await sleep_for(loop_, kMinSaveInterval);
  }
}

}  // namespace shoal
