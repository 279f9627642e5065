// Races and failures of the leases that clients hold through proxies.
#include "client/locks/file_locks.h"
#include "protocol/file_lock_rules.h"
#include "protocol/lease_terms.h"
#include "protocol/protocol_limits.h"
#include "rpc/message_codec.h"
#include "server/leases/lease_proxy.h"
#include "simulation/failure.h"
#include "simulation/proxy_test_bed.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"

namespace shoal::simulation {
namespace {

constexpr SetId kOwnerId = ProxyTestBed::kOwnerId;
constexpr SetId kProxyId = ProxyTestBed::kProxyId;
constexpr SetId kOtherId = ProxyTestBed::kOtherId;
constexpr Duration kMaxUndelayedDuration = 500ms;
constexpr Duration kMaxFailureDelay = 3s;
constexpr Duration kMaxOutageDelay = ProxyTestBed::kProxyExpiryTime + kMaxFailureDelay;

// By the seed, one server is the owner and the proxy.
SetId choose_proxy(Simulation& simulation) { return simulation.get_seed() % 2 == 0 ? kOwnerId : kProxyId; }

void run_dead_proxy_client(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(choose_proxy(simulation));
  const ClientConnection live_reader = test_bed.connect_reader(choose_proxy(simulation));
  const InodeId other_id = test_bed.start_renewals(live_reader, kOwnerId);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  simulation.get_network().isolate(reader.machine.get_address());
  const Operation& change = test_bed.start_change(test_bed.directory_id);
  test_bed.change_mode(other_id, kMaxUndelayedDuration);
  test_bed.expect_current_mode(test_bed.start_read(live_reader, other_id));
  expect_true(test_bed.wait_for_return(change).return_time - change.call_time < kMaxFailureDelay,
              "a dead reader delayed too long: {}", change.describe());
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

void run_proxy_failover(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(choose_proxy(simulation));
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  Machine& leader = test_bed.wait_for_leader(choose_proxy(simulation)).machine;
  if (simulation.get_random().generate_bool()) simulation.get_network().isolate(leader.get_address());
  leader.crash();
  test_bed.change_mode(test_bed.directory_id, kMaxFailureDelay);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// A new proxy leader that gets the acknowledgement late must not provoke many more.
void run_late_acknowledgement_after_proxy_failover(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(choose_proxy(simulation));
  test_bed.start_renewals(reader, ProxyTestBed::kOtherId);
  // The reader connects to the followers meanwhile.
  simulation.run_for(15s);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  int push_count = 0;
  simulation.get_network().set_filter([&](const simulator::Packet& packet) -> Duration {
    if (packet.service != Service::kClient || packet.get_destination() != reader.machine.get_address())
      return 0s;
    const pb::Recall recall = *decode_body<pb::Recall>(packet.message.body);
    if (recall.has_session_update()) ++push_count;
    return 1s;
  });
  test_bed.wait_for_leader(choose_proxy(simulation)).machine.crash();
  test_bed.change_mode(test_bed.directory_id, kMaxFailureDelay);
  simulation.get_network().set_filter(nullptr);
  expect_true(push_count > 0 && push_count <= 30, "one change caused push_count={} recalls", push_count);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// The reader is cut off, so its lease on the directory's times must expire before the create returns.
void run_create_after_proxy_failover(Simulation& simulation) {
  // The promised 0.7 s on a slow clock, and the commits.
  constexpr Duration kMaxDelay = 1s;
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(choose_proxy(simulation));
  simulation.run_for(2s);
  share_directory(test_bed, {.inode_id = test_bed.directory_id, .operation = pb::SetRequest::kGetAttributes});
  share_file(test_bed, reader.client, test_bed.directory_id);
  const Operation read{.type = OperationType::kGetAttributes, .inode_id = test_bed.directory_id};
  const auto previous_time =
      test_bed.wait_for_return(test_bed.start_operation(reader, read)).attributes.change_time;
  simulation.get_network().isolate(reader.machine.get_address());
  test_bed.wait_for_leader(choose_proxy(simulation)).machine.crash();
  test_bed.wait_for_leader(choose_proxy(simulation));
  const auto election_time = simulation.now();
  test_bed.create_file({test_bed.directory_id, "new"});
  const Duration delay = simulation.now() - election_time;
  expect_true(delay < kMaxDelay, "a create after the election took {} ms", delay / 1ms);
  const Operation& late_read = test_bed.start_operation(reader, read);
  simulation.get_network().heal();
  expect_true(test_bed.wait_for_return(late_read).attributes.change_time > previous_time,
              "a reader saw an outdated change_time: {}", late_read.describe());
  test_bed.get_cluster().start_all_nodes();
  test_bed.verify_convergence();
}

// Only a client that misses the drain makes the successor wait.
void run_proxy_handover(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(choose_proxy(simulation));
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  const bool is_cut_off = simulation.get_random().generate_bool();
  if (is_cut_off) simulation.get_network().isolate(reader.machine.get_address());
  Node& leader = test_bed.wait_for_leader(choose_proxy(simulation));
  Cluster::stop_node(leader, [] {});
  expect_true(simulation.run_until([&] { return !leader.machine.is_running(); }, 1min),
              "the leader did not stop");
  test_bed.change_mode(test_bed.directory_id, is_cut_off ? kMaxFailureDelay : kMaxUndelayedDuration);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// The grant to the proxy is delayed beyond a change. Another reader joins that fetch after the change.
void run_overtaken_proxy_grant(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  test_bed.acquire_lease(test_bed.connect_reader(kOtherId), test_bed.directory_id);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const ClientConnection late_reader = test_bed.connect_reader(kProxyId);
  for (const ClientConnection& connection : {reader, late_reader})
    test_bed.wait_for_return(test_bed.start_read(connection, test_bed.directory_id));
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_reply(pb::SetRequest::kGetPermissions) &&
           packet.request.lease_request().proxy_set_id() != kNoSet;
  });
  const Operation& first_read = test_bed.start_read(reader, test_bed.directory_id);
  gate.expect_packet();
  gate.open();
  test_bed.change_mode(test_bed.directory_id, kMaxUndelayedDuration);
  const Operation& late_read = test_bed.start_read(late_reader, test_bed.directory_id);
  simulation.run_for(5ms);
  gate.release();
  test_bed.expect_current_mode(late_read);
  test_bed.wait_for_return(first_read);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

void run_overtaken_client_grant(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(choose_proxy(simulation));
  test_bed.acquire_lease(reader, test_bed.directory_id);
  // The reader loses its lease, and its proxy gets another.
  test_bed.change_mode(test_bed.directory_id, kMaxUndelayedDuration);
  test_bed.acquire_lease(test_bed.connect_reader(choose_proxy(simulation)), test_bed.directory_id);
  simulation.run_for(2 * kProxyClientTerm);
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_reply(pb::SetRequest::kProxyRead); });
  const Operation& first_read = test_bed.start_read(reader, test_bed.directory_id);
  gate.expect_packet();
  test_bed.change_mode(test_bed.directory_id, kMaxUndelayedDuration);
  gate.release();
  test_bed.wait_for_return(first_read);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

void run_deposed_proxy(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  Node& leader = test_bed.wait_for_leader(kProxyId);
  test_bed.block_links({&leader}, test_bed.get_cluster().list_nodes());
  // The successor's recall would make the reader look for the new leader.
  for (const Node* node : test_bed.get_cluster().list_members(kProxyId)) {
    if (node != &leader)
      simulation.get_network().block_link(node->get_address(), reader.machine.get_address());
  }
  leader.machine.get_process().get_loop().pause();
  test_bed.change_mode(test_bed.directory_id, kMaxFailureDelay);
  const Operation& read = test_bed.start_read(reader, test_bed.directory_id);
  simulation.run_for(1ms);
  leader.machine.get_process().get_loop().resume();
  test_bed.expect_current_mode(read);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// The proxy reaches only the former leader of the owner, which resumes whenever a renewal is waiting.
void run_deposed_owner(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  Node& leader = test_bed.wait_for_leader(kOwnerId);
  NodeList followers = test_bed.get_cluster().list_members(kOwnerId);
  std::erase(followers, &leader);
  test_bed.block_links(followers, {&leader});
  for (const SetId set_id : {kProxyId, kOtherId})
    test_bed.block_links(followers, test_bed.get_cluster().list_members(set_id));
  for (int count = 0; count < 4; ++count) {
    leader.machine.get_process().get_loop().pause();
    simulation.run_for(1400ms);
    leader.machine.get_process().get_loop().resume();
    simulation.run_for(10ms);
  }
  // Before it steps down, the former leader would recall the lease itself.
  simulation.run_for(700ms);
  test_bed.change_mode(test_bed.directory_id, kMaxOutageDelay);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// A server of a third set would relay the requests between the owner and the proxy.
void isolate_owner_set(ProxyTestBed& test_bed) {
  const NodeList owner_nodes = test_bed.get_cluster().list_members(kOwnerId);
  NodeList other_nodes = test_bed.get_cluster().list_nodes();
  for (Node* node : owner_nodes) std::erase(other_nodes, node);
  test_bed.block_links(owner_nodes, other_nodes);
}

void run_cut_off_owner(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  test_bed.start_renewals(reader, kOtherId);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  isolate_owner_set(test_bed);
  test_bed.change_mode(test_bed.directory_id, kMaxOutageDelay);
  expect_true(test_bed.max_renewal_duration == 0s, "a read waited for an unrelated owner");
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// The proxy goes on serving its reader until its lease expires, so the wait must not be too short either.
void run_failovers_of_cut_off_owner(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  test_bed.start_renewals(reader, kOtherId);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  isolate_owner_set(test_bed);
  const Operation& change = test_bed.start_change(test_bed.directory_id);
  Duration outage_duration{};
  // The first failover precedes the end of the proxy's lease, and the second the end of the wait.
  for (const Duration delay : {500ms, 3300ms}) {
    if (simulation.run_until([&] { return !change.is_indeterminate(); }, delay)) break;
    const Duration crash_time = simulation.now();
    test_bed.restart_leader(kOwnerId);
    test_bed.wait_for_leader(kOwnerId);
    outage_duration += simulation.now() - crash_time;
  }
  expect_true(
      test_bed.wait_for_return(change).return_time - change.call_time < kMaxOutageDelay + outage_duration,
      "a new owner restarted the wait for a proxy: {}", change.describe());
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

void run_proxy_set_outage(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId other_id = test_bed.start_renewals(test_bed.connect_reader(kOtherId), kOwnerId);
  const InodeId renewed_id = test_bed.start_renewals(reader, kOtherId);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  for (const Node* node : test_bed.get_cluster().list_members(kProxyId))
    simulation.get_network().isolate(node->get_address());
  test_bed.change_mode(other_id, kMaxUndelayedDuration);
  test_bed.change_mode(test_bed.directory_id, kMaxOutageDelay);
  test_bed.acquire_lease(reader, renewed_id);
  expect_true(test_bed.max_renewal_duration < kMaxUndelayedDuration, "a read waited {} ms for its proxy",
              test_bed.max_renewal_duration / 1ms);
  test_bed.change_mode(renewed_id, kMaxUndelayedDuration);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

void run_owner_failovers_during_recall(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  test_bed.start_renewals(reader, kOtherId);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kRecallReadLease) && packet.request.set_id() == kProxyId;
  });
  const Operation& change = test_bed.start_change(test_bed.directory_id);
  for (int count = 0; count < 2; ++count) {
    simulation.run_for(400ms);
    test_bed.restart_leader(kOwnerId);
  }
  gate.open();
  expect_true(simulation.run_until([&] { return !change.is_indeterminate(); }, kMaxFailureDelay),
              "a new owner waited for a live proxy");
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// The change comes when the new leader no longer recalls its predecessor's leases.
void run_change_long_after_failover(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  test_bed.start_renewals(reader, kOtherId);
  test_bed.acquire_lease(reader, test_bed.directory_id, test_bed.choose_grantor());
  test_bed.restart_leader(kOwnerId);
  simulation.run_for(kMaxOutageDelay);
  test_bed.change_mode(test_bed.directory_id, kMaxUndelayedDuration);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

// The long names fill the log of an idle session. The entry of the first change is lost in the gap.
void run_invalidation_log_overflow(Simulation& simulation) {
  constexpr std::size_t kNameLength = 250;
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId parent_id = test_bed.create_unrecorded_directory();
  const InodeId inode_id = test_bed.create_directory(kOwnerId);
  std::vector<Location> locations;
  for (std::size_t index = 0; index <= SessionTable::kMaxLogSize / kNameLength; ++index) {
    const Location& location = locations.emplace_back(parent_id, fmt::format("{:0{}}", index, kNameLength));
    expect_value(simulation.run_task(test_bed.get_client().create(location, {.mode = S_IFDIR | 0755})),
                 "mkdir");
  }
  for (int round = 0; round < 4; ++round) {
    for (const Location& location : locations)
      expect_value(simulation.run_task(reader.client.resolve(location)), "resolve");
    test_bed.acquire_lease(reader, inode_id);
    test_bed.acquire_lease(reader, test_bed.directory_id);
  }
  simulation.run_for(2 * kProxyClientTerm);
  const std::uint64_t request_count = reader.client.get_router().get_statistics().request_count;
  test_bed.change_mode(inode_id, kMaxUndelayedDuration);
  for (const Location& location : locations)
    expect_value(simulation.run_task(test_bed.get_client().remove_directory(location)), "rmdir");
  expect_true(reader.client.get_router().get_statistics().request_count == request_count,
              "an idle client sent requests");
  test_bed.acquire_lease(reader, test_bed.directory_id);
  test_bed.verify_last_change(reader, inode_id);
}

// Popular files push the key out of the proxy's cache. The reader is then cut off.
void run_full_proxy_cache(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  test_bed.start_renewals(reader, kOtherId);
  test_bed.acquire_lease(reader, test_bed.directory_id);
  Client& filler = test_bed.connect_reader(kProxyId).client;
  const InodeId parent_id = test_bed.create_unrecorded_directory();
  const NewFile file{.content = Bytes(std::string(kMaxLeasedContentSize, 'x'))};
  bool was_recalled = false;
  const RecallHooks::Subscription subscription(reader.client.get_recall_hooks(), [&](LeaseKey key) -> Task<> {
    was_recalled |= key.inode_id == test_bed.directory_id;
    co_return;
  });
  for (std::size_t index = 0; index <= LeaseProxy::kMaxCacheSize / kMaxLeasedContentSize; ++index) {
    const InodeId inode_id =
        expect_value(
            simulation.run_task(test_bed.get_client().create({parent_id, std::to_string(index)}, file)),
            "create")
            .inode_id;
    share_file(test_bed, filler, inode_id);
    expect_value(simulation.run_task(filler.open_file(inode_id)->read(0, 1)), "read");
  }
  // The reader's next renewal carries the entry.
  if (simulation.get_random().generate_bool()) {
    simulation.run_for(kProxyClientTerm);
    expect_true(was_recalled, "the proxy did not recall the key that it evicted");
  }
  simulation.get_network().isolate(reader.machine.get_address());
  test_bed.change_mode(test_bed.directory_id, kMaxFailureDelay);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

void run_shared_key_in_moved_slot(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  std::vector<InodeId> inode_ids(10);
  for (InodeId& inode_id : inode_ids) {
    inode_id = test_bed.create_directory(kOwnerId);
    test_bed.acquire_lease(reader, inode_id);
  }
  expect_value(simulation.run_task(test_bed.get_cluster().add_servers(2, 0)), "adding sets");
  test_bed.get_cluster().wait_until_healthy();
  for (const InodeId inode_id : inode_ids) {
    test_bed.change_mode(inode_id, kMaxFailureDelay);
    test_bed.expect_current_mode(test_bed.start_read(reader, inode_id));
    simulation.run_for(3s);
  }
  test_bed.verify_convergence();
}

// The mark is older than the proxy's set, and the owner fails while the store is down.
void run_new_proxy_set(Simulation& simulation) {
  constexpr SetId kNewSetId = 4;
  ProxyTestBed test_bed(simulation);
  test_bed.acquire_lease(test_bed.connect_reader(kProxyId), test_bed.directory_id);
  expect_value(simulation.run_task(test_bed.get_cluster().add_servers(1, 0)), "adding a set");
  test_bed.get_cluster().wait_until_healthy();
  const ClientConnection reader = test_bed.connect_reader(kNewSetId);
  const SetId owner_id = test_bed.find_owner(get_slot(test_bed.directory_id));
  for (Node* node : test_bed.get_cluster().list_config_nodes()) node->machine.crash();
  test_bed.acquire_lease(reader, test_bed.directory_id);
  test_bed.restart_leader(owner_id);
  test_bed.change_mode(test_bed.directory_id, kMaxFailureDelay);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

void run_removed_proxy_set(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId inode_id = test_bed.start_renewals(reader, kOwnerId);
  expect_value(simulation.run_task(test_bed.get_cluster().drain_set(kProxyId)), "draining a set");
  simulation.run_for(simulation.get_random().generate_duration(0s, 300ms));
  simulation.get_network().isolate(reader.machine.get_address());
  AdminClient& admin = test_bed.get_cluster().get_admin();
  while (!expect_value(simulation.run_task(admin.fetch_layout()), "fetch_layout").is_removed(kProxyId))
    simulation.run_for(20ms);
  simulation.run_for(20ms);
  test_bed.change_mode(inode_id, kMaxFailureDelay);
  test_bed.verify_last_change(reader, inode_id);
}

// The owner has not heard of the opener, nor lately of its proxy, when the file is unlinked.
void run_proxied_opener(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const Location location{kRootInodeId, "file"};
  const InodeId inode_id = test_bed.create_file(location);
  test_bed.expect_success(
      {.type = OperationType::kWrite, .inode_id = inode_id, .offset = kChunkSize, .content = "data"});
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  share_file(test_bed, reader.client, inode_id);
  simulation.run_for(2 * kUseRetention);
  expect_value(simulation.run_task(reader.client.get_attributes(inode_id)), "get_attributes");
  std::unique_ptr<OpenFile> file = reader.client.open_file(inode_id);
  simulation.get_network().isolate(reader.machine.get_address());
  test_bed.expect_success({.type = OperationType::kUnlink, .location = location});
  simulation.run_for(kMaxHolderOutage * 3 / 4);
  simulation.get_network().heal();
  const Bytes content =
      expect_value(simulation.run_task(file->read(kChunkSize, 4)), "reading an unlinked file");
  expect_true(content.view() == "data", "an unlinked file has wrong content");
  file = nullptr;
  test_bed.verify_convergence();
}

// The expiry of an exclusive lock raises the data epoch of a file whose attributes a proxy holds.
void run_lock_expiry_on_shared_file(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const InodeId inode_id = test_bed.create_file({kRootInodeId, "file"});
  test_bed.expect_success(
      {.type = OperationType::kWrite, .inode_id = inode_id, .offset = kChunkSize, .content = "data"});
  const ClientConnection holder = test_bed.connect_client("holder");
  pb::FileLock lock;
  lock.set_is_exclusive(true);
  lock.set_end(UINT64_MAX);
  std::unique_ptr<FileLocks> locks = holder.client.open_locks(inode_id);
  expect_value(simulation.run_task(locks->try_lock(lock)), "try_lock");
  const ClientConnection reader = test_bed.connect_reader(choose_proxy(simulation));
  share_file(test_bed, reader.client, inode_id);
  const LeaseRef lease =
      expect_value(simulation.run_task(reader.client.get_attributes(inode_id)), "get_attributes").lease;
  locks = nullptr;  // Stops the renewals without an unlock.
  {
    // At even seeds, the leader that logs the expiry delivers no recall.
    const bool fails_over = simulation.get_seed() % 2 == 0;
    const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
      return fails_over && packet.request.has_recall_read_lease() ? std::nullopt
                                                                  : std::optional<Duration>(0s);
    });
    simulation.run_for(2 * kFileLockTimeout);
    if (fails_over) test_bed.restart_leader(test_bed.find_owner(get_slot(inode_id)));
  }
  simulation.run_for(3s);
  std::unique_ptr<OpenFile> file = reader.client.open_file(inode_id);
  const Bytes content = expect_value(simulation.run_task(file->read(kChunkSize, 4), kMaxUndelayedDuration),
                                     "reading after the lock's expiry");
  expect_true(content.view() == "data", "expected \"data\", but read {:?}", content.view());
  expect_true(lease.get_expiry_time() == MonotonicTime::min(), "a lease kept the former data epoch");
  file = nullptr;
  test_bed.verify_convergence();
}

// A link is prepared while the owner marks the file in order to send it with its entry.
void run_link_during_prefetch(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(kProxyId);
  const InodeId other_id = test_bed.create_directory(kOtherId);
  const Operation lookup{.type = OperationType::kLookup, .location = {test_bed.directory_id, "file"}};
  test_bed.create_file(lookup.location);
  for (int round = 0; round < 8; ++round) {
    test_bed.wait_for_return(test_bed.start_operation(reader, lookup));
    test_bed.expect_success(lookup);
    simulation.run_for(3s);
  }
  for (int round = 0; round < 40; ++round) {
    test_bed.expect_success({.type = OperationType::kUnlink, .location = lookup.location});
    const InodeId inode_id = test_bed.create_file(lookup.location);
    simulation.run_for(2s);
    const Operation& first_lookup = test_bed.start_operation(reader, lookup);
    simulation.run_for(simulation.get_random().generate_duration(0ms, 3ms));
    test_bed.expect_success(
        {.type = OperationType::kLink, .location = {other_id, std::to_string(round)}, .inode_id = inode_id});
    test_bed.wait_for_return(first_lookup);
    const Operation& last_lookup = test_bed.wait_for_return(test_bed.start_operation(reader, lookup));
    expect_true(last_lookup.attributes.link_count == 2, "a reader saw an outdated link count: {}",
                last_lookup.describe());
  }
  test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{
    {"link-during-prefetch", run_link_during_prefetch},
    {"lock-expiry-on-shared-file", run_lock_expiry_on_shared_file},
    {"full-proxy-cache", run_full_proxy_cache},
    {"dead-proxy-client", run_dead_proxy_client},
    {"proxy-failover", run_proxy_failover},
    {"create-after-proxy-failover", run_create_after_proxy_failover},
    {"late-acknowledgement-after-proxy-failover", run_late_acknowledgement_after_proxy_failover},
    {"proxy-handover", run_proxy_handover},
    {"overtaken-proxy-grant", run_overtaken_proxy_grant},
    {"overtaken-client-grant", run_overtaken_client_grant},
    {"deposed-proxy", run_deposed_proxy},
    {"deposed-owner", run_deposed_owner},
    {"cut-off-owner", run_cut_off_owner},
    {"failovers-of-cut-off-owner", run_failovers_of_cut_off_owner},
    {"proxy-set-outage", run_proxy_set_outage},
    {"owner-failovers-during-recall", run_owner_failovers_during_recall},
    {"change-long-after-failover", run_change_long_after_failover},
    {"invalidation-log-overflow", run_invalidation_log_overflow},
    {"shared-key-in-moved-slot", run_shared_key_in_moved_slot},
    {"new-proxy-set", run_new_proxy_set},
    {"removed-proxy-set", run_removed_proxy_set},
    {"proxied-opener", run_proxied_opener}};

}  // namespace
}  // namespace shoal::simulation
