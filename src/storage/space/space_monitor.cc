#include "storage/space/space_monitor.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "storage/aligned_buffer.h"
#include "storage/space/emergency_ballast.h"

namespace shoal::storage {
namespace {

constexpr const char* kBallastPath = "ballast";
constexpr std::uint64_t kTotalBytesPerReserveByte = 16;
constexpr std::uint64_t kUsedBytesPerBallastByte = 16;
constexpr std::uint64_t kMinSegmentsPerDisk = 64;
constexpr std::uint64_t kMinSegmentsPerReserve = 16;
// The log's previous, current and next segment, whose garbage cannot be freed.
constexpr std::uint64_t kOpenSegmentCount = 3;
// Writes are refused whole, so this much of a full disk may stay usable.
constexpr std::uint64_t kMaxLeftoverBytes = kMiB;
constexpr std::uint64_t kFreeBytesPerUnmeasuredByte = 32;
// An index whose compactions keep up has less garbage than this part of its live bytes, or of the reserve.
constexpr std::uint64_t kBytesPerOrdinaryGarbageByte = 4;

std::uint64_t get_reserve_bytes(const EngineContext& context) {
  return storage::get_reserve_bytes(context.options, context.capacity.total_bytes);
}

std::uint64_t get_min_free_bytes(const EngineContext& context) { return get_reserve_bytes(context) / 4 * 3; }

// Exceeds the reserve on a disk so small that the open segments alone could keep new data waiting.
std::uint64_t get_min_available_bytes(const EngineContext& context) {
  return std::max(get_reserve_bytes(context),
                  get_min_free_bytes(context) + kOpenSegmentCount * context.options.min_segment_bytes);
}

// Returns 0 for a missing file.
Result<std::uint64_t> measure_ballast(Disk& disk, const char* path) {
  const Result<std::shared_ptr<File>> file = disk.open_file(path, {});
  if (file.code() == ErrorCode::kNotFound) return std::uint64_t{0};
  SHOAL_TRY(file);
  return (*file)->get_size();
}

Status grow_ballast(Disk& disk, const char* path, std::uint64_t size) {
  SHOAL_ASSIGN(const std::shared_ptr<File> file, disk.open_file(path, {.create = true}));
  return extend_ballast(*file, size);
}

// Returns how much the ballast grows until segments take `segment_bytes`, or 0 while it is deleted.
Result<std::uint64_t> measure_ballast_growth(Disk& disk, const StorageOptions& options,
                                             std::uint64_t segment_bytes) {
  std::uint64_t growth_bytes = 0;
  for (const char* path : {kBallastPath, kEmergencyBallastPath}) {
    SHOAL_ASSIGN(const std::uint64_t size, measure_ballast(disk, path));
    if (size == 0) break;
    growth_bytes += std::max(size, compute_ballast_size(options, segment_bytes)) - size;
  }
  return growth_bytes;
}

Status adjust_ballast(Disk& disk, const StorageOptions& options, const DiskSpace& space,
                      std::uint64_t used_bytes) {
  const std::uint64_t reserve_bytes = storage::get_reserve_bytes(options, space.total_bytes);
  if (space.available_bytes < reserve_bytes / 4) {
    const Status status = disk.remove_file(kBallastPath);
    return status.code() == ErrorCode::kNotFound ? Status() : status;
  }
  const std::uint64_t size = compute_ballast_size(options, used_bytes);
  if (space.available_bytes < reserve_bytes + 2 * size) return {};
  SHOAL_TRY(grow_ballast(disk, kEmergencyBallastPath, size));
  return grow_ballast(disk, kBallastPath, size);
}

std::uint64_t estimate_index_garbage(const IndexSize& size, std::uint64_t reserve_bytes) {
  // The input of a finished compaction is deleted later.
  const std::uint64_t stored_bytes = std::max(size.content_bytes, size.file_bytes / 2);
  const std::uint64_t garbage_bytes = stored_bytes - std::min(stored_bytes, size.live_bytes);
  return garbage_bytes * kBytesPerOrdinaryGarbageByte > std::max(size.live_bytes, reserve_bytes)
             ? garbage_bytes
             : 0;
}

// `spare_bytes` is available_bytes, or negative if the headroom is incomplete. The index counts twice, and
// the output of its compaction lacks the garbage.
std::uint64_t estimate_compactable_bytes(std::int64_t spare_bytes, std::int64_t garbage_bytes) {
  if (spare_bytes + garbage_bytes < 0) return 0;
  return static_cast<std::uint64_t>(2 * garbage_bytes + std::min<std::int64_t>(spare_bytes, 0));
}

}  // namespace

std::uint64_t get_reserve_bytes(const StorageOptions& options, std::uint64_t total_bytes) {
  return std::min(options.reserve_bytes, total_bytes / kTotalBytesPerReserveByte);
}

std::uint64_t compute_ballast_size(const StorageOptions& options, std::uint64_t used_bytes) {
  return std::clamp(std::bit_floor(used_bytes / kUsedBytesPerBallastByte), options.min_segment_bytes,
                    options.max_segment_bytes) /
         2;
}

Result<DiskCapacity> measure_capacity(Disk& disk, const StorageOptions& options,
                                      std::uint64_t allocated_bytes, const IndexSize& index_size) {
  SHOAL_ASSIGN(const DiskSpace disk_space, disk.get_space());
  std::uint64_t segment_bytes = disk_space.available_bytes + allocated_bytes;
  // Otherwise data would be admitted into space that the ballast takes later.
  SHOAL_ASSIGN(const std::uint64_t growth_bytes, measure_ballast_growth(disk, options, segment_bytes));
  segment_bytes -= std::min(segment_bytes, growth_bytes);
  if (const Status status = adjust_ballast(disk, options, disk_space, allocated_bytes);
      status.code() != ErrorCode::kNoSpace) {
    SHOAL_TRY(status);
  }
  const std::uint64_t total_bytes = options.capacity_bytes == 0
                                        ? disk_space.total_bytes
                                        : std::min(disk_space.total_bytes, options.capacity_bytes);
  const std::uint64_t headroom_bytes =
      std::max(2 * index_size.content_bytes, index_size.file_bytes) - index_size.file_bytes;
  // The index can also use the part of the disk beyond capacity_bytes.
  const std::uint64_t excess_bytes = segment_bytes - std::min(total_bytes, segment_bytes);
  const std::uint64_t garbage_bytes =
      estimate_index_garbage(index_size, get_reserve_bytes(options, total_bytes));
  return DiskCapacity{.total_bytes = total_bytes,
                      .segment_bytes = segment_bytes - excess_bytes,
                      .index_headroom_bytes = headroom_bytes - std::min(headroom_bytes, excess_bytes),
                      .index_garbage_bytes = garbage_bytes - std::min(garbage_bytes, excess_bytes)};
}

Status refill_emergency_ballast(Disk& disk, const StorageOptions& options, std::uint64_t allocated_bytes) {
  const Status status =
      grow_ballast(disk, kEmergencyBallastPath, compute_ballast_size(options, allocated_bytes));
  return status.code() == ErrorCode::kNoSpace ? Status() : status;
}

bool is_measurement_due(const EngineContext& context, std::uint64_t logged_bytes) {
  return logged_bytes >= context.options.min_segment_bytes &&
         logged_bytes * kFreeBytesPerUnmeasuredByte + context.capacity.index_headroom_bytes >=
             context.space.free_bytes;
}

StorageSpace compute_space(const EngineContext& context, const UsageTotals& usage) {
  const std::uint64_t capacity_bytes = context.capacity.segment_bytes;
  const std::uint64_t final_capacity_bytes = capacity_bytes + context.capacity.other_generation_bytes;
  const std::uint64_t headroom_bytes = context.capacity.index_headroom_bytes;
  StorageSpace space{.total_bytes = context.capacity.total_bytes,
                     .available_bytes = final_capacity_bytes -
                                        std::min(final_capacity_bytes, usage.charged_bytes + headroom_bytes),
                     .free_bytes = capacity_bytes - std::min(capacity_bytes, usage.allocated_bytes)};
  space.usable_bytes = static_cast<std::int64_t>(space.available_bytes - get_min_available_bytes(context));
  space.writable_bytes =
      static_cast<std::int64_t>(space.free_bytes - headroom_bytes - get_min_free_bytes(context));
  space.is_out_of_space = std::cmp_less(std::min(space.usable_bytes, space.writable_bytes),
                                        std::min(kMaxLeftoverBytes, get_reserve_bytes(context) / 4));
  space.compactable_bytes = estimate_compactable_bytes(
      static_cast<std::int64_t>(final_capacity_bytes - usage.charged_bytes - headroom_bytes),
      static_cast<std::int64_t>(context.capacity.index_garbage_bytes));
  return space;
}

bool is_short_of_space(const EngineContext& context) {
  return context.space.free_bytes <
         context.capacity.index_headroom_bytes + 2 * get_min_available_bytes(context);
}

bool can_retain_log(const EngineContext& context) {
  return context.space.free_bytes >=
         (context.capacity.index_headroom_bytes + get_min_free_bytes(context)) / 2;
}

bool should_free_garbage_first(const EngineContext& context, const UsageTotals& usage,
                               std::uint64_t byte_count) {
  const StorageSpace space = compute_space(context, usage);
  return space.free_bytes < byte_count + get_reserve_bytes(context) / 4 &&
         std::cmp_greater_equal(space.usable_bytes, byte_count);
}

std::uint64_t get_max_segment_bytes(const EngineContext& context) {
  const std::uint64_t size = is_short_of_space(context) ? get_reserve_bytes(context) / kMinSegmentsPerReserve
                                                        : context.capacity.total_bytes / kMinSegmentsPerDisk;
  return align_up(std::clamp(size, context.options.min_segment_bytes, context.options.max_segment_bytes));
}

}  // namespace shoal::storage
