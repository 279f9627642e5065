// Which requests shared and private keys cause, and what proxies pass on to their clients.
#include "simulation/failure.h"
#include "simulation/proxy_test_bed.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "tools/admin/client_eviction.h"

namespace shoal::simulation {
namespace {

std::uint64_t count_requests(const Client& client) {
  return client.get_router().get_statistics().request_count;
}

void run_known_path_after_pause(Simulation& simulation) {
  constexpr int kDepth = 20;
  ProxyTestBed test_bed(simulation);
  InodeId last_id = kRootInodeId;
  for (int depth = 0; depth < kDepth; ++depth) last_id = test_bed.create_file({last_id, "level"}, S_IFDIR);
  const auto count_walk_requests = [&](Client& client) {
    const std::uint64_t initial_count = count_requests(client);
    InodeId inode_id =
        expect_value(simulation.run_task(client.get_permissions(kRootInodeId)), "a read").inode_id;
    for (int depth = 0; depth < kDepth; ++depth)
      inode_id = expect_value(simulation.run_task(client.resolve({inode_id, "level"})), "resolve")
                     .attributes.inode_id;
    expect_true(inode_id == last_id, "a walk ended at another directory");
    return count_requests(client) - initial_count;
  };
  Client& client = test_bed.connect_reader(ProxyTestBed::kProxyId).client;
  const auto learn_path = [&](Client& reader) {
    for (int round = 0; round < 5; ++round) {
      count_walk_requests(reader);
      simulation.run_for(20s);
    }
  };
  const auto verify_walks_after_pauses = [&](Client& reader) {
    for (const Duration pause : {2s, 20s, 600s}) {
      const std::uint64_t initial_count = count_requests(reader);
      simulation.run_for(pause);
      expect_true(count_requests(reader) == initial_count, "an idle client sent requests");
      const std::uint64_t request_count = count_walk_requests(reader);
      expect_true(request_count == 1, "a known path cost {} requests after {} s", request_count, pause / 1s);
    }
  };
  // The first reader has its leases from the owners, and the last one from the proxy.
  learn_path(client);
  verify_walks_after_pauses(client);
  for (int index = 0; index < 3; ++index) learn_path(test_bed.connect_reader(ProxyTestBed::kProxyId).client);
  Client& last_client = test_bed.connect_reader(ProxyTestBed::kProxyId).client;
  learn_path(last_client);
  verify_walks_after_pauses(last_client);
  // Each of the two sets may first redirect the new client to its leader.
  const std::uint64_t request_count =
      count_walk_requests(test_bed.connect_reader(ProxyTestBed::kProxyId).client);
  expect_true(request_count <= 4, "a path that the proxy knows cost {} requests", request_count);
  const std::uint64_t cold_count =
      count_walk_requests(test_bed.connect_reader(ProxyTestBed::kOtherId).client);
  expect_true(cold_count <= kDepth + 4, "a path that the proxy does not know cost {} requests", cold_count);
  test_bed.verify_convergence();
}

void run_private_task_directory(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  Client& client = test_bed.connect_reader(ProxyTestBed::kProxyId).client;
  const auto run_call = [&](auto call) {
    return expect_value(simulation.run_task(std::move(call)), "a task's call");
  };
  {
    const SetTraffic traffic(simulation, [](const SetPacket& packet) {
      expect_true(!packet.request.has_proxy_read(), "a private directory was read through a proxy");
      return 0s;
    });
    const Location location{test_bed.create_unrecorded_directory(), "task"};
    const InodeId inode_id = run_call(client.create(location, {.mode = S_IFDIR | 0755})).inode_id;
    const auto walk_repeatedly = [&] {
      for (int count = 0; count < 20; ++count) {
        run_call(client.resolve(location));
        simulation.run_for(200ms);
      }
    };
    walk_repeatedly();
    run_call(client.create({inode_id, "output.tmp"}, {}));
    simulation.run_for(1min);
    walk_repeatedly();
    run_call(client.rename({inode_id, "output.tmp"}, {inode_id, "output"}));
    simulation.run_for(10s);
    walk_repeatedly();
    run_call(client.unlink({inode_id, "output"}));
    run_call(client.remove_directory(location));
  }
  test_bed.verify_convergence();
}

// Once the proxies have a file, further clients read it without its owners.
void run_popular_file(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const Location location{test_bed.directory_id, "module"};
  const InodeId inode_id = test_bed.create_file(location, S_IFREG, "old content");
  const auto expect_content = [&](Client& client, std::string_view expected) {
    expect_value(simulation.run_task(client.get_permissions(location.directory_id)), "get_permissions");
    const auto file =
        client.open_file(expect_value(simulation.run_task(client.lookup(location)), "lookup").inode_id);
    const Bytes content = expect_value(simulation.run_task(file->read(0, 4096)), "read");
    expect_true(content.view() == expected, "a popular file has the content '{}'", content.view());
  };
  std::vector<Client*> clients;
  const auto add_clients = [&] {
    for (SetId index = 0; index < 30; ++index)
      expect_content(*clients.emplace_back(&test_bed.connect_reader(1 + index % 3).client), "old content");
  };
  add_clients();
  {
    const SetTraffic traffic(simulation, [](const SetPacket& packet) {
      expect_true(!packet.request.has_lookup() && !packet.request.has_get_attributes() &&
                      !packet.request.has_read_chunk(),
                  "the owner of a popular file got {}", packet.request.ShortDebugString());
      return 0s;
    });
    add_clients();
  }
  test_bed.expect_success({.type = OperationType::kWrite, .inode_id = inode_id, .content = "new"});
  for (Client* client : clients) expect_content(*client, "new content");
  test_bed.create_file({location.directory_id, "next"}, S_IFREG, "next file");
  test_bed.expect_success(
      {.type = OperationType::kRename, .location = {location.directory_id, "next"}, .destination = location});
  for (Client* client : clients) expect_content(*client, "next file");
  test_bed.verify_convergence();
}

// A rename waits for the recall hook of a client that the owners do not know, and is announced to it.
void run_proxied_directory_move(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const Location location{test_bed.directory_id, "old"};
  const InodeId inode_id = test_bed.create_file(location, S_IFDIR);
  Client& client = test_bed.connect_reader(ProxyTestBed::kProxyId).client;
  std::string announced_name;
  const auto listener = client.watch_directory_moves([&](InodeId, Location destination) -> Task<> {
    announced_name = destination.name;
    co_return;
  });
  bool has_hook_finished = false;
  const RecallHooks::Subscription subscription(client.get_recall_hooks(), [&](LeaseKey key) -> Task<> {
    if (key.name != location.name) co_return;
    co_await sleep_for(client.get_router().get_loop(), 200ms);
    has_hook_finished = true;
  });
  for (int round = 0; round < 10; ++round) {
    simulation.run_for(20s);
    if (test_bed.choose_grantor() == ProxyTestBed::Grantor::kProxy) {
      share_directory(test_bed, {location.directory_id, location.name, pb::SetRequest::kLookup});
      share_directory(test_bed, {.inode_id = inode_id, .operation = pb::SetRequest::kGetAttributes});
    }
    expect_value(simulation.run_task(client.lookup(location)), "lookup");
    expect_value(simulation.run_task(client.get_attributes(inode_id)), "get_attributes");
  }
  const Operation& rename = test_bed.expect_success(
      {.type = OperationType::kRename, .location = location, .destination = {location.directory_id, "new"}});
  expect_true(rename.return_time - rename.call_time < 500ms, "a rename waited for a timeout: {}",
              rename.describe());
  expect_true(has_hook_finished, "a rename did not wait for a recall hook");
  expect_true(announced_name == "new", "a move was not announced through the proxy");
  test_bed.verify_convergence();
}

// The announcement of the reader's own rmdir reaches its proxy from a server, with the reader's session id.
void run_recall_after_relayed_move(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(ProxyTestBed::kProxyId);
  const Location location{test_bed.create_unrecorded_directory(), "removed"};
  const InodeId removed_id =
      expect_value(simulation.run_task(test_bed.get_client().create(location, {.mode = S_IFDIR | 0755})),
                   "mkdir")
          .inode_id;
  test_bed.acquire_lease(reader, removed_id);
  test_bed.acquire_lease(reader, test_bed.directory_id);
  expect_value(simulation.run_task(reader.client.remove_directory(location)), "rmdir");
  test_bed.change_mode(test_bed.directory_id, 300ms);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

void run_evicted_proxy_client(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(ProxyTestBed::kProxyId);
  const InodeId inode_id = test_bed.start_renewals(reader, ProxyTestBed::kOwnerId);
  simulator::Process& process = simulation.add_machine("evictor", Role::kAdministrator).start_process();
  auto& layout = process.emplace<VolumeLayout>(
      expect_value(simulation.run_task(test_bed.get_cluster().get_admin().fetch_layout()), "fetch_layout"));
  auto& router = process.emplace<Router>(process.get_transport(), layout, RouterOptions());
  expect_value(simulation.run_task(evict_client(router, reader.client.get_id())), "the eviction");
  expect_code(simulation.run_task(reader.client.get_permissions(inode_id)), ErrorCode::kEvicted,
              "a read of the evicted client");
  test_bed.verify_convergence();
}

void run_disconnected_proxy_client(Simulation& simulation) {
  ProxyTestBed test_bed(simulation);
  const ClientConnection reader = test_bed.connect_reader(ProxyTestBed::kProxyId);
  test_bed.acquire_lease(reader, test_bed.directory_id);
  simulation.run_task(reader.client.disconnect(1s));
  test_bed.wait_for_return(test_bed.start_read(reader, test_bed.directory_id));
  simulation.get_network().isolate(reader.machine.get_address());
  test_bed.change_mode(test_bed.directory_id, 200ms);
  test_bed.verify_last_change(reader, test_bed.directory_id);
}

const DirectedScenarios kScenarios{{"disconnected-proxy-client", run_disconnected_proxy_client},
                                   {"known-path-after-pause", run_known_path_after_pause},
                                   {"private-task-directory", run_private_task_directory},
                                   {"recall-after-relayed-move", run_recall_after_relayed_move},
                                   {"popular-file", run_popular_file},
                                   {"proxied-directory-move", run_proxied_directory_move},
                                   {"evicted-proxy-client", run_evicted_proxy_client}};

}  // namespace
}  // namespace shoal::simulation
