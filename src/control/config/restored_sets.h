// What a restored configuration can learn of the sets' members from heartbeats, also of sets without a
// leader.
#pragma once

#include "control/config/server_monitor.h"

namespace shoal {

// Returns the greatest configuration version that the store has, or that a server has reported.
std::uint64_t find_max_known_version(const ServerMonitor& monitor);

// Records each membership that is later than the backup's, the content of the servers' `layout`, and a server
// for each member. The records keep their versions, so that later reports can still replace them.
void plan_reported_sets(const ServerMonitor& monitor, const VolumeLayout& layout,
                        pb::ConfigurationChange& change);

// Gives each member the address from which it sends heartbeats.
void update_member_addresses(const ServerMonitor& monitor,
                             google::protobuf::RepeatedPtrField<pb::RaftMember>& members);

// Returns the reply to `heartbeat` while the store reconciles. It has only what a set needs to elect a
// leader: its members' addresses and its revival, with the moves that the survivor may have missed.
pb::ServerUpdate make_reconciling_reply(const ServerMonitor& monitor, const pb::Heartbeat& heartbeat);

// True if set `set_id` has no leader, and the configuration gives it neither a slot nor an incoming move. A
// restore removes such a set if it is draining and the other sets own every slot.
bool is_empty_and_leaderless(const ServerMonitor& monitor, SetId set_id);

}  // namespace shoal
