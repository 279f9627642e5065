// A storage process: one replica of one set, or a spare. It serves Service::kSet, kLayout, kNode and kRaft,
// and follows the configuration store, without which it can restart and serve.
// Lifetime: it may be destroyed at any moment, which is equivalent to a crash of the process.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/common/duration_histogram.h"
#include "base/runtime/disk.h"
#include "base/runtime/task.h"
#include "proto/config.pb.h"
#include "raft/replica_options.h"
#include "rpc/transport.h"
#include "server/projects/project_statistics.h"
#include "storage/index/index.h"
#include "storage/storage_options.h"

namespace shoal {

struct StorageServerOptions {
  std::string name;            // Unique in the cluster: 1 to 255 printable ASCII characters, without spaces.
  Address address;             // Where other processes reach the transport.
  std::string failure_domain;  // Empty: the server is a failure domain of its own.
  std::vector<Address> config_addresses;
  Duration heartbeat_interval = 1s;
  std::string authority;  // Names the issuer of the credential.
  StorageOptions storage;
  ReplicaOptions replica;  // The server sets on_status_change.
  // Called after a storage failure, possibly inside a read that then returns no data. It must end the
  // process before any further message is sent, and must not destroy the server.
  // Also called, with kConflict, if another running server has this one's name or disk.
  std::function<void(const Error&)> on_fatal_error;
};

pb::DirectoryOwner make_directory_owner(const StorageServerOptions& options);

class StorageServer {
 public:
  // Opens the data directory, blocking on its I/O, and starts serving. The arguments outlive the server.
  // Fails with kConflict, and changes nothing, if the directory belongs to another node.
  static Result<std::unique_ptr<StorageServer>> open(EventLoop& loop, Disk& disk, IndexFactory& index_factory,
                                                     Transport& transport, StorageServerOptions options);
  virtual ~StorageServer() = default;

  // Hands leadership over and flushes the applied state. Destroy the task, then the server.
  virtual Task<> prepare_to_stop() = 0;

  [[nodiscard]] virtual pb::NodeStatus get_status() const = 0;
  [[nodiscard]] virtual OperationLatencies get_request_latencies() const = 0;
  [[nodiscard]] virtual ProjectStatistics collect_project_statistics() const = 0;
};

}  // namespace shoal
