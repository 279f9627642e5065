// What the configuration leader has heard from the storage servers. It is not replicated: a new leader
// starts with no reports, and counts every server's silence from its own election.
// Liveness changes only in update_time and record_heartbeat, so it is constant while a plan is computed.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/runtime/event_loop.h"
#include "control/config/configuration.h"
#include "rpc/transport.h"

namespace shoal {

// A member that lacks entries of its leader's log.
struct MemberLag {
  std::uint64_t match_index = 0;
  std::uint64_t rebuilt_bytes = 0;
  std::uint64_t boot_count = 0;
  MonotonicTime start_time;  // Of the first heartbeat that showed the lag with these three values.
};

struct ServerReport {
  pb::Heartbeat heartbeat;
  MonotonicTime received_at;
  ConnectionId connection_id = 0;
  std::map<std::uint64_t, MemberLag> lags;  // By member id. Empty unless the server leads.
};

// True for a voter that, in its leader's view, counts towards a majority now.
bool is_working_voter(const pb::MemberStatus& member);
const pb::MemberStatus* find_member_status(const pb::ReplicaStatus& replica, std::uint64_t member_id);

class ServerMonitor {
 public:
  ServerMonitor(const EventLoop& loop, const Configuration& configuration, Duration liveness_timeout);

  // Refuses a malformed heartbeat and one from another volume. Refuses with kExists one that has the name of
  // a live server at another address, or the disk of another server.
  Status record_heartbeat(const pb::Heartbeat& heartbeat, ConnectionId connection_id);
  // Reads the clock, against which silence is measured.
  void update_time() { current_time_ = loop_.now(); }
  // Returns a message for each server whose heartbeats are being refused.
  [[nodiscard]] std::vector<std::string> list_refusals() const;
  // Forgets the dead servers that the configuration does not list.
  void remove_obsolete_reports();

  [[nodiscard]] const Configuration& get_configuration() const { return configuration_; }
  [[nodiscard]] const std::map<std::string, ServerReport>& get_reports() const { return reports_; }
  // False for a new leader until every server has reported, for at most half of the liveness timeout.
  [[nodiscard]] bool has_complete_view() const;
  [[nodiscard]] Duration get_silence(const std::string& name) const;
  // Unlike find_heartbeat, also true for a server that a new leader has not heard yet.
  [[nodiscard]] bool is_possibly_alive(const std::string& name) const {
    return get_silence(name) < liveness_timeout_;
  }
  // Returns the last heartbeat of a live server, or null.
  [[nodiscard]] const pb::Heartbeat* find_heartbeat(const std::string& name) const;
  // As above, but null if the server now has another disk.
  [[nodiscard]] const pb::Heartbeat* find_heartbeat(const pb::RaftMember& member) const;
  // Returns the heartbeat of the live leader among the servers of a set, or null.
  [[nodiscard]] const pb::Heartbeat* find_leader(const pb::ReplicaSet& replica_set) const;
  [[nodiscard]] const pb::Heartbeat* find_leader(SetId set_id) const;
  // True if `member` reports that its disk has hung for `min_duration`.
  [[nodiscard]] bool is_disk_hung(const pb::RaftMember& member, Duration min_duration = 0s) const;
  // True if is_disk_hung, or if `member` lacks log entries, and has neither stored anything nor restarted for
  // `min_duration` and for the liveness timeout. `leader` is a result of find_leader.
  [[nodiscard]] bool is_log_stalled(const pb::Heartbeat& leader, const pb::MemberStatus& member,
                                    Duration min_duration = 0s) const;
  // True if `server` is alive and its disk is empty and promised to no set.
  [[nodiscard]] bool is_unassigned(const pb::ServerRecord& server) const;

  // Returns the space of the set's most constrained live member.
  [[nodiscard]] pb::VolumeUsage get_set_usage(const pb::SetRecord& set) const;
  [[nodiscard]] pb::VolumeUsage get_volume_usage() const;

 private:
  struct Refusal {
    std::string message;
    MonotonicTime time;
  };

  [[nodiscard]] std::map<std::uint64_t, MemberLag> compute_lags(const ServerReport& previous,
                                                                const pb::ReplicaStatus& replica) const;
  [[nodiscard]] Status check_disk_is_unique(const pb::ServerRecord& server) const;
  [[nodiscard]] Status check_heartbeat(const pb::Heartbeat& heartbeat) const;

  const EventLoop& loop_;
  const Configuration& configuration_;
  Duration liveness_timeout_;
  MonotonicTime started_at_;
  MonotonicTime current_time_ = started_at_;
  std::map<std::string, ServerReport> reports_;
  std::map<Address, Refusal> refusals_;
};

}  // namespace shoal
