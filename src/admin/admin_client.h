// Sends administration requests to the leader of the configuration store.
// The client outlives its tasks, which may run concurrently.
#pragma once

#include <vector>

#include "layout/volume_layout.h"
#include "proto/config.pb.h"
#include "routing/node_call.h"
#include "rpc/transport.h"
#include "runtime/task.h"

namespace shoal {

class AdminClient {
 public:
  // `config_addresses` must not be empty. `timeout` limits the retries of one call.
  AdminClient(Transport& transport, std::vector<Address> config_addresses, Duration timeout = 30s);

  // Repeats `request` across leader changes, and after a lost compare-and-swap unless it has an
  // expected_version. A change takes effect once. After kTimeout its outcome is unknown.
  Task<Result<pb::ConfigResponse>> call(pb::ConfigRequest request);

  Task<Result<pb::ClusterStatus>> get_status();
  // Fails with kNotFound if the store has no volume, so that an erased store never replaces a good backup.
  Task<Result<std::string>> export_backup();
  // Asks only the member at `address`, which needs no majority. Its configuration may be old.
  Task<Result<std::string>> export_backup_from(Address address);
  // The layout that the store has recorded.
  Task<Result<VolumeLayout>> fetch_layout();

  [[nodiscard]] Transport& get_transport() const { return transport_; }
  [[nodiscard]] const std::vector<Address>& get_config_addresses() const { return config_addresses_; }

 private:
  Task<Result<pb::ConfigResponse>> call_once(Message request, Duration timeout);

  Transport& transport_;
  std::vector<Address> config_addresses_;
  Duration timeout_;
  Address leader_;  // The best guess.
  std::size_t next_index_ = 0;
};

// The results have the order of `addresses`.
Task<std::vector<Result<pb::NodeStatus>>> fetch_node_statuses(Transport& transport,
                                                              std::vector<Address> addresses,
                                                              Duration timeout);

}  // namespace shoal
