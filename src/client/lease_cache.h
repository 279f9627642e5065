// Answers reads of entries and inodes under read leases, and asks for a lease on those that are read often.
//
// A lease lasts until it is recalled or its lifetime ends, and is valid for one term after the latest renewal
// of the session with its grantor. Every grant renews that session, so one request keeps all leases of a set
// valid. Its reply carries the unacknowledged recalls, which are applied first.
// Time counts from when a request was sent, on this client's monotonic clock, so a client that is cut off
// stops answering before the server lets the record change. Missing names are never cached.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>

#include "client/recall_hooks.h"
#include "common/generation_cache.h"
#include "routing/lease_ref.h"
#include "routing/router.h"
#include "runtime/task_scope.h"

namespace shoal {

// This client's session with one leader.
struct LeaseSession {
  MonotonicTime renewed_at;
  MonotonicTime renewal_sent_at;
};

struct ReadLease {
  [[nodiscard]] MonotonicTime get_expiry_time() const;
  // When a lease that is in use should be requested again.
  [[nodiscard]] MonotonicTime get_refresh_time() const;
  void record_refresh(MonotonicTime now);

  pb::Outcome outcome;
  std::shared_ptr<LeaseSession> session;
  MonotonicTime granted_at;
  Duration term{};
  Duration lifetime{};
  bool is_refreshing = false;
  Slot slot = 0;
  pb::SetRequest request;
};

class LeaseCache {
 public:
  struct Answer {
    pb::Outcome outcome;
    // Then the attributes in the outcome of a lookup are outdated, as are the times in that of
    // get_permissions.
    bool is_cached = false;
    LeaseRef lease;
  };

  using RecallHandler = std::function<void(const pb::Recall&)>;

  // `handle_recall` receives the recalls that replies carry, and calls drop.
  LeaseCache(Router& router, std::uint64_t session_id, RecallHandler handle_recall);

  // `request` is a lookup, get_attributes or get_permissions. With `is_hot`, it asks for a lease at once.
  Task<Answer> read(Slot slot, pb::SetRequest request, bool is_hot = false);
  // Counts a read of a file's content, and returns true if the file is read often enough to be leased.
  bool count_content_read(InodeId inode_id);
  void reset_read_count(InodeId directory_id, std::string_view name);
  void drop(const pb::Recall& recall);
  // See Client::keep_lease_valid.
  Task<> keep_valid(LeaseRef reference);

  RecallHooks recall_hooks;

 private:
  struct Item {
    std::shared_ptr<ReadLease> lease;  // On an entry, a file's attributes or a directory's permissions.
    std::shared_ptr<ReadLease> directory_lease;  // On all attributes of a directory.
    MonotonicTime last_read_time;
    std::uint32_t recent_read_count = 0;
  };

  Item& count_read(const std::string& key);
  [[nodiscard]] std::shared_ptr<ReadLease> find_valid_lease(const Item& item,
                                                            const pb::SetRequest& request) const;
  Task<Answer> fetch(Slot slot, pb::SetRequest request);
  std::shared_ptr<LeaseSession> renew_session(const pb::LeaseGrant& grant, MonotonicTime send_time);
  std::uint64_t& get_recall_count(const std::string& key);

  Router& router_;
  std::uint64_t session_id_;
  RecallHandler handle_recall_;
  GenerationCache<std::string, Item> items_;
  GenerationCache<std::uint64_t, std::shared_ptr<LeaseSession>> sessions_;  // By epoch.
  // By key hash. A recall can overtake its grant, so a grant is dropped if the count changed meanwhile.
  std::array<std::uint64_t, 32> recall_counts_{};
  TaskScope refresh_tasks_;
};

}  // namespace shoal
