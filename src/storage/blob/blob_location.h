// Where a blob is stored and how its content is verified.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/common/bytes.h"
#include "base/common/units.h"

namespace shoal::storage {

// Log segments count from 1. Packs, which hold blobs outside the log, count from kFirstPackId.
using SegmentId = std::uint64_t;
constexpr SegmentId kFirstPackId = SegmentId{1} << 63U;

// A blob of this size or more occupies whole disk blocks, and is freed by punching a hole.
constexpr std::uint64_t kMinBulkBytes = 64 * kKiB;
// A blob has one checksum for each block of this size.
constexpr std::uint64_t kChecksumBlockBytes = 32 * kKiB;

struct SegmentPosition {
  SegmentId segment_id = 0;
  std::uint64_t offset = 0;

  friend auto operator<=>(const SegmentPosition&, const SegmentPosition&) = default;
};

struct BlobLocation {
  SegmentPosition position;
  std::uint32_t size = 0;
  std::string checksums;  // Depends only on the content.
  std::string inline_content{};

  // True if the index value holds the content, so the blob takes no space in a segment. Includes empty blobs.
  [[nodiscard]] bool is_inline() const { return inline_content.size() == size; }
};

struct BlobContent {
  BlobLocation location;
  Bytes content;
};

constexpr bool is_bulk(std::uint64_t blob_size) { return blob_size >= kMinBulkBytes; }
// Returns the bytes that a blob occupies in its segment.
std::uint64_t get_extent_size(std::uint64_t blob_size);

std::size_t get_checksums_size(std::uint64_t blob_size);
std::string compute_checksums(std::string_view content);
// `blocks` is the part of the blob from `offset`, a multiple of kChecksumBlockBytes, to a block's end.
bool verify_blocks(const BlobLocation& location, std::uint64_t offset, std::string_view blocks);

std::string encode_location(const BlobLocation& location);
std::optional<BlobLocation> decode_location(std::string_view value);

// Places `locations`, whose sizes are set, from `start` on: small blobs contiguously, then bulk blobs at
// block boundaries. Returns the end offset, a multiple of kDiskBlockSize.
std::uint64_t assign_positions(std::span<BlobLocation> locations, SegmentPosition start);
// Copies placed blobs to `output`, which starts at `output_offset` of the segment. Zeroes the rest of
// `output` after its first `used_bytes`.
void copy_blobs(std::span<const BlobLocation> locations, std::span<const std::string_view> contents,
                std::span<char> output, std::uint64_t output_offset, std::size_t used_bytes);

}  // namespace shoal::storage
