// The signs by which a replica finds that it has diverged from its group. Each calls Node::mark_diverged.
// The leader's comparison of the members' states is in leader_comparison.cc.
#pragma once

#include "raft/entries.h"

namespace shoal::raft {

class Node;

constexpr const char* kDigestMismatch = "its state digest differs from that of the majority";

// `position` is an entry of the leader's log. Returns false if this replica has committed another there.
[[nodiscard]] bool check_leader_entry(Node& node, LogPosition position);
// Passes the command of `entry` to StateMachine::prepare_command. Returns false if that does not know it.
[[nodiscard]] bool prepare_known_command(Node& node, const LogEntry& entry);
// Checks whether the applied membership lists this replica as diverged.
void check_applied_membership(Node& node);

// Ends a divergence that an unknown command caused, if this release knows every unapplied command.
Task<Status> recheck_unknown_commands(Node& node);

}  // namespace shoal::raft
