// The POSIX layer while other clients change what it has checked, and the leases on which its checks rely.
#include "posix/acl.h"
#include "posix/directory_path.h"
#include "posix/extended_attributes.h"
#include "posix/volume.h"
#include "simulation/failure.h"
#include "simulation/scenario.h"
#include "simulation/set_traffic.h"
#include "simulation/test_bed.h"

namespace shoal::simulation {
namespace {

constexpr std::uint32_t kUserId = 1000;

// A directory of root, whose client is the test bed's, and a second client for the user.
struct TwoUsers {
  TwoUsers(Simulation& simulation, std::uint32_t widening_threshold)
      : test_bed(simulation, generate_cluster_options(simulation, 2, widening_threshold), kNoWorkers),
        root(test_bed.get_client()),
        user(test_bed.connect_client("user").client) {
    directory = run_task(root.set_attributes(test_bed.create_unrecorded_directory(), {.permissions = 01777}));
  }

  template <typename T>
  T run_task(Task<Result<T>> task) {
    return expect_value(test_bed.get_simulation().run_task(std::move(task)), "an operation");
  }

  // By the seed, every leader fails or none.
  void fail_over() {
    if (test_bed.get_simulation().get_random().choose_value({false, true})) return;
    for (const SetId set_id : {1, 2}) test_bed.get_cluster().find_leader(set_id)->machine.crash();
    test_bed.get_cluster().start_all_nodes();
  }

  // Runs `change` after the user's `operation` has made its checks, and before a server receives its
  // mutation.
  template <typename T>
  Status run_with_race(Task<Result<T>> operation, const std::function<void()>& change) {
    Simulation& simulation = test_bed.get_simulation();
    PacketGate gate(simulation, [](const SetPacket& packet) {
      return packet.packet.get_source() == "user" && packet.request.has_retry_id();
    });
    std::optional<Status> status;
    const auto run_operation = [&]() -> Task<> { status = to_status(co_await operation); };
    TaskScope scope;
    scope.spawn(run_operation());
    gate.expect_packet();
    change();
    fail_over();
    gate.release();
    while (!status) simulation.run_for(10ms);
    return *status;
  }

  TestBed test_bed;
  Client& root;
  Client& user;
  Attributes directory;
};

std::uint32_t choose_threshold(Simulation& simulation) {
  return simulation.get_random().choose_value({0, 100});
}

// By the seed, a library's caller or one that a kernel has checked.
Caller choose_caller(Simulation& simulation) {
  return {
      .uid = kUserId,
      .gid = kUserId,
      .check_scope = simulation.get_random().choose_value({CheckScope::kAllInodes, CheckScope::kNoInodes})};
}

// Root's file replaces the user's in a sticky directory, while the user removes, renames or replaces that
// name.
void run_sticky_bit_race(Simulation& simulation) {
  TwoUsers users(simulation, choose_threshold(simulation));
  const Caller caller = choose_caller(simulation);
  const auto create_file = [&](const char* file_name, std::uint32_t uid) {
    posix::Name name{.directory = users.directory, .name = file_name};
    const InodeId inode_id = users.run_task(users.root.create(name.get_location(), {.uid = uid})).inode_id;
    if (caller.check_scope == CheckScope::kNoInodes) name.kernel_checked_id = inode_id;
    return name;
  };
  const posix::Name contested = create_file("contested", kUserId);
  const posix::Name own = create_file("own", kUserId);
  const posix::Name replacement = create_file("replacement", 0);
  const std::uint64_t choice = simulation.get_seed() % 3;
  const Status status = users.run_with_race(
      choice == 0 ? posix::remove_file(users.user, caller, contested)
                  : posix::rename_entry(users.user, caller, choice == 1 ? contested : own,
                                        choice == 1 ? own : contested, RenameMode::kReplace),
      [&] { users.run_task(users.root.rename(replacement.get_location(), contested.get_location())); });
  const Result<Attributes> kept = simulation.run_task(users.root.lookup(contested.get_location()));
  expect_true(kept && kept->uid == 0, "the user removed root's file from a sticky directory");
  expect_code(status, contested.kernel_checked_id ? ErrorCode::kStaleHandle : ErrorCode::kNotPermitted,
              "the removal");
  users.test_bed.verify_convergence();
}

// Root takes the user's file while the user makes it setuid.
void run_chown_race(Simulation& simulation) {
  TwoUsers users(simulation, choose_threshold(simulation));
  const Caller caller = choose_caller(simulation);
  const InodeId inode_id =
      users.run_task(users.root.create({users.directory.inode_id, "file"}, {.uid = kUserId})).inode_id;
  const Status status = users.run_with_race(
      posix::change_attributes(users.user, caller, {.inode_id = inode_id, .kernel_checked_uid = kUserId},
                               {.permissions = 04755}),
      [&] { users.run_task(users.root.set_attributes(inode_id, {.uid = 0})); });
  expect_true((users.run_task(users.root.get_attributes(inode_id)).mode & S_ISUID) == 0,
              "the user made root's file setuid");
  expect_code(status, ErrorCode::kNotPermitted, "the chmod");
  users.test_bed.verify_convergence();
}

// Reads what a kernel reads to resolve the last of `steps`.
Task<Status> walk_path(Client& client, const std::vector<posix::PathStep>& steps) {
  SHOAL_CO_TRY(co_await client.get_attributes(kRootInodeId));
  for (const posix::PathStep& step : steps) {
    const Location location{step.directory.parent_id, step.name};
    SHOAL_CO_TRY(co_await client.resolve(location));
    SHOAL_CO_TRY(co_await client.get_attributes(step.directory.inode_id));
  }
  co_return {};
}

// A warm walk waits for no server, and one request renews the leases of each set. Then every pushed recall is
// lost while the user keeps renewing, and the user must still see each change as soon as it has returned.
void run_lost_recall(Simulation& simulation) {
  TwoUsers users(simulation, 100);
  const InodeId parent_id = users.directory.inode_id;
  const Acl acl{{ACL_USER_OBJ, 7}, {ACL_USER, 5, kUserId}, {ACL_GROUP_OBJ, 0}, {ACL_MASK, 5}, {ACL_OTHER, 0}};
  const InodeId inode_id =
      users
          .run_task(users.root.create({parent_id, "quiet"},
                                      {.mode = S_IFDIR | 0750, .access_acl = encode_acl(acl)}))
          .inode_id;
  const auto steps =
      users.run_task(posix::find_directory_path(users.user, inode_id, [](InodeId) { return ""; }));
  const auto repeat_walk = [&]() -> Task<> {
    while (true) {
      static_cast<void>(co_await walk_path(users.user, steps));
      co_await sleep_for(users.user.get_router().get_loop(), 10ms);
    }
  };
  TaskScope walker;
  walker.spawn(repeat_walk());
  simulation.run_for(1min);
  const std::uint64_t initial_count = users.user.get_router().get_statistics().request_count;
  simulation.run_for(10s);
  const std::uint64_t request_count = users.user.get_router().get_statistics().request_count - initial_count;
  expect_true(request_count <= 70, "1,000 warm walks on two sets sent {} requests", request_count);

  simulation.get_network().set_filter([](const simulator::Packet& packet) {
    return packet.type == simulator::PacketType::kPush ? std::nullopt : std::optional<Duration>(0s);
  });
  const Attributes file = users.run_task(users.root.create({inode_id, "file"}, {}));
  expect_true(users.run_task(users.user.get_attributes(inode_id)).modification_time >= file.modification_time,
              "the user saw outdated times of a directory");
  simulation.run_for(5s);
  posix::Volume volume(users.user, {.uid = kUserId, .gid = kUserId});
  const std::string path = steps.front().name + "/quiet/file";
  users.run_task(volume.get_attributes(path, posix::LastSymlink::kFollow));
  users.fail_over();
  const Caller root;
  users.run_task(posix::set_extended_attribute(users.root, root, {.inode_id = inode_id},
                                               "system.posix_acl_access", std::nullopt, 0));
  expect_code(simulation.run_task(volume.get_attributes(path, posix::LastSymlink::kFollow)),
              ErrorCode::kAccessDenied, "a walk under an outdated ACL");
  walker.cancel_all();
  simulation.get_network().set_filter(nullptr);
  users.test_bed.verify_convergence();
}

// Whether a wide directory was quiet or busy before, another client sees its new time at once.
void run_leased_wide_directory(Simulation& simulation) {
  TwoUsers users(simulation, 0);
  const InodeId inode_id = users.directory.inode_id;
  const auto poll_time = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      users.run_task(users.user.get_attributes(inode_id));
      simulation.run_for(50ms);
    }
    const Attributes directory = users.run_task(users.user.get_attributes(inode_id));
    return users.run_task(users.user.complete_times(directory)).modification_time;
  };
  for (int round = 0; round < 8; ++round) {
    const std::int64_t previous_time =
        poll_time(simulation.get_random().choose_value<Duration>({0s, 3s, 40s}));
    users.run_task(users.root.create({inode_id, std::to_string(round)}, {}));
    expect_true(poll_time(0s) > previous_time, "a wide directory's time lacks a change");
  }
  users.test_bed.verify_convergence();
}

// A create reaches its leader after its client has timed out and another has found the name missing.
void run_change_after_timeout(Simulation& simulation) {
  TwoUsers users(simulation, 100);
  Client& sender = users.test_bed.connect_client("sender", 2s).client;
  const Location location{users.directory.inode_id, "late"};
  expect_code(simulation.run_task(sender.lookup(location)), ErrorCode::kNotFound, "the first lookup");
  PacketGate gate(simulation,
                  [](const SetPacket& packet) { return packet.is_request(pb::SetRequest::kExecute); });
  expect_code(simulation.run_task(sender.create(location, {})), ErrorCode::kTimeout, "the create");
  expect_code(simulation.run_task(users.root.lookup(location)), ErrorCode::kNotFound, "the second lookup");
  gate.release();
  simulation.run_for(1s);
  expect_true(!simulation.run_task(users.root.lookup(location)), "a create took effect after its timeout");
  users.test_bed.verify_convergence();
}

// A rename out of a directory is prepared, and the set with its decision is cut off. Paths through that
// directory must keep working.
void run_walk_past_stalled_rename(Simulation& simulation) {
  TwoUsers users(simulation, 100);
  const InodeId source_id = users.directory.inode_id;
  InodeId destination_id = source_id;
  for (int index = 0;
       users.test_bed.find_owner(get_slot(destination_id)) == users.test_bed.find_owner(get_slot(source_id));
       ++index)
    destination_id =
        users.run_task(users.root.create({source_id, std::to_string(index)}, {.mode = S_IFDIR})).inode_id;
  users.run_task(users.root.create({source_id, "file"}, {}));
  PacketGate gate(simulation, [](const SetPacket& packet) {
    return packet.is_request(pb::SetRequest::kExecute) ||
           packet.is_request(pb::SetRequest::kRecoverTransaction);
  });
  TaskScope scope;
  scope.spawn(users.user.rename({source_id, "file"}, {destination_id, "file"}));
  gate.expect_packet();
  users.run_task(users.root.get_attributes(source_id));
  gate.release();
  while (!scope.empty()) simulation.run_for(100ms);
  users.test_bed.verify_convergence();
}

const DirectedScenarios kScenarios{{"sticky-bit-race", run_sticky_bit_race},
                                   {"chown-race", run_chown_race},
                                   {"lost-recall", run_lost_recall},
                                   {"leased-wide-directory", run_leased_wide_directory},
                                   {"change-after-timeout", run_change_after_timeout},
                                   {"walk-past-stalled-rename", run_walk_past_stalled_rename}};

}  // namespace
}  // namespace shoal::simulation
