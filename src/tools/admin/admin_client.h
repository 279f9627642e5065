// Sends administration requests to the leader of the configuration store.
// The client outlives its tasks, which may run concurrently.
#pragma once

#include <vector>

#include "base/runtime/task.h"
#include "proto/config.pb.h"
#include "protocol/volume_layout.h"
#include "routing/node_call.h"
#include "rpc/transport.h"

namespace shoal {

class AdminClient {
 public:
  // `config_addresses` must not be empty. `timeout` limits the retries of one call.
  // The storage servers at `server_addresses` are asked for the store if it is not at `config_addresses`.
  AdminClient(Transport& transport, std::vector<Address> config_addresses, Duration timeout = 30s,
              std::vector<Address> server_addresses = {});

  // Looks for the leader and for further configuration servers. call does this when it needs to.
  Task<> discover_store();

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
  // The store's members. Empty until a leader has answered a call.
  [[nodiscard]] const std::vector<Address>& get_member_addresses() const { return member_addresses_; }
  // The members if they are known, and otherwise every address that may be one.
  [[nodiscard]] const std::vector<Address>& get_config_addresses() const {
    return member_addresses_.empty() ? config_addresses_ : member_addresses_;
  }

 private:
  // An empty `address` stands for the leader.
  Task<Result<pb::ConfigResponse>> repeat_call(Address address, pb::ConfigRequest request);
  Task<Result<pb::ConfigResponse>> call_once(Address address, Message request, Duration timeout);

  Transport& transport_;
  std::vector<Address> config_addresses_;  // Given or learned. Only grows.
  std::vector<Address> member_addresses_;
  std::vector<Address> server_addresses_;
  Duration timeout_;
  Address leader_;  // The best guess.
  std::size_t next_index_ = 0;
};

}  // namespace shoal
