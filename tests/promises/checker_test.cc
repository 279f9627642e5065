// Each rule is shown to accept a correct record, and to report a violation that is planted in it.
#include "promises/checker.h"

#include <gmock/gmock.h>

#include <cerrno>

#include "promises/report.h"
#include "support/temporary_directory.h"

namespace shoal::promises {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Call make_call(CallKind kind, int start_ms, int end_ms, Version version = 0, int error_number = 0) {
  return {.kind = kind,
          .start_time = 1ms * start_ms,
          .end_time = 1ms * end_ms,
          .client = "client",
          .operation = "write",
          .object = "recorder/workload/0/0",
          .path = "path",
          .version = version,
          .error_number = error_number};
}

Call make_observation(int start_ms, int end_ms, VersionSet versions, CallKind kind = CallKind::kObservation) {
  Call call = make_call(kind, start_ms, end_ms);
  call.versions = std::move(versions);
  return call;
}

Call make_fault(int start_ms, int end_ms, std::string_view effect, std::string client = "client") {
  Call fault = make_call(CallKind::kFault, start_ms, end_ms);
  fault.object = effect;
  fault.client = std::move(client);
  return fault;
}

std::vector<std::string> find_violated_rules(std::vector<Call> calls,
                                             const std::vector<Call>& added_calls = {}) {
  calls.insert(calls.end(), added_calls.begin(), added_calls.end());
  std::vector<std::string> rules;
  for (const Violation& violation : check_calls(calls)) rules.push_back(violation.rule);
  return rules;
}

// Version 1 is written from 10 to 20 ms, and version 2 from 30 to 60 ms.
std::vector<std::string> check_after_updates(const std::vector<Call>& calls) {
  return find_violated_rules(
      {make_call(CallKind::kUpdate, 10, 20, 1), make_call(CallKind::kUpdate, 30, 60, 2)}, calls);
}

// The counter goes from 0 to 1 between 10 and 20 ms.
std::vector<std::string> check_after_increment(const std::vector<Call>& calls) {
  return find_violated_rules({make_observation(10, 20, {{0}}, CallKind::kIncrement)}, calls);
}

TEST(IncrementCheckTest, AcceptsConcurrentIncrementsInEitherOrder) {
  EXPECT_THAT(check_after_increment({make_observation(5, 15, {{1}}, CallKind::kIncrement),
                                     make_observation(11, 30, {{0}}, CallKind::kIncrementObservation),
                                     make_observation(21, 22, {{2}}, CallKind::kIncrementObservation)}),
              IsEmpty());
}

TEST(IncrementCheckTest, ReportsARepeatedAnOldAndAnUnwrittenValue) {
  EXPECT_THAT(check_after_increment({make_observation(11, 21, {{0}}, CallKind::kIncrement)}),
              ElementsAre("lost-update"));
  EXPECT_THAT(check_after_increment({make_observation(21, 22, {{0}}, CallKind::kIncrementObservation)}),
              ElementsAre("stale-or-lost"));
  EXPECT_THAT(check_after_increment({make_observation(21, 22, {{2}}, CallKind::kIncrementObservation)}),
              ElementsAre("unwritten-version"));
}

TEST(FileTimeCheckTest, ReportsATimeThatIsOverOneSecondFromItsChange) {
  const auto check_file_time = [](Duration file_time) {
    return find_violated_rules({make_call(CallKind::kFileTime, 5000, 6000, file_time.count())});
  };
  EXPECT_THAT(check_file_time(3999ms), ElementsAre("wrong-file-time"));
  EXPECT_THAT(check_file_time(4000ms), IsEmpty());
  EXPECT_THAT(check_file_time(7000ms), IsEmpty());
  EXPECT_THAT(check_file_time(7001ms), ElementsAre("wrong-file-time"));
}

TEST(VersionCheckTest, AcceptsEitherVersionDuringAnUpdate) {
  EXPECT_THAT(check_after_updates({make_observation(0, 5, {{0}}), make_observation(31, 45, {{1}}),
                                   make_observation(32, 40, {{2}}), make_observation(61, 62, {{2}})}),
              IsEmpty());
}

TEST(VersionCheckTest, RequiresACachedReadToSeeWhatAnEarlierCallHasSeen) {
  const Call earlier_read = make_observation(40, 41, {{2}});
  const Call torn_read = make_observation(42, 43, {}, CallKind::kCachedObservation);
  EXPECT_THAT(check_after_updates({torn_read}), IsEmpty());
  EXPECT_THAT(check_after_updates({earlier_read, torn_read}), ElementsAre("invalid-state"));
  EXPECT_THAT(
      check_after_updates({earlier_read, make_observation(42, 43, {{1}}, CallKind::kCachedObservation)}),
      ElementsAre("version-regression"));
  EXPECT_THAT(
      check_after_updates({earlier_read, make_observation(61, 62, {{1}}, CallKind::kCachedObservation)}),
      ElementsAre("stale-or-lost"));
}

TEST(MappingCheckTest, AllowsSigbusAfterAKillOnlyOnTheKilledMount) {
  const Call fault = make_fault(0, 10, kClientKilled);
  Call load = make_call(CallKind::kObservation, 20, 21, 0, EIO);
  load.object = "recorder/mapped-read/0/0";
  load.result = make_system_error(ENOTCONN, "SIGBUS").message;
  EXPECT_THAT(find_violated_rules({load, fault}), IsEmpty());
  EXPECT_THAT(find_violated_rules({load}), ElementsAre("application-error"));
  Call late_load = load;
  late_load.start_time = late_load.end_time = 46s;
  EXPECT_THAT(find_violated_rules({late_load, fault}), ElementsAre("application-error"));
  load.result = make_system_error(EIO, "SIGBUS").message;
  EXPECT_THAT(find_violated_rules({load, fault}), ElementsAre("application-error"));
}

TEST(MappingCheckTest, AllowsSigbusOnASurvivingMountOnlyAfterTheFenceOfAWriterOfTheFile) {
  const Call fault = make_fault(10, 20, kClientKilled);
  Call open = make_call(CallKind::kStep, 5, 6);
  open.operation = "open-read-write";
  Call load = make_call(CallKind::kObservation, 30, 12'000, 0, EIO);
  load.client = "survivor";
  load.result = make_system_error(EIO, "SIGBUS").message;
  EXPECT_THAT(find_violated_rules({open, fault, load}), IsEmpty());
  EXPECT_THAT(find_violated_rules({open, fault, make_fault(10, 20, kClientKilled, "survivor"), load}),
              ElementsAre("application-error"));
  Call early_load = load;
  early_load.end_time = 9s;
  EXPECT_THAT(find_violated_rules({open, fault, early_load}), ElementsAre("application-error"));
  for (const auto field : {&Call::client, &Call::operation, &Call::path}) {
    Call other_call = open;
    other_call.*field = "other";
    EXPECT_THAT(find_violated_rules({other_call, fault, load}), ElementsAre("application-error"));
  }
}

TEST(MappingCheckTest, AllowsSigbusOnASurvivingMountUntilALoadOfThatWordSucceeds) {
  const Call fault = make_fault(10, 20, kClientKilled);
  Call open = make_call(CallKind::kStep, 5, 6);
  open.operation = "open-read-write";
  Call successful_load = make_call(CallKind::kStep, 13'000, 13'001);
  successful_load.client = "survivor";
  successful_load.operation = "load";
  for (const int start_ms : {14'000, 216'000}) {
    Call load = make_call(CallKind::kObservation, start_ms, start_ms + 1, 0, EIO);
    load.client = "survivor";
    load.result = make_system_error(EIO, "SIGBUS").message;
    EXPECT_THAT(find_violated_rules({open, fault, load}), IsEmpty());
    EXPECT_THAT(find_violated_rules({open, fault, successful_load, load}), ElementsAre("application-error"));
    for (const auto field : {&Call::client, &Call::operation, &Call::object}) {
      Call other_call = successful_load;
      other_call.*field = "other";
      EXPECT_THAT(find_violated_rules({open, fault, other_call, load}), IsEmpty());
    }
  }
}

TEST(MappingCheckTest, ReportsSigbusThatOutlastsAMapping) {
  const Call fault = make_fault(10, 20, kClientKilled);
  Call open = make_call(CallKind::kStep, 5, 6);
  open.operation = "open-read-write";
  const auto make_failed_load = [](int start_ms) {
    Call load = make_call(CallKind::kObservation, start_ms, start_ms + 1, 0, EIO);
    load.client = "survivor";
    load.result = make_system_error(EIO, "SIGBUS").message;
    return load;
  };
  EXPECT_THAT(find_violated_rules({open, fault, make_failed_load(100'000), make_failed_load(140'000)}),
              IsEmpty());
  EXPECT_THAT(find_violated_rules({open, fault, make_failed_load(100'000), make_failed_load(150'000)}),
              ElementsAre("application-error"));
}

TEST(MappingCheckTest, AllowsALateMsyncToFailOnlyForAStoreThatWasIsolated) {
  const Call fault = make_fault(10, 12'020, kClientIsolated);
  Call sync = make_call(CallKind::kSync, 12'030, 12'031, 1, EIO);
  sync.operation = "msync";
  EXPECT_THAT(find_violated_rules({make_call(CallKind::kBufferedUpdate, 5, 6, 1), fault, sync}), IsEmpty());
  EXPECT_THAT(find_violated_rules({make_call(CallKind::kBufferedUpdate, 12'025, 12'026, 1), fault, sync}),
              ElementsAre("application-error"));
  EXPECT_THAT(find_violated_rules({make_call(CallKind::kBufferedUpdate, 5, 6, 1),
                                   make_fault(10, 11'000, kClientIsolated), sync}),
              ElementsAre("application-error"));
}

TEST(MappingCheckTest, AllowsOneFsyncOfAnotherWriterToReportALostStore) {
  const Call store = make_call(CallKind::kBufferedUpdate, 5, 6, 1);
  const Call fault = make_fault(10, 12'020, kClientIsolated);
  const auto make_failed_fsync = [](int start_ms) {
    Call sync = make_call(CallKind::kSync, start_ms, start_ms + 1, 0, EIO);
    sync.operation = "fsync";
    sync.object = "recorder/workload/1/0";
    return sync;
  };
  EXPECT_THAT(find_violated_rules({store, fault, make_failed_fsync(30'000)}), IsEmpty());
  EXPECT_THAT(find_violated_rules({fault, make_failed_fsync(30'000)}), ElementsAre("application-error"));
  EXPECT_THAT(find_violated_rules({store, fault, make_failed_fsync(30'000), make_failed_fsync(31'000)}),
              ElementsAre("application-error"));
}

TEST(MappingCheckTest, AllowsOnlyEarlierDescriptorsToRepeatAReportDuringTheFault) {
  const auto make_sync = [](std::string operation, int start_ms, int end_ms, int error_number) {
    Call sync = make_call(CallKind::kSync, start_ms, end_ms, 0, error_number);
    if (operation != "msync") sync.object = "recorder/workload/1/0";
    sync.operation = std::move(operation);
    return sync;
  };
  const std::vector<Call> calls{make_call(CallKind::kBufferedUpdate, 5, 6, 1),
                                make_fault(10, 12'020, kClientIsolated),
                                make_sync("fsync", 30'000, 30'001, EIO)};
  const Call report = make_sync("msync", 100, 12'100, EIO);
  EXPECT_THAT(find_violated_rules(calls, {report}), IsEmpty());
  EXPECT_THAT(find_violated_rules(calls, {report, make_sync("close", 7, 8, 0)}), IsEmpty());
  EXPECT_THAT(find_violated_rules(calls, {report, make_sync("close", 13'000, 13'001, 0)}),
              ElementsAre("application-error"));
  EXPECT_THAT(find_violated_rules(calls, {make_sync("fsync", 100, 12'100, EIO)}),
              ElementsAre("application-error"));
}

TEST(MappingCheckTest, AllowsOnlyEarlierDescriptorsToRepeatAReportAfterTheFault) {
  const auto make_file_call = [](CallKind kind, std::string operation, int object_index, int start_ms,
                                 int error_number = 0, Version version = 1) {
    Call call = make_call(kind, start_ms, start_ms + 1, version, error_number);
    call.operation = std::move(operation);
    call.object = fmt::format("recorder/workload/{}/0", object_index);
    return call;
  };
  const Call store = make_call(CallKind::kBufferedUpdate, 5, 6, 1);
  const Call fault = make_fault(10, 12'020, kClientIsolated);
  const Call report = make_file_call(CallKind::kSync, "fsync", 1, 14'000, EIO);
  const Call second_report = make_file_call(CallKind::kSync, "fsync", 2, 15'000, EIO);
  const Call early_open = make_file_call(CallKind::kStep, "open", 2, 13'000);
  const std::vector<Call> calls{store, fault, report, second_report};
  EXPECT_THAT(find_violated_rules(calls, {early_open}), IsEmpty());
  const Call observer_open = make_file_call(CallKind::kStep, "open", 2, 14'500, 0, /*version=*/0);
  EXPECT_THAT(find_violated_rules(calls, {early_open, observer_open}), IsEmpty());
  EXPECT_THAT(find_violated_rules(calls, {early_open, make_file_call(CallKind::kSync, "fsync", 3, 14'500)}),
              IsEmpty());
  EXPECT_THAT(find_violated_rules(calls, {make_file_call(CallKind::kStep, "open", 2, 14'500)}),
              ElementsAre("application-error"));
  EXPECT_THAT(find_violated_rules(calls, {early_open, make_file_call(CallKind::kSync, "fsync", 3, 13'500)}),
              ElementsAre("application-error", "application-error"));
}

TEST(MappingCheckTest, AllowsNoReadToFailWithTheErrorOfAnMsync) {
  for (const int error_number : {ENOSPC, EIO}) {
    const Call fault = make_fault(10, 12'040, error_number == EIO ? kClientIsolated : kDiskFull);
    const Call store = make_call(CallKind::kBufferedUpdate, 15, 16, 1);
    Call sync = make_call(CallKind::kSync, 30, 31, 1, error_number);
    sync.operation = "msync";
    sync.result = make_system_error(error_number, "msync").message;
    Call read = make_call(CallKind::kObservation, 20, 21, 0, error_number);
    read.operation = "read";
    read.result = make_system_error(error_number, "pread").message;
    EXPECT_THAT(find_violated_rules({fault, store, sync}), IsEmpty());
    EXPECT_THAT(find_violated_rules({fault, store, read, sync}), ElementsAre("application-error"));
  }
}

TEST(StallCheckTest, ReportsACallThatHungUntilItsMountWasKilled) {
  const Call call = make_call(CallKind::kStep, 0, 17'000, 0, EIO);
  EXPECT_THAT(find_violated_rules({call, make_fault(15'000, 20'000, kClientKilled)}), IsEmpty());
  EXPECT_THAT(find_violated_rules({call, make_fault(16'000, 20'000, kClientKilled)}),
              ElementsAre("stalled-call"));
}

TEST(StallCheckTest, AllowsAWholeOutageButOnlyTheBoundOfAFailover) {
  const Call call = make_call(CallKind::kStep, 0, 57'000);
  EXPECT_THAT(find_violated_rules({call, make_fault(0, 50'000, kNoMajority, "")}), IsEmpty());
  EXPECT_THAT(find_violated_rules({call, make_fault(0, 50'000, kClientIsolated)}), IsEmpty());
  for (const Call& fault : {make_fault(0, 50'000, "", ""), make_fault(0, 50'000, kDiskFull, ""),
                            make_fault(0, 50'000, kClientIsolated, "other")})
    EXPECT_THAT(find_violated_rules({call, fault}), ElementsAre("stalled-call"));
}

TEST(StallCheckTest, LimitsEachOfSeveralCalls) {
  const Call fault = make_fault(0, 90'000, kDiskFull, "");
  Call call = make_call(CallKind::kStep, 0, 70'000);
  call.result = "call_offsets_ms=40000 ";
  EXPECT_THAT(find_violated_rules({call, fault}), IsEmpty());
  call.result = "call_offsets_ms=50000 ";
  EXPECT_THAT(find_violated_rules({call, fault}), ElementsAre("stalled-call"));
  call.result = "call_offsets_ms=10000,20000 ";
  EXPECT_THAT(find_violated_rules({call, fault}), ElementsAre("stalled-call"));
}

TEST(StallCheckTest, AllowsNoDelayForAFaultDuringAnotherCall) {
  const Call fault = make_fault(0, 30'000, kNoMajority, "");
  Call call = make_call(CallKind::kStep, 0, 55'000);
  call.result = "call_offsets_ms=45000 ";
  EXPECT_THAT(find_violated_rules({call, fault}), IsEmpty());
  call.result = "call_offsets_ms=35000 ";
  EXPECT_THAT(find_violated_rules({call, fault}), ElementsAre("stalled-call"));
}

TEST(StallCheckTest, AllowsOnlyALockWaiterToWaitForTheLocksOfAKilledClient) {
  const Call fault = make_fault(0, 1000, kClientKilled, "other");
  Call call = make_call(CallKind::kStep, 0, 27'000);
  EXPECT_THAT(find_violated_rules({call, fault}), ElementsAre("stalled-call"));
  call.object = "recorder/lock-file/0/0";
  EXPECT_THAT(find_violated_rules({call, fault}), IsEmpty());
  call.end_time = 101s;
  EXPECT_THAT(find_violated_rules({call, fault}), ElementsAre("stalled-call"));
}

TEST(VersionCheckTest, ReportsAStaleReadAndALostFile) {
  EXPECT_THAT(check_after_updates({make_observation(61, 62, {{1}})}), ElementsAre("stale-or-lost"));
  EXPECT_THAT(check_after_updates({make_observation(40, 41, {{0}})}), ElementsAre("stale-or-lost"));
}

TEST(VersionCheckTest, ReportsAVersionBeforeItsUpdate) {
  EXPECT_THAT(check_after_updates({make_observation(21, 29, {{2}})}), ElementsAre("unwritten-version"));
}

TEST(VersionCheckTest, ReportsAResultThatMatchesNoVersion) {
  EXPECT_THAT(check_after_updates({make_observation(40, 41, {})}), ElementsAre("invalid-state"));
}

TEST(VersionCheckTest, ReportsBothNamesOfARename) {
  EXPECT_THAT(check_after_updates({make_observation(40, 41, {{2}}), make_observation(42, 43, {{1}})}),
              ElementsAre("version-regression"));
}

TEST(VersionCheckTest, ReportsNeitherNameOfARename) {
  const Call old_name_is_missing = make_observation(40, 41, {{0}, {2, kMaxVersion}});
  const Call new_name_is_missing = make_observation(42, 43, {{0, 1}, {3, kMaxVersion}});
  EXPECT_THAT(check_after_updates({old_name_is_missing, new_name_is_missing}),
              ElementsAre("version-regression"));
}

TEST(VersionCheckTest, HonorsTheStepOfARange) {
  EXPECT_THAT(check_after_updates({make_observation(61, 62, {{0, kMaxVersion, 2}})}), IsEmpty());
  EXPECT_THAT(check_after_updates({make_observation(61, 62, {{1, kMaxVersion, 2}})}),
              ElementsAre("stale-or-lost"));
}

TEST(VersionCheckTest, ChecksANonAtomicReadUnlessAnUpdateOverlapsIt) {
  EXPECT_THAT(check_after_updates({make_observation(40, 41, {}, CallKind::kNonAtomicObservation)}),
              IsEmpty());
  EXPECT_THAT(check_after_updates({make_observation(61, 62, {}, CallKind::kNonAtomicObservation)}),
              ElementsAre("invalid-state"));
}

TEST(VersionCheckTest, AllowsTheLossOfABufferedWriteOnlyIfItWasNotSynced) {
  const Call write = make_call(CallKind::kBufferedUpdate, 70, 71, 3);
  const Call old_content = make_observation(72, 73, {{2}});
  EXPECT_THAT(check_after_updates({write, old_content, make_call(CallKind::kSync, 80, 81, 3)}),
              ElementsAre("stale-or-lost"));
  Call failed_sync = make_call(CallKind::kSync, 80, 81, 3, EIO);
  failed_sync.operation = "msync";
  EXPECT_THAT(check_after_updates({write, old_content, failed_sync, make_fault(71, 12'090, kClientIsolated)}),
              IsEmpty());
}

TEST(VersionCheckTest, ReportsALostWriteThatReappears) {
  const Call write = make_call(CallKind::kBufferedUpdate, 70, 71, 3);
  const Call new_content = make_observation(80, 81, {{3}});
  EXPECT_THAT(check_after_updates({write, make_observation(70, 73, {{2}}), new_content}), IsEmpty());
  EXPECT_THAT(check_after_updates({write, make_observation(72, 73, {{2}}), new_content}),
              ElementsAre("fenced-write-visible"));
}

TEST(VersionCheckTest, AllowsAFailedUpdateToTakeEffectOnce) {
  const std::vector<Call> calls = {make_call(CallKind::kUpdate, 10, 20, 1, EIO),
                                   make_fault(15, 25, kClientKilled), make_observation(30, 31, {{0}}),
                                   make_observation(32, 33, {{1}})};
  EXPECT_THAT(find_violated_rules(calls), IsEmpty());
  EXPECT_THAT(find_violated_rules(calls, {make_observation(34, 35, {{0}})}),
              ElementsAre("version-regression"));
}

TEST(ErrorCheckTest, AllowsAnErrorOnlyDuringAMatchingFault) {
  const Call io_error = make_call(CallKind::kStep, 10, 20, 0, EIO);
  EXPECT_THAT(find_violated_rules({io_error, make_fault(15, 25, kClientKilled)}), IsEmpty());
  for (const Call& fault : {make_fault(21, 25, kClientKilled), make_fault(15, 25, kClientKilled, "other"),
                            make_fault(15, 25, kDiskFull), make_fault(15, 25, "")}) {
    EXPECT_THAT(find_violated_rules({io_error, fault}), ElementsAre("application-error"));
  }
}

TEST(ErrorCheckTest, AllowsAFullDiskToRefuseWritesButNotRemovals) {
  Call call = make_call(CallKind::kStep, 10, 20, 0, ENOSPC);
  EXPECT_THAT(find_violated_rules({call, make_fault(0, 30, kDiskFull)}), IsEmpty());
  call.operation = "unlink";
  EXPECT_THAT(find_violated_rules({call, make_fault(0, 30, kDiskFull)}), ElementsAre("application-error"));
}

TEST(ErrorCheckTest, AllowsAReplacedFileToExpireOnlyAfterTwentySecondsWithoutContact) {
  Call read = make_call(CallKind::kObservation, 0, 30000, 0, ESTALE);
  read.operation = "open-read";
  Call rename = make_call(CallKind::kUpdate, 10, 20, 1);
  rename.operation = "rename";
  EXPECT_THAT(find_violated_rules({read, rename, make_fault(5, 21000, kClientIsolated)}), IsEmpty());
  EXPECT_THAT(find_violated_rules({read, rename, make_fault(5, 19000, kClientIsolated)}),
              ElementsAre("application-error"));
  EXPECT_THAT(find_violated_rules({read, make_fault(5, 21000, kClientIsolated)}),
              ElementsAre("application-error"));
}

TEST(ClaimCheckTest, RequiresExactlyOneWinner) {
  const Call winner = make_call(CallKind::kClaim, 10, 20, 1);
  EXPECT_THAT(find_violated_rules({winner, make_call(CallKind::kClaim, 5, 15, 2, EEXIST)}), IsEmpty());
  EXPECT_THAT(find_violated_rules({winner, make_call(CallKind::kClaim, 5, 15, 2)}),
              ElementsAre("two-winners"));
  EXPECT_THAT(find_violated_rules({winner, make_call(CallKind::kClaim, 1, 9, 2, EEXIST)}),
              ElementsAre("no-winner"));
  EXPECT_THAT(find_violated_rules({make_call(CallKind::kClaim, 1, 9, 2, EEXIST)}), ElementsAre("no-winner"));
}

TEST(ClaimCheckTest, RequiresTheFileOfTheWinner) {
  const auto check_owner = [](VersionSet owner) {
    return find_violated_rules({make_call(CallKind::kClaim, 10, 20, 1),
                                make_call(CallKind::kClaim, 10, 20, 2, EEXIST),
                                make_observation(30, 31, std::move(owner), CallKind::kClaimObservation)});
  };
  EXPECT_THAT(check_owner({{1}}), IsEmpty());
  EXPECT_THAT(check_owner({{2}}), ElementsAre("wrong-winner"));
  EXPECT_THAT(check_owner({}), ElementsAre("stale-or-lost"));
}

TEST(ClaimCheckTest, RequiresExactlyOneRemovalOfAName) {
  const Call winner = make_call(CallKind::kRemovalClaim, 10, 20, 1);
  const Call loser = make_call(CallKind::kRemovalClaim, 10, 20, 2, ENOENT);
  const auto observe_destinations = [](VersionSet claimants) {
    return make_observation(30, 31, std::move(claimants), CallKind::kClaimObservation);
  };
  EXPECT_THAT(find_violated_rules({winner, loser, observe_destinations({{1}})}), IsEmpty());
  EXPECT_THAT(find_violated_rules({winner, loser, observe_destinations({{1}, {2}})}),
              ElementsAre("wrong-winner"));
  EXPECT_THAT(find_violated_rules({winner, loser, observe_destinations({})}), ElementsAre("stale-or-lost"));
  EXPECT_THAT(find_violated_rules({winner, make_call(CallKind::kRemovalClaim, 10, 20, 2)}),
              ElementsAre("two-winners"));
  EXPECT_THAT(find_violated_rules({loser}), ElementsAre("no-winner"));
  EXPECT_THAT(find_violated_rules({winner, make_call(CallKind::kRemovalClaim, 10, 20, 2, EEXIST)}),
              ElementsAre("application-error"));
}

TEST(ClaimCheckTest, RequiresRmdirToLoseOnlyToACreate) {
  Call removal = make_call(CallKind::kRemovalClaim, 10, 20, 0, ENOTEMPTY);
  removal.operation = "rmdir";
  EXPECT_THAT(find_violated_rules({removal, make_call(CallKind::kRemovalClaim, 10, 20, 1)}), IsEmpty());
  EXPECT_THAT(find_violated_rules({removal, make_call(CallKind::kRemovalClaim, 10, 20, 1, ENOENT)}),
              ElementsAre("no-winner", "no-winner"));
}

Call make_exclusive_section(int start_ms, int end_ms, Version counter) {
  return make_observation(start_ms, end_ms, {{counter}}, CallKind::kExclusiveLock);
}

Call make_shared_section(int start_ms, int end_ms, Version counter) {
  return make_observation(start_ms, end_ms, {{counter}}, CallKind::kSharedLock);
}

// The counter becomes 2 from 10 to 20 ms, and two readers hold the lock from 30 to 60 ms.
std::vector<std::string> check_after_sections(const Call& section) {
  return find_violated_rules({make_exclusive_section(10, 20, 1), make_shared_section(30, 60, 2),
                              make_shared_section(35, 40, 2), section});
}

TEST(LockCheckTest, AcceptsOverlappingReadersAndAnUnrecordedIncrement) {
  EXPECT_THAT(check_after_sections(make_exclusive_section(61, 70, 2)), IsEmpty());
  EXPECT_THAT(check_after_sections(make_exclusive_section(61, 70, 3)), IsEmpty());
}

TEST(LockCheckTest, ReportsAnOverlapWithAnExclusiveLock) {
  EXPECT_THAT(check_after_sections(make_exclusive_section(50, 70, 2)), ElementsAre("lock-conflict"));
  EXPECT_THAT(check_after_sections(make_shared_section(19, 25, 2)), ElementsAre("lock-conflict"));
  EXPECT_THAT(find_violated_rules({make_exclusive_section(10, 20, 1), make_exclusive_section(19, 30, 2)}),
              ElementsAre("lock-conflict"));
}

TEST(LockCheckTest, ReportsAnOutdatedOrDamagedCounter) {
  EXPECT_THAT(check_after_sections(make_exclusive_section(21, 29, 1)), ElementsAre("lost-update"));
  EXPECT_THAT(check_after_sections(make_shared_section(21, 29, 1)), ElementsAre("lock-conflict"));
  EXPECT_THAT(check_after_sections(make_observation(21, 29, {}, CallKind::kSharedLock)),
              ElementsAre("invalid-state"));
}

TEST(LockCheckTest, AllowsAnExpiryOnlyAfterTwelveSecondsWithoutContact) {
  Call read = make_call(CallKind::kStep, 10, 20, 0, EIO);
  read.operation = "locked-read";
  EXPECT_THAT(find_violated_rules({read, make_fault(0, 12000, kClientIsolated)}), IsEmpty());
  EXPECT_THAT(find_violated_rules({read, make_fault(0, 11000, kClientIsolated)}),
              ElementsAre("application-error"));
}

TEST(RequestCountCheckTest, ReportsABroadcastAndACachedMissingName) {
  const auto check_request_count = [](Version request_count) {
    Call call = make_call(CallKind::kRequestCount, 10, 20, 1000);
    call.versions = {{request_count}};
    return find_violated_rules({call});
  };
  EXPECT_THAT(check_request_count(1000), IsEmpty());
  EXPECT_THAT(check_request_count(1100), IsEmpty());
  EXPECT_THAT(check_request_count(1101), ElementsAre("request-count"));
  EXPECT_THAT(check_request_count(999), ElementsAre("request-count"));
}

TEST(AppendCheckTest, RequiresEachItemOnceAndInOrder) {
  const auto check_items = [](VersionSet items) {
    return find_violated_rules({make_call(CallKind::kAppend, 10, 20, 1),
                                make_call(CallKind::kAppend, 11, 21, 2),
                                make_call(CallKind::kAppend, 30, 40, 3),
                                make_observation(50, 51, std::move(items), CallKind::kAppendObservation)});
  };
  EXPECT_THAT(check_items({{2}, {1}, {3}}), IsEmpty());
  EXPECT_THAT(check_items({{1}, {3}}), ElementsAre("stale-or-lost"));
  EXPECT_THAT(check_items({{1}, {2}, {2}, {3}}), ElementsAre("invalid-append"));
  EXPECT_THAT(check_items({{1}, {0}, {3}}), ElementsAre("invalid-append"));
  EXPECT_THAT(check_items({{1}, {3}, {2}}), ElementsAre("append-order"));
}

TEST(CounterCheckTest, ReportsADecrease) {
  const Call first_call = make_call(CallKind::kCounterObservation, 10, 20, 8);
  EXPECT_THAT(find_violated_rules({first_call, make_call(CallKind::kCounterObservation, 19, 30, 7)}),
              IsEmpty());
  EXPECT_THAT(find_violated_rules({first_call, make_call(CallKind::kCounterObservation, 21, 30, 7)}),
              ElementsAre("counter-regression"));
}

TEST(OutageCheckTest, ReportsAChangeWithoutAMajority) {
  EXPECT_THAT(check_after_updates({make_fault(25, 55, kNoMajority)}), IsEmpty());
  EXPECT_THAT(check_after_updates({make_fault(25, 65, kNoMajority)}), ElementsAre("write-without-majority"));
}

TEST(OutageCheckTest, RequiresChangesWithoutTheConfigurationStore) {
  EXPECT_THAT(check_after_updates({make_fault(25, 65, kNoConfigStore)}), IsEmpty());
  EXPECT_THAT(check_after_updates({make_fault(25, 55, kNoConfigStore)}), ElementsAre("needs-config-store"));
}

TEST(RecordTest, ParsesWhatItFormatsAndRejectsOtherLines) {
  const Call call = make_observation(1, 2, {{3}, {4, 10, 2}});
  const Result<Call> parsed_call = parse_call(format_call(call));
  ASSERT_TRUE(parsed_call);
  EXPECT_TRUE(*parsed_call == call);
  EXPECT_FALSE(parse_call("update\t1\t2"));
  EXPECT_FALSE(parse_call("observation\t1\t2\t\t\t\t\t0\t0\t1:2:0\t"));
}

TEST(ReportTest, ShortensARemoteLockByTheClockTolerance) {
  const TemporaryDirectory directory;
  const auto write_record = [&](const std::string& name, const Call& call) {
    RecordWriter record(directory.get_path() / name);
    record.write_call(call);
    EXPECT_TRUE(record.flush());
    return directory.get_path() / name;
  };
  const auto passes_with_remote_start = [&](int start_ms) {
    return static_cast<bool>(check_records(
        {.record_paths = {write_record("local.tsv", make_exclusive_section(100, 200, 1))},
         .remote_record_paths = {write_record("remote.tsv", make_shared_section(start_ms, 300, 2))},
         .clock_tolerance = 10ms}));
  };
  EXPECT_TRUE(passes_with_remote_start(191));
  EXPECT_FALSE(passes_with_remote_start(189));
}

TEST(ReportTest, FailsOnAViolationOrAnUnobservedWorkload) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "calls.tsv";
  RecordWriter record(path);
  const auto passes_with = [&](const Call& call) {
    record.write_call(call);
    EXPECT_TRUE(record.flush());
    return static_cast<bool>(check_records({.record_paths = {path}}));
  };
  EXPECT_FALSE(passes_with(make_call(CallKind::kUpdate, 10, 20, 1)));
  EXPECT_TRUE(passes_with(make_observation(21, 22, {{1}})));
  EXPECT_FALSE(passes_with(make_observation(23, 24, {{0}})));
}

}  // namespace
}  // namespace shoal::promises
