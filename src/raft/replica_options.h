// Settings of one replica. The durations must be the same on all members of a group.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "base/common/error.h"
#include "base/common/units.h"
#include "base/runtime/loop_usage.h"

namespace shoal {

struct ReplicaOptions {
  Duration heartbeat_interval = 100ms;
  // A follower refuses votes for this long after it has heard from a leader, and then starts an election.
  // If the leader's connection closes, it waits only for the end of the leader's lease.
  Duration election_timeout = 300ms;
  // The interval of a group that has logged nothing for 2 s. It is also added to election_timeout then.
  Duration idle_heartbeat_interval = 300ms;
  // A lease outlasts the heartbeat interval by this much. It bounds the failover after a crash. Reads wait
  // for a heartbeat round while one is later than this.
  Duration lease_margin = 30ms;
  // A leader steps down when a majority has been silent for this long.
  Duration quorum_timeout = 1s;

  // Members beyond a majority get small entries in one batch, up to five times this much later, or sooner
  // once an entry has been uncommitted for this long. 0 sends them at once.
  Duration minority_delay = 4ms;
  // See Urgency::kGrouped. It exceeds a commit's round trip, so that a caller's next command meets the next
  // sync.
  Duration commit_interval = 1500us;

  // Proposals fail with kUnavailable while this many bytes wait to be applied.
  std::uint64_t max_pending_bytes = 64 * kMiB;
  std::uint64_t rebuild_bytes_per_second = 400 * kMiB;
  std::uint64_t rebuild_batch_bytes = 4 * kMiB;
  // A rebuild that must discard the old state waits this long for a majority of other members to be
  // available. It should exceed the time of a reboot.
  Duration max_discard_delay = 10min;

  // The leader replaces a member by itself when an empty disk answers at the member's address.
  bool replace_empty_disks = false;
  // This server erased its replica after a removal. That group may still exist, so no peer bootstraps another
  // one by addresses with this server.
  bool is_former_member = false;

  // Memory of the host that outlives the process and is zero after a boot, for the mark of raft/host_mark.h.
  // If it is empty, a restarted replica has no proof of its disk.
  std::span<std::uint64_t> host_memory;

  // Returns the counters of the event loop's thread. If it is empty, load never moves the leadership.
  std::function<LoopUsage()> sample_loop_usage;

  // Posted to the event loop after a change of role, leader, membership or rejoin state. It may destroy
  // the replica, for instance to erase the data directory once the role is REMOVED.
  std::function<void()> on_status_change;
  // Called once, possibly inside a Store call, when a write has failed or the index is damaged. Neither the
  // replica nor its owner may answer any more. The owner exits, or destroys the replica after the callback
  // has returned and opens the engine again, which repairs it from a peer.
  std::function<void(const Error&)> on_fatal_error;

  [[nodiscard]] Duration get_heartbeat_interval(bool is_idle) const {
    return is_idle ? idle_heartbeat_interval : heartbeat_interval;
  }
  [[nodiscard]] Duration get_lease_duration(bool is_idle) const {
    return get_heartbeat_interval(is_idle) + lease_margin;
  }
  // After a heartbeat a follower grants no vote for this long, by when the lease has ended on every clock.
  [[nodiscard]] Duration get_promise_duration(bool is_idle) const {
    return get_lease_duration(is_idle) * (100 + 2 * kMaxClockRateErrorPercent) / 100;
  }
  [[nodiscard]] Duration get_leader_timeout(bool is_idle) const {
    return election_timeout + (is_idle ? idle_heartbeat_interval : Duration::zero());
  }
};

}  // namespace shoal
