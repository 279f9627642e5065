// The read leases that a client or a proxy holds. This class sends nothing and reads no clock.
//
// A lease has no term of its own. It lasts until it is invalidated or its lifetime ends, and a client uses it
// for one term after each renewal of its session.
//
// Invariants:
// - No lease is in an uncovered slot.
// - A grant is discarded if its key or its slot was invalidated since its request was sent.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <memory>
#include <vector>

#include "protocol/lease_key.h"
#include "routing/lease_ref.h"
#include "routing/leased_read.h"
#include "routing/router.h"

namespace shoal {

class LeaseTable;

struct ReadLease {
  using Link = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  [[nodiscard]] Duration get_term() const;
  [[nodiscard]] MonotonicTime get_lifetime_end() const {
    return lifetime ? reply.send_time + *lifetime : MonotonicTime::max();
  }
  [[nodiscard]] MonotonicTime get_expiry_time() const;

  LeasedRead read;
  LeaseKey key;
  Slot slot = 0;
  SetReply reply;  // Only what the lease covers. Its send time is the start of the lifetime.
  const LeaseTable* table = nullptr;  // Null once the lease has ended.
  std::optional<Duration> lifetime;
  std::size_t size = 0;     // An estimate of its memory.
  bool is_proxied = false;  // A proxy has granted it, and not the owner.
  bool is_refreshing = false;
  Link use_link;
};

using LeaseList = std::vector<std::shared_ptr<ReadLease>>;

// The methods that end leases return them. The caller must end whatever relies on them.
class LeaseTable {
 public:
  struct Update {
    std::shared_ptr<ReadLease> lease;  // On the reply, or null.
    LeaseList ended_leases;
  };

  // Beyond `max_size` bytes, the least recently used leases end. All slots are uncovered at first.
  explicit LeaseTable(std::size_t max_size) : max_size_(max_size) {}
  LeaseTable(const LeaseTable&) = delete;
  LeaseTable& operator=(const LeaseTable&) = delete;

  // An invalidation can overtake its grant, so add_grants needs the value from before the request was sent.
  [[nodiscard]] std::uint64_t get_invalidation_count() const { return invalidation_count_; }
  [[nodiscard]] Update add_grants(const LeasedRead& read, const SetReply& reply,
                                  std::uint64_t invalidation_count);
  [[nodiscard]] LeaseList invalidate_key(const LeaseKey& key);
  // Ends the leases in `slots`, which include all that become uncovered or covered.
  [[nodiscard]] LeaseList invalidate_slots(const SlotSet& slots, SlotSet uncovered_slots);
  // Keeps the leases on `key`, but discards the grants in flight.
  void apply_access_time(const LeaseKey& key, const pb::AccessTimeChange& change);

  // Counts as a use. The lease may be waiting for a renewal. Returns null if there is none.
  std::shared_ptr<ReadLease> find_lease(const LeasedRead& read);
  // Returns the leases on the inode, and then those on its entries unless they exceed `max_entry_count`.
  [[nodiscard]] LeaseList list_leases(InodeId inode_id, std::size_t max_entry_count) const;
  [[nodiscard]] const SlotSet& get_uncovered_slots() const { return uncovered_slots_; }

  // When the client sent the last renewal of its session that was answered.
  MonotonicTime renewal_time = MonotonicTime::min();

 private:
  using UseList =
      boost::intrusive::list<ReadLease,
                             boost::intrusive::member_hook<ReadLease, ReadLease::Link, &ReadLease::use_link>,
                             boost::intrusive::constant_time_size<false>>;

  std::uint64_t& get_last_invalidation_count(const LeaseKey& key);
  std::shared_ptr<ReadLease> add_lease(std::shared_ptr<ReadLease> lease, LeaseList& ended_leases);
  std::shared_ptr<ReadLease> remove_lease(ReadLease& lease);

  std::size_t max_size_;
  std::size_t size_ = 0;
  SlotSet uncovered_slots_ = kAllSlots;
  UseList use_order_;
  absl::btree_map<LeasedRead, std::shared_ptr<ReadLease>> leases_;
  std::uint64_t invalidation_count_ = 0;
  std::array<std::uint64_t, 256> last_invalidation_counts_{};  // By key hash.
};

}  // namespace shoal
