// Answers Service::kNode for a storage or configuration server, for as long as it exists.
#pragma once

#include <functional>

#include "base/runtime/task_scope.h"
#include "control/node/stop_reservations.h"
#include "proto/config.pb.h"
#include "raft/replica.h"
#include "rpc/transport.h"

namespace shoal {

struct NodeCallbacks {
  std::function<pb::NodeStatus()> get_status;
  std::function<Address()> get_config_leader_address;      // Returns an empty one if it is unknown.
  std::function<void(const pb::ServerUpdate&)> on_update;  // May be empty.
  std::function<pb::DiskIdentification(const pb::IdentifyDisk&)> identify_disk;  // May be empty.
};

class NodeService {
 public:
  NodeService(Transport& transport, Replica& replica, NodeCallbacks callbacks);
  NodeService(const NodeService&) = delete;
  NodeService& operator=(const NodeService&) = delete;
  ~NodeService();

  // From now on, stop checks count this server as unavailable. Ends the reservation of this stop.
  Task<> announce_stop();
  // They concern the process, so a server that erases its replica passes them to its next NodeService.
  StopReservations& get_stop_reservations() { return stop_reservations_; }

 private:
  Task<> serve_request(Role role, Bytes body, Responder responder);
  Task<Status> execute_request(Role role, Bytes body, pb::NodeResponse& response);
  Task<Status> probe_links(const pb::ProbeLinks& request, pb::NodeStatus& status);
  Task<Result<pb::ServerUpdate>> relay_heartbeat(const pb::Heartbeat& heartbeat);

  Transport& transport_;
  Replica& replica_;
  NodeCallbacks callbacks_;
  StopReservations stop_reservations_;
  TaskScope tasks_;
};

}  // namespace shoal
