// One member of the configuration store. Its leader answers Service::kConfig and runs the controller.
// docs/replication.md describes it.
// Lifetime: it may be destroyed at any moment, which is equivalent to a crash of the process.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/runtime/disk.h"
#include "base/runtime/task.h"
#include "control/config/controller_options.h"
#include "proto/config.pb.h"
#include "raft/replica_options.h"
#include "rpc/transport.h"
#include "storage/index/index.h"
#include "storage/storage_options.h"

namespace shoal {

struct ConfigServerOptions {
  Address address;                        // Where the transport listens; one of config_addresses.
  std::vector<Address> config_addresses;  // They form the store if none of them belongs to one.
  std::string authority;                  // Names the issuer of the credential.
  StorageOptions storage;
  ReplicaOptions replica;  // The server sets replace_empty_disks, is_former_member and on_status_change.
  ControllerOptions controller;
  // Called after a storage failure, possibly inside a read that then returns no data. It must end the
  // process before any further message is sent, and must not destroy the server.
  std::function<void(const Error&)> on_fatal_error;
};

pb::DirectoryOwner make_directory_owner(const ConfigServerOptions& options);

class ConfigServer {
 public:
  // Opens the data directory, blocking on its I/O, and starts serving. The arguments outlive the server.
  // Fails with kConflict, and changes nothing, if the directory belongs to another node.
  static Result<std::unique_ptr<ConfigServer>> open(EventLoop& loop, Disk& disk, IndexFactory& index_factory,
                                                    Transport& transport, ConfigServerOptions options);
  virtual ~ConfigServer() = default;

  // Hands leadership over and flushes the applied state. Destroy the task, then the server.
  virtual Task<> prepare_to_stop() = 0;

  [[nodiscard]] virtual pb::NodeStatus get_status() const = 0;
  // Only the leader has one. Its leadership is not confirmed.
  [[nodiscard]] virtual std::optional<pb::ClusterStatus> get_cluster_status() const = 0;
};

}  // namespace shoal
