// The engine's own keys in the index. They are replica-local, and invisible to the Store and to checkpoints.
#pragma once

#include <string>
#include <string_view>

#include "base/common/big_endian.h"
#include "storage/blob/blob_location.h"

namespace shoal::storage {

constexpr std::string_view kFirstLocalKey = "\xFF";
constexpr std::string_view kAppliedRecordKey =
    "\xFF"
    "a";
constexpr std::string_view kExtentKeyPrefix =
    "\xFF"
    "e";
constexpr std::string_view kCleaningPassKey =
    "\xFF"
    "p";
constexpr std::string_view kRecoveryPointKey =
    "\xFF"
    "r";
constexpr std::string_view kUsageKeyPrefix =
    "\xFF"
    "u";
constexpr std::string_view kUsageKeyEnd =
    "\xFF"
    "v";

inline std::string make_usage_key(SegmentId segment_id) {
  std::string key(kUsageKeyPrefix);
  append_big_endian(key, segment_id);
  return key;
}

// Extent keys map the position of each non-empty blob to its size and its key.
inline std::string make_extent_key(SegmentPosition position) {
  std::string key;
  key.reserve(kExtentKeyPrefix.size() + sizeof position);
  key += kExtentKeyPrefix;
  append_big_endian(key, position.segment_id);
  append_big_endian(key, position.offset);
  return key;
}

inline std::string make_extent_value(std::uint32_t size, std::string_view blob_key) {
  std::string value;
  append_big_endian(value, size);
  value += blob_key;
  return value;
}

struct Extent {
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  std::string blob_key;
};

inline Extent decode_extent(std::string_view key, std::string_view value) {
  return {read_big_endian<std::uint64_t>(key, kExtentKeyPrefix.size() + sizeof(SegmentId)),
          read_big_endian<std::uint32_t>(value, 0), std::string(value.substr(sizeof(std::uint32_t)))};
}

}  // namespace shoal::storage
