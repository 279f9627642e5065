// Tests of the control plane's decisions, with heartbeats written by the test and no running server.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "control/config/admin_changes.h"
#include "control/config/cluster_status.h"
#include "control/config/legacy/unrepaired_revival.h"
#include "control/config/membership_changes.h"
#include "control/config/recovery.h"
#include "control/config/stop_check.h"
#include "simulator/simulation.h"

namespace shoal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t kCapacityBytes = 1000 * kGiB;
constexpr std::uint64_t kVolumeId = 7;
constexpr Duration kLivenessTimeout = 5s;
constexpr Duration kReplacementDelay = 1min;

class PlanningTest : public testing::Test {
 protected:
  void start_server(const std::string& name, const std::string& domain,
                    std::uint64_t capacity = kCapacityBytes) {
    pb::ServerRecord& server = *(heartbeats_[name] = {}).mutable_server();
    server.set_name(name);
    server.set_address(name + ":1");
    server.set_failure_domain(domain);
    server.set_capacity_bytes(capacity);
    server.set_member_id(++last_member_id_);
    heartbeats_[name].mutable_replica()->set_disk_available_bytes(capacity);
    run_controller();
  }

  // Starts servers a<suffix>, b<suffix> and c<suffix> in the failure domains a, b and c.
  void start_three_servers(int suffix, std::uint64_t capacity = kCapacityBytes) {
    for (const std::string domain : {"a", "b", "c"})
      start_server(domain + std::to_string(suffix), domain, capacity);
  }

  // Makes the servers of a set report that they have reached its desired members, led by the first.
  void converge_set(SetId set_id) {
    const pb::SetRecord set = get_set(set_id);
    for (const pb::RaftMember& member : set.members()) {
      heartbeats_.at(member.name()).set_volume_id(kVolumeId);
      heartbeats_.at(member.name()).mutable_replica()->set_group_id(set_id);
    }
    pb::ReplicaStatus& leader = *heartbeats_.at(set.members(0).name()).mutable_replica();
    leader.set_role(pb::ReplicaStatus::LEADER);
    leader.set_converged_version(set.membership_version());
    leader.clear_members();
    for (const pb::RaftMember& member : set.members()) {
      pb::MemberStatus& status = *leader.add_members();
      *status.mutable_member() = member;
      status.set_is_voter(true);
      status.set_is_alive(true);
    }
    run_controller();
  }

  void kill_server(const std::string& name) {
    heartbeats_.erase(name);
    for (auto& [other_name, heartbeat] : heartbeats_) {
      for (pb::MemberStatus& member : *heartbeat.mutable_replica()->mutable_members()) {
        if (member.member().name() == name) member.set_is_alive(false);
      }
    }
  }

  void set_hung_time(const std::string& name, Duration time) {
    heartbeats_.at(name).mutable_replica()->mutable_diagnostics()->mutable_sync_latency()->set_hung_seconds(
        time / 1s);
  }

  void run_controller(Duration delay = 0s) {
    simulation_.run_for(delay);
    for (const auto& [name, heartbeat] : heartbeats_) ASSERT_TRUE(monitor_.record_heartbeat(heartbeat, 0));
    for (const auto plan_change : {plan_registrations, plan_set_repairs}) {
      pb::ConfigurationChange change = configuration_.begin_change();
      plan_change(monitor_, kReplacementDelay, change);
      ASSERT_TRUE(configuration_.apply_change(change));
    }
  }

  Result<pb::ChangePlan> execute(const std::function<void(pb::ConfigRequest&)>& fill_request) {
    pb::ConfigRequest request;
    fill_request(request);
    pb::ConfigurationChange change = configuration_.begin_change();
    SHOAL_TRY(plan_admin_change(monitor_, request, kVolumeId, change));
    pb::ChangePlan plan = describe_change(configuration_, change);
    SHOAL_TRY(configuration_.apply_change(change));
    return plan;
  }
  Result<pb::ChangePlan> create_volume() {
    return execute([](auto& request) { request.mutable_create_volume(); });
  }
  Result<pb::ChangePlan> add_servers() {
    return execute([](auto& request) { request.mutable_add_servers(); });
  }
  Result<pb::ChangePlan> drain_set(SetId set_id) {
    return execute([&](auto& request) { request.mutable_drain_set()->set_set_id(set_id); });
  }
  Result<pb::ChangePlan> remove_server(const std::string& name) {
    return execute([&](auto& request) { request.mutable_remove_server()->set_server_name(name); });
  }

  // Creates set 1 from a1, b1 and c1, with the servers that were started before as spares.
  void create_one_set() {
    start_three_servers(1);
    ASSERT_TRUE(execute([](pb::ConfigRequest& request) {
      for (const char* name : {"a1", "b1", "c1"}) {
        request.mutable_create_volume()->mutable_servers()->add_server_names(name);
      }
    }));
    if (heartbeats_.size() > kReplicaCount) ASSERT_TRUE(add_servers());
    converge_set(1);
  }

  [[nodiscard]] const pb::SetRecord& get_set(SetId set_id) const { return *configuration_.find_set(set_id); }
  [[nodiscard]] std::set<std::string> get_member_names(SetId set_id) const {
    std::set<std::string> names;
    for (const pb::RaftMember& member : get_set(set_id).members()) names.insert(member.name());
    return names;
  }
  [[nodiscard]] bool must_erase(const std::string& name) const {
    return make_server_assignment(monitor_, heartbeats_.at(name)).must_erase();
  }

  simulator::Simulation simulation_{1};
  Configuration configuration_;
  ServerMonitor monitor_{simulation_.add_machine("config:1").start_process().get_loop(), configuration_,
                         kLivenessTimeout};
  std::map<std::string, pb::Heartbeat> heartbeats_;
  std::uint64_t last_member_id_ = 0;
};

TEST_F(PlanningTest, MemberWhoseDiskBootstrappedARemovedSetMustErase) {
  create_one_set();
  pb::ConfigurationChange change = configuration_.begin_change();
  *change.add_sets() = make_removed_set(2, change.version());
  ASSERT_TRUE(configuration_.apply_change(change));
  EXPECT_FALSE(must_erase("c1"));
  heartbeats_.at("c1").mutable_replica()->set_group_id(2);
  EXPECT_TRUE(must_erase("c1"));
}

TEST_F(PlanningTest, FortyServersInUnevenDomainsFormThirteenSetsAndOneSpare) {
  for (int index = 0; index < 40; ++index) {
    start_server(fmt::format("s{}", index), index < 13 ? "large" : fmt::format("rack{}", index % 4));
  }
  const pb::ChangePlan plan = *create_volume();
  EXPECT_EQ(plan.sets_size(), 13);
  EXPECT_EQ(plan.spare_names_size(), 1);
  EXPECT_EQ(plan.moved_slot_count(), 0);
  const pb::ClusterStatus status = build_cluster_status(monitor_, {});
  for (const pb::SetStatus& set : status.sets()) {
    EXPECT_FALSE(set.shares_failure_domain());
    EXPECT_NEAR(set.slot_count(), kSlotCount / 13.0, 1);
  }
  EXPECT_FALSE(status.is_serving());
  EXPECT_EQ(create_volume().code(), ErrorCode::kExists);
}

TEST_F(PlanningTest, SharedFailureDomainsNeedPermission) {
  for (const char* name : {"s1", "s2", "s3"}) start_server(name, "host");
  EXPECT_THAT(create_volume().error().message, HasSubstr("different failure domains"));
  const auto plan = execute([](auto& request) {
    request.mutable_create_volume()->mutable_servers()->set_allow_shared_failure_domains(true);
  });
  ASSERT_TRUE(plan);
  EXPECT_THAT(plan->shared_domain_set_ids(), ElementsAre(1));
  EXPECT_TRUE(build_cluster_status(monitor_, {}).sets(0).shares_failure_domain());
}

TEST_F(PlanningTest, SlotsFollowCapacityButNotNoise) {
  create_one_set();
  start_three_servers(2, kCapacityBytes - 7 * kGiB);
  start_three_servers(3, 2 * kCapacityBytes);
  EXPECT_EQ(add_servers()->moved_slot_count(), kSlotCount / 4 * 3);

  heartbeats_["b1"].mutable_server()->set_capacity_bytes(kCapacityBytes - 30 * kGiB);
  run_controller();
  EXPECT_EQ(get_set(1).weight(), kCapacityBytes);
  heartbeats_["b1"].mutable_server()->set_capacity_bytes(kCapacityBytes / 2);
  run_controller();
  EXPECT_EQ(get_set(1).weight(), kCapacityBytes / 2);
}

TEST_F(PlanningTest, DeadMemberIsReplacedAfterTheDelayAndErasedAfterConvergence) {
  start_server("a-spare", "a");
  start_server("c-spare", "c");
  create_one_set();
  pb::Heartbeat dead_server = heartbeats_["c1"];
  kill_server("c1");
  run_controller(kReplacementDelay - 1s);
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "b1", "c1"));
  run_controller(1s);
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "b1", "c-spare"));
  EXPECT_EQ(configuration_.get_layout().find_set(1)->servers_size(), 4);

  heartbeats_["c1"] = dead_server;
  run_controller();
  EXPECT_FALSE(must_erase("c1"));
  converge_set(1);
  EXPECT_TRUE(must_erase("c1"));
  EXPECT_FALSE(must_erase("b1"));
  EXPECT_EQ(configuration_.get_layout().find_set(1)->servers_size(), 3);
}

TEST_F(PlanningTest, ReplacedMemberKeepsItsDataIfItHasDivergedOrItsSetHasNoLeader) {
  start_server("spare", "d");
  create_one_set();
  ASSERT_TRUE(remove_server("c1"));
  converge_set(1);
  heartbeats_["c1"].mutable_replica()->set_role(pb::ReplicaStatus::DIVERGED);
  EXPECT_FALSE(must_erase("c1"));
  heartbeats_["c1"].mutable_replica()->set_role(pb::ReplicaStatus::FOLLOWER);
  EXPECT_TRUE(must_erase("c1"));
  kill_server("a1");
  run_controller(kLivenessTimeout);
  EXPECT_FALSE(must_erase("c1"));
}

TEST_F(PlanningTest, StoreThatWentBackInTimeDoesNotEraseALaterMember) {
  start_server("spare", "d");
  create_one_set();
  ASSERT_TRUE(remove_server("c1"));
  converge_set(1);
  const Configuration old_configuration = configuration_;
  start_server("later", "e");
  ASSERT_TRUE(add_servers());
  ASSERT_TRUE(remove_server("b1"));
  converge_set(1);
  configuration_ = old_configuration;
  run_controller();
  EXPECT_FALSE(must_erase("later"));
}

TEST_F(PlanningTest, DiskOfAnotherServerIsRefusedAndShownInTheStatus) {
  start_server("spare", "d");
  create_one_set();
  for (const std::string name : {"b1", "spare"}) {
    pb::Heartbeat heartbeat = heartbeats_[name];
    heartbeat.mutable_server()->set_name("renamed");
    heartbeat.mutable_server()->set_address("renamed:1");
    EXPECT_EQ(monitor_.record_heartbeat(heartbeat, 0).code(), ErrorCode::kExists);
    EXPECT_THAT(build_cluster_status(monitor_, {}).warnings(),
                ElementsAre(HasSubstr("belongs to storage server " + name + ", not to renamed")));
  }
  run_controller(kLivenessTimeout);
  EXPECT_EQ(configuration_.find_server("renamed"), nullptr);
  EXPECT_THAT(build_cluster_status(monitor_, {}).warnings(), ElementsAre());
}

TEST_F(PlanningTest, SecondRecordOfARenamedMemberIsRemoved) {
  create_one_set();
  pb::ConfigurationChange change = configuration_.begin_change();
  (*change.add_servers() = heartbeats_["b1"].server()).set_name("renamed");
  ASSERT_TRUE(configuration_.apply_change(change));
  run_controller();
  EXPECT_EQ(configuration_.find_server("renamed"), nullptr);
  EXPECT_NE(configuration_.find_server("b1"), nullptr);
}

TEST_F(PlanningTest, SpareThatIsTooSmallIsRefusedByTheControllerAndByCommands) {
  start_server("small", "d", 100 * kGiB);
  create_one_set();
  // The payloads alone would fit.
  heartbeats_["a1"].set_stored_bytes(60 * kGiB);
  heartbeats_["a1"].mutable_replica()->set_disk_available_bytes(kCapacityBytes - 95 * kGiB);
  run_controller();
  const auto names_the_spare = HasSubstr("spare small is too small for set 1");
  EXPECT_THAT(remove_server("c1").error().message, names_the_spare);
  EXPECT_THAT(execute([](auto& request) {
                request.mutable_replace_server()->set_server_name("c1");
                request.mutable_replace_server()->set_spare_name("small");
              })
                  .error()
                  .message,
              names_the_spare);
  kill_server("c1");
  run_controller(2 * kReplacementDelay);
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "b1", "c1"));
  EXPECT_THAT(build_cluster_status(monitor_, {}).warnings(), ElementsAre(names_the_spare));

  start_server("medium", "d", 110 * kGiB);
  ASSERT_TRUE(add_servers());
  run_controller();
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "b1", "medium"));
}

TEST_F(PlanningTest, SpareOfEqualCapacityFitsAFullSetUnlessOtherFilesFillItsDisk) {
  start_server("spare", "d");
  create_one_set();
  heartbeats_["a1"].set_stored_bytes(kCapacityBytes - 2 * kGiB);
  heartbeats_["a1"].mutable_replica()->set_disk_available_bytes(0);
  heartbeats_["spare"].mutable_replica()->set_disk_available_bytes(kCapacityBytes / 2);
  run_controller();
  EXPECT_THAT(remove_server("c1").error().message, HasSubstr("too small"));
  heartbeats_["spare"].mutable_replica()->set_disk_available_bytes(kCapacityBytes);
  run_controller();
  EXPECT_TRUE(remove_server("c1"));
}

TEST_F(PlanningTest, LearnerThatItsSetHasOutgrownIsReplaced) {
  start_server("small", "d", kGiB);
  create_one_set();
  ASSERT_TRUE(remove_server("c1"));
  *heartbeats_["a1"].mutable_replica()->add_members()->mutable_member() =
      make_member(heartbeats_["small"].server());
  heartbeats_["a1"].set_stored_bytes(2 * kGiB);
  start_server("large", "d");
  ASSERT_TRUE(add_servers());
  run_controller();
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "b1", "large"));
}

TEST_F(PlanningTest, EmptyDiskRejoinsItsSetAtOnce) {
  start_server("another-spare", "b");
  create_one_set();
  kill_server("b1");
  start_server("b1", "b");
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "b1", "c1"));
  EXPECT_TRUE(has_member(get_set(1), last_member_id_));
  EXPECT_NE(get_set(1).membership_version(), 0);
}

TEST_F(PlanningTest, OriginalDiskThatReturnsIsReinstated) {
  create_one_set();
  const pb::Heartbeat original_disk = heartbeats_["b1"];
  const pb::Heartbeat leader = heartbeats_["a1"];
  kill_server("b1");
  start_server("b1", "b");
  heartbeats_["b1"] = original_disk;
  heartbeats_["a1"] = leader;
  run_controller();
  EXPECT_TRUE(has_member(get_set(1), original_disk.server().member_id()));
  EXPECT_FALSE(must_erase("b1"));
}

TEST_F(PlanningTest, SpareInTheDomainOfADepartingVoterWaitsForItsReplacement) {
  start_server("d1", "d");
  create_one_set();
  ASSERT_TRUE(remove_server("a1"));
  start_server("a2", "a");
  ASSERT_TRUE(add_servers());
  const Result<pb::ChangePlan> plan = remove_server("b1");
  ASSERT_FALSE(plan);
  EXPECT_THAT(plan.error().message, HasSubstr("spare a2 is in failure domain a"));
  heartbeats_.erase("a1");
  simulation_.run_for(2 * kLivenessTimeout);
  converge_set(1);
  ASSERT_TRUE(remove_server("b1"));
  EXPECT_THAT(get_member_names(1), ElementsAre("a2", "c1", "d1"));
}

TEST_F(PlanningTest, RemovedMemberIsAddedAgainAfterItsSuccessorFails) {
  start_server("b2", "b");
  create_one_set();
  ASSERT_TRUE(remove_server("b1"));
  kill_server("b2");
  run_controller(2 * kReplacementDelay);
  ASSERT_THAT(get_member_names(1), ElementsAre("a1", "b2", "c1"));
  ASSERT_TRUE(execute([](auto& request) { request.mutable_add_servers()->add_server_names("b1"); }));
  run_controller();
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "b1", "c1"));
}

TEST_F(PlanningTest, StatusReportsVotersThatShareADomainDuringAReplacement) {
  start_server("a2", "a");
  start_server("b2", "b");
  create_one_set();
  ASSERT_TRUE(remove_server("a1"));
  ASSERT_TRUE(remove_server("b1"));
  EXPECT_FALSE(build_cluster_status(monitor_, {}).sets(0).shares_failure_domain());
  // The leader has removed b1, which was down, when the copy to a2 ended.
  *heartbeats_.at("a1").mutable_replica()->mutable_members(1)->mutable_member() = get_set(1).members(0);
  run_controller();
  EXPECT_TRUE(build_cluster_status(monitor_, {}).sets(0).shares_failure_domain());
}

TEST_F(PlanningTest, MemberThatItsLeaderHearsIsNotReplaced) {
  start_server("spare", "d");
  create_one_set();
  heartbeats_.erase("b1");
  run_controller(2 * kReplacementDelay);
  EXPECT_EQ(get_set(1).membership_version(), 0);
}

TEST_F(PlanningTest, SetWithoutLeaderKeepsItsMembers) {
  start_server("spare", "d");
  create_one_set();
  kill_server("a1");
  kill_server("b1");
  run_controller(2 * kReplacementDelay);
  EXPECT_EQ(get_set(1).membership_version(), 0);
  EXPECT_THAT(remove_server("c1").error().message, HasSubstr("no leader"));
}

TEST_F(PlanningTest, StopAndRemovalThatCostAMajorityAreRefused) {
  start_server("spare", "d");
  create_one_set();
  pb::ReplicaStatus config_leader = heartbeats_["a1"].replica();
  for (pb::MemberStatus& member : *config_leader.mutable_members()) {
    member.mutable_member()->set_name("config-" + member.member().name());
  }
  EXPECT_TRUE(check_stop(monitor_, config_leader, {"b1", "spare", "config-a1"}));
  EXPECT_THAT(check_stop(monitor_, config_leader, {"b1", "c1"}).error().message, HasSubstr("set 1"));
  EXPECT_THAT(check_stop(monitor_, config_leader, {"config-a1", "config-b1"}).error().message,
              HasSubstr("configuration store"));
  EXPECT_EQ(check_stop(monitor_, config_leader, {"unknown"}).code(), ErrorCode::kNotFound);

  kill_server("c1");
  run_controller(kLivenessTimeout);
  EXPECT_EQ(check_stop(monitor_, config_leader, {"b1"}).code(), ErrorCode::kNotPermitted);
  EXPECT_EQ(remove_server("b1").code(), ErrorCode::kNotPermitted);
  EXPECT_TRUE(remove_server("c1"));
  EXPECT_EQ(configuration_.find_server("c1"), nullptr);
}

TEST_F(PlanningTest, RemovedServerIsAddedOnlyByNameAndForgottenOnceItStops) {
  start_server("spare", "d");
  create_one_set();
  ASSERT_TRUE(remove_server("b1"));
  converge_set(1);
  start_server("b1", "b");  // It has erased its data.
  run_controller(2 * kReplacementDelay);
  EXPECT_EQ(build_cluster_status(monitor_, {}).servers(1).state(), pb::ServerStatus::REMOVED);
  EXPECT_EQ(add_servers().code(), ErrorCode::kNotFound);
  ASSERT_TRUE(execute([](auto& request) { request.mutable_add_servers()->add_server_names("b1"); }));
  EXPECT_EQ(build_cluster_status(monitor_, {}).servers(1).state(), pb::ServerStatus::SPARE);

  ASSERT_TRUE(remove_server("b1"));
  kill_server("b1");
  run_controller(kLivenessTimeout);
  EXPECT_EQ(configuration_.find_server("b1"), nullptr);
}

TEST_F(PlanningTest, RemovedServerStaysRemovedDuringItsErasure) {
  start_server("spare", "d");
  create_one_set();
  ASSERT_TRUE(remove_server("b1"));
  converge_set(1);
  kill_server("b1");
  run_controller(2 * kLivenessTimeout);
  start_server("b1", "b");
  EXPECT_EQ(build_cluster_status(monitor_, {}).servers(1).state(), pb::ServerStatus::REMOVED);
}

TEST_F(PlanningTest, HeartbeatExpiresOnlyWhenTheMonitorReadsTheClock) {
  start_server("spare", "d");
  simulation_.run_for(kLivenessTimeout);
  EXPECT_NE(monitor_.find_heartbeat("spare"), nullptr);
  monitor_.update_time();
  EXPECT_EQ(monitor_.find_heartbeat("spare"), nullptr);
}

TEST_F(PlanningTest, HealthRequiresThatMembersAcknowledgeEntries) {
  create_one_set();
  pb::ConfigurationChange change = configuration_.begin_change();
  (*change.add_sets() = get_set(1)).set_is_initialized(true);
  ASSERT_TRUE(configuration_.apply_change(change));
  pb::ReplicaStatus& leader = *heartbeats_.at("a1").mutable_replica();
  leader.set_last_index(100);
  leader.mutable_members(0)->set_match_index(100);
  const auto report_progress = [&](std::uint64_t first_index, std::uint64_t second_index) {
    leader.mutable_members(1)->set_match_index(first_index);
    leader.mutable_members(2)->set_match_index(second_index);
    run_controller(kLivenessTimeout);
    return build_cluster_status(monitor_, {}).sets(0).health();
  };
  EXPECT_EQ(report_progress(10, 10), pb::SetStatus::HEALTHY);
  EXPECT_EQ(report_progress(20, 20), pb::SetStatus::HEALTHY);
  EXPECT_EQ(report_progress(30, 20), pb::SetStatus::DEGRADED);
  EXPECT_EQ(report_progress(30, 20), pb::SetStatus::UNAVAILABLE);
  EXPECT_EQ(report_progress(100, 100), pb::SetStatus::HEALTHY);
  EXPECT_EQ(report_progress(100, 100), pb::SetStatus::HEALTHY);
}

TEST_F(PlanningTest, MemberThatStoresNoCommittedEntriesIsReplaced) {
  start_server("spare", "b");
  create_one_set();
  const auto is_member_after = [this](Duration delay) {
    run_controller(delay);
    return get_member_names(1).contains("b1");
  };
  pb::ReplicaStatus& leader = *heartbeats_.at("a1").mutable_replica();
  leader.set_last_index(100);
  leader.mutable_members(0)->set_match_index(100);
  run_controller();
  EXPECT_TRUE(is_member_after(kReplacementDelay)) << "the set commits nothing";

  leader.set_commit_index(100);
  leader.mutable_members(2)->set_match_index(100);
  leader.mutable_members(1)->set_match_index(10);
  EXPECT_TRUE(is_member_after(kReplacementDelay)) << "the member has stored entries";
  heartbeats_.at("b1").mutable_replica()->set_rebuilt_bytes(1);
  run_controller();
  EXPECT_TRUE(is_member_after(kReplacementDelay)) << "the member's rebuild has advanced";
  heartbeats_.at("b1").mutable_high_water_mark()->set_boot_count(2);
  run_controller();
  EXPECT_TRUE(is_member_after(kReplacementDelay)) << "the member has restarted";
  EXPECT_TRUE(is_member_after(kReplacementDelay - 1s));
  EXPECT_FALSE(is_member_after(1s));
}

TEST_F(PlanningTest, LaggingMemberOfAHungMajorityIsNotReplaced) {
  start_server("spare", "b");
  create_one_set();
  pb::ReplicaStatus& leader = *heartbeats_.at("a1").mutable_replica();
  leader.set_last_index(100);
  leader.set_commit_index(100);
  leader.mutable_members(0)->set_match_index(100);
  leader.mutable_members(2)->set_match_index(100);
  set_hung_time("b1", kReplacementDelay);
  set_hung_time("c1", kReplacementDelay / 2);
  run_controller();
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "b1", "c1"));
  set_hung_time("c1", 0s);
  run_controller();
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "c1", "spare"));
}

TEST_F(PlanningTest, SpareWithAHungDiskIsNotChosen) {
  start_server("first-spare", "c");
  start_server("second-spare", "c");
  create_one_set();
  set_hung_time("first-spare", 20s);
  kill_server("c1");
  run_controller(kReplacementDelay);
  EXPECT_THAT(get_member_names(1), ElementsAre("a1", "b1", "second-spare"));
}

TEST_F(PlanningTest, ServerWithAHungDiskIsReportedAndJoinsNoSet) {
  create_one_set();
  start_three_servers(2);
  set_hung_time("b2", 20s);
  run_controller();
  EXPECT_THAT(build_cluster_status(monitor_, {}).warnings(), ElementsAre(HasSubstr("server b2")));
  const Result<pb::ChangePlan> named_plan = execute([](auto& request) {
    for (const char* name : {"a2", "b2", "c2"}) request.mutable_add_servers()->add_server_names(name);
  });
  ASSERT_FALSE(named_plan);
  EXPECT_THAT(named_plan.error().message, HasSubstr("the disk of server b2 hangs"));
  const Result<pb::ChangePlan> plan = add_servers();
  ASSERT_TRUE(plan);
  EXPECT_EQ(plan->sets_size(), 0);
  EXPECT_THAT(plan->spare_names(), ElementsAre("a2", "c2"));
}

TEST_F(PlanningTest, RemovalWithoutSpareIsRefused) {
  create_one_set();
  EXPECT_THAT(remove_server("b1").error().message, HasSubstr("no live spare"));
}

TEST_F(PlanningTest, DrainNeedsRoomOnOtherSets) {
  create_one_set();
  EXPECT_EQ(drain_set(1).code(), ErrorCode::kNotPermitted);
  EXPECT_EQ(drain_set(2).code(), ErrorCode::kNotFound);
  start_three_servers(2, 10 * kGiB);
  ASSERT_TRUE(add_servers());
  heartbeats_["a1"].set_stored_bytes(11 * kGiB);
  run_controller();
  EXPECT_EQ(drain_set(1).code(), ErrorCode::kNoSpace);
  heartbeats_["a1"].set_stored_bytes(9 * kGiB);
  run_controller();
  EXPECT_EQ(drain_set(1)->moved_slot_count(), kSlotCount);
}

TEST_F(PlanningTest, DrainNeedsRoomOnEachDestinationAndCountsIndexAndReserve) {
  for (const int suffix : {1, 2, 3}) start_three_servers(suffix);
  ASSERT_TRUE(create_volume());
  pb::Heartbeat& source = heartbeats_[get_set(1).members(0).name()];
  pb::Heartbeat& destination = heartbeats_[get_set(2).members(0).name()];
  source.set_stored_bytes(100 * kGiB);
  source.set_index_bytes(100 * kGiB);
  destination.mutable_replica()->set_disk_available_bytes(110 * kGiB);
  destination.set_reserve_bytes(20 * kGiB);
  run_controller();
  EXPECT_EQ(drain_set(1).code(), ErrorCode::kNoSpace);
  destination.set_reserve_bytes(kGiB);
  run_controller();
  EXPECT_TRUE(drain_set(1));
}

TEST_F(PlanningTest, BadHeartbeatsAreRefused) {
  create_one_set();
  pb::Heartbeat heartbeat = heartbeats_["b1"];
  heartbeat.set_volume_id(kVolumeId + 1);
  EXPECT_EQ(monitor_.record_heartbeat(heartbeat, 0).code(), ErrorCode::kNotPermitted);
  heartbeat.set_volume_id(0);
  heartbeat.mutable_server()->set_address("other:1");
  EXPECT_EQ(monitor_.record_heartbeat(heartbeat, 0).code(), ErrorCode::kExists);
  heartbeat.mutable_server()->set_name("two words");
  EXPECT_EQ(monitor_.record_heartbeat(heartbeat, 0).code(), ErrorCode::kInvalidArgument);
}

TEST_F(PlanningTest, ChangedAddressReachesTheLayout) {
  create_one_set();
  heartbeats_["c1"].mutable_server()->set_address("other:1");
  run_controller(kLivenessTimeout);
  EXPECT_THAT(configuration_.get_layout().find_set(1)->DebugString(), HasSubstr("other:1"));
}

TEST_F(PlanningTest, OnlyTheFirstOfTwoChangesOfOneVersionApplies) {
  const pb::ConfigurationChange change = configuration_.begin_change();
  EXPECT_TRUE(configuration_.apply_change(change));
  EXPECT_EQ(configuration_.apply_change(change).code(), ErrorCode::kConflict);
}

TEST_F(PlanningTest, RecoversFromARevivalUnderAnEarlierReleaseOnce) {
  create_one_set();
  EXPECT_FALSE(has_unrepaired_revival(monitor_));
  pb::ConfigurationChange change = configuration_.begin_change();
  (*change.add_sets() = *configuration_.find_set(1)).mutable_revival()->set_version(change.version());
  ASSERT_TRUE(configuration_.apply_change(change));
  EXPECT_TRUE(has_unrepaired_revival(monitor_));

  change = configuration_.begin_change();
  plan_recovery(configuration_, /*incarnation_id=*/7, /*checks_all_files=*/true, change);
  ASSERT_TRUE(configuration_.apply_change(change));
  EXPECT_EQ(configuration_.get_layout().get_revival_count(), 1);
  EXPECT_EQ(configuration_.get_layout().get_version(), change.version());
  EXPECT_FALSE(has_unrepaired_revival(monitor_));
}

TEST_F(PlanningTest, ARevivalRestartsARecoveryAndKeepsItsScope) {
  create_one_set();
  pb::ConfigurationChange change = configuration_.begin_change();
  plan_recovery(configuration_, /*incarnation_id=*/7, /*checks_all_files=*/true, change);
  change.mutable_volume()->mutable_recovery()->set_phase(pb::Recovery::REPAIRING_NAMES);
  ASSERT_TRUE(configuration_.apply_change(change));

  change = configuration_.begin_change();
  plan_recovery(configuration_, /*incarnation_id=*/9, /*checks_all_files=*/false, change);
  EXPECT_EQ(change.volume().incarnation().version(), change.version());
  EXPECT_EQ(change.volume().recovery().phase(), pb::Recovery::MARKING_FILES);
  EXPECT_EQ(change.volume().recovery().previous_version(), 0);
  EXPECT_TRUE(change.volume().recovery().checks_all_files());
}

TEST_F(PlanningTest, SnapshotKeepsEveryRecordAndDetectsDamage) {
  create_one_set();
  const std::string snapshot = configuration_.encode();
  EXPECT_EQ(Configuration::decode(snapshot)->encode(), snapshot);
  for (std::size_t index = 0; index < snapshot.size(); ++index) {
    std::string damaged = snapshot;
    damaged[index] ^= 1;
    EXPECT_EQ(Configuration::decode(damaged).code(), ErrorCode::kCorruption) << index;
  }
  EXPECT_EQ(Configuration::decode("").code(), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace shoal
