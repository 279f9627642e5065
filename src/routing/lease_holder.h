// The holder's side of read leases: a client's, from owners and proxies, and a proxy's, from owners.
// server/leases/lease_grantor.h has the other side. This class sends nothing.
//
// A lease lasts until it is recalled or its lifetime ends, and is valid for one term after the latest renewal
// of the session with its grantor. Every grant renews that session, so one request makes all leases of a
// grantor valid. Its reply carries the recalls that the holder may have missed, which are applied first.
// Time counts from when a request was sent, on the holder's monotonic clock, so a holder that is cut off
// stops answering before the grantor stops waiting for it.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <vector>

#include "protocol/lease_key.h"
#include "routing/lease_ref.h"
#include "routing/leased_read.h"
#include "routing/router.h"

namespace shoal {

// A set's leader grants as an owner and as a proxy, in separate sessions.
struct GrantorId {
  SetId set_id = kNoSet;
  bool is_proxy = false;

  friend auto operator<=>(const GrantorId&, const GrantorId&) = default;
};

struct LeaseSession;

struct ReadLease {
  using Link = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  template <Link ReadLease::* kLink>
  using List = boost::intrusive::list<ReadLease, boost::intrusive::member_hook<ReadLease, Link, kLink>,
                                      boost::intrusive::constant_time_size<false>>;

  [[nodiscard]] MonotonicTime get_expiry_time() const;

  LeasedRead read;
  LeaseKey key;
  SetReply reply;                   // Only what the lease covers. Its send time is the start of the lifetime.
  LeaseSession* session = nullptr;  // Null once the lease has ended.
  Duration term{};
  std::optional<Duration> lifetime;
  std::size_t size = 0;  // An estimate of its memory.
  bool is_refreshing = false;
  Link session_link;
  Link use_link;
};

struct LeaseSession {
  GrantorId grantor;
  std::uint64_t epoch = 0;
  std::uint64_t last_recall_id = 0;  // The recalls up to this one have been applied.
  Duration term{};                   // Of the latest grant.
  MonotonicTime renewed_at;
  MonotonicTime renewal_sent_at;
  ReadLease::List<&ReadLease::session_link> leases;
};

using LeaseList = std::vector<std::shared_ptr<ReadLease>>;

// The methods that end leases return them. The caller must end whatever relies on them.
class LeaseHolder {
 public:
  struct Update {
    std::shared_ptr<ReadLease> lease;  // On the reply, or null.
    LeaseList ended_leases;
  };

  // Beyond `max_size` bytes, the least recently used leases end.
  LeaseHolder(std::uint64_t session_id, std::size_t max_size)
      : session_id_(session_id), max_size_(max_size) {}

  // Adds the fields that every request for a lease or a renewal has.
  void prepare_request(GrantorId grantor, pb::SetRequest& request) const;
  // A recall can overtake its grant, so apply_reply needs the value from before the request was sent.
  [[nodiscard]] std::uint64_t get_recall_count() const { return recall_count_; }
  // `read` is null for a renewal.
  [[nodiscard]] Update apply_reply(const LeasedRead* read, const SetReply& reply, std::uint64_t recall_count);
  [[nodiscard]] LeaseList apply_recall(const LeaseKey& key);
  [[nodiscard]] LeaseList apply_recall_of_all(GrantorId grantor);
  [[nodiscard]] LeaseList end_session(GrantorId grantor);

  // Counts as a use. The lease may be waiting for a renewal. Returns null if there is none.
  std::shared_ptr<ReadLease> find_lease(const LeasedRead& read);
  // Returns the leases on the inode, and then those on its entries unless they exceed `max_entry_count`.
  [[nodiscard]] LeaseList list_leases(InodeId inode_id, std::size_t max_entry_count) const;
  [[nodiscard]] const std::map<GrantorId, LeaseSession>& get_sessions() const { return sessions_; }

 private:
  [[nodiscard]] bool was_recalled_since(const LeaseKey& key, std::uint64_t recall_count) const;
  LeaseSession& renew_session(const pb::LeaseGrant& grant, MonotonicTime send_time, LeaseList& ended_leases);
  std::shared_ptr<ReadLease> add_lease(std::shared_ptr<ReadLease> lease, LeaseSession& session,
                                       LeaseList& ended_leases);
  std::shared_ptr<ReadLease> remove_lease(ReadLease& lease);

  std::uint64_t session_id_;
  std::size_t max_size_;
  std::size_t size_ = 0;
  std::map<GrantorId, LeaseSession> sessions_;
  ReadLease::List<&ReadLease::use_link> use_order_;
  absl::btree_map<LeasedRead, std::shared_ptr<ReadLease>> leases_;
  std::uint64_t recall_count_ = 0;
  std::array<std::uint64_t, 256> last_recall_counts_{};  // By key hash.
};

}  // namespace shoal
