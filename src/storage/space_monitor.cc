#include "storage/space_monitor.h"

#include <algorithm>
#include <bit>

namespace shoal::storage {
namespace {

constexpr const char* kBallastPath = "ballast";
constexpr std::uint64_t kTotalBytesPerReserveByte = 16;
constexpr std::uint64_t kUsedBytesPerBallastByte = 16;

std::uint64_t get_reserve_bytes(const StorageOptions& options, std::uint64_t total_bytes) {
  return std::min(options.reserve_bytes, total_bytes / kTotalBytesPerReserveByte);
}

Status adjust_ballast(Disk& disk, const StorageOptions& options, const DiskSpace& space,
                      std::uint64_t used_bytes) {
  const std::uint64_t reserve_bytes = get_reserve_bytes(options, space.total_bytes);
  if (space.available_bytes < reserve_bytes / 4) {
    const Status status = disk.remove_file(kBallastPath);
    return status.code() == ErrorCode::kNotFound ? Status() : status;
  }
  const std::uint64_t size = std::clamp(std::bit_floor(used_bytes / kUsedBytesPerBallastByte),
                                        options.min_segment_bytes, options.max_segment_bytes);
  if (space.available_bytes < reserve_bytes + size) return {};
  SHOAL_ASSIGN(const std::shared_ptr<File> file, disk.open_file(kBallastPath, {.create = true}));
  SHOAL_ASSIGN(const std::uint64_t current_size, file->get_size());
  return current_size < size ? file->allocate(size) : Status();
}

}  // namespace

Result<StorageSpace> measure_space(Disk& disk, const StorageOptions& options, std::uint64_t used_bytes) {
  SHOAL_ASSIGN(const DiskSpace disk_space, disk.get_space());
  if (const Status status = adjust_ballast(disk, options, disk_space, used_bytes);
      status.code() != ErrorCode::kNoSpace) {
    SHOAL_TRY(status);
  }
  StorageSpace space{disk_space.total_bytes, disk_space.available_bytes};
  if (options.capacity_bytes != 0) {
    space.total_bytes = std::min(space.total_bytes, options.capacity_bytes);
    space.available_bytes =
        std::min(space.available_bytes, space.total_bytes - std::min(space.total_bytes, used_bytes));
  }
  return subtract_space(space, options, 0);
}

StorageSpace subtract_space(StorageSpace measured, const StorageOptions& options, std::uint64_t added_bytes) {
  measured.available_bytes -= std::min(measured.available_bytes, added_bytes);
  measured.is_out_of_space = measured.available_bytes < get_reserve_bytes(options, measured.total_bytes);
  return measured;
}

}  // namespace shoal::storage
