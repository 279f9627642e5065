#include "storage/log/log_entry.h"

#include "base/common/check.h"
#include "base/common/hash.h"
#include "storage/blob/blob_location.h"

namespace shoal {
namespace {

EntryChecksum compute_checksum(const LogEntry& entry, ChecksumScope scope) {
  EntryChecksum checksum{.small_part = static_cast<std::uint32_t>(hash_bytes(entry.command.view()))};
  for (const Bytes& payload : entry.payloads) {
    const bool is_bulk = storage::is_bulk(payload.size());
    if (is_bulk && scope == ChecksumScope::kSmallPart) continue;
    (is_bulk ? checksum.bulk_part : checksum.small_part) +=
        static_cast<std::uint32_t>(hash_bytes(payload.view()));
  }
  return checksum;
}

}  // namespace

EntryChecksum compute_entry_checksum(const LogEntry& entry) {
  return compute_checksum(entry, ChecksumScope::kWholeEntry);
}

EntryChecksum verify_entry_checksum(const LogEntry& entry, ChecksumScope scope) {
  if (!entry.checksum) return compute_entry_checksum(entry);
  EntryChecksum checksum = compute_checksum(entry, scope);
  if (scope == ChecksumScope::kSmallPart) checksum.bulk_part = entry.checksum->bulk_part;
  SHOAL_CHECK(checksum == *entry.checksum, "a log entry is damaged in memory: index={}", entry.index);
  return checksum;
}

}  // namespace shoal
