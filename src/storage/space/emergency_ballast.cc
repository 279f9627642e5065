#include "storage/space/emergency_ballast.h"

#include <algorithm>
#include <mutex>

#include "base/common/units.h"
#include "storage/aligned_buffer.h"

namespace shoal::storage {
namespace {

// The file system also needs blocks for its metadata.
constexpr std::uint64_t kMinReleaseBytes = 16 * kKiB;

// A change that starts from an outdated size would leave a hole in the file.
std::mutex size_mutex;

}  // namespace

bool release_emergency_space(File& ballast, std::uint64_t byte_count, std::uint64_t min_size) {
  const std::scoped_lock lock(size_mutex);
  const Result<std::uint64_t> size = ballast.get_size();
  const std::uint64_t release_bytes = std::max(align_up(byte_count), kMinReleaseBytes);
  return size && *size > min_size && ballast.truncate(*size - std::min(*size - min_size, release_bytes));
}

Status extend_ballast(File& ballast, std::uint64_t size) {
  const std::scoped_lock lock(size_mutex);
  SHOAL_ASSIGN(const std::uint64_t current_size, ballast.get_size());
  return current_size < size ? ballast.allocate(size) : Status();
}

void restore_emergency_space(File& ballast, std::uint64_t max_byte_count) {
  const std::scoped_lock lock(size_mutex);
  const Result<std::uint64_t> size = ballast.get_size();
  if (!size) return;
  std::uint64_t byte_count = kMinReleaseBytes;
  while (byte_count <= max_byte_count && ballast.allocate(*size + byte_count)) byte_count += kMinReleaseBytes;
}

Status write_with_emergency_space(Disk& disk, const SyncedWrite& write, std::uint64_t min_size) {
  Status status = write_and_sync(write);
  if (status.code() != ErrorCode::kNoSpace) return status;
  const Result<std::shared_ptr<File>> ballast = disk.open_file(kEmergencyBallastPath, {});
  if (!ballast || !release_emergency_space(**ballast, write.content.size(), min_size)) return status;
  return write_and_sync(write);
}

}  // namespace shoal::storage
