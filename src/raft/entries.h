// Kinds of log entries, their encoding in an Append message, and searches in the log.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/common/result.h"
#include "proto/raft_protocol.pb.h"
#include "rpc/transport.h"
#include "storage/storage_engine.h"

namespace shoal::raft {

namespace wire = pb::raft;

// The numeric values are part of the wire and disk formats.
enum class EntryKind : std::uint8_t {
  kCommand = 0,
  kMembership = 1,  // Also the first entry of every term.
  kComparison = 2,  // Every member keeps a checkpoint of its state at this entry.
  kEmpty = 3,       // Shows which members can write their logs.
};

// Limits of one entry, which must fit one message.
constexpr std::uint64_t kMaxEntryBytes = kMaxMessageSize - kMiB;
constexpr std::size_t kMaxEntryPayloadCount = kMaxPayloadCount - 1;

inline EntryKind get_kind(const LogEntry& entry) { return static_cast<EntryKind>(entry.kind); }

// The size that windows charge for `entry`, which includes its bookkeeping.
inline std::uint64_t get_charged_bytes(const LogEntry& entry) {
  constexpr std::uint64_t kOverheadBytes = 256;
  return entry.get_byte_count() + kOverheadBytes;
}

void encode_entry(const LogEntry& entry, ChecksumScope verified_scope, wire::Append& append,
                  std::vector<Bytes>& payloads);
// Fails with kInvalidArgument unless the entries can follow the previous entry in a log of `leader_term`.
Result<std::vector<LogEntryPointer>> decode_entries(const wire::Append& append, std::vector<Bytes> payloads,
                                                    Term leader_term);

// Of two logs, the one whose end has the greater position is the more recent.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

LogPosition get_last_position(const StorageEngine& engine);
Task<Status> visit_unapplied_entries(StorageEngine& engine, std::function<void(const LogEntry&)> visit);
// Returns the greatest index <= `max_index` whose term is known and <= `max_term`.
std::optional<LogIndex> find_last_index(const StorageEngine& engine, LogIndex max_index, Term max_term);

}  // namespace shoal::raft
