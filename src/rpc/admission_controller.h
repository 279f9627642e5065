// The serving side of admission: one budget for the file content of all accepted connections. Performs no
// I/O. journal/specifications/admission.md has the protocol and the bound on memory.
//
// A request holds budget from its grant until its reply, and a reply from before it is read until the caller
// confirms its arrival. Silent connections are polled before they get budget, and a connection that holds
// budget and falls silent is closed while others wait. Time is counted in ticks, so that a pause of this
// process closes nothing.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <map>
#include <memory>
#include <optional>

#include "rpc/admission_queue.h"
#include "rpc/admission_signal.h"
#include "rpc/admission_statistics.h"

namespace shoal {

class AdmissionControllerOwner {
 public:
  virtual ~AdmissionControllerOwner() = default;

  // Must not call the controller.
  virtual void send_signal(ConnectionId connection_id, const AdmissionSignal& signal) = 0;
  // Must call AdmissionController::remove_connection.
  virtual void close_stalled_connection(ConnectionId connection_id) = 0;
};

class AdmissionController : public std::enable_shared_from_this<AdmissionController> {
 public:
  AdmissionController(EventLoop& loop, AdmissionControllerOwner& owner, std::size_t budget_bytes);

  // Call it whenever bytes arrive.
  void record_input(ConnectionId connection_id);
  // Fails if the caller has violated the protocol.
  Status handle_signal(ConnectionId connection_id, const AdmissionSignal& signal);
  // Call it before the request's handler.
  void start_request(const Peer& peer, std::size_t payload_size);
  // As in Transport. Requires an open connection.
  void admit_reply(const Peer& peer, std::size_t size, Promise<bool> is_admitted);
  bool try_defer_reply(const Peer& peer, const Promise<bool>& is_due);
  // Call it after the reply has been sent or dropped, even if the connection has closed.
  void finish_request(const Peer& peer, std::size_t reply_size);
  // The requests that are being served keep their budget until finish_request.
  void remove_connection(ConnectionId connection_id);

  [[nodiscard]] AdmissionStatistics get_statistics() const;

 private:
  // In kReceiving and kDelivering, a transfer waits for the caller.
  enum class Stage : std::uint8_t { kWaiting, kReceiving, kServing, kDelivering };

  struct Transfer {
    Stage stage = Stage::kWaiting;
    std::optional<TransferClass> transfer_class;  // Empty for a request that came without an offer.
    bool is_timeout_suspended = false;
    std::size_t size = 0;
    std::size_t requested_window_size = 0;
    std::uint64_t arrival_tick = 0;            // Or that of the last repeated grant.
    std::optional<Promise<bool>> is_admitted;  // Of a reply.
  };

  struct Flow {
    absl::btree_set<std::uint64_t> waiting_call_ids;
    AdmissionQueue::VirtualTime finish_time = 0;  // Of the first waiting call, or else of the last one.
  };

  // Exists only for a connection with recent transfers.
  struct Account {
    [[nodiscard]] std::size_t get_window_charge() const { return std::max(window_size, unoffered_bytes); }
    [[nodiscard]] bool has_admitted_transfers() const { return transfers.size() > waiting_count; }

    ConnectionId connection_id = 0;
    absl::btree_map<std::uint64_t, Transfer> transfers;  // By call id.
    ByTransferClass<Flow> flows;
    absl::btree_map<std::uint64_t, Promise<bool>>
        deferred_replies;  // By call id. Empty unless transfers wait.
    std::size_t waiting_count = 0;
    std::size_t transit_bytes = 0;  // In kReceiving and kDelivering.
    std::size_t unoffered_bytes = 0;
    std::size_t window_size = 0;
    std::uint64_t window_tick = 0;
    std::uint64_t input_tick = 0;
    std::uint64_t poll_tick = 0;
    std::uint64_t transit_tick = 0;  // When transit_bytes last rose from 0.
    bool is_polled = false;          // Its flows are out of the queue until there is input.
    bool is_closed = false;
  };

  Account& get_account(ConnectionId connection_id);
  static Transfer* find_transfer(Account& account, std::uint64_t call_id);
  void enqueue_transfer(Account& account, std::uint64_t call_id, Transfer transfer);
  void dequeue_transfer(Account& account, std::uint64_t call_id, const Transfer& transfer);
  void remove_transfer(Account& account, std::uint64_t call_id);
  void set_stage(Account& account, Transfer& transfer, Stage stage);
  void set_window_usage(Account& account, std::size_t window_size, std::size_t unoffered_bytes);
  void update_queue(Account& account);
  void release_deferred_replies(Account& account);

  // The part of the budget that windows do not take.
  [[nodiscard]] std::size_t get_grantable_bytes() const;
  void admit_transfers();
  void admit_transfer(Account& account, std::uint64_t call_id, Transfer& transfer);
  // Returns the new size of the window, or 0 if it stays as it is.
  std::size_t grant_window(Account& account, std::size_t requested_size);
  // False if `account` must answer a poll before it gets budget.
  bool try_skip_poll(const Account& account);
  void poll_connection(Account& account);

  void schedule_tick();
  void handle_tick();
  void check_transfers(Account& account);
  [[nodiscard]] bool is_stalled(const Account& account) const;

  AdmissionControllerOwner& owner_;
  const std::size_t budget_bytes_;
  AdmissionQueue queue_;
  std::map<ConnectionId, Account> accounts_;
  AdmissionStatistics statistics_;
  std::uint64_t tick_ = 0;
  std::uint64_t reply_admission_tick_ = 0;
  Timer tick_timer_;                         // Runs while there are accounts.
  ConnectionId unpolled_connection_id_ = 0;  // The last silent connection that got budget without a poll.
  std::size_t recent_poll_count_ = 0;
  Timer poll_timer_;
};

}  // namespace shoal
