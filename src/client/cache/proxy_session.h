// Keeps a client's session with its proxy: it chooses the proxy, renews the session when a lease is used,
// runs the recall hooks and acknowledges the invalidation log. session_leases.h has the rules.
//
// At most one renewal and one acknowledgement are in flight, so a slow proxy gets fewer of them.
#pragma once

#include <absl/container/btree_map.h>

#include "client/cache/lease_renewer.h"
#include "client/cache/proxy_caller.h"
#include "client/cache/recall_hooks.h"
#include "client/cache/session_leases.h"

namespace shoal {

class ProxySession {
 public:
  ProxySession(Router& router, LeaseRenewer& renewer, RecallHooks& hooks, std::uint64_t session_id);

  LeaseTable& get_table() { return leases_.table; }
  [[nodiscard]] SessionLeases::RequestStart start_request() const { return leases_.start_request(); }
  // Changes the proxy if it has failed, which ends all leases. Returns kNoSet if none is usable.
  SetId select_proxy();
  // Lets a read of the owner ask for a lease, unless the session could not use one.
  void prepare_owner_request(pb::SetRequest& request);
  // Requires a proxy. Returns the reply to either request, as ProxyCaller::call_proxy does.
  Task<SetReply> call_proxy(const LeasedRead& read, pb::SetRequest owner_request);
  // Returns the lease on `reply`, or null.
  std::shared_ptr<ReadLease> apply_reply(const LeasedRead& read, const SetReply& reply,
                                         SessionLeases::RequestStart start);
  void handle_push(const pb::SessionUpdate& update);

  // Renews the session in the background, if two thirds of `term` have passed.
  void start_due_renewal(Duration term);
  // Renews the session, or joins the renewal in flight. Returns once it has ended.
  Task<> renew_session();
  // As renew_session, but returns when the renewal is overdue.
  Task<> wait_briefly_for_renewal();
  // Ends all leases for good, and tells the proxy, so that no change waits for their expiry.
  Task<> end_session();

  bool watches_moves = false;

 private:
  // A running hook, or else a position that the hooks before it delay.
  struct PendingStep {
    MonotonicTime deadline;  // The hook's lease has expired by then.
    std::uint64_t epoch = 0;
    std::uint64_t position = 0;
    bool needs_acknowledgement = false;
  };

  [[nodiscard]] bool is_renewal_overdue() const;
  void change_proxy(SetId proxy_id);
  pb::SetRequest make_proxy_request();
  void run_hooks(const std::vector<LeaseKey>& ended_keys, bool needs_acknowledgement);
  void advance_acknowledged_position();
  void start_due_acknowledgement();
  void start_renewal();
  Task<> run_renewal();
  Task<> run_acknowledgement();
  // Returns false if the proxy has refused, or is silent.
  Task<bool> send_renewal();

  Router& router_;
  EventLoop& loop_;
  LeaseRenewer& renewer_;
  RecallHooks& hooks_;
  std::uint64_t session_id_;
  SessionLeases leases_;
  ProxyCaller proxies_;
  std::uint64_t proxy_change_count_ = 0;
  MonotonicTime rebalancing_time_ = MonotonicTime::max();
  std::optional<MonotonicTime> renewal_start_time_;  // Of the renewal in flight.
  Notifier renewal_finished_{loop_};
  absl::btree_map<std::uint64_t, PendingStep> pending_steps_;  // In the order of their start.
  std::uint64_t last_step_id_ = 0;
  std::uint64_t acknowledged_epoch_ = 0;
  std::uint64_t acknowledged_position_ = 0;
  bool needs_acknowledgement_ = false;
  bool is_acknowledging_ = false;
  bool has_ended_ = false;
  TaskScope tasks_;
};

}  // namespace shoal
