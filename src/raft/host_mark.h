// What a replica has acknowledged, kept in the host's memory, which no rollback of the disk affects.
// A process that is killed during a write leaves either the previous mark or the new one.
#pragma once

#include <cstdint>
#include <span>

#include "storage/log/log_entry.h"

namespace shoal::raft {

// The layout is shared with later releases that start on the same host without a reboot.
struct HostMark {
  std::uint64_t member_id = 0;
  std::uint64_t epoch = 0;  // 0 if the member may have acknowledged more than the mark says.
  // Of the durable metadata record, which holds the vote.
  std::uint64_t metadata_sequence = 0;
  Term term = 0;
  // Of the last durable entry.
  LogIndex log_index = 0;
  Term log_term = 0;
};

// Returns a mark of zeros if `memory` is empty or was never written.
HostMark read_host_mark(std::span<const std::uint64_t> memory);
// Has no effect if `memory` is empty.
void write_host_mark(std::span<std::uint64_t> memory, const HostMark& mark);

}  // namespace shoal::raft
