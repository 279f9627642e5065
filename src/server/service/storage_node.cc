#include "server/service/storage_node.h"

#include <algorithm>

namespace shoal {

pb::ServerRecord make_server_record(const StorageServerOptions& options) {
  pb::ServerRecord server;
  server.set_name(options.name);
  server.set_address(options.address);
  server.set_failure_domain(options.failure_domain.empty() ? options.name : options.failure_domain);
  return server;
}

StorageNode::StorageNode(Transport& transport, std::unique_ptr<StorageEngine> engine, VolumeLayout& layout,
                         const StorageServerOptions& options, StorageNodeCallbacks callbacks)
    : transport_(transport),
      layout_(layout),
      options_(options),
      callbacks_(std::move(callbacks)),
      engine_(std::move(engine)),
      replica_(transport, *engine_, make_replica_options()),
      set_host_(transport, layout, *engine_, replica_),
      node_service_(transport, replica_,
                    {.get_status = [this] { return get_status(); },
                     .get_config_leader_address =
                         [this] { return config_link_ ? config_link_->get_leader_address() : Address(); },
                     .on_update = callbacks_.on_update}) {
  replica_.start(set_host_);
  set_host_.start_service();
  tasks_.spawn(start_heartbeats());
}

ReplicaOptions StorageNode::make_replica_options() {
  ReplicaOptions options = options_.replica;
  options.on_fatal_error = options_.on_fatal_error;
  options.on_status_change = [this] {
    set_host_.start_service();
    request_heartbeat();
    if (replica_.get_status().role() == pb::ReplicaStatus::REMOVED) callbacks_.on_removal();
  };
  return options;
}

void StorageNode::follow_set(const pb::SetRecord& set, bool may_bootstrap) {
  const std::vector<pb::RaftMember> members(set.members().begin(), set.members().end());
  const pb::Revival& revival = set.revival();
  const bool is_survivor = revival.survivor().id() == replica_.get_status().member_id();
  const bool is_new_set = set.membership_version() == 0 && !set.is_initialized();
  if (may_bootstrap && (is_new_set || (is_survivor && revival.starts_empty() && !set.is_initialized()))) {
    if (const Status bootstrapped = replica_.bootstrap_group(set.id(), members); !bootstrapped) {
      transport_.get_loop().get_logger().error("cannot bootstrap set {}: {}", set.id(),
                                               bootstrapped.error().to_string());
    }
  }
  const pb::ReplicaStatus status = replica_.get_status();
  if (status.group_id() != set.id()) return;
  // The administrator has accepted only the loss of what the survivor lacked at that time.
  if (is_survivor && status.last_index() >= revival.survivor_last_index()) {
    replica_.revive_group(revival.version(), members,
                          {revival.revoked_members().begin(), revival.revoked_members().end()});
  }
  replica_.set_desired_members(set.membership_version(), members);
}

void StorageNode::request_heartbeat() {
  if (config_link_) config_link_->request_heartbeat();
}

void StorageNode::suggest_config_leader(const Address& address) {
  if (config_link_) config_link_->suggest_leader(address);
}

Task<> StorageNode::prepare_to_stop() {
  co_await node_service_.announce_stop();
  co_await replica_.prepare_to_stop();
  // After a failure, the next start replays the log instead.
  static_cast<void>(co_await engine_->flush_applied_state());
}

Task<> StorageNode::start_heartbeats() {
  co_await replica_.get_member_id();
  config_link_.emplace(transport_, layout_, options_.config_addresses, callbacks_.get_config_members(),
                       options_.heartbeat_interval,
                       ConfigLinkCallbacks{[this] { return make_heartbeat(); }, callbacks_.on_update,
                                           options_.on_fatal_error, callbacks_.on_config_members_change});
}

pb::Heartbeat StorageNode::make_heartbeat() const {
  pb::Heartbeat heartbeat;
  *heartbeat.mutable_replica() = replica_.get_status();
  *heartbeat.mutable_high_water_mark() = replica_.get_high_water_mark();
  pb::ServerRecord& server = *heartbeat.mutable_server() = make_server_record(options_);
  server.set_member_id(heartbeat.replica().member_id());
  const StorageSpace space = engine_->get_space();
  server.set_capacity_bytes(space.total_bytes);
  heartbeat.set_reserve_bytes(space.available_bytes - space.usable_bytes);
  heartbeat.set_volume_id(callbacks_.get_volume_id());
  if (const pb::LocalState::AssignedSet assigned = callbacks_.get_assigned_set();
      assigned.member_id() == server.member_id() && assigned.set_id() == heartbeat.replica().group_id()) {
    heartbeat.set_set_instance_id(assigned.instance_id());
  }
  heartbeat.set_layout_version(layout_.get_version());
  const SetStatistics statistics = set_host_.get_statistics();
  heartbeat.set_config_version(std::max(callbacks_.get_assignment_version(), statistics.outgoing_move_epoch));
  heartbeat.set_revival_count(statistics.revival_count);
  for (const SetId set_id : statistics.relayed_set_ids) heartbeat.add_relayed_set_ids(set_id);
  heartbeat.set_is_overloaded(statistics.is_overloaded);
  heartbeat.set_stored_bytes(engine_->get_statistics().blob_bytes);
  heartbeat.set_index_bytes(engine_->estimate_index_bytes());
  heartbeat.set_wall_time(transport_.get_loop().get_wall_time_ns());
  return heartbeat;
}

pb::NodeStatus StorageNode::get_status() const {
  const SetStatistics statistics = set_host_.get_statistics();
  pb::NodeStatus status;
  status.set_name(options_.name);
  *status.mutable_replica() = replica_.get_status();
  status.set_layout_version(layout_.get_version());
  status.set_stale_layout_count(statistics.stale_layout_count);
  status.set_exported_bytes(statistics.exported_bytes);
  status.set_abandoned_tail_count(statistics.abandoned_tail_count);
  for (const Address& address : callbacks_.get_config_members())
    status.mutable_config_membership()->add_addresses(address);
  for (const auto& [operation, count] : statistics.request_counts) {
    pb::NodeStatus::RequestCount& request_count = *status.add_request_counts();
    request_count.set_operation(operation);
    request_count.set_count(count);
  }
  return status;
}

}  // namespace shoal
