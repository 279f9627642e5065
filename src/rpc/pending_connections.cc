#include "rpc/pending_connections.h"

#include "rpc/address.h"

namespace shoal {
namespace {

std::pair<std::ptrdiff_t, ConnectionId> get_rank(const std::set<ConnectionId>& ids) {
  return {-std::ssize(ids), *ids.begin()};
}

}  // namespace

void PendingConnections::add_connection(ConnectionId connection_id, const Address& remote_address) {
  const Result<HostAndPort> address = parse_address(remote_address);
  const std::string& host = hosts_[connection_id] = address ? address->host : remote_address;
  std::set<ConnectionId>& ids = ids_by_host_[host];
  if (!ids.empty()) host_ranks_.erase(get_rank(ids));
  ids.insert(connection_id);
  host_ranks_.insert(get_rank(ids));
}

void PendingConnections::remove_connection(ConnectionId connection_id) {
  const auto host = hosts_.extract(connection_id);
  if (!host) return;
  std::set<ConnectionId>& ids = ids_by_host_.at(host.mapped());
  host_ranks_.erase(get_rank(ids));
  ids.erase(connection_id);
  if (ids.empty()) {
    ids_by_host_.erase(host.mapped());
  } else {
    host_ranks_.insert(get_rank(ids));
  }
}

}  // namespace shoal
