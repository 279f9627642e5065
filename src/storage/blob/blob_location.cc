#include "storage/blob/blob_location.h"

#include <algorithm>

#include "base/common/big_endian.h"
#include "base/common/hash.h"
#include "storage/aligned_buffer.h"

namespace shoal::storage {
namespace {

using BlockChecksum = std::uint32_t;

// segment_id, offset, size.
constexpr std::size_t kFixedLocationBytes = 8 + 8 + 4;

}  // namespace

std::uint64_t get_extent_size(std::uint64_t blob_size) {
  return is_bulk(blob_size) ? align_up(blob_size) : blob_size;
}

std::size_t get_checksums_size(std::uint64_t blob_size) {
  return (blob_size + kChecksumBlockBytes - 1) / kChecksumBlockBytes * sizeof(BlockChecksum);
}

std::string compute_checksums(std::string_view content) {
  std::string checksums;
  for (std::size_t offset = 0; offset < content.size(); offset += kChecksumBlockBytes) {
    append_big_endian(checksums,
                      static_cast<BlockChecksum>(hash_bytes(content.substr(offset, kChecksumBlockBytes))));
  }
  return checksums;
}

bool verify_blocks(const BlobLocation& location, std::uint64_t offset, std::string_view blocks) {
  return std::string_view(location.checksums)
             .substr(get_checksums_size(offset), get_checksums_size(blocks.size())) ==
         compute_checksums(blocks);
}

std::string encode_location(const BlobLocation& location) {
  std::string value;
  value.reserve(kFixedLocationBytes + location.checksums.size() + location.inline_content.size());
  append_big_endian(value, location.position.segment_id);
  append_big_endian(value, location.position.offset);
  append_big_endian(value, location.size);
  value += location.checksums;
  value += location.inline_content;
  return value;
}

std::optional<BlobLocation> decode_location(std::string_view value) {
  if (value.size() < kFixedLocationBytes) return std::nullopt;
  BlobLocation location{
      .position = {read_big_endian<SegmentId>(value, 0), read_big_endian<std::uint64_t>(value, 8)},
      .size = read_big_endian<std::uint32_t>(value, 16)};
  value.remove_prefix(kFixedLocationBytes);
  const std::size_t checksums_size = get_checksums_size(location.size);
  if (value.size() != checksums_size && value.size() != checksums_size + location.size) return std::nullopt;
  location.checksums = value.substr(0, checksums_size);
  location.inline_content = value.substr(checksums_size);
  return location;
}

std::uint64_t assign_positions(std::span<BlobLocation> locations, SegmentPosition start) {
  for (const bool bulk : {false, true}) {
    for (BlobLocation& location : locations) {
      if (is_bulk(location.size) != bulk) continue;
      location.position = start;
      start.offset += get_extent_size(location.size);
    }
    start.offset = align_up(start.offset);
  }
  return start.offset;
}

void copy_blobs(std::span<const BlobLocation> locations, std::span<const std::string_view> contents,
                std::span<char> output, std::uint64_t output_offset, std::size_t used_bytes) {
  char* cursor = output.data() + used_bytes;
  for (const bool bulk : {false, true}) {
    for (std::size_t index = 0; index < locations.size(); ++index) {
      if (is_bulk(locations[index].size) != bulk) continue;
      char* const destination = output.data() + (locations[index].position.offset - output_offset);
      std::fill(cursor, destination, 0);
      cursor = std::ranges::copy(contents[index], destination).out;
    }
  }
  std::fill(cursor, output.data() + output.size(), 0);
}

}  // namespace shoal::storage
