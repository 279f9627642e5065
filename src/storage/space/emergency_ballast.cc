#include "storage/space/emergency_ballast.h"

#include <algorithm>
#include <mutex>

#include "base/common/units.h"
#include "storage/aligned_buffer.h"

namespace shoal::storage {
namespace {

// The file system also needs blocks for its metadata.
constexpr std::uint64_t kMinReleaseBytes = 16 * kKiB;

}  // namespace

bool release_emergency_space(File& ballast, std::uint64_t byte_count, std::uint64_t min_size) {
  // A truncation to an outdated size would extend the file with a hole.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const Result<std::uint64_t> size = ballast.get_size();
  const std::uint64_t release_bytes = std::max(align_up(byte_count), kMinReleaseBytes);
  return size && *size > min_size && ballast.truncate(*size - std::min(*size - min_size, release_bytes));
}

Status write_with_emergency_space(Disk& disk, const SyncedWrite& write, std::uint64_t min_size) {
  Status status = write_and_sync(write);
  if (status.code() != ErrorCode::kNoSpace) return status;
  const Result<std::shared_ptr<File>> ballast = disk.open_file(kEmergencyBallastPath, {});
  if (!ballast || !release_emergency_space(**ballast, write.content.size(), min_size)) return status;
  return write_and_sync(write);
}

}  // namespace shoal::storage
