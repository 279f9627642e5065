#include "simulation/proxy_test_bed.h"

#include "client/cache/proxy_caller.h"
#include "protocol/lease_terms.h"
#include "routing/lease_table.h"
#include "server/leases/sharing_detector.h"
#include "simulation/failure.h"

namespace shoal::simulation {
namespace {

Task<> repeat_reads(Client& client, InodeId inode_id, Duration& max_duration) {
  EventLoop& loop = client.get_router().get_loop();
  while (true) {
    const MonotonicTime start_time = loop.now();
    if (!co_await client.get_permissions(inode_id)) co_return;
    max_duration = std::max(max_duration, loop.now() - start_time);
    co_await sleep_for(loop, 50ms);
  }
}

}  // namespace

ProxyTestBed::ProxyTestBed(Simulation& simulation, std::uint32_t set_count)
    : TestBed(simulation, generate_cluster_options(simulation, set_count, kNeverWideningThreshold),
              kNoWorkers) {}

InodeId ProxyTestBed::create_directory(SetId owner_id) {
  while (true) {
    const InodeId inode_id = create_file(find_name_on_set(kRootInodeId, owner_id), S_IFDIR);
    if (find_owner(get_slot(inode_id)) == owner_id) return inode_id;
  }
}

ClientConnection ProxyTestBed::connect_reader(SetId proxy_id) {
  while (true) {
    const ClientConnection reader = connect_client(fmt::format("reader{}", ++reader_count_));
    if (find_owner(ProxyCaller::get_candidate_slot(reader.client.get_id(), 0)) != proxy_id) continue;
    // A session whose 8 candidate slots all have one owner has no second proxy.
    for (int index = 1; index < 8; ++index) {
      if (find_owner(ProxyCaller::get_candidate_slot(reader.client.get_id(), index)) != proxy_id)
        return reader;
    }
  }
}

void ProxyTestBed::acquire_lease(const ClientConnection& reader, InodeId inode_id, Grantor grantor) {
  for (int attempt_count = 0; attempt_count < 10; ++attempt_count) {
    if (grantor == Grantor::kProxy)
      share_directory(*this, {.inode_id = inode_id, .operation = pb::SetRequest::kGetPermissions});
    get_simulation().run_for(2 * kProxyClientTerm);
    const std::shared_ptr<ReadLease> lease =
        expect_value(get_simulation().run_task(reader.client.get_permissions(inode_id)), "a read")
            .lease.lease.lock();
    if (!lease || lease->is_proxied != (grantor == Grantor::kProxy)) continue;
    // The session is renewed after a grant from the owner.
    if (!lease->is_proxied) get_simulation().run_for(50ms);
    if (lease->get_expiry_time() > reader.client.get_router().get_loop().now()) return;
  }
  fail_scenario("a recurring read got no lease");
}

InodeId ProxyTestBed::start_renewals(const ClientConnection& reader, SetId owner_id, Grantor grantor) {
  const InodeId inode_id = create_directory(owner_id);
  acquire_lease(reader, inode_id, grantor);
  reader.machine.get_process().spawn(repeat_reads(reader.client, inode_id, max_renewal_duration));
  return inode_id;
}

const Operation& ProxyTestBed::start_change(InodeId inode_id) {
  const std::uint32_t permissions = permissions_[inode_id] = ++change_count_;
  return start_operation(
      connect_client(fmt::format("writer{}", change_count_)),
      {.type = OperationType::kChangeMode, .inode_id = inode_id, .permissions = permissions});
}

void ProxyTestBed::change_mode(InodeId inode_id, Duration max_duration) {
  const std::uint32_t permissions = permissions_[inode_id] = ++change_count_;
  const Operation& change =
      expect_success({.type = OperationType::kChangeMode, .inode_id = inode_id, .permissions = permissions});
  expect_true(change.return_time - change.call_time < max_duration, "a change took over {} ms: {}",
              max_duration / 1ms, change.describe());
}

const Operation& ProxyTestBed::start_read(const ClientConnection& reader, InodeId inode_id) {
  return start_operation(reader,
                         {.type = OperationType::kGetAttributes, .inode_id = inode_id, .is_path_step = true});
}

void ProxyTestBed::expect_current_mode(const Operation& read) {
  expect_true((wait_for_return(read).attributes.mode & ALLPERMS) == permissions_.at(read.inode_id),
              "a reader saw an outdated mode: {}", read.describe());
}

void ProxyTestBed::verify_last_change(const ClientConnection& reader, InodeId inode_id) {
  const Operation& read = start_read(reader, inode_id);
  get_simulation().run_for(100ms);
  get_simulation().get_network().heal();
  get_cluster().start_all_nodes();
  expect_current_mode(read);
  verify_convergence();
}

Node& ProxyTestBed::wait_for_leader(SetId set_id) {
  for (int attempt_count = 0; get_cluster().find_leader(set_id) == nullptr; ++attempt_count) {
    expect_true(attempt_count < 6000, "set {} has no leader", set_id);
    get_simulation().run_for(10ms);
  }
  return *get_cluster().find_leader(set_id);
}

void ProxyTestBed::restart_leader(SetId set_id) {
  Node& leader = wait_for_leader(set_id);
  leader.machine.crash();
  get_cluster().start_node(leader);
}

void ProxyTestBed::block_links(const NodeList& nodes, const NodeList& other_nodes) {
  for (const Node* node : nodes) {
    for (const Node* other_node : other_nodes) {
      if (node == other_node) continue;
      get_simulation().get_network().block_link(node->get_address(), other_node->get_address());
      get_simulation().get_network().block_link(other_node->get_address(), node->get_address());
    }
  }
}

void share_directory(TestBed& test_bed, const LeasedRead& read) {
  for (std::uint32_t index = 0; index < SharingDetector::kDirectoryReaderCount; ++index) {
    pb::SetRequest request = make_owner_request(read);
    request.set_session_id(index + 1);
    request.mutable_lease_request();
    test_bed.get_simulation().run_task(test_bed.get_client().get_router().call_slot(request.slot(), request));
  }
}

void share_file(TestBed& test_bed, Client& reader, InodeId inode_id) {
  Simulation& simulation = test_bed.get_simulation();
  for (int round = 0; round < 100; ++round) {
    expect_value(simulation.run_task(test_bed.get_client().get_attributes(inode_id)), "get_attributes");
    const std::shared_ptr<ReadLease> lease =
        expect_value(simulation.run_task(reader.get_attributes(inode_id)), "get_attributes")
            .lease.lease.lock();
    if (lease && lease->is_proxied) return;
    simulation.run_for(50ms);
  }
  fail_scenario("a popular file got no lease from a proxy");
}

}  // namespace shoal::simulation
