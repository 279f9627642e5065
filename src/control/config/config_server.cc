#include "control/config/config_server.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>

#include "base/runtime/async.h"
#include "control/config/controller.h"
#include "control/node/data_erasure.h"
#include "control/node/directory_owner.h"
#include "control/node/disk_job.h"
#include "control/node/node_service.h"
#include "control/node/record_file.h"
#include "protocol/outcome.h"
#include "routing/config_discovery.h"
#include "rpc/message_codec.h"
#include "storage/space/emergency_ballast.h"
#include "storage/storage_engine.h"

namespace shoal {
namespace {

Result<pb::ConfigRequest> decode_permitted_request(Role role, const Bytes& body) {
  if (role != Role::kServer && role != Role::kAdministrator) {
    return Error{ErrorCode::kAccessDenied, "a client credential cannot use the configuration store"};
  }
  SHOAL_ASSIGN(pb::ConfigRequest request, decode_body<pb::ConfigRequest>(body));
  if (role == (request.has_heartbeat() ? Role::kServer : Role::kAdministrator)) return request;
  return make_error(ErrorCode::kAccessDenied, "the request needs {} credential",
                    request.has_heartbeat() ? "a server" : "an administrator");
}

// The server's life under one member id.
class ConfigNode {
 public:
  // `former_addresses` are the members of the store that last removed this server, if one has.
  ConfigNode(Transport& transport, std::unique_ptr<StorageEngine> engine, ConfigServerOptions options,
             std::vector<Address> former_addresses)
      : transport_(transport),
        options_(std::move(options)),
        former_addresses_(std::move(former_addresses)),
        engine_(std::move(engine)),
        replica_(transport, *engine_, make_replica_options()),
        store_(*engine_, replica_, make_store_callbacks()) {
    replica_.start(store_);
    for (const Address& address : options_.config_addresses) transport_.prepare_address(address);
    for (const auto& [name, server] : store_.get_configuration().get_servers())
      transport_.prepare_address(server.address());
    // Removed servers that keep running must not form a second store.
    if (former_addresses_.empty())
      replica_.bootstrap_group_by_addresses(options_.config_addresses, options_.address);
    node_service_.emplace(
        transport, replica_,
        NodeCallbacks{.get_status = [this] { return get_status(); },
                      .get_config_leader_address = [this] { return replica_.get_leader_address(); },
                      .identify_disk = [this](const auto& request) { return identify_disk(request); }});
    transport_.set_handler(Service::kConfig,
                           [this](const Peer& peer, const Message& message, Responder responder) {
                             if (responder) handle_request(peer, message, std::move(responder));
                           });
  }

  ~ConfigNode() { transport_.set_handler(Service::kConfig, nullptr); }

  [[nodiscard]] bool is_removed() const { return replica_.get_status().role() == pb::ReplicaStatus::REMOVED; }

  StopReservations& get_stop_reservations() { return node_service_->get_stop_reservations(); }

  Task<> prepare_to_stop() {
    co_await node_service_->announce_stop();
    co_await replica_.prepare_to_stop();
    // After a failure, the next start replays the log instead.
    static_cast<void>(co_await engine_->flush_applied_state());
  }

  [[nodiscard]] pb::NodeStatus get_status() const {
    pb::NodeStatus status;
    status.set_name(options_.address);
    status.set_layout_version(store_.get_configuration().get_layout().get_version());
    *status.mutable_replica() = replica_.get_status();
    status.set_is_config_server(true);
    status.mutable_configured_addresses()->Assign(options_.config_addresses.begin(),
                                                  options_.config_addresses.end());
    pb::ConfigMembership& membership = *status.mutable_config_membership() =
        describe_config_membership(replica_, store_.get_configuration());
    if (membership.addresses().empty())
      membership.mutable_addresses()->Assign(former_addresses_.begin(), former_addresses_.end());
    return status;
  }

  [[nodiscard]] std::optional<pb::ClusterStatus> get_cluster_status() const {
    return controller_ ? controller_->get_cluster_status() : std::nullopt;
  }

 private:
  ReplicaOptions make_replica_options() {
    ReplicaOptions options = options_.replica;
    options.replace_empty_disks = true;
    options.is_former_member = !former_addresses_.empty();
    options.on_fatal_error = options_.on_fatal_error;
    return options;
  }

  [[nodiscard]] pb::DiskIdentification identify_disk(const pb::IdentifyDisk& request) const {
    const Configuration& configuration = store_.get_configuration();
    const pb::ReplicaStatus replica = replica_.get_status();
    pb::DiskIdentification answer;
    answer.set_volume_id(configuration.get_volume().id());
    answer.set_store_group_id(replica.group_id());
    if (const pb::RaftMember* member = configuration.find_member(request.member_id()))
      answer.set_member_name(member->name());
    if (const pb::MemberStatus* member = find_member_status(replica, request.member_id()))
      answer.set_member_name(member->member().name());
    if (const pb::ServerRecord* server = configuration.find_server(request.server_name()))
      answer.set_server_address(server->address());
    return answer;
  }

  ConfigStoreCallbacks make_store_callbacks() {
    return {.on_start_leading =
                [this] { controller_.emplace(transport_, replica_, store_, options_.controller); },
            .on_stop_leading = [this] { controller_.reset(); },
            .on_change =
                [this](const pb::ConfigurationChange& change) {
                  for (const pb::ServerRecord& server : change.servers())
                    transport_.prepare_address(server.address());
                  if (controller_) controller_->handle_change(change);
                }};
  }

  void handle_request(const Peer& peer, const Message& message, Responder responder) {
    Result<pb::ConfigRequest> request = decode_permitted_request(peer.role, message.body);
    if (request && request->export_backup().is_local())
      return tasks_.spawn(send_local_backup(std::move(responder)));
    if (request && controller_) {
      controller_->start_request(*std::move(request), peer.connection_id, std::move(responder));
      return;
    }
    pb::ConfigResponse response;
    set_status(*response.mutable_outcome(), request ? Status(ErrorCode::kNotLeader) : to_status(request));
    if (request) response.set_leader_address(replica_.get_leader_address());
    responder(encode_message(response));
  }

  Task<> send_local_backup(Responder responder) {
    Result<std::string> backup = co_await export_local_backup();
    pb::ConfigResponse response;
    set_status(*response.mutable_outcome(), to_status(backup));
    if (backup) response.set_backup(*std::move(backup));
    responder(encode_message(response));
  }

  // Without a leader, a restarted member applies nothing, so the rest of its log is applied to a copy.
  Task<Result<std::string>> export_local_backup() {
    Configuration configuration = store_.get_configuration();
    SHOAL_CO_ASSIGN(const std::vector<Bytes> commands, co_await replica_.read_unapplied_commands());
    for (const Bytes& bytes : commands) {
      SHOAL_CO_ASSIGN(const auto command, decode_body<pb::ConfigCommand>(bytes));
      // A change that lost its compare-and-swap has no effect.
      if (command.has_change()) static_cast<void>(configuration.apply_change(command.change()));
    }
    if (!configuration.has_volume())
      co_return make_error(ErrorCode::kNotFound, "configuration server {} has no volume", options_.address);
    co_return configuration.encode();
  }

  Transport& transport_;
  ConfigServerOptions options_;
  std::vector<Address> former_addresses_;
  std::unique_ptr<StorageEngine> engine_;
  Replica replica_;
  ConfigStore store_;
  std::optional<NodeService> node_service_;
  std::optional<Controller> controller_;  // Present while this server leads.
  TaskScope tasks_;
};

// A member that has been removed erases its replica. If only its disk was replaced, it joins again as any
// empty disk does. Otherwise it names the store's last known members to those who ask, until it is added
// again.
class RunningConfigServer final : public ConfigServer {
 public:
  RunningConfigServer(Disk& disk, IndexFactory& index_factory, Transport& transport,
                      ConfigServerOptions options, std::vector<Address> former_addresses)
      : disk_(disk),
        index_factory_(index_factory),
        transport_(transport),
        options_(std::move(options)),
        former_addresses_(std::move(former_addresses)) {
    options_.replica.on_status_change = [this] {
      if (!is_stopping_ && tasks_.empty() && node_->is_removed()) tasks_.spawn(erase_and_restart());
    };
  }

  Status start_node() {
    SHOAL_ASSIGN(auto engine,
                 open_storage_engine(transport_.get_loop(), disk_, index_factory_, options_.storage));
    node_.emplace(transport_, std::move(engine), options_, former_addresses_);
    return {};
  }

  Task<> prepare_to_stop() override {
    is_stopping_ = true;
    if (tasks_.empty() && node_) co_await node_->prepare_to_stop();
  }

  [[nodiscard]] pb::NodeStatus get_status() const override {
    return node_ ? node_->get_status() : pb::NodeStatus();
  }

  [[nodiscard]] std::optional<pb::ClusterStatus> get_cluster_status() const override {
    return node_ ? node_->get_cluster_status() : std::nullopt;
  }

 private:
  Future<Status> save_former_addresses() {
    pb::LocalState state;
    state.mutable_config_addresses()->Assign(former_addresses_.begin(), former_addresses_.end());
    return run_disk_job(transport_.get_loop(), disk_, DiskQueue::kBackground, [&disk = disk_, state] {
      return storage::run_with_emergency_space(
          disk, [&] { return write_record_file(disk, kLocalStatePath, kLocalStateFormatVersion, state); });
    });
  }

  Task<> erase_and_restart() {
    EventLoop& loop = transport_.get_loop();
    loop.get_logger().warn("erasing the data of a removed or replaced member of the configuration store");
    co_await sleep_for(loop, Duration::zero());  // Leaves the node's call stack.
    former_addresses_ = options_.config_addresses;
    merge_addresses(former_addresses_, node_->get_status().config_membership().addresses());
    const StopReservations stop_reservations = node_->get_stop_reservations();
    node_.reset();
    Status status = co_await save_former_addresses();
    if (status) status = co_await erase_replica_data(loop, disk_, index_factory_);
    if (status) status = start_node();
    if (status) node_->get_stop_reservations() = stop_reservations;
    if (!status && options_.on_fatal_error) options_.on_fatal_error(status.error());
  }

  Disk& disk_;
  IndexFactory& index_factory_;
  Transport& transport_;
  ConfigServerOptions options_;
  std::vector<Address> former_addresses_;
  bool is_stopping_ = false;
  std::optional<ConfigNode> node_;  // Absent while the data directory is being erased.
  TaskScope tasks_;                 // Holds erase_and_restart only.
};

}  // namespace

pb::DirectoryOwner make_directory_owner(const ConfigServerOptions& options) {
  return make_directory_owner(pb::DirectoryOwner::CONFIG_SERVER, options.address, options);
}

Result<std::unique_ptr<ConfigServer>> ConfigServer::open(EventLoop& /*loop*/, Disk& disk,
                                                         IndexFactory& index_factory, Transport& transport,
                                                         ConfigServerOptions options) {
  const std::set distinct_addresses(options.config_addresses.begin(), options.config_addresses.end());
  if (!distinct_addresses.contains(options.address) ||
      distinct_addresses.size() != options.config_addresses.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "config_addresses must be distinct and include this server's address: address={} "
                      "config_addresses={}",
                      options.address, fmt::join(options.config_addresses, ","));
  }
  SHOAL_ASSIGN(const DirectoryIdentity identity, read_directory_identity(disk));
  SHOAL_TRY(claim_directory(disk, identity, make_directory_owner(options)));
  auto server = std::make_unique<RunningConfigServer>(disk, index_factory, transport, std::move(options),
                                                      identity.learned_config_addresses);
  SHOAL_TRY(server->start_node());
  return {std::move(server)};
}

}  // namespace shoal
