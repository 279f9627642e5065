// Sends requests to the leaders of replica sets. Clients, servers and the controller all use it.
// It follows leader changes and layout refusals, and repeats a request until the reply is final or the
// timeout has passed, so a request must be idempotent or carry a retry id.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/runtime/task.h"
#include "proto/set_service.pb.h"
#include "protocol/outcome.h"
#include "protocol/protocol_limits.h"
#include "protocol/volume_layout.h"
#include "routing/description_sender.h"
#include "routing/leader_clocks.h"
#include "routing/leader_locator.h"
#include "routing/observed_positions.h"
#include "routing/stalled_handoffs.h"
#include "rpc/transport.h"

namespace shoal {

struct SetReply {
  pb::SetResponse response;
  std::vector<Bytes> payloads;
  MonotonicTime send_time;  // Of the attempt that this answers.
  SetId set_id = kNoSet;    // Likewise.

  [[nodiscard]] ErrorCode get_code() const { return get_error_code(response.outcome()); }
  [[nodiscard]] Status get_status() const { return to_status(response.outcome()); }
};

// Returns the id and the clock of the set that has sent `reply`.
inline pb::SetClock get_set_clock(const SetReply& reply) {
  pb::SetClock set_clock;
  set_clock.set_set_id(reply.set_id);
  set_clock.set_clock(reply.response.clock());
  return set_clock;
}

SetReply make_reply(const Status& status);
Error make_recovery_eviction();

inline bool has_bulk_content(const std::vector<Bytes>& payloads) {
  return !payloads.empty() && payloads.front().size() >= kMinBulkContentSize;
}

struct RouterOptions {
  std::vector<Address> seed_addresses;  // Any storage servers, for the first layout.
  Duration request_timeout = 5min;
  // A read that returns this many bytes of a chunk may be served by any member, for one more round trip.
  std::uint32_t min_replica_read_bytes = 256 * kKiB;
  SeedSource poll_seed_addresses = nullptr;  // If set, a long search for a leader uses its current list.
  std::uint64_t recovery_version = 0;        // See SetRequest.recovery_version.
};

struct RouterStatistics {
  std::uint64_t request_count = 0;  // Every attempt.
  std::uint64_t stale_layout_count = 0;
};

class Router {
 public:
  // Returns the request for the given slots, which have one owner.
  using RequestFactory = std::function<pb::SetRequest(const SlotSet&)>;

  // Every reply is merged into `layout`.
  Router(Transport& transport, VolumeLayout& layout, RouterOptions options);

  // The reply's code is kTimeout if there was no final reply in time. If the request has a deadline, the
  // router sets it to that time. With a session id, the code is kAccessDenied if the set refuses the
  // credential.
  Task<SetReply> call_slot(Slot slot, pb::SetRequest request, std::vector<Bytes> payloads = {});
  // The code is kNotFound if the set has been removed.
  Task<SetReply> call_set(SetId set_id, pb::SetRequest request, std::vector<Bytes> payloads = {});
  // Calls the owners of `slots` concurrently. The replies cover each slot exactly once; any error fails all.
  Task<Result<std::vector<SetReply>>> call_owners(SlotSet slots, RequestFactory make_request);
  Task<Result<std::vector<SetReply>>> call_owners(SlotSet slots, pb::SetRequest request) {
    return call_owners(std::move(slots), [request = std::move(request)](const SlotSet&) { return request; });
  }

  // Calls the owners of the items' slots, each with its items, which `add_item` puts into a copy of
  // `request`. Requires at most kMaxBatchItemCount items, which outlive the call.
  template <typename Item>
  Task<Result<std::vector<SetReply>>> call_item_owners(const std::multimap<Slot, Item>& items,
                                                       pb::SetRequest request, auto add_item) {
    SlotSet slots;
    for (const auto& [slot, item] : items) slots.add(slot);
    return call_owners(std::move(slots), [&items, request, add_item](const SlotSet& owned_slots) {
      pb::SetRequest owner_request = request;
      for (const Interval& interval : owned_slots.get_intervals()) {
        for (auto item = items.lower_bound(interval.begin); item != items.end() && item->first < interval.end;
             ++item) {
          add_item(owner_request, item->second);
        }
      }
      return owner_request;
    });
  }

  // Asks the seed servers and known servers for the layout until one has it, or `timeout` passes.
  Task<Result<pb::VolumeUsage>> fetch_layout(Duration timeout);

  // See LeaderLocator. routing/reachability.h builds on these.
  bool is_unreachable(SetId set_id, SetAccess access = SetAccess::kRead) {
    return locator_.is_unreachable(set_id, access);
  }
  [[nodiscard]] bool is_handoff_stalled(const SlotOwner& owner) const {
    return stalled_handoffs_.is_stalled(owner, loop_.now());
  }
  bool has_recent_answer(SetId set_id) { return locator_.has_recent_answer(set_id); }
  bool is_refusing_clients(SetId set_id) { return locator_.is_refusing_clients(set_id); }
  [[nodiscard]] std::vector<SetId> list_answering_sets(Duration max_age) const {
    return locator_.list_answering_sets(max_age);
  }
  [[nodiscard]] SetId find_owner(Slot slot) const { return layout_.get_slot_map().find_owner(slot).set_id; }

  // The greatest timestamp seen. Requests carry it, so their effects get greater timestamps.
  [[nodiscard]] Timestamp get_clock() const { return clock_; }
  void observe_clock(Timestamp timestamp) { clock_ = std::max(clock_, timestamp); }
  // Comparable with file times. It does not depend on this host's wall clock.
  [[nodiscard]] Duration estimate_server_time() const {
    return leader_clocks_.estimate_wall_time(loop_.now());
  }

  ObservedPositions& get_positions() { return positions_; }

  [[nodiscard]] const VolumeLayout& get_layout() const { return layout_; }
  [[nodiscard]] std::uint64_t get_incarnation_id() const { return incarnation_id_.value_or(0); }
  [[nodiscard]] const RouterStatistics& get_statistics() const { return statistics_; }
  // Names the session in reads, so that servers know which sessions may have a file open.
  void set_session_id(std::uint64_t session_id) { session_id_ = session_id; }
  void set_client_description(pb::ClientDescription description) {
    description_sender_.set_description(std::move(description));
  }
  // Servers count the calls that start from now on towards this user.
  void set_caller_uid(std::uint32_t uid) { caller_uid_ = uid; }
  void enable_standby_connections() { locator_.enable_standby_connections(); }
  void enable_relays() { locator_.enable_relays(); }
  [[nodiscard]] std::vector<SetId> list_relayed_sets() const { return locator_.list_relayed_sets(); }

  [[nodiscard]] const RouterOptions& get_options() const { return options_; }
  [[nodiscard]] Duration get_request_timeout() const { return options_.request_timeout; }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }

 private:
  // Returns kStaleLayout only for a request with `slots` that no longer have one owner.
  Task<SetReply> call(pb::SetRequest request, std::vector<Bytes> payloads);
  // Sets the request's set id and epoch. Returns false if its slots have several owners.
  bool address_request(pb::SetRequest& request) const;
  // Binds the session to the incarnation of its first reply, and turns a reply of another into an eviction.
  void check_incarnation(SetReply& reply);
  [[nodiscard]] bool is_for_removed_set(const pb::SetRequest& request) const;
  Task<Result<std::vector<SetReply>>> call_one_owner(SlotSet slots, const RequestFactory& make_request);

  EventLoop& loop_;
  VolumeLayout& layout_;
  RouterOptions options_;
  RouterStatistics statistics_;
  Timestamp clock_ = 0;
  std::uint64_t session_id_ = 0;
  std::optional<std::uint32_t> caller_uid_;
  DescriptionSender description_sender_;
  // Once it is set, nothing more is sent. A request that was refused with it may have been committed by an
  // earlier attempt, so its transaction must be left to the servers.
  std::optional<Error> eviction_;
  std::optional<std::uint64_t> incarnation_id_;              // See SetRequest.incarnation_id.
  absl::flat_hash_map<SetId, std::uint64_t> leader_tokens_;  // Of each set's last reply.
  LeaderClocks leader_clocks_;
  ObservedPositions positions_;
  StalledHandoffs stalled_handoffs_;
  LeaderLocator locator_;
};

}  // namespace shoal
