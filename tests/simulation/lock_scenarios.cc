#include <list>

#include "client/locks/handle_locks.h"
#include "protocol/protocol_limits.h"
#include "simulation/failure.h"
#include "simulation/proxy_test_bed.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

pb::FileLock make_exclusive_lock() {
  pb::FileLock lock;
  lock.set_is_exclusive(true);
  lock.set_end(UINT64_MAX);
  return lock;
}

// A client with one open file.
struct LockUser {
  LockUser(TestBed& test_bed, const std::string& name, InodeId inode_id)
      : connection(test_bed.connect_client(name)),
        file(connection.client.open_file(inode_id)),
        locks(connection.client.open_locks(inode_id)) {}

  ClientConnection connection;
  std::unique_ptr<OpenFile> file;
  std::unique_ptr<FileLocks> locks;
};

Task<Status> write_and_sync(OpenFile& file, std::uint64_t offset, std::string content) {
  co_return co_await file.write(offset, Bytes(std::move(content)));
}

Task<> store_status(Task<Status> task, std::optional<Status>& status) { status = co_await task; }

// The holder is cut off with a write in progress, and keeps repeating it until the network heals.
void run_write_under_expired_lock(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()));
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser holder(test_bed, "holder", inode_id);
  const LockUser contender(test_bed, "contender", inode_id);
  const std::array offsets{0 * kChunkSize, 3 * kChunkSize};
  const std::uint64_t offset = simulation.get_random().choose_element(offsets);
  expect_value(simulation.run_task(holder.locks->try_lock(make_exclusive_lock())), "the first lock");
  expect_value(simulation.run_task(write_and_sync(*holder.file, offset, "one")), "the first write");

  simulation.get_network().isolate("holder");
  std::optional<Status> late_status;
  TaskScope scope;
  scope.spawn(store_status(write_and_sync(*holder.file, offset, "old"), late_status));
  expect_value(
      simulation.run_task(contender.locks->wait_for_lock(make_exclusive_lock(), [] { return false; })),
      "waiting for the expiry");
  expect_value(simulation.run_task(write_and_sync(*contender.file, offset, "new")), "the contender's write");
  simulation.get_network().heal();

  expect_true(simulation.run_until([&] { return late_status.has_value(); }, 1min), "the late write hangs");
  expect_code(*late_status, ErrorCode::kLockExpired, "the late write");
  expect_code(simulation.run_task(holder.locks->check_locks()), ErrorCode::kLockExpired, "check_locks");
  const Bytes content = expect_value(simulation.run_task(contender.file->read(offset, 3)), "read");
  expect_true(content.view() == "new", "the late write replaced the content with \"{}\"", content.view());
}

// A request of the first grant is delayed until its session has locked the file again, or until the set has
// forgotten the expiry.
void run_change_of_earlier_grant(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()), {0, 0});
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser holder(test_bed, "holder", inode_id);
  const LockUser contender(test_bed, "contender", inode_id);
  expect_value(simulation.run_task(holder.locks->try_lock(make_exclusive_lock())), "the first lock");
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kWriteInode) && packet.request.write_inode().end() == 2;
  });
  std::optional<Status> late_status;
  TaskScope scope;
  const bool locks_again = simulation.get_seed() % 4 != 0;
  if (locks_again) scope.spawn(store_status(write_and_sync(*holder.file, 0, "xx"), late_status));
  simulation.get_network().isolate("holder");
  expect_value(
      simulation.run_task(contender.locks->wait_for_lock(make_exclusive_lock(), [] { return false; })),
      "waiting for the expiry");
  expect_value(simulation.run_task(write_and_sync(*contender.file, 0, "new")), "the contender's write");
  expect_value(simulation.run_task(contender.locks->unlock(make_exclusive_lock())), "the contender's unlock");
  simulation.get_network().heal();

  if (locks_again) {
    expect_code(simulation.run_task(holder.locks->unlock(make_exclusive_lock())), ErrorCode::kLockExpired,
                "unlock");
    expect_value(simulation.run_task(holder.locks->try_lock(make_exclusive_lock())), "the second lock");
    gate.release();
    simulation.run_until([&] { return late_status.has_value(); }, 1min);
  } else {
    simulation.run_for(kRetryRetention + 1min);
    late_status =
        to_status(simulation.run_task(holder.connection.client.set_attributes(inode_id, {.size = 0})));
  }
  const Bytes content = expect_value(simulation.run_task(contender.file->read(0, 3)), "read");
  expect_true(content.view() == "new", "the late change replaced the content with \"{}\"", content.view());
  expect_code(late_status.value_or(ErrorCode::kTimeout), ErrorCode::kLockExpired, "the late change");
}

// Another thread's unlock overtakes a write, which must not fail.
void run_unlock_during_write(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()), {0, 0});
  const LockUser holder(test_bed, "holder", test_bed.create_unrecorded_file());
  expect_value(simulation.run_task(holder.locks->try_lock(make_exclusive_lock())), "lock");
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kWriteInode); });
  std::optional<Status> status;
  TaskScope scope;
  scope.spawn(
      store_status(write_and_sync(*holder.file, simulation.get_seed() % 2 * kChunkSize, "new"), status));
  gate.expect_packet();
  expect_value(simulation.run_task(holder.locks->unlock(make_exclusive_lock())), "unlock");
  gate.release();
  simulation.run_until([&] { return status.has_value(); }, 1min);
  expect_value(status.value_or(ErrorCode::kTimeout), "the overtaken write");
}

// The set grants a lock, but the reply arrives only after another session has the lock.
void run_late_lock_grant(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()), {0, 0});
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser holder(test_bed, "holder", inode_id);
  const LockUser contender(test_bed, "contender", inode_id);
  // The leader refuses a first mutation, whose sender does not know its clock yet.
  expect_value(simulation.run_task(write_and_sync(*holder.file, 0, "one")), "the first write");
  std::optional<Status> status;
  TaskScope scope;
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_reply(pb::SetRequest::kSetFileLocks); });
  scope.spawn(store_status(holder.locks->try_lock(make_exclusive_lock()), status));
  gate.expect_packet();
  simulation.get_network().isolate("holder");
  gate.open();
  expect_code(simulation.run_task(contender.locks->try_lock(make_exclusive_lock())), ErrorCode::kWouldBlock,
              "locking before the expiry");
  expect_value(
      simulation.run_task(contender.locks->wait_for_lock(make_exclusive_lock(), [] { return false; })),
      "waiting for the expiry");
  simulation.get_network().heal();
  simulation.run_until([&] { return status.has_value(); }, 1min);
  expect_code(status.value_or(ErrorCode::kTimeout), ErrorCode::kWouldBlock, "the delayed lock");
}

// The next holder only reads, so the late write would reach a chunk that has seen no newer one.
void run_read_after_expired_lock(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()));
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser holder(test_bed, "holder", inode_id);
  const LockUser contender(test_bed, "contender", inode_id);
  const std::string content(3 * kChunkSize, 'x');
  expect_value(simulation.run_task(holder.locks->try_lock(make_exclusive_lock())), "the first lock");
  expect_value(simulation.run_task(write_and_sync(*holder.file, 0, content)), "the first write");

  simulation.get_network().isolate("holder");
  expect_value(
      simulation.run_task(contender.locks->wait_for_lock(make_exclusive_lock(), [] { return false; })),
      "waiting for the expiry");
  simulation.get_network().heal();

  expect_code(simulation.run_task(write_and_sync(*holder.file, kChunkSize, "old")), ErrorCode::kLockExpired,
              "the late write");
  const Bytes result = expect_value(simulation.run_task(contender.file->read(0, content.size())), "read");
  expect_true(result.view() == content, "the late write changed the file under the next holder's lock");
}

// The fence of an expired lock raises the inode's data epoch, and recalls no read lease.
void run_leased_read_after_expired_lock(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()));
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser holder(test_bed, "holder", inode_id);
  const LockUser reader(test_bed, "reader", inode_id);
  const std::string content(2 * kChunkSize, 'x');
  expect_value(simulation.run_task(holder.locks->try_lock(make_exclusive_lock())), "the lock");
  expect_value(simulation.run_task(write_and_sync(*holder.file, 0, content)), "the write");
  share_file(test_bed, reader.connection.client, inode_id);

  simulation.get_network().isolate("holder");
  for (Duration elapsed{}; elapsed < 2 * kFileLockTimeout; elapsed += 500ms) {
    for (const std::uint64_t offset : {kChunkSize, 2 * kChunkSize - 5}) {
      const Bytes result = expect_value(simulation.run_task(reader.file->read(offset, 10)), "read");
      expect_true(result.view() == content.substr(offset, 10), "a read beside the fence gave other bytes");
    }
    simulation.run_for(500ms);
  }
}

// Each step lasts longer than the lock timeout.
void run_lock_through_failover_and_drain(Simulation& simulation) {
  ClusterOptions options = ClusterOptions::generate(simulation.get_random());
  options.set_count = 2;
  TestBed test_bed(simulation, options);
  Cluster& cluster = test_bed.get_cluster();
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser holder(test_bed, "holder", inode_id);
  const LockUser contender(test_bed, "contender", inode_id);
  const auto expect_lock_held = [&](std::string_view step) {
    for (Duration elapsed{}; elapsed < 3 * kFileLockTimeout; elapsed += 2s) {
      expect_code(simulation.run_task(contender.locks->try_lock(make_exclusive_lock())),
                  ErrorCode::kWouldBlock, step);
      simulation.run_for(2s);
    }
    expect_value(simulation.run_task(holder.locks->check_locks()), step);
  };
  expect_value(simulation.run_task(holder.locks->try_lock(make_exclusive_lock())), "the first lock");
  const SetId set_id = test_bed.find_owner(get_slot(inode_id));

  for (Node* node : cluster.list_members(set_id)) node->machine.lose_power();
  simulation.run_for(2 * kFileLockTimeout);
  // As the close of an inherited descriptor does, while a renewal is in progress.
  pb::FileLock range_of_other_owner = make_exclusive_lock();
  range_of_other_owner.set_owner_id(1);
  expect_value(simulation.run_task(holder.locks->unlock(range_of_other_owner), 1s),
               "an unlock without locks");
  cluster.start_all_nodes();
  expect_lock_held("locking after an outage");
  expect_value(simulation.run_task(cluster.drain_set(set_id)), "drain");
  expect_lock_held("locking during a drain");
  cluster.wait_until_healthy();
  expect_true(test_bed.find_owner(get_slot(inode_id)) != set_id, "the inode's slot did not move");
  expect_lock_held("locking after a drain");
  expect_value(simulation.run_task(holder.locks->unlock(make_exclusive_lock())), "unlock");
  expect_value(simulation.run_task(contender.locks->try_lock(make_exclusive_lock())), "the second lock");
}

pb::FileLock make_shared_lock() {
  pb::FileLock lock = make_exclusive_lock();
  lock.set_is_exclusive(false);
  return lock;
}

Task<Status> wait_for_lock(const LockUser& user, pb::FileLock lock) {
  return acquire_handle_lock(*user.locks, std::move(lock), [] { return false; });
}

Task<> lock_repeatedly(const LockUser& user, pb::FileLock lock, Duration hold_duration) {
  while (true) {
    expect_value(co_await wait_for_lock(user, lock), "a competitor's lock");
    co_await sleep_for(user.connection.machine.get_process().get_loop(), hold_duration);
    expect_value(co_await user.locks->unlock(lock), "a competitor's unlock");
  }
}

// Competitors lock again directly after each unlock, and their shared locks overlap.
void run_lock_waiter_among_competitors(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()));
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser waiter(test_bed, "waiter", inode_id);
  const std::array competing_locks{make_shared_lock(), make_exclusive_lock()};
  const pb::FileLock competing_lock = simulation.get_random().choose_element(competing_locks);
  std::list<LockUser> competitors;
  TaskScope scope;
  for (int index = 0; index < 4; ++index) {
    competitors.emplace_back(test_bed, fmt::format("competitor-{}", index), inode_id);
    scope.spawn(lock_repeatedly(competitors.back(), competing_lock, 300ms + index * 70ms));
  }
  for (int round_index = 0; round_index < 3; ++round_index) {
    simulation.run_for(1s);
    std::optional<Status> status;
    scope.spawn(store_status(wait_for_lock(waiter, make_exclusive_lock()), status));
    expect_true(simulation.run_until([&] { return status.has_value(); }, 10s), "the waiter starves");
    expect_value(*status, "the waiter's lock");
    expect_value(simulation.run_task(waiter.locks->unlock(make_exclusive_lock())), "the waiter's unlock");
  }
}

// The first reader may be waiting for the second, which a local file system would admit.
void run_shared_lock_behind_blocked_waiter(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()));
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser first_reader(test_bed, "first-reader", inode_id);
  const LockUser second_reader(test_bed, "second-reader", inode_id);
  const LockUser writer(test_bed, "writer", inode_id);
  expect_value(simulation.run_task(wait_for_lock(first_reader, make_shared_lock())), "the first shared lock");
  TaskScope scope;
  scope.spawn(wait_for_lock(writer, make_exclusive_lock()));
  simulation.run_for(1s);
  expect_value(simulation.run_task(wait_for_lock(second_reader, make_shared_lock()), 10s),
               "the second shared lock");
}

// An interrupted waiter closes its file, and the request with which it leaves the queue is lost.
void run_lost_queue_departure(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser holder(test_bed, "holder", inode_id);
  const LockUser waiter(test_bed, "waiter", inode_id);
  LockUser interrupted(test_bed, "interrupted", inode_id);
  expect_value(simulation.run_task(holder.locks->try_lock(make_exclusive_lock())), "the holder's lock");
  bool is_interrupted = false;
  std::optional<Status> waiter_status;
  TaskScope scope;
  scope.spawn(interrupted.locks->wait_for_lock(make_exclusive_lock(), [&] { return is_interrupted; }));
  simulation.run_for(2s);
  scope.spawn(store_status(wait_for_lock(waiter, make_exclusive_lock()), waiter_status));
  simulation.run_for(2s);

  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kFindLockConflict) &&
           packet.request.find_lock_conflict().queue_change() == pb::FindLockConflict::LEAVE;
  });
  is_interrupted = true;
  gate.expect_packet();
  gate.open();
  interrupted.locks = interrupted.connection.client.open_locks(inode_id);
  simulation.run_for(30s);

  scope.spawn(wait_for_lock(interrupted, make_exclusive_lock()));
  simulation.run_for(2s);
  expect_value(simulation.run_task(holder.locks->unlock(make_exclusive_lock())), "the holder's unlock");
  expect_true(simulation.run_until([&] { return waiter_status.has_value(); }, 10s),
              "a new wait has the queue position of the interrupted one");
  expect_value(*waiter_status, "the waiter's lock");
}

void run_lock_queue(Simulation& simulation) {
  constexpr int kWaiterCount = 30;
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()), kNoWorkers);
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser holder(test_bed, "holder", inode_id);
  expect_value(simulation.run_task(holder.locks->try_lock(make_exclusive_lock())), "the first lock");
  int query_count = 0;
  const SetTraffic traffic(simulation, [&](const SetPacket& packet) {
    if (packet.is_request(pb::SetRequest::kFindLockConflict)) ++query_count;
    return 0s;
  });
  std::list<LockUser> waiters;
  std::vector<int> grant_order;
  const auto lock_once = [&](const LockUser& user, int index) -> Task<> {
    expect_value(co_await wait_for_lock(user, make_exclusive_lock()), "a waiter's lock");
    grant_order.push_back(index);
    expect_value(co_await user.locks->unlock(make_exclusive_lock()), "a waiter's unlock");
  };
  for (int index = 0; index < kWaiterCount; ++index) {
    Client& client =
        waiters.emplace_back(test_bed, fmt::format("waiter-{}", index), inode_id).connection.client;
    expect_value(simulation.run_task(client.get_attributes(inode_id)), "finding the leader");
  }
  TaskScope scope;
  for (int index = 0; const LockUser& waiter : waiters) {
    scope.spawn(lock_once(waiter, index++));
    simulation.run_for(100ms);
  }
  simulation.run_for(3s);
  expect_value(simulation.run_task(holder.locks->unlock(make_exclusive_lock())), "the first unlock");
  expect_true(simulation.run_until([&] { return scope.empty(); }, 10s), "a waiter starves");
  expect_true(std::ranges::is_sorted(grant_order), "the locks were granted out of order");
  expect_true(query_count <= 5 * kWaiterCount, "{} waiters sent {} queries", kWaiterCount, query_count);
}

// As in a mount, the holder's session learns of the close only when its release barrier runs.
void run_lock_of_closed_handle(Simulation& simulation) {
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()), kNoWorkers);
  Cluster& cluster = test_bed.get_cluster();
  const InodeId inode_id = test_bed.create_unrecorded_file();
  const LockUser holder(test_bed, "holder", inode_id);
  const LockUser contender(test_bed, "contender", inode_id);
  const auto try_lock = [&](const LockUser& user, Duration timeout = 1min) {
    return simulation.run_task(user.locks->try_lock(make_exclusive_lock()), timeout);
  };
  bool is_closed = false;
  TaskScope releases;
  holder.locks->set_release_barrier([&]() -> Task<> {
    co_await sleep_for(holder.connection.machine.get_process().get_loop(), 1s);
    if (std::exchange(is_closed, false)) releases.spawn(holder.locks->release_handle(0));
  });
  expect_value(try_lock(holder), "the first lock");
  expect_code(try_lock(contender, 3s), ErrorCode::kWouldBlock, "locking beside an open handle");
  simulation.run_for(2s);  // The repeated polls end.

  if (simulation.get_seed() % 2 == 0) {
    for (Node* node : cluster.list_members(test_bed.find_owner(get_slot(inode_id))))
      node->machine.lose_power();
    cluster.start_all_nodes();
  }
  is_closed = true;
  expect_value(try_lock(contender), "locking after the close");
  expect_value(simulation.run_task(contender.locks->unlock(make_exclusive_lock())), "the contender's unlock");

  expect_value(try_lock(holder), "the second lock");
  simulation.get_network().isolate("holder");
  expect_code(try_lock(contender), ErrorCode::kWouldBlock, "locking beside a silent holder");
  expect_code(try_lock(contender, 2s), ErrorCode::kWouldBlock, "locking again beside a silent holder");
}

// The changes of one file's locks run one at a time.
void run_lock_timeouts_in_outage(Simulation& simulation) {
  constexpr int kOwnerCount = 4;
  TestBed test_bed(simulation, ClusterOptions::generate(simulation.get_random()), kNoWorkers);
  const LockUser holder(test_bed, "holder", test_bed.create_unrecorded_file());
  const Duration timeout = holder.connection.client.get_router().get_request_timeout();
  std::vector locks(kOwnerCount, make_shared_lock());
  for (std::uint64_t owner_id = 0; pb::FileLock & lock : locks) {
    lock.set_owner_id(++owner_id);
    expect_value(simulation.run_task(holder.locks->try_lock(lock)), "a shared lock");
  }
  simulation.get_network().isolate("holder");
  TaskScope changes;
  for (const pb::FileLock& lock : locks) {
    changes.spawn(holder.locks->try_lock(make_shared_lock()));
    changes.spawn(holder.locks->unlock(lock));
  }
  simulation.run_for(kFileLockTimeout);
  TaskScope checks;
  for (int index = 0; index < kOwnerCount; ++index) checks.spawn(holder.locks->check_locks());
  expect_true(simulation.run_until([&] { return checks.empty(); }, timeout + 1s),
              "check_locks exceeds request_timeout");
  expect_true(simulation.run_until([&] { return changes.empty(); }, timeout),
              "a change exceeds twice request_timeout");
  simulation.get_network().heal();
}

const DirectedScenarios kScenarios{
    {"lock-of-closed-handle", run_lock_of_closed_handle},
    {"lock-timeouts-in-outage", run_lock_timeouts_in_outage},
    {"change-of-earlier-grant", run_change_of_earlier_grant},
    {"unlock-during-write", run_unlock_during_write},
    {"late-lock-grant", run_late_lock_grant},
    {"lock-queue", run_lock_queue},
    {"lost-queue-departure", run_lost_queue_departure},
    {"write-under-expired-lock", run_write_under_expired_lock},
    {"read-after-expired-lock", run_read_after_expired_lock},
    {"leased-read-after-expired-lock", run_leased_read_after_expired_lock},
    {"lock-through-failover-and-drain", run_lock_through_failover_and_drain},
    {"lock-waiter-among-competitors", run_lock_waiter_among_competitors},
    {"shared-lock-behind-blocked-waiter", run_shared_lock_behind_blocked_waiter}};

}  // namespace
}  // namespace shoal::simulation
