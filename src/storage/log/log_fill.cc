#include "storage/log/log_fill.h"

#include <endian.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/common/hash.h"
#include "base/common/units.h"
#include "storage/aligned_buffer.h"

namespace shoal::storage {
namespace {

// The unit that a device writes atomically.
constexpr std::size_t kSectorSize = 512;
constexpr std::uint64_t kFillBytes = 128 * kKiB;
// While frames are small, the fill is extended once less than this remains.
constexpr std::uint64_t kMinRemainingFillBytes = 32 * kKiB;

using Sector = std::array<char, kSectorSize>;

Sector make_fill_sector(SegmentId segment_id, std::uint64_t offset, std::uint64_t salt) {
  const std::array<std::uint64_t, 2> key{htobe64(segment_id), htobe64(offset)};
  std::array<std::uint64_t, kSectorSize / sizeof(std::uint64_t)> words;
  words.fill(htobe64(hash_bytes({reinterpret_cast<const char*>(key.data()), sizeof(key)}, salt)));
  return std::bit_cast<Sector>(words);
}

bool is_fill_sector(std::string_view input, std::size_t offset, SegmentPosition position,
                    std::uint64_t salt) {
  const Sector sector = make_fill_sector(position.segment_id, position.offset + offset, salt);
  return input.substr(offset, kSectorSize) == std::string_view(sector.data(), sector.size());
}

}  // namespace

void encode_fill(std::span<char> output, SegmentPosition position, std::uint64_t salt) {
  for (std::size_t offset = 0; offset < output.size(); offset += kSectorSize)
    std::ranges::copy(make_fill_sector(position.segment_id, position.offset + offset, salt), &output[offset]);
}

bool has_fill_sector(std::string_view input, SegmentPosition position, std::uint64_t salt) {
  for (std::size_t offset = 0; offset < input.size(); offset += kSectorSize) {
    if (is_fill_sector(input, offset, position, salt)) return true;
  }
  return false;
}

bool has_only_fill_and_zeros(std::string_view input, SegmentPosition position, std::uint64_t salt) {
  static constexpr Sector kZeros{};
  for (std::size_t offset = 0; offset < input.size(); offset += kSectorSize) {
    if (input.substr(offset, kSectorSize) != std::string_view(kZeros.data(), kZeros.size()) &&
        !is_fill_sector(input, offset, position, salt)) {
      return false;
    }
  }
  return true;
}

std::uint64_t FillState::get_write_size(std::uint64_t frame_size) const {
  const bool is_small = has_small_frames && frame_size <= kFillBytes / 2;
  if (filled_bytes >= frame_size + (is_small ? kMinRemainingFillBytes : kDiskBlockSize)) return frame_size;
  const std::uint64_t write_size =
      std::min(frame_size + (is_small ? kFillBytes : kDiskBlockSize), align_down(preallocated_bytes));
  return write_size > filled_bytes ? std::max(frame_size, write_size) : frame_size;
}

std::vector<SyncedWrite> plan_frame_writes(const SyncedWrite& write, std::uint64_t frame_size,
                                           std::uint64_t filled_bytes, SegmentId segment_id,
                                           std::uint64_t salt) {
  std::vector<SyncedWrite> writes;
  if (filled_bytes == 0) {
    filled_bytes = frame_size <= kFillBytes ? frame_size : kDiskBlockSize;
    AlignedBuffer buffer;
    encode_fill(buffer.allocate(filled_bytes), {segment_id, write.offset}, salt);
    writes.push_back({write.file, write.offset, buffer.get_bytes(filled_bytes)});
  }
  if (frame_size <= filled_bytes) {
    writes.push_back(write);
  } else {
    writes.push_back({write.file, write.offset + kDiskBlockSize, write.content.slice(kDiskBlockSize)});
    writes.push_back({write.file, write.offset, write.content.slice(0, kDiskBlockSize)});
  }
  return writes;
}

}  // namespace shoal::storage
