#include "storage/space/emergency_ballast.h"

#include <algorithm>
#include <mutex>
#include <optional>
#include <thread>

#include "storage/aligned_buffer.h"

namespace shoal::storage {
namespace {

constexpr std::uint64_t kMaxStepBytes = 128 * kKiB;
// A program that has taken one release would also take one that follows at once.
constexpr Duration kReleaseRetryDelay = 25ms;

// A change that starts from an outdated size would leave a hole in the file.
std::mutex size_mutex;

// Returns false if it could release nothing.
bool release_emergency_space(File& ballast, std::uint64_t byte_count, std::uint64_t min_size) {
  const std::scoped_lock lock(size_mutex);
  const Result<std::uint64_t> size = ballast.get_size();
  const std::uint64_t release_bytes = std::max(align_up(byte_count), kMinReleaseBytes);
  return size && *size > min_size && ballast.truncate(*size - std::min(*size - min_size, release_bytes));
}

// Extends `ballast` again by as much of `max_byte_count` as fits.
void restore_emergency_space(File& ballast, std::uint64_t max_byte_count) {
  const std::scoped_lock lock(size_mutex);
  const Result<std::uint64_t> size = ballast.get_size();
  if (!size) return;
  std::uint64_t byte_count = kMinReleaseBytes;
  while (byte_count <= max_byte_count && ballast.allocate(*size + byte_count)) byte_count += kMinReleaseBytes;
}

}  // namespace

Status extend_ballast(File& ballast, std::uint64_t size) {
  const std::scoped_lock lock(size_mutex);
  SHOAL_ASSIGN(const std::uint64_t current_size, ballast.get_size());
  return current_size < size ? ballast.allocate(size) : Status();
}

// XFS reserves far more space for a call than the call takes, such as 176 KiB to create a file. So the free
// space is doubled while no other program takes it.
void retry_with_ballast(File& ballast, absl::FunctionRef<std::uint64_t()> measure_free_bytes,
                        absl::FunctionRef<bool()> retry) {
  std::uint64_t released_bytes = 0;
  std::optional<std::uint64_t> previous_free_bytes;
  do {
    std::uint64_t free_bytes = measure_free_bytes();
    if (previous_free_bytes >= free_bytes) {
      std::this_thread::sleep_for(kReleaseRetryDelay);
      free_bytes = measure_free_bytes();
    }
    previous_free_bytes = free_bytes;
    const std::uint64_t step_bytes = std::clamp(free_bytes, kMinReleaseBytes, kMaxStepBytes);
    if (!release_emergency_space(ballast, step_bytes, /*min_size=*/0)) break;
    released_bytes += step_bytes;
  } while (!retry());
  restore_emergency_space(ballast, released_bytes);
}

Status run_with_emergency_space(Disk& disk, absl::FunctionRef<Status()> operation) {
  Status status = operation();
  if (status.code() != ErrorCode::kNoSpace) return status;
  const Result<std::shared_ptr<File>> ballast = disk.open_file(kEmergencyBallastPath, {});
  if (!ballast) return status;
  const auto measure_free_bytes = [&]() -> std::uint64_t {
    const Result<DiskSpace> space = disk.get_space();
    return space ? space->available_bytes : 0;
  };
  retry_with_ballast(**ballast, measure_free_bytes, [&] {
    status = operation();
    return status.code() != ErrorCode::kNoSpace;
  });
  return status;
}

Status write_with_emergency_space(Disk& disk, const SyncedWrite& write, std::uint64_t min_size) {
  Status status = write_and_sync(write);
  if (status.code() != ErrorCode::kNoSpace) return status;
  const Result<std::shared_ptr<File>> ballast = disk.open_file(kEmergencyBallastPath, {});
  if (!ballast || !release_emergency_space(**ballast, write.content.size(), min_size)) return status;
  return write_and_sync(write);
}

}  // namespace shoal::storage
