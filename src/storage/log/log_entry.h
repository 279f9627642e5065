// One entry of the replicated log.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/common/bytes.h"

namespace shoal {

using LogIndex = std::uint64_t;  // The first entry has index 1.
using Term = std::uint64_t;

struct LogEntry {
  LogIndex index = 0;
  Term term = 0;
  std::uint8_t kind = 0;  // Opaque to the storage engine.
  Bytes command;
  std::vector<Bytes> payloads;

  [[nodiscard]] std::uint64_t get_byte_count() const {
    std::uint64_t byte_count = command.size();
    for (const Bytes& payload : payloads) byte_count += payload.size();
    return byte_count;
  }
};

using LogEntryPointer = std::shared_ptr<const LogEntry>;

// Limits of one entry. Appending a larger one is a programming error.
constexpr std::uint64_t kMaxLogEntryBytes = std::uint64_t{256} << 20U;
constexpr std::size_t kMaxLogEntryPayloadCount = std::size_t{1} << 20U;

}  // namespace shoal
