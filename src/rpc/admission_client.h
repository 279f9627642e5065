// The calling side of admission on one connection. It sends a request at once if its payloads fit the window,
// and otherwise offers it and keeps it until the server grants it. Performs no I/O.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "rpc/admission_signal.h"

namespace shoal {

// The timeout of a call restarts with its grant, and is then at least this long: a whole budget of other
// calls may be ahead of it.
constexpr Duration kMinTimeoutAfterGrant = 3s;

// No function may call the AdmissionClient.
class AdmissionClientOwner {
 public:
  virtual ~AdmissionClientOwner() = default;

  virtual void send_signal(const AdmissionSignal& signal) = 0;
  virtual void send_request(std::uint64_t call_id, Service service, Message request) = 0;
  // Both return false if the call has ended, or its caller has abandoned it.
  virtual bool suspend_timeout(std::uint64_t call_id) = 0;
  virtual bool restart_timeout(std::uint64_t call_id) = 0;
};

class AdmissionClient {
 public:
  AdmissionClient(EventLoop& loop, AdmissionClientOwner& owner) : loop_(loop), owner_(owner) {}

  // Fails with kUnavailable if too many offers are waiting.
  [[nodiscard]] Status check_can_call() const;
  // Call ids increase. `request` is within the message limits.
  void start_call(std::uint64_t call_id, Service service, Message request);
  // The call has been answered.
  void finish_call(std::uint64_t call_id);
  // The call has timed out or was abandoned. Releases what the server has queued or granted for it.
  void cancel_call(std::uint64_t call_id);
  // Fails if a server may not send `signal`.
  Status handle_signal(const AdmissionSignal& signal);
  // The connection has failed.
  void reset();

 private:
  struct Offer {
    Service service;
    Message request;
    MonotonicTime send_time;
  };

  void handle_grant(const AdmissionSignal& grant);

  EventLoop& loop_;
  AdmissionClientOwner& owner_;
  absl::btree_map<std::uint64_t, Offer> offers_;
  std::size_t offered_bytes_ = 0;
  absl::btree_set<std::uint64_t> cancellable_call_ids_;  // The unanswered calls that were offered or queued.
  // The payload sizes of the unanswered calls that were sent without an offer.
  absl::btree_map<std::uint64_t, std::size_t> unoffered_sizes_;
  std::size_t unoffered_bytes_ = 0;
  std::size_t window_size_ = 0;
  MonotonicTime window_expiry_time_;
};

}  // namespace shoal
