// One entry of the replicated log.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/common/bytes.h"

namespace shoal {

using LogIndex = std::uint64_t;  // The first entry has index 1.
using Term = std::uint64_t;

struct EntryChecksum {
  std::uint32_t small_part = 0;  // Of the command, and the payloads that are not bulk.
  std::uint32_t bulk_part = 0;

  [[nodiscard]] std::uint32_t get_sum() const { return small_part + bulk_part; }
  bool operator==(const EntryChecksum&) const = default;
};

// Hashing bulk payloads at every step would double the event loop's work for a stream.
enum class ChecksumScope : std::uint8_t { kSmallPart, kWholeEntry };

struct LogEntry {
  LogIndex index = 0;
  Term term = 0;
  std::uint8_t kind = 0;  // Opaque to the storage engine.
  Bytes command;
  std::vector<Bytes> payloads;
  // Protects the entry while it is in memory. Absent in an entry that was just read from a verified frame.
  std::optional<EntryChecksum> checksum;

  [[nodiscard]] std::uint64_t get_byte_count() const {
    std::uint64_t byte_count = command.size();
    for (const Bytes& payload : payloads) byte_count += payload.size();
    return byte_count;
  }
};

using LogEntryPointer = std::shared_ptr<const LogEntry>;

EntryChecksum compute_entry_checksum(const LogEntry& entry);
// Returns the checksum. Aborts if the entry has changed in memory, so that it is read again from a disk.
EntryChecksum verify_entry_checksum(const LogEntry& entry, ChecksumScope scope);

// Limits of one entry. Appending a larger one is a programming error.
constexpr std::uint64_t kMaxLogEntryBytes = std::uint64_t{256} << 20U;
constexpr std::size_t kMaxLogEntryPayloadCount = std::size_t{1} << 20U;

}  // namespace shoal
