// Decides which keys an owner leases to proxies instead of clients. It affects only performance.
#pragma once

#include "base/common/generation_cache.h"
#include "base/common/hash.h"
#include "server/leases/lease_targets.h"

namespace shoal {

class SharingDetector {
 public:
  // A key is shared once its reader has changed this often. A file that a few later tasks read stays below
  // it.
  static constexpr std::uint32_t kDirectoryReaderCount = 4;
  static constexpr std::uint32_t kFileReaderCount = 8;

  // Returns true if the key of `target` should be shared.
  bool record_read(const LeaseTarget& target, const pb::SetRequest& request, MonotonicTime now) {
    Readers& readers = readers_[hash_bytes(target.key)];
    if (now - std::exchange(readers.last_read_time, now) >= kMaxReadInterval) readers.count = 0;
    if (std::exchange(readers.last_session_id, request.session_id()) != request.session_id())
      readers.count = std::min(readers.count + 1, kFileReaderCount);
    // A client reads an inode through its proxy only if the inode or its entry is shared.
    const bool follows_shared_key = request.lease_request().proxy_set_id() != kNoSet && !request.has_lookup();
    if (follows_shared_key || (target.is_directory && request.lease_request().is_recurring()))
      readers.count = kFileReaderCount;
    return readers.count >= (target.is_directory ? kDirectoryReaderCount : kFileReaderCount);
  }

 private:
  static constexpr Duration kMaxReadInterval = 10min;

  struct Readers {
    std::uint64_t last_session_id = 0;
    MonotonicTime last_read_time;
    std::uint32_t count = 0;
  };

  GenerationCache<std::uint64_t, Readers> readers_{14000};  // By key hash.
};

}  // namespace shoal
