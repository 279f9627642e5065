// A server's copy of the revocation list. It stores the list in the data directory, has the transport enforce
// it, answers Service::kRevocation, and polls other servers for entries that it has missed.
// Credentials expire by the median of those servers' clocks and this one's.
// Invariants: only an administrator adds entries by a request; entries from servers are only those that this
// server asked for, and are authentic, held by a majority of the configuration servers, or revocations
// that a previous authority covers or two servers hold. A change is acknowledged once it is durable.
// journal/credentials.md has the reasons.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/runtime/disk.h"
#include "base/runtime/task_scope.h"
#include "raft/wall_clocks.h"
#include "rpc/authority_history.h"
#include "rpc/revocation_list.h"
#include "rpc/tcp_transport.h"

namespace shoal {

class RevocationService {
 public:
  // Blocks while it reads the stored list, and writes nothing. `address` is this server's.
  RevocationService(TcpTransport& transport, Disk& disk, Address address);
  RevocationService(const RevocationService&) = delete;
  RevocationService& operator=(const RevocationService&) = delete;
  ~RevocationService();

  // Starts to answer requests, and fetches the lists of the configuration servers and of the members of the
  // directory's last set. Requires that the directory is known to be this server's. Await it before serving
  // anything else.
  Task<> catch_up(std::vector<Address> config_addresses);
  // From now on, polls the result of `list_peers`, or `config_addresses` while that is empty.
  void start_polling(std::function<std::vector<Address>()> list_peers);

 private:
  Task<> poll_periodically(std::function<std::vector<Address>()> list_peers);
  Task<> fetch_lists(std::vector<Address> peer_addresses, Duration timeout);
  Task<Result<raft::WallClocks::Sample>> fetch_list(Address address, Duration timeout,
                                                    std::map<Address, pb::RevocationList>& lists);
  void merge_verified_entries(const pb::RevocationList& received);
  Task<> serve_request(Peer peer, Bytes body, Responder responder);
  Task<Status> execute_request(Peer peer, Bytes body, pb::RevocationResponse& response);
  Status check_change(const Peer& peer, const pb::Revocation& change) const;
  void list_uses(const pb::RevocationRequest& request, pb::RevocationResponse& response) const;
  Duration get_agreed_time();
  void enforce_list();
  pb::RevocationList export_list();
  [[nodiscard]] std::uint64_t compute_file_digest() const;
  Task<Status> save_list();

  TcpTransport& transport_;
  EventLoop& loop_;
  Disk& disk_;
  const Address address_;
  std::vector<Address> config_addresses_;      // From the settings.
  std::set<Address> config_member_addresses_;  // As known at the start.
  RevocationList list_;
  AuthorityHistory authority_history_;
  std::uint64_t saved_digest_ = 0;
  raft::WallClocks wall_clocks_;
  TaskScope tasks_;
};

}  // namespace shoal
