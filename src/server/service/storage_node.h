// The part of a storage server that is bound to one member id. Erasing the data directory replaces it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "control/node/node_service.h"
#include "server/service/config_link.h"
#include "server/service/set_host.h"
#include "server/service/storage_server.h"
#include "storage/storage_engine.h"

namespace shoal {

pb::ServerRecord make_server_record(const StorageServerOptions& options);

struct StorageNodeCallbacks {
  std::function<std::uint64_t()> get_volume_id;
  std::function<pb::LocalState::AssignedSet()> get_assigned_set;
  std::function<std::uint64_t()> get_assignment_version;
  std::function<std::vector<Address>()> get_config_members;
  // None of the following may destroy the node.
  std::function<void(const pb::ServerUpdate&)> on_update;
  std::function<void()> on_removal;  // The set's log has removed this member.
  std::function<void(const std::vector<Address>&)> on_config_members_change;
};

class StorageNode {
 public:
  StorageNode(Transport& transport, std::unique_ptr<StorageEngine> engine, VolumeLayout& layout,
              const StorageServerOptions& options, StorageNodeCallbacks callbacks);

  // Passes the desired members and the marks to the replica. With `may_bootstrap`, an initial member
  // bootstraps its set.
  void follow_set(const pb::SetRecord& set, bool may_bootstrap);
  void add_high_water_mark(const pb::HighWaterMark& mark) { replica_.add_high_water_mark(mark); }
  void suggest_handover(std::uint64_t successor_id) { replica_.suggest_handover(successor_id); }
  void set_reference_time(std::uint64_t wall_time_ns) { replica_.set_reference_time(wall_time_ns); }
  void set_address_overrides(std::vector<pb::RaftMember> members) {
    replica_.set_address_overrides(std::move(members));
  }
  void revoke() { replica_.revoke(); }
  [[nodiscard]] bool try_release_log(const pb::Assignment& assignment) {
    return replica_.try_release_log(assignment.uncertain_elections());
  }
  void request_heartbeat();
  void suggest_config_leader(const Address& address);
  Task<> prepare_to_stop();
  StopReservations& get_stop_reservations() { return node_service_.get_stop_reservations(); }

  [[nodiscard]] std::uint64_t get_member_id() const { return replica_.get_status().member_id(); }
  [[nodiscard]] pb::Heartbeat make_heartbeat() const;
  [[nodiscard]] pb::NodeStatus get_status() const;
  [[nodiscard]] SetStatistics get_statistics() const { return set_host_.get_statistics(); }
  [[nodiscard]] ProjectStatistics collect_project_statistics() const {
    return set_host_.collect_project_statistics();
  }

 private:
  ReplicaOptions make_replica_options();
  Task<> start_heartbeats();

  Transport& transport_;
  VolumeLayout& layout_;
  const StorageServerOptions& options_;
  StorageNodeCallbacks callbacks_;
  std::unique_ptr<StorageEngine> engine_;
  Replica replica_;
  SetHost set_host_;
  NodeService node_service_;
  std::optional<ConfigLink> config_link_;  // Present once the member id is durable.
  TaskScope tasks_;
};

}  // namespace shoal
