// Tracks the leader of each replica set and delivers single attempts to it.
// When a leader fails, one search per set finds the next; attempts wait for that search instead of probing
// for themselves, and attempts in flight to the former leader are abandoned.
//
// A late leader is silent too, and must get no more requests for that. So silence has three stages:
// 1. One long poll at one follower, which answers when the leader changes. The leader gets nothing.
// 2. One probe of the leader: much later, unless a caller asks whether the set is unreachable.
// 3. A search, if that probe stays unanswered. Its load falls as it waits: a late answer counts, an attempt
// is
//    not repeated while it may be queued, and an unanswered probe slows the search down.
//
// A server whose search outlasts a failover also searches through other servers. It uses the first relay that
// reaches the leader, until a leader answers directly.
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/runtime/async.h"
#include "proto/set_service.pb.h"
#include "protocol/volume_layout.h"
#include "routing/relay_service.h"
#include "routing/standby_connections.h"
#include "rpc/transport.h"

namespace shoal {

// A member that does not become the leader answers a long poll after this time.
constexpr Duration kLongPollDuration = 20s;

// What a request needs of a set. A leader whose log is stalled still serves reads.
enum class SetAccess : std::uint8_t { kRead, kCommit };

using SeedSource = std::function<std::vector<Address>()>;

class LeaderLocator {
 public:
  LeaderLocator(Transport& transport, VolumeLayout& layout, std::vector<Address> seed_addresses,
                SeedSource poll_seed_addresses);

  // Sends `request` at most once and merges the reply's layout. Fails with kTimeout if the leader did not
  // answer, and with kNotLeader, after a delay where one is due, if the next attempt may follow at once.
  // `timeout` excludes the time in the leader's queues, and `max_duration` includes it.
  // Sets `may_have_run` unless it is certain that no server has run this attempt.
  Task<Status> call_leader(SetId set_id, Channel channel, Message request, Duration timeout,
                           Duration max_duration, pb::SetResponse& response, std::vector<Bytes>& payloads,
                           bool& may_have_run);

  void enable_standby_connections() { standby_connections_.emplace(transport_, layout_); }
  // Requires a server's credential.
  void enable_relays() { may_use_relays_ = true; }
  // Returns the sets whose leader has answered only through a relay for several seconds.
  [[nodiscard]] std::vector<SetId> list_relayed_sets() const;

  // Returns ": ERROR" for the set's last connection failure since its leader's last reply, or nothing.
  std::string describe_last_failure(SetId set_id);

  // Fails with kAccessDenied while a majority of the set's members refuses this process's credential.
  Status check_not_refused(SetId set_id);

  // True if a search for the set's leader has had no success for longer than a failover takes, or the leader
  // has reported refuses_sender for that long. For kCommit, also true if its last answer reported a stalled
  // log. A silent leader is probed early only if this is polled. That also keeps the set probed, so that the
  // result becomes false again without any other request.
  bool is_unreachable(SetId set_id, SetAccess access);
  // True if the leader has answered a moment ago, with a log that was not stalled and without
  // refuses_sender, and has not failed since.
  bool has_recent_answer(SetId set_id);
  // Returns SetResponse.refuses_clients of the leader's last answer.
  bool is_refusing_clients(SetId set_id) { return get_state(set_id).is_refusing_clients; }
  // Returns the sets whose leader has answered within `max_age`.
  [[nodiscard]] std::vector<SetId> list_answering_sets(Duration max_age) const;

  // Asks one server, a different one each time, for the layout.
  Task<Result<pb::VolumeUsage>> fetch_layout_once();

 private:
  struct Attempt
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Attempt(EventLoop& loop, Route leader_route) : reply(loop), route(std::move(leader_route)) {}
    Promise<Result<Message>> reply;
    Route route;
    MonotonicTime send_time;
    MonotonicTime deadline;
    // The transport times it out only once a later call is answered, so the leader is probed then, unless one
    // has been. The maximum afterwards.
    MonotonicTime overdue_time;
  };

  // The unanswered probes on one route.
  struct PendingProbes {
    MonotonicTime first_send_time;
    MonotonicTime repetition_time;
  };

  struct SetState {
    explicit SetState(EventLoop& loop) : leader_found(loop) {}
    Address leader;  // Empty while it is unknown.
    Address relay;   // Empty unless the leader's last answer to a probe came through it.
    std::optional<MonotonicTime> relay_start_time;  // Present while wait_for_direct_link runs.
    MonotonicTime next_relay_search_time;
    std::size_t relay_candidate_count = 0;  // Tried since last_answer_time.
    bool may_follow_hint = true;  // Two servers may name each other; only a search breaks that cycle.
    bool is_searching = false;
    bool is_watched = false;
    bool is_log_stalled = false;       // As of last_answer_time.
    bool is_refusing_clients = false;  // Likewise.
    // The long polls in flight, by member and silent leader. The latter is empty in those of a search.
    std::set<std::pair<Address, Address>> long_polls;
    std::size_t follower_index = 0;  // Advances when the polled follower fails or names a wrong leader.
    MonotonicTime last_reply;        // To an attempt, or the start of the first one in flight.
    MonotonicTime last_progress;     // The same, or the leader's last answer to a probe.
    MonotonicTime last_long_poll_end_time;
    MonotonicTime last_demand;
    MonotonicTime last_poll_time;      // Of is_unreachable.
    MonotonicTime answered_send_time;  // The latest of the attempts and probes that the leader has answered.
    MonotonicTime last_probe_time;
    std::optional<MonotonicTime> last_answer_time;   // The leader's, to an attempt or a probe.
    std::optional<MonotonicTime> first_search_time;  // Since last_answer_time.
    // Since the last answer without refuses_sender.
    std::optional<MonotonicTime> first_refusal_time;
    // Of the last probe of the leader, or of a faster attempt since then. Zero again after an idle period.
    Duration round_trip_time{0};
    boost::intrusive::list<Attempt, boost::intrusive::constant_time_size<false>> attempts;
    std::map<std::pair<Address, Address>, PendingProbes> probed_routes;  // By destination and relay.
    MonotonicTime next_round_time;                                       // Applies while a probe is overdue.
    std::string last_failure;
    std::map<Address, Error> refusals;  // Of the servers whose last call failed with kAccessDenied.
    Notifier leader_found;
  };

  SetState& get_state(SetId set_id);
  void merge_layout(const pb::LayoutDelta& delta);
  void record_answer(SetState& state, const pb::SetResponse& response, MonotonicTime send_time) const;
  void track_refusal(SetState& state, const Address& address, const Result<Message>& reply);
  static void set_leader(SetState& state, const Route& route);
  static void handle_failure(SetState& state, const Address& address, const Address& leader_hint);
  Task<> wait_for_leader(SetId set_id, SetState& state);
  void start_search(SetId set_id, SetState& state);
  Task<> search_for_leader(SetId set_id, SetState& state);
  // Returns false if it has skipped this round of probes.
  bool probe_members(SetId set_id, SetState& state);
  // Returns the time for which the oldest probe has been unanswered.
  [[nodiscard]] Duration get_max_probe_age(const SetState& state) const;
  // Returns the time of the next repetition, after a wait of `age` so far.
  MonotonicTime choose_repetition_time(Duration age);
  // Probes every member, directly if `relay` is empty.
  void probe_through_relay(SetId set_id, SetState& state, const Address& relay);
  // Returns the time at which a silent leader gets a probe.
  [[nodiscard]] MonotonicTime get_probe_time(const SetState& state) const;
  void probe_leader(SetId set_id, SetState& state);
  [[nodiscard]] bool has_search_failed(const SetState& state) const;
  void search_for_relay(SetId set_id, SetState& state);
  Task<> wait_for_direct_link(SetId set_id, SetState& state);
  void start_probe(SetId set_id, SetState& state, const Route& route);
  Task<> probe_server(SetId set_id, SetState& state, Route route);
  Task<Result<pb::SetResponse>> send_probe(SetId set_id, Route route, pb::Ping ping);
  // Has one follower report the end of the present leader's term.
  void watch_follower(SetId set_id, SetState& state);
  // Has every other member report the start of its own term.
  void watch_members(SetId set_id, SetState& state);
  Task<> wait_for_succession(SetId set_id, SetState& state, Address address, Address silent_leader);
  Task<> watch_for_silence(SetId set_id, SetState& state);
  Address choose_layout_source();

  Transport& transport_;
  EventLoop& loop_;
  VolumeLayout& layout_;
  std::vector<Address> seed_addresses_;
  SeedSource poll_seed_addresses_;  // May be null.
  std::size_t layout_fetch_count_ = 0;
  bool has_logged_other_volume_ = false;
  MonotonicTime next_refusal_log_time_;
  std::size_t next_seed_index_;
  std::optional<StandbyConnections> standby_connections_;
  bool may_use_relays_ = false;
  Duration mean_attempt_duration_{0};  // Of all sets, so it also shows that this host is slow.
  std::map<SetId, SetState> states_;
  TaskScope tasks_;
};

}  // namespace shoal
