// A TestBed for scenarios in which clients hold leases from chosen proxies.
#pragma once

#include "simulation/test_bed.h"

namespace shoal::simulation {

class ProxyTestBed : public TestBed {
 public:
  static constexpr SetId kOwnerId = 1;
  static constexpr SetId kProxyId = 2;
  static constexpr SetId kOtherId = 3;
  // The wait for a proxy that does not answer, in a volume of this size.
  static constexpr Duration kProxyExpiryTime = 4800ms;

  explicit ProxyTestBed(Simulation& simulation);

  ClientConnection connect_reader(SetId proxy_id);
  // Reads until the client has a lease from its proxy on the directory's permissions, which it has just
  // renewed.
  void acquire_lease(const ClientConnection& reader, InodeId inode_id);
  // Keeps the client's session with its proxy valid, by reads of a new directory on `owner_id`.
  InodeId start_renewals(const ClientConnection& reader, SetId owner_id);

  // Both give the directory permissions that it has not had before.
  const Operation& start_change(InodeId inode_id);
  void change_mode(InodeId inode_id, Duration max_duration);
  const Operation& start_read(const ClientConnection& reader, InodeId inode_id);
  // Waits for `read`, which started after the last change of its directory had returned.
  void expect_current_mode(const Operation& read);
  // Starts a read, heals the network, and checks the read and the convergence.
  void verify_last_change(const ClientConnection& reader, InodeId inode_id);

  Node& wait_for_leader(SetId set_id);
  void restart_leader(SetId set_id);
  void block_links(const NodeList& nodes, const NodeList& other_nodes);

  const InodeId directory_id = create_directory(kOwnerId);
  InodeId create_directory(SetId owner_id);
  Duration max_renewal_duration{};  // Of the reads of start_renewals.

 private:
  std::size_t reader_count_ = 0;
  std::uint32_t change_count_ = 0;
  std::map<InodeId, std::uint32_t> permissions_;
};

// Two clients take turns to read the file's attributes, until `reader` has a lease from its proxy.
void share_file(TestBed& test_bed, Client& reader, InodeId inode_id);

}  // namespace shoal::simulation
