// Decides whether servers can be stopped without costing a Raft group its majority, and reserves the stop.
//
// A reservation is a mark in the memory of the server to be stopped, which then counts as unavailable in
// every other check. Each caller sets its marks before it asks the other members, so of two concurrent
// callers at least one sees the other's. Both may be refused.
// The other members hold the mark too, so that it survives a crash. On a termination signal the server
// removes theirs, unless that stop may be another caller's.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "tools/admin/admin_client.h"

namespace shoal {

// Fails with kNotPermitted if they cannot. The store's answer rests on heartbeats, which do not yet show a
// server that stopped a moment ago, so the remaining members of each affected group are asked as well.
Task<Status> check_stop(AdminClient& client, std::set<std::string> server_names);

enum class ReservationHolder : std::uint8_t {
  kServer,  // Until the server gets a termination signal.
  kPeers,   // Until cancel_stop.
  kNone,    // The server does not answer, and is in no group or in one with members of version 0.2.0.
};
using ReservationHolders = std::map<std::string, ReservationHolder>;  // By server name.

// As check_stop, and reserves each server for at most `duration`.
Task<Result<ReservationHolders>> reserve_stop(AdminClient& client, std::set<std::string> server_names,
                                              Duration duration);

// Ends every reservation of these servers.
Task<Status> cancel_stop(AdminClient& client, std::set<std::string> server_names);

}  // namespace shoal
