// A proxy's sessions, their invalidation logs, and the keys that the proxy has leased to them.
// client/cache/session_leases.h has the other side. This class sends nothing and reads no clock.
//
// Each session has one numbered log, with the recalls of its leases from any owner. Every request of the
// session carries a position, which acknowledges all entries up to it.
//
// Invariants:
// - A renewal has every entry after the acknowledged position, or else a gap or a new epoch, which end all of
//   the session's leases. So no renewal extends a lease that was recalled.
// - A recalled key is awaited until its holder has acknowledged the entry, or until the term of the last
//   renewal before that entry has passed. That includes earlier recalls of the key.
// - The sessions of a former leader are awaited for one term, or until they acknowledge a new epoch.
// - A session is forgotten only after its expiry, or at its own request.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <map>
#include <optional>
#include <span>

#include "proto/lease.pb.h"
#include "protocol/lease_key.h"
#include "protocol/slot_map.h"
#include "rpc/transport.h"

namespace shoal {

class SessionTable {
 public:
  // Beyond this many bytes of unacknowledged entries, a log is emptied, which leaves a gap.
  static constexpr std::size_t kMaxLogSize = 32 * kKiB;

  struct Contact {
    ConnectionId connection_id = 0;
    bool watches_moves = false;
    MonotonicTime time;  // Of the last renewal.
  };

  // A session that may still use a recalled lease.
  struct Wait {
    std::uint64_t session_id = 0;
    std::uint64_t position = 0;  // Its acknowledgement ends the wait.
    MonotonicTime deadline;
  };

  // `inherited_ids` are the sessions that a former leader may have renewed. `first_epoch` is random.
  SessionTable(SetId set_id, std::span<const std::uint64_t> inherited_ids, MonotonicTime takeover_time,
               std::uint64_t first_epoch);

  // Requires that the session is logged, that the coverage outlasts the renewal, and that this replica has
  // been the confirmed leader at some time since the request arrived.
  void renew_session(std::uint64_t session_id, const pb::LeaseRequest& request, const Contact& contact,
                     pb::SessionUpdate& update);
  void acknowledge_position(std::uint64_t session_id, const pb::LeaseRequest& request);
  void end_session(std::uint64_t session_id);
  // Follows renew_session without a suspension.
  void add_holder(std::uint64_t session_id, const LeaseKey& key, MonotonicTime now);
  // True if the proxy has leased `key` to the session since the last gap in its log.
  [[nodiscard]] bool is_holder(std::uint64_t session_id, const LeaseKey& key) const;

  // Appends `key` to the logs of its holders at this proxy, and of the sessions that `holders` names.
  void invalidate_key(const LeaseKey& key, const pb::ProxyHolders& holders, MonotonicTime now);
  // As in LeaseTable. Each session's next update has the entry.
  void invalidate_slots(const SlotSet& slots, SlotSet uncovered_slots);
  // As invalidate_key, for a recall with an access time.
  void append_access_time(const pb::ReadRecall& recall);

  // Rule X1 of journal/watches-under-sessions.md. Returns how much longer the session must be silent. If that
  // is 0, its log has invalidated `key`, so it must bind that exclusive lease again before any further use.
  // Requires the confirmed leadership, and a `timeout` of at least every term of a session.
  Duration report_silence(std::uint64_t session_id, const LeaseKey& key, Duration timeout, MonotonicTime now);

  // Follows invalidate_key. The recall is complete once is_waiting is false for each result.
  [[nodiscard]] std::vector<Wait> list_waits(const LeaseKey& key, const pb::ProxyHolders& holders,
                                             MonotonicTime now) const;
  [[nodiscard]] bool is_waiting(const Wait& wait, MonotonicTime now) const;
  // Returns the entries that the session has not been pushed yet, or none if a repetition is due, or else
  // nullopt. Call record_push if the result was sent.
  std::optional<pb::SessionUpdate> make_push(std::uint64_t session_id, MonotonicTime now);
  void record_push(std::uint64_t session_id, MonotonicTime now);

  // Returns null for an unknown session. The pointer is valid until the table changes.
  [[nodiscard]] const Contact* find_contact(std::uint64_t session_id) const;
  [[nodiscard]] std::vector<std::uint64_t> list_holders(const LeaseKey& key) const;
  // Adds the number of each session's valid leases from this proxy.
  void count_valid_leases(absl::flat_hash_map<std::uint64_t, std::uint32_t>& counts, MonotonicTime now) const;
  // Bounds the memory of sessions that have expired. Call it every few seconds.
  void remove_expired_state(MonotonicTime now);

 private:
  struct Session {
    [[nodiscard]] std::uint64_t get_end_position() const { return start_position + log.size(); }

    std::uint64_t epoch = 0;
    std::uint64_t generation = 0;  // Changes with each gap.
    Contact contact;
    std::deque<pb::Invalidation> log;
    std::size_t log_size = 0;
    std::uint64_t start_position = 1;  // Position 1 stands for the end of the leases of former epochs.
    std::uint64_t acknowledged_position = 0;
    std::uint64_t pushed_position = 0;
    MonotonicTime push_time = MonotonicTime::min();
    Wait last_wait;
    SlotSet changed_slots;  // Not yet in the log.
  };

  struct Holders {
    absl::btree_map<std::uint64_t, std::uint64_t> generations;  // Of the grants, by session id.
    std::list<LeaseKey>::iterator grant_position;
  };

  Session& add_session(std::uint64_t session_id);
  void append_entry(Session& session, pb::Invalidation entry);
  void truncate_log(Session& session, std::uint64_t position);
  void recall_lease(std::uint64_t session_id, const LeaseKey& key, bool is_proxied, MonotonicTime now);
  void fill_update(Session& session, std::uint64_t position, pb::SessionUpdate& update);

  SetId set_id_;
  MonotonicTime takeover_time_;
  MonotonicTime forgotten_renewal_time_ = takeover_time_;  // No unknown session was renewed later.
  std::uint64_t last_epoch_;
  SlotSet uncovered_slots_ = kAllSlots;
  std::map<std::uint64_t, Session> sessions_;
  absl::btree_set<std::uint64_t> inherited_ids_;  // Until they acknowledge their new epoch.
  std::size_t entry_count_ = 0;                   // Of all logs.
  std::map<LeaseKey, Holders> holders_;
  std::list<LeaseKey> grant_order_;  // The key that was granted longest ago is first.
  std::size_t lease_count_ = 0;
  absl::btree_multimap<LeaseKey, Wait> waits_;
};

}  // namespace shoal
