#include "server/service/storage_server.h"

#include "control/node/data_erasure.h"
#include "control/node/directory_owner.h"
#include "control/node/server_identity.h"
#include "routing/layout_merge.h"
#include "routing/layout_service.h"
#include "routing/relay_service.h"
#include "server/service/local_state_file.h"
#include "server/service/spare_service.h"
#include "server/service/storage_node.h"

namespace shoal {
namespace {

class RunningStorageServer final : public StorageServer {
 public:
  RunningStorageServer(Disk& disk, IndexFactory& index_factory, Transport& transport,
                       StorageServerOptions options, pb::LocalState state)
      : loop_(transport.get_loop()),
        disk_(disk),
        index_factory_(index_factory),
        transport_(transport),
        options_(std::move(options)),
        state_(std::move(state)),
        state_file_(loop_, disk, [this] { return get_local_state(); }),
        layout_service_(transport, layout_) {
    layout_.set_volume_id(state_.volume_id());
    merge_received_layout(transport_, layout_, state_.layout());
    state_.clear_layout();
    saved_layout_version_ = layout_.get_version();
    layout_service_.set_usage(state_.usage());
  }

  Status start_node() {
    SHOAL_ASSIGN(auto engine, open_storage_engine(loop_, disk_, index_factory_, options_.storage));
    node_.emplace(
        transport_, std::move(engine), layout_, options_,
        StorageNodeCallbacks{
            [this] { return state_.volume_id(); }, [this] { return state_.assigned_set(); },
            [this] { return state_.assignment().version(); }, [this] { return get_config_members(); },
            [this](const pb::ServerUpdate& update) { handle_update(update); }, [this] { start_erasing(); },
            [this](const auto& addresses) { save_config_members(addresses); }});
    const pb::Assignment& assignment = state_.assignment();
    if (assignment.has_set() && assignment.member_id() == node_->get_member_id()) {
      // The disk may be an old copy, from before its set was bootstrapped.
      node_->follow_set(assignment.set(), /*may_bootstrap=*/false);
    }
    if (assignment.is_revoked() && assignment.member_id() == node_->get_member_id()) node_->revoke();
    return {};
  }

  Task<> prepare_to_stop() override {
    is_stopping_ = true;
    if (tasks_.empty() && node_) co_await node_->prepare_to_stop();
    co_await state_file_.flush();
  }

  [[nodiscard]] pb::NodeStatus get_status() const override {
    if (node_) return node_->get_status();
    pb::NodeStatus status;
    status.set_name(options_.name);
    status.set_layout_version(layout_.get_version());
    return status;
  }

  [[nodiscard]] OperationLatencies get_request_latencies() const override {
    return node_ ? node_->get_statistics().request_latencies : OperationLatencies();
  }

  [[nodiscard]] ProjectStatistics collect_project_statistics() const override {
    return node_ ? node_->collect_project_statistics() : ProjectStatistics();
  }

 private:
  [[nodiscard]] std::vector<Address> get_config_members() const {
    return {state_.config_addresses().begin(), state_.config_addresses().end()};
  }

  void save_config_members(const std::vector<Address>& addresses) {
    state_.mutable_config_addresses()->Assign(addresses.begin(), addresses.end());
    state_file_.request_save();
  }

  void handle_update(const pb::ServerUpdate& update) {
    if (!update.config_leader_address().empty())
      return node_->suggest_config_leader(update.config_leader_address());
    if (update.volume_id() == 0 || layout_.is_other_volume(update.volume_id())) return;
    state_.set_volume_id(update.volume_id());
    layout_.set_volume_id(update.volume_id());
    if (update.has_usage()) layout_service_.set_usage(*state_.mutable_usage() = update.usage());
    layout_.set_space(update.usage().available_bytes(), update.usage().total_bytes());
    merge_received_layout(transport_, layout_, update.layout_delta());
    if (layout_.get_version() < update.layout_delta().version()) node_->request_heartbeat();
    for (const pb::HighWaterMark& mark : update.high_water_marks()) node_->add_high_water_mark(mark);
    if (update.successor_id() != 0) node_->suggest_handover(update.successor_id());
    if (update.cluster_time() != 0) node_->set_reference_time(update.cluster_time());
    // The store's version also advances with changes that do not concern this server.
    bool must_save = std::exchange(saved_layout_version_, layout_.get_version()) != layout_.get_version();
    if (must_save) loop_.get_logger().info("received the layout: version={}", layout_.get_version());
    const pb::Assignment& assignment = update.assignment();
    if (assignment.member_id() == node_->get_member_id() &&
        assignment.version() >= state_.assignment().version()) {
      must_save |= assignment.set().is_initialized() != state_.assignment().set().is_initialized();
      must_save |= assignment.is_revoked() != state_.assignment().is_revoked();
      follow_assignment(assignment);
    }
    // The set's log gets the new addresses of its desired members only.
    const auto& overrides = update.member_addresses().empty() ? state_.assignment().set().departing_members()
                                                              : update.member_addresses();
    node_->set_address_overrides({overrides.begin(), overrides.end()});
    if (must_save) state_file_.request_save();
  }

  void follow_assignment(const pb::Assignment& assignment) {
    *state_.mutable_assignment() = assignment;
    if (assignment.has_set()) {
      save_assigned_set(assignment);
      node_->follow_set(assignment.set(), /*may_bootstrap=*/true);
    }
    if (assignment.is_revoked()) node_->revoke();
    if (assignment.must_erase() && node_->try_release_log(assignment)) start_erasing();
  }

  void save_assigned_set(const pb::Assignment& assignment) {
    pb::LocalState::AssignedSet& assigned = *state_.mutable_assigned_set();
    const pb::SetRecord& set = assignment.set();
    if (assigned.member_id() == assignment.member_id() && assigned.set_id() == set.id() &&
        assigned.instance_id() == set.instance_id())
      return;
    assigned.set_member_id(assignment.member_id());
    assigned.set_set_id(set.id());
    assigned.set_instance_id(set.instance_id());
    state_file_.request_save();
  }

  void start_erasing() {
    if (!tasks_.empty() || is_stopping_) return;
    // A diverged replica may hold changes that no other one has.
    if (node_->get_status().replica().role() != pb::ReplicaStatus::DIVERGED) tasks_.spawn(become_spare());
  }

  Task<> become_spare() {
    loop_.get_logger().info("erasing the data of former set {}", node_->get_status().replica().group_id());
    co_await sleep_for(loop_, Duration::zero());  // Leaves the node's call stack.
    const StopReservations stop_reservations = node_->get_stop_reservations();
    Status status = co_await erase_node();
    if (status) status = start_node();
    if (status) node_->get_stop_reservations() = stop_reservations;
    if (!status && options_.on_fatal_error) options_.on_fatal_error(status.error());
  }

  // The heartbeats continue, or the store would take a long erasure for a stop and forget the server.
  Task<Status> erase_node() {
    pb::Heartbeat heartbeat = node_->make_heartbeat();
    // The store must not use this replica as a leader, as a survivor or in a restore.
    pb::ReplicaStatus& replica = *heartbeat.mutable_replica();
    replica.set_role(pb::ReplicaStatus::REVOKED);
    replica.clear_last_term();
    replica.clear_last_index();
    replica.clear_members();
    node_.reset();
    spare_service_.register_handler();
    const auto make_heartbeat = [&] {
      heartbeat.set_wall_time(loop_.get_wall_time_ns());
      return heartbeat;
    };
    ConfigLink link(transport_, layout_, options_.config_addresses, get_config_members(),
                    options_.heartbeat_interval,
                    {make_heartbeat, [](const pb::ServerUpdate& /*update*/) {}, options_.on_fatal_error,
                     [this](const auto& addresses) { save_config_members(addresses); }});
    co_return co_await erase_replica_data(loop_, disk_, index_factory_);
  }

  [[nodiscard]] pb::LocalState get_local_state() const {
    pb::LocalState state = state_;
    *state.mutable_layout() = layout_.get_delta(0);
    return state;
  }

  EventLoop& loop_;
  Disk& disk_;
  IndexFactory& index_factory_;
  Transport& transport_;
  StorageServerOptions options_;
  pb::LocalState state_;  // Without the layout.
  VolumeLayout layout_;
  std::uint64_t saved_layout_version_ = 0;
  bool is_stopping_ = false;
  LocalStateFile state_file_;
  LayoutService layout_service_;
  RelayService relay_service_{transport_, layout_};
  SpareService spare_service_{transport_, layout_};
  std::optional<StorageNode> node_;  // Absent while the data directory is being erased.
  TaskScope tasks_;                  // Holds become_spare only.
};

}  // namespace

pb::DirectoryOwner make_directory_owner(const StorageServerOptions& options) {
  return make_directory_owner(pb::DirectoryOwner::STORAGE_SERVER, options.name, options);
}

Result<std::unique_ptr<StorageServer>> StorageServer::open(EventLoop& loop, Disk& disk,
                                                           IndexFactory& index_factory, Transport& transport,
                                                           StorageServerOptions options) {
  SHOAL_TRY(validate_server_identity(make_server_record(options)));
  if (options.config_addresses.empty())
    return Error{ErrorCode::kInvalidArgument, "config_addresses is empty"};
  SHOAL_ASSIGN(const DirectoryIdentity identity, read_directory_identity(disk));
  SHOAL_TRY(claim_directory(disk, identity, make_directory_owner(options)));
  SHOAL_ASSIGN(pb::LocalState state, LocalStateFile::load(loop, disk));
  auto server = std::make_unique<RunningStorageServer>(disk, index_factory, transport, std::move(options),
                                                       std::move(state));
  SHOAL_TRY(server->start_node());
  return {std::move(server)};
}

}  // namespace shoal
