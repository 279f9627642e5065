// Accepted connections that have not finished their handshake, grouped by the peer's host.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>
#include <utility>

#include "rpc/transport.h"

namespace shoal {

class PendingConnections {
 public:
  // A connection with a lower id is older.
  void add_connection(ConnectionId connection_id, const Address& remote_address);
  // Ignores an unknown `connection_id`.
  void remove_connection(ConnectionId connection_id);
  // Returns the oldest connection of the hosts that have the most, so that a host with many displaces only
  // its own. Requires size() > 0.
  [[nodiscard]] ConnectionId get_eviction_candidate() const { return host_ranks_.begin()->second; }
  // `index` 0 is the oldest connection. Requires index < size().
  [[nodiscard]] ConnectionId get_id(int index) const { return std::next(hosts_.begin(), index)->first; }
  [[nodiscard]] std::size_t size() const { return hosts_.size(); }

 private:
  absl::btree_map<ConnectionId, std::string> hosts_;
  absl::flat_hash_map<std::string, std::set<ConnectionId>> ids_by_host_;
  // For each host, its negated connection count and its oldest connection.
  std::set<std::pair<std::ptrdiff_t, ConnectionId>> host_ranks_;
};

}  // namespace shoal
