// Answers reads of entries and inodes under read leases, and asks for a lease on those that are read often.
// A lease counts from when its request was sent, on this client's monotonic clock, so a client that is cut
// off stops answering before the server lets the record change. Missing names are never cached.
#pragma once

#include <array>
#include <memory>
#include <string>

#include "common/generation_cache.h"
#include "routing/router.h"
#include "runtime/task_scope.h"

namespace shoal {

class LeaseCache {
 public:
  struct Answer {
    pb::Outcome outcome;
    // Then the attributes in the outcome of a lookup are outdated, as are the times of a directory.
    bool is_cached = false;
  };

  LeaseCache(Router& router, std::uint64_t session_id);

  // `request` is a lookup, get_attributes or get_permissions. With `is_hot`, it asks for a lease at once.
  Task<Answer> read(Slot slot, pb::SetRequest request, bool is_hot = false);
  // Counts a read of a file's content, and returns true if the file is read often enough to be leased.
  bool count_content_read(InodeId inode_id);
  void reset_read_count(InodeId directory_id, std::string_view name);
  void drop(const pb::Recall& recall);

 private:
  struct Item {
    std::shared_ptr<const pb::Outcome> outcome;  // Null without a lease.
    MonotonicTime expiry_time;
    MonotonicTime refresh_time;
    MonotonicTime last_read_time;
    std::uint32_t recent_read_count = 0;
  };

  Item& count_read(const std::string& key);
  Task<Answer> fetch(std::string key, Slot slot, pb::SetRequest request);
  std::uint64_t& get_recall_count(const std::string& key);

  Router& router_;
  std::uint64_t session_id_;
  GenerationCache<std::string, Item> items_;
  // By key hash. A recall can overtake its grant, so a grant is dropped if the count changed meanwhile.
  std::array<std::uint64_t, 32> recall_counts_{};
  TaskScope refresh_tasks_;
};

}  // namespace shoal
