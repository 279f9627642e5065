// The rules of short leases, on which clients and servers must agree. See
// server/leases/short_lease_manager.h.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/common/hash.h"
#include "proto/set_service.pb.h"
#include "protocol/placement.h"

namespace shoal {

// A lease also ends with its leader's own lease, which on a busy set has 30 to 130 ms left.
constexpr Duration kMaxShortLeaseTerm = 130ms;

// An inode id or the hash of a name. A collision only causes a needless recall or refusal.
using ShortLeaseKey = std::uint64_t;
using ShortLeaseKeys = absl::InlinedVector<ShortLeaseKey, 4>;

inline ShortLeaseKey make_short_lease_key(InodeId directory_id, std::string_view name) {
  return hash_bytes(name, directory_id);
}

// Returns the distinct keys of the names, narrow directories and inodes that `request` names and may change.
ShortLeaseKeys list_changed_keys(const pb::SetRequest& request);

// True if only a request that names this file or its one entry can change `attributes`.
bool is_short_lease_file(const pb::Attributes& attributes);

// Returns the name that the last step of an Execute changes, or null.
const pb::EntryName* find_last_entry_name(const pb::SetRequest& request);

}  // namespace shoal
