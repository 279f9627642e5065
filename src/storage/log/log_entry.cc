#include "storage/log/log_entry.h"

#include "base/common/check.h"
#include "base/common/hash.h"
#include "storage/blob/blob_location.h"

namespace shoal {

std::uint32_t compute_entry_checksum(const LogEntry& entry) {
  std::uint64_t checksum = hash_bytes(entry.command.view());
  for (const Bytes& payload : entry.payloads) {
    if (!storage::is_bulk(payload.size())) checksum += hash_bytes(payload.view());
  }
  return static_cast<std::uint32_t>(checksum);
}

std::uint32_t verify_entry_checksum(const LogEntry& entry) {
  const std::uint32_t checksum = compute_entry_checksum(entry);
  SHOAL_CHECK(entry.checksum.value_or(checksum) == checksum, "a log entry is damaged in memory: index={}",
              entry.index);
  return checksum;
}

}  // namespace shoal
