// A TestBed for scenarios in which clients hold leases from chosen proxies.
#pragma once

#include "routing/leased_read.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {

class ProxyTestBed : public TestBed {
 public:
  static constexpr SetId kOwnerId = 1;
  static constexpr SetId kProxyId = 2;
  static constexpr SetId kOtherId = 3;
  // The wait for a proxy that does not answer, in a volume of this size.
  static constexpr Duration kProxyExpiryTime = 4800ms;

  explicit ProxyTestBed(Simulation& simulation, std::uint32_t set_count = 3);

  ClientConnection connect_reader(SetId proxy_id);
  enum class Grantor : std::uint8_t { kProxy, kOwner };
  // By the seed.
  Grantor choose_grantor() {
    return get_simulation().get_seed() / 2 % 2 == 0 ? Grantor::kProxy : Grantor::kOwner;
  }
  // Reads until the client has a lease from `grantor` on the directory's permissions, which it has just
  // renewed.
  void acquire_lease(const ClientConnection& reader, InodeId inode_id, Grantor grantor = Grantor::kProxy);
  // Keeps the client's session with its proxy valid, by reads of a new directory on `owner_id`.
  InodeId start_renewals(const ClientConnection& reader, SetId owner_id, Grantor grantor = Grantor::kProxy);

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

// Several sessions send `read`, so that the owner leases that record of a directory through proxies.
void share_directory(TestBed& test_bed, const LeasedRead& read);
// Two clients take turns to read the file's attributes, until `reader` has a lease from its proxy.
void share_file(TestBed& test_bed, Client& reader, InodeId inode_id);

}  // namespace shoal::simulation
