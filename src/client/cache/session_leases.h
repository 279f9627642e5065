// A session's read leases, and its position in the invalidation log that its proxy keeps for it.
// server/leases/session_table.h has the other side. This class sends nothing and reads no clock.
//
// Invariants:
// - A renewal takes effect only after all entries of its reply. It counts from when its request was sent, so
// a
//   session that is cut off stops answering before its proxy stops waiting for it.
// - Another proxy, another epoch or a gap in the log ends all leases.
#pragma once

#include "routing/lease_table.h"

namespace shoal {

class SessionLeases {
 public:
  // What the session knew when it sent a request.
  struct RequestStart {
    std::uint64_t epoch_count = 0;
    std::uint64_t invalidation_count = 0;
  };

  struct Effects {
    std::shared_ptr<ReadLease> lease;  // On the reply, or null.
    std::vector<LeaseKey> ended_keys;  // The caller must end whatever relies on them.
  };

  explicit SessionLeases(std::size_t max_size) : table(max_size) {}

  [[nodiscard]] Effects change_proxy(SetId proxy_id);
  [[nodiscard]] RequestStart start_request() const { return {epoch_count_, table.get_invalidation_count()}; }
  // `read` is null for a renewal.
  [[nodiscard]] Effects apply_reply(const LeasedRead* read, const SetReply& reply, RequestStart start);
  // Has no effect unless `update` continues the log.
  [[nodiscard]] Effects apply_push(const pb::SessionUpdate& update);

  [[nodiscard]] SetId get_proxy_id() const { return proxy_id_; }
  // 0 until the proxy's first reply.
  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  // The entries up to this one have been applied.
  [[nodiscard]] std::uint64_t get_position() const { return position_; }

  LeaseTable table;

 private:
  // Returns false if the reply is from a former proxy or leader.
  bool try_renew(const pb::SessionUpdate& update, MonotonicTime send_time, RequestStart start,
                 Effects& effects);
  void apply_entries(const pb::SessionUpdate& update, Effects& effects);

  SetId proxy_id_ = kNoSet;
  std::uint64_t epoch_ = 0;
  std::uint64_t position_ = 0;
  std::uint64_t epoch_count_ = 0;  // Of the changes of proxy_id_ and epoch_.
};

}  // namespace shoal
