// Decides which keys an owner leases to proxies instead of clients. It affects only performance.
#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "base/common/generation_cache.h"
#include "base/common/hash.h"
#include "server/leases/lease_targets.h"

namespace shoal {

class SharingDetector {
 public:
  // A directory is shared once it has had this many distinct readers. Two clients that alternate in a task
  // directory must stay below it, because a shared directory costs a mark and requests to proxies.
  static constexpr std::uint32_t kDirectoryReaderCount = 4;
  // A file is shared once its reader has changed this often. One that a few later tasks read stays below it.
  static constexpr std::uint32_t kFileReaderCount = 8;

  // Returns true if the key of `target` should be shared.
  bool record_read(const LeaseTarget& target, const pb::SetRequest& request, MonotonicTime now) {
    Readers& readers = readers_[hash_bytes(target.key)];
    if (now - readers.last_read_time >= kMaxReadInterval) readers = {};
    readers.last_read_time = now;
    const std::span known_ids =
        std::span(readers.session_ids).first(target.is_directory ? readers.session_ids.size() : 1);
    if (std::ranges::find(known_ids, request.session_id()) == known_ids.end()) {
      known_ids[readers.count % known_ids.size()] = request.session_id();
      readers.count = std::min(readers.count + 1, kFileReaderCount);
    }
    // A client reads an inode through its proxy only if the inode or its entry is shared.
    const bool follows_shared_key = request.lease_request().proxy_set_id() != kNoSet && !request.has_lookup();
    if (follows_shared_key) readers.count = kFileReaderCount;
    return readers.count >= (target.is_directory ? kDirectoryReaderCount : kFileReaderCount);
  }

 private:
  static constexpr Duration kMaxReadInterval = 10min;

  struct Readers {
    std::array<std::uint64_t, kDirectoryReaderCount - 1> session_ids{};
    MonotonicTime last_read_time;
    std::uint32_t count = 0;
  };

  GenerationCache<std::uint64_t, Readers> readers_{14000};  // By key hash.
};

}  // namespace shoal
