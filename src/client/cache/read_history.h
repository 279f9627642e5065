// What a session has read lately. That decides whether a read asks for a lease, and whether it goes to the
// session's proxy or to the owner. It affects only performance.
#pragma once

#include "base/common/generation_cache.h"
#include "protocol/lease_key.h"
#include "routing/leased_read.h"

namespace shoal {

class ReadHistory {
 public:
  struct Advice {
    pb::LeaseInterest interest = pb::LEASE_INTEREST_NONE;
    bool is_first_read = false;
  };

  // `key` has the name of an entry, or none for an inode.
  Advice count_read(const LeaseKey& key, MonotonicTime now);
  // Records whether the owner shares the key of `read`. `outcome` is the answer.
  void record_answer(const LeasedRead& read, const pb::Outcome& outcome, bool is_shared);
  // A key that was never read is expected to be like its entry, or like the other entries of its directory.
  bool is_probably_shared(const LeasedRead& read);

  // The session is about to rename or remove the name. Its earlier reads no longer count.
  void record_change(const LeaseKey& key);

 private:
  struct Item {
    std::optional<bool>& get_sharing(const LeasedRead& read) {
      return read.operation == pb::SetRequest::kGetAttributes ? are_attributes_shared : is_shared;
    }

    MonotonicTime last_read_time;
    std::uint32_t recent_read_count = 0;  // 0 until the first read.
    int shared_entry_score = 0;  // Rises with each entry of this directory that was shared at its first read.
    std::optional<bool> is_shared;  // Of an entry, or a directory's permissions.
    std::optional<bool> are_attributes_shared;
  };

  GenerationCache<LeaseKey, Item> items_{8192};
};

}  // namespace shoal
