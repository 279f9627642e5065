// Read leases under a session: the events that they survive, and the coverage that they depend on.
#include "protocol/lease_terms.h"
#include "simulation/failure.h"
#include "simulation/proxy_test_bed.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

using Grantor = ProxyTestBed::Grantor;

constexpr SetId kOwnerId = ProxyTestBed::kOwnerId;
constexpr SetId kProxyId = ProxyTestBed::kProxyId;
constexpr SetId kOtherId = ProxyTestBed::kOtherId;
constexpr Duration kMaxUndelayedDuration = 500ms;
constexpr Duration kMaxSessionDelay = 2s;
constexpr Duration kMaxCoverageDelay = ProxyTestBed::kProxyExpiryTime + 1s;

bool is_recall_to_proxy(const SetPacket& packet) {
  return packet.request.has_recall_read_lease() && packet.request.set_id() == kProxyId;
}

bool is_coverage_of_proxy(const SetPacket& packet) { return packet.request.renew_coverage() == kProxyId; }

SetTraffic::Filter drop_packets(SetPacketPredicate predicate) {
  return [predicate = std::move(predicate)](const SetPacket& packet) {
    return predicate(packet) ? std::nullopt : std::optional<Duration>(0s);
  };
}

void move_owner_slot(ProxyTestBed& test_bed, InodeId inode_id) {
  Simulation& simulation = test_bed.get_simulation();
  expect_value(simulation.run_task(test_bed.get_cluster().drain_set(kOwnerId)), "draining a set");
  while (test_bed.find_owner(get_slot(inode_id)) == kOwnerId) simulation.run_for(10ms);
}

// `event` must end no lease of a reader, from the owner or from its proxy, and the next change must reach it.
void verify_leases_survive(Simulation& simulation, const std::function<void(ProxyTestBed&)>& event) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId shared_id = test_bed.create_directory(kOwnerId);
  test_bed.acquire_lease(reader, shared_id, Grantor::kProxy);
  test_bed.acquire_lease(reader, test_bed.directory_id, Grantor::kOwner);
  if (simulation.get_random().generate_bool()) test_bed.start_renewals(reader, kOtherId);
  const auto read_permissions = [&](InodeId inode_id) {
    return expect_value(simulation.run_task(reader.client.get_permissions(inode_id)), "a read").lease;
  };
  const std::array inode_ids{shared_id, test_bed.directory_id};
  const std::array leases{read_permissions(inode_ids[0]), read_permissions(inode_ids[1])};
  {
    const SetTraffic traffic(simulation, [](const SetPacket& packet) {
      expect_true(!packet.request.has_recall_read_lease(), "an event without a change caused a recall");
      return 0s;
    });
    event(test_bed);
    simulation.run_for(2 * kMinCoverageTerm);
  }
  for (std::size_t index = 0; index < leases.size(); ++index) {
    read_permissions(inode_ids.at(index));
    expect_true(leases.at(index).get_expiry_time() > reader.client.get_router().get_loop().now(),
                "an event without a change ended a lease: index={}", index);
  }
  for (const InodeId inode_id : inode_ids) {
    test_bed.change_mode(inode_id, kMaxUndelayedDuration);
    test_bed.expect_current_mode(test_bed.start_read(reader, inode_id));
  }
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
}

void run_leases_across_failover(Simulation& simulation) {
  verify_leases_survive(simulation, [](ProxyTestBed& test_bed) { test_bed.restart_leader(kOwnerId); });
}

void run_leases_across_handover(Simulation& simulation) {
  verify_leases_survive(simulation, [](ProxyTestBed& test_bed) {
    Cluster::stop_node(test_bed.wait_for_leader(kOwnerId), [] {});
  });
}

void run_leases_across_move(Simulation& simulation) {
  verify_leases_survive(simulation,
                        [](ProxyTestBed& test_bed) { move_owner_slot(test_bed, test_bed.directory_id); });
}

// The proxy reaches only the former owner, so the new one must wait for a coverage that it has not granted.
void run_change_after_acquisition(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId inode_id = test_bed.start_renewals(reader, kOwnerId, test_bed.choose_grantor());
  {
    const SetTraffic traffic(simulation, drop_packets([](const SetPacket& packet) {
                               return is_recall_to_proxy(packet) ||
                                      (is_coverage_of_proxy(packet) && packet.request.set_id() != kOwnerId);
                             }));
    simulation.run_for(kMaxCoverageDelay);
    test_bed.acquire_lease(reader, inode_id, test_bed.choose_grantor());
    move_owner_slot(test_bed, inode_id);
    test_bed.change_mode(inode_id, 2 * kMaxCoverageDelay);
    test_bed.expect_current_mode(test_bed.start_read(reader, inode_id));
  }
  test_bed.verify_convergence();
}

// The proxy goes on renewing its coverage, which must neither keep the lease nor extend the wait.
void run_lost_recalls_to_proxy(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId inode_id = test_bed.start_renewals(reader, kOwnerId, test_bed.choose_grantor());
  {
    const SetTraffic traffic(simulation, drop_packets(is_recall_to_proxy));
    test_bed.change_mode(inode_id, kMaxCoverageDelay);
    test_bed.expect_current_mode(test_bed.start_read(reader, inode_id));
  }
  test_bed.verify_convergence();
}

// The owner stops waiting for the proxy, whose reader keeps its session. That reader must get no further
// lease.
void run_session_without_coverage(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId inode_id = test_bed.start_renewals(reader, kOwnerId, test_bed.choose_grantor());
  {
    const SetTraffic traffic(simulation, drop_packets([](const SetPacket& packet) {
                               return is_recall_to_proxy(packet) || is_coverage_of_proxy(packet);
                             }));
    for (const Duration max_duration : {kMaxCoverageDelay, kMaxUndelayedDuration}) {
      test_bed.change_mode(inode_id, max_duration);
      test_bed.expect_current_mode(test_bed.start_read(reader, inode_id));
      share_directory(test_bed, {.inode_id = inode_id, .operation = pb::SetRequest::kGetPermissions});
      simulation.run_for(3s);
    }
  }
  test_bed.verify_convergence();
}

// The coverage ends and returns while the reader is idle.
void run_coverage_gap_of_idle_session(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  {
    const SetTraffic traffic(simulation, drop_packets(is_coverage_of_proxy));
    simulation.run_for(kMaxCoverageDelay);
    test_bed.change_mode(test_bed.directory_id, kMaxUndelayedDuration);
  }
  simulation.run_for(15s);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// The reader reaches the proxy's new leader, but gets no reply, so it still has the leases of the former
// epoch.
void run_unanswered_renewal_after_handover(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId other_id = test_bed.create_directory(kOwnerId);
  test_bed.acquire_lease(reader, other_id);
  test_bed.acquire_lease(reader, test_bed.directory_id);
  {
    const SetTraffic traffic(simulation, drop_packets([](const SetPacket& packet) {
                               return packet.is_reply(pb::SetRequest::kRenewSession);
                             }));
    Cluster::stop_node(test_bed.wait_for_leader(kProxyId), [] {});
    simulation.run_for(200ms);
    test_bed.start_change(other_id);
    simulation.run_for(200ms);
    test_bed.change_mode(test_bed.directory_id, kMaxSessionDelay);
  }
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// A silent holder delays the change, and another reader asks for a lease meanwhile.
void run_read_during_recall(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kOtherId);
  const ClientConnection silent_reader = test_bed.connect_reader(kProxyId);
  test_bed.start_renewals(reader, kOtherId);
  for (const ClientConnection& connection : {reader, silent_reader})
    test_bed.acquire_lease(connection, test_bed.directory_id, test_bed.choose_grantor());
  simulation.get_network().isolate(silent_reader.machine.get_address());
  simulation.run_for(simulation.get_random().generate_duration(0s, kProxyClientTerm));
  const Operation& change = test_bed.start_change(test_bed.directory_id);
  for (int count = 0; count < 4; ++count) {
    simulation.run_for(50ms);
    test_bed.wait_for_return(test_bed.start_read(reader, test_bed.directory_id));
  }
  test_bed.wait_for_return(change);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// However many leases a session has, at whichever owners, one request renews them all.
void run_renewals_of_many_leases(Simulation& simulation) {
  constexpr int kRoundCount = 100;
  constexpr Duration kRoundPeriod = 100ms;
  ProxyTestBed test_bed(simulation);
  Client& client = test_bed.connect_reader(kProxyId).client;
  std::array<InodeId, 12> inode_ids{};
  for (SetId index = 0; index < inode_ids.size(); ++index)
    inode_ids.at(index) = test_bed.create_directory(1 + index % 3);
  const auto count_requests = [&] {
    const std::uint64_t initial_count = client.get_router().get_statistics().request_count;
    for (int round = 0; round < kRoundCount; ++round) {
      for (const InodeId inode_id : inode_ids)
        expect_value(simulation.run_task(client.get_permissions(inode_id)), "a read");
      simulation.run_for(kRoundPeriod);
    }
    return client.get_router().get_statistics().request_count - initial_count;
  };
  count_requests();
  const std::uint64_t request_count = count_requests();
  expect_true(request_count <= kRoundCount * kRoundPeriod / (kReadLeaseTerm / 2),
              "the use of leases cost request_count={}", request_count);
  test_bed.verify_convergence();
}

// The owner's successor must wait for the longer term that its predecessor has granted.
void run_coverage_of_large_volume(Simulation& simulation) {
  ProxyTestBed test_bed(simulation, /*set_count=*/33);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId inode_id = test_bed.start_renewals(reader, kOwnerId, test_bed.choose_grantor());
  const SetTraffic traffic(simulation, drop_packets([](const SetPacket& packet) {
                             return is_recall_to_proxy(packet) || is_coverage_of_proxy(packet);
                           }));
  test_bed.restart_leader(kOwnerId);
  test_bed.wait_for_leader(kOwnerId);
  const Duration election_time = simulation.now();
  test_bed.change_mode(inode_id, 2 * kMaxCoverageDelay);
  // A term of 5 s and its margin, on a fast clock.
  expect_true(simulation.now() - election_time > 5400ms, "a successor waited only {} ms",
              (simulation.now() - election_time) / 1ms);
  test_bed.expect_current_mode(test_bed.start_read(reader, inode_id));
}

// A recovery can change records without a recall, so a proxy must read them again.
void run_proxy_cache_across_recovery(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  test_bed.acquire_lease(test_bed.connect_reader(kProxyId), test_bed.directory_id);
  pb::ConfigRequest request;
  request.mutable_start_recovery();
  expect_value(simulation.run_task(test_bed.get_cluster().get_admin().call(request)), "starting a recovery");
  bool has_fetched = false;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    has_fetched |= packet.request.get_permissions() == test_bed.directory_id &&
                   packet.request.lease_request().proxy_set_id() == kProxyId;
    return 0s;
  });
  test_bed.wait_for_recovery();
  test_bed.acquire_lease(test_bed.connect_reader(kProxyId), test_bed.directory_id);
  expect_true(has_fetched, "a proxy kept a lease from before the recovery");
}

// The leader that logs the new time delivers it to no proxy.
void run_access_time_across_failover(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId inode_id = test_bed.directory_id;
  expect_value(simulation.run_task(test_bed.get_client().set_attributes(inode_id, {.access_time = 0})),
               "utimens");
  Attributes attributes;
  for (int count = 0; count < 6; ++count) {
    simulation.run_for(2s);
    if (test_bed.choose_grantor() == Grantor::kProxy)
      share_directory(test_bed, {.inode_id = inode_id, .operation = pb::SetRequest::kGetAttributes});
    attributes = expect_value(simulation.run_task(reader.client.get_attributes(inode_id)), "get_attributes");
  }
  {
    const SetTraffic traffic(simulation, drop_packets([](const SetPacket& packet) {
                               return is_recall_to_proxy(packet) || is_coverage_of_proxy(packet);
                             }));
    pb::SetRequest request;
    request.mutable_advance_access_time()->set_inode_id(inode_id);
    simulation.run_task(test_bed.get_client().get_router().call_slot(get_slot(inode_id), request));
    test_bed.restart_leader(kOwnerId);
  }
  simulation.run_for(15s);
  const Attributes later =
      expect_value(simulation.run_task(reader.client.get_attributes(inode_id)), "get_attributes");
  expect_true(later.access_time != 0, "a holder kept the former access time");
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{
    {"coverage-of-large-volume", run_coverage_of_large_volume},
    {"proxy-cache-across-recovery", run_proxy_cache_across_recovery},
    {"access-time-across-failover", run_access_time_across_failover},

    {"leases-across-failover", run_leases_across_failover},
    {"leases-across-handover", run_leases_across_handover},
    {"leases-across-move", run_leases_across_move},
    {"change-after-acquisition", run_change_after_acquisition},
    {"lost-recalls-to-proxy", run_lost_recalls_to_proxy},
    {"session-without-coverage", run_session_without_coverage},
    {"coverage-gap-of-idle-session", run_coverage_gap_of_idle_session},
    {"unanswered-renewal-after-handover", run_unanswered_renewal_after_handover},
    {"read-during-recall", run_read_during_recall},
    {"renewals-of-many-leases", run_renewals_of_many_leases}};

}  // namespace
}  // namespace shoal::simulation
