// The sum of the hashes of an index's replicated keys, each seeded with its record's checksum. Each batch of
// writes updates it, so it does not depend on any scan, and a scan of the whole index must match it. See
// journal/incomplete-scans.md.
#pragma once

#include "storage/index/record_checksum.h"

namespace shoal::storage {

// A local key.
constexpr std::string_view kKeyChecksumKey =
    "\xFF"
    "k";

struct KeyChecksum {
  [[nodiscard]] bool covers_key(std::string_view key) const { return key < end_key; }
  // Both ignore a key that is not covered.
  void add_key(std::string_view key, RecordChecksum record_checksum);
  void remove_key(std::string_view key, RecordChecksum record_checksum);

  std::uint64_t sum = 0;
  std::string end_key;  // kFirstLocalKey, except during the migration of an earlier format.
};

std::string encode_key_checksum(const KeyChecksum& checksum);
// If `index` has no checksum, the result covers no key.
Result<KeyChecksum> load_key_checksum(IndexReader& index);

}  // namespace shoal::storage
