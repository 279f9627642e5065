// The clients that an administrator has evicted. It writes through to the Store, and mirrors the ids in
// memory.
//
// Invariant: once the owner of a slot has applied an eviction, no later owner applies a mutation of that
// client. An id is never removed, since a paused client can resume at any time, and each handoff carries all.
#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>

#include "base/common/result.h"
#include "storage/store.h"

namespace shoal {

class EvictedClients {
 public:
  // The ids must fit in the last batch of a move.
  static constexpr std::size_t kMaxClientCount = 262144;

  explicit EvictedClients(Store& store) : store_(store) {}

  Status load();
  // Fails with kOutOfRange beyond kMaxClientCount.
  Status evict_client(std::uint64_t client_id);
  // For an id from a handoff, which cannot be refused.
  void add_client(std::uint64_t client_id);

  // Fails with kEvicted.
  [[nodiscard]] Status check_client(std::uint64_t client_id) const;
  [[nodiscard]] const absl::btree_set<std::uint64_t>& get_ids() const { return client_ids_; }

 private:
  Store& store_;
  absl::btree_set<std::uint64_t> client_ids_;
};

}  // namespace shoal
