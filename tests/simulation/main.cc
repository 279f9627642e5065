// shoal_simulate: runs simulated clusters. docs/testing.md describes it.
#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>
#include <map>
#include <regex>

#include "base/common/safety_rule.h"
#include "simulation/overload_scenarios.h"
#include "simulation/seed_runner.h"

namespace shoal::simulation {
namespace {

using enum SafetyRule;

constexpr auto kNamedRules = std::to_array<std::pair<const char*, SafetyRule>>(
    {{"FlushIndexBeforeSegmentDeletion", kFlushIndexBeforeSegmentDeletion},
     {"RecordAbortDecision", kRecordAbortDecision},
     {"KeepCommitDecisionUntilResolved", kKeepCommitDecisionUntilResolved},
     {"FenceWideningInstall", kFenceWideningInstall},
     {"CarryRecallsInRenewal", kCarryRecallsInRenewal},
     {"DiscardOvertakenGrant", kDiscardOvertakenGrant},
     {"EndLeasesWithEpoch", kEndLeasesWithEpoch},
     {"WaitForProxyClients", kWaitForProxyClients},
     {"RecallInheritedProxyClients", kRecallInheritedProxyClients},
     {"WaitOutRemovedProxy", kWaitOutRemovedProxy},
     {"LogReadLeaseHolders", kLogReadLeaseHolders},
     {"ConfirmProxyLeadership", kConfirmProxyLeadership},
     {"ConfirmOwnerLeadership", kConfirmOwnerLeadership},
     {"RefuseGrantDuringChange", kRefuseGrantDuringChange},
     {"WaitForInheritedCoverage", kWaitForInheritedCoverage},
     {"WaitForAcquiredCoverage", kWaitForAcquiredCoverage},
     {"WaitForRenewedCoverage", kWaitForRenewedCoverage},
     {"CarryRecallsInCoverage", kCarryRecallsInCoverage},
     {"CoverOnlyOwnedSlots", kCoverOnlyOwnedSlots},
     {"RecallOutdatedMarks", kRecallOutdatedMarks},
     {"SuspendBeforeRenewal", kSuspendBeforeRenewal},
     {"SuspendBeforeExtension", kSuspendBeforeExtension},
     {"RefuseUncoveredGrant", kRefuseUncoveredGrant},
     {"WaitForNamedSessions", kWaitForNamedSessions},
     {"KeepUnacknowledgedWaits", kKeepUnacknowledgedWaits},
     {"RequireAcknowledgedEpoch", kRequireAcknowledgedEpoch},
     {"AcknowledgeAfterHooks", kAcknowledgeAfterHooks},
     {"RefetchForLateReader", kRefetchForLateReader},
     {"LogProxySets", kLogProxySets},
     {"CountProxiedOpeners", kCountProxiedOpeners},
     {"RecallDirectoryAttributes", kRecallDirectoryAttributes},
     {"RefuseExpiredRequest", kRefuseExpiredRequest},
     {"VerifyCheckedInode", kVerifyCheckedInode},
     {"CheckDirectoryVersion", kCheckDirectoryVersion},
     {"CheckStagedAppend", kCheckStagedAppend},
     {"CheckLinkDrop", kCheckLinkDrop},
     {"CheckEntryProject", kCheckEntryProject},
     {"VerifyRenamedProject", kVerifyRenamedProject},
     {"RecountMovedUsage", kRecountMovedUsage},
     {"CountOtherSetsUsage", kCountOtherSetsUsage},
     {"ExpireProjectStatus", kExpireProjectStatus},
     {"KeepWrittenBlocks", kKeepWrittenBlocks},
     {"CheckPageLease", kCheckPageLease},
     {"WaitOutPreviousWatches", kWaitOutPreviousWatches},
     {"InheritLoggedWatches", kInheritLoggedWatches},
     {"TransferUnloggedWatches", kTransferUnloggedWatches},
     {"LogWatchBesideWriter", kLogWatchBesideWriter},
     {"CheckReleaseSequence", kCheckReleaseSequence},
     {"AskAllShareHolders", kAskAllShareHolders},
     {"ReplaceCopiedEntries", kReplaceCopiedEntries},
     {"RaiseShareClocks", kRaiseShareClocks},
     {"LeaseSharesForSetTime", kLeaseSharesForSetTime},
     {"FenceLeasedShare", kFenceLeasedShare},
     {"DelayAttachments", kDelayAttachments},
     {"RecallExactTimes", kRecallExactTimes},
     {"RestrictAttachment", kRestrictAttachment},
     {"OrderAfterSoleWriter", kOrderAfterSoleWriter},
     {"CountPendingDirectoryChanges", kCountPendingDirectoryChanges},
     {"RefuseRelayAfterPush", kRefuseRelayAfterPush},
     {"RelayAfterHeartbeat", kRelayAfterHeartbeat},
     {"RenewDirectlyWithoutProxy", kRenewDirectlyWithoutProxy},
     {"CheckWatchEpoch", kCheckWatchEpoch},
     {"EndRenewalOfMovedWatches", kEndRenewalOfMovedWatches},
     {"RecallWriteLease", kRecallWriteLease},
     {"OpenTailBeforeBuffering", kOpenTailBeforeBuffering},
     {"KeepTailAfterDiscard", kKeepTailAfterDiscard},
     {"KeepTailAfterRevocation", kKeepTailAfterRevocation},
     {"RefuseIncompleteFile", kRefuseIncompleteFile},
     {"CheckSavedTail", kCheckSavedTail},
     {"ResumeFromTailEnd", kResumeFromTailEnd},
     {"RecallPagePermits", kRecallPagePermits},
     {"RecallInheritedPagePermits", kRecallInheritedPagePermits},
     {"RefusePermitDuringOpenWrite", kRefusePermitDuringOpenWrite},
     {"WatchBeforeLeaseEnds", kWatchBeforeLeaseEnds},
     {"CheckRetryRecord", kCheckRetryRecord},
     {"CheckDataEpoch", kCheckDataEpoch},
     {"StopServingAtHandoff", kStopServingAtHandoff},
     {"RefuseDuplicateImport", kRefuseDuplicateImport},
     {"KnowEveryOpener", kKnowEveryOpener},
     {"RefuseBatchedHardLinks", kRefuseBatchedHardLinks},
     {"OrderBatchedEntryAndInode", kOrderBatchedEntryAndInode},
     {"FenceOverdueWrite", kFenceOverdueWrite},
     {"RecallShortLeases", kRecallShortLeases},
     {"RecallRenamedDirectory", kRecallRenamedDirectory},
     {"WaitOutShortLeases", kWaitOutShortLeases},
     {"DrainShortLeases", kDrainShortLeases},
     {"RefuseShortLeaseDuringChange", kRefuseShortLeaseDuringChange},
     {"DiscardOvertakenShortLease", kDiscardOvertakenShortLease},
     {"RecallMissingNames", kRecallMissingNames},
     {"FenceUnloggedRefusal", kFenceUnloggedRefusal},
     {"RebuildFromOneIndex", kRebuildFromOneIndex},
     {"ConfirmTermBeforeRejoin", kConfirmTermBeforeRejoin},
     {"RequireProofOfDisk", kRequireProofOfDisk},
     {"CheckMemberEpoch", kCheckMemberEpoch},
     {"FenceAttach", kFenceAttach},
     {"RecallInheritedLeases", kRecallInheritedLeases},
     {"RaiseClockBeforeListing", kRaiseClockBeforeListing},
     {"BreakTransactionDeadlock", kBreakTransactionDeadlock},
     {"CheckDirectoryLayout", kCheckDirectoryLayout},
     {"CheckDirectoryOwner", kCheckDirectoryOwner},
     {"MoveIdCounter", kMoveIdCounter},
     {"RefuseEvictedMutation", kRefuseEvictedMutation},
     {"MoveEvictions", kMoveEvictions},
     {"VerifyMovedRecords", kVerifyMovedRecords},
     {"VerifyWidenedEntries", kVerifyWidenedEntries},
     {"VerifySegmentUsage", kVerifySegmentUsage},
     {"ConfirmWrites", kConfirmWrites},
     {"WaitOutEvictedCaches", kWaitOutEvictedCaches},
     {"LockAncestors", kLockAncestors},
     {"VersionAtCommitTimestamp", kVersionAtCommitTimestamp},
     {"SendSetClock", kSendSetClock},
     {"LogRouterClock", kLogRouterClock},
     {"RaiseClockBeforeSnapshotRead", kRaiseClockBeforeSnapshotRead},
     {"WaitForSnapshotIntents", kWaitForSnapshotIntents},
     {"KeepSnapshotBlobs", kKeepSnapshotBlobs},
     {"CheckRetention", kCheckRetention},
     {"MoveRetention", kMoveRetention},
     {"FenceChunkBeforeRead", kFenceChunkBeforeRead}});

// "directed" selects every scenario but "random", "corrupt-requests" and those of open bugs.
std::map<std::string, std::vector<Scenario>> get_scenarios_by_name() {
  std::map<std::string, std::vector<Scenario>> scenarios{
      {"random", {{"random", run_random_faults}}},
      {"corrupt-requests", {{"corrupt-requests", run_corrupt_requests}}},
      {"wide-listing-with-omission", {{"wide-listing-with-omission", run_wide_listing_with_omission}}},
      {"recovery-of-dropped-initialization",
       {{"recovery-of-dropped-initialization", run_recovery_of_dropped_initialization}}},
      {"recovery-of-capped-set", {{"recovery-of-capped-set", run_recovery_of_capped_set}}}};
  for (const Scenario& scenario : DirectedScenarios::get_all()) {
    scenarios[std::string(scenario.name)].push_back(scenario);
    scenarios["directed"].push_back(scenario);
  }
  return scenarios;
}

void parse_seed_range(const std::string& text, RunOptions& options) {
  const std::size_t separator = text.find("..");
  const std::string last = separator == std::string::npos ? text : text.substr(separator + 2);
  if (!absl::SimpleAtoi(text.substr(0, separator), &options.first_seed) ||
      !absl::SimpleAtoi(last, &options.last_seed) || options.first_seed > options.last_seed) {
    throw CLI::ValidationError("--seeds", fmt::format("expected N or FIRST..LAST, got \"{}\"", text));
  }
}

// If a rule is disabled, the seed must pass with it, so that no other defect can have caused its failure.
bool check_expected_failure(const Scenario& scenario, const RunOptions& options) {
  const std::vector<std::uint64_t> seeds = run_seeds(scenario, options);
  if (seeds.empty()) {
    fmt::print("no failure matches --expect-failure\n");
    return false;
  }
  if (disabled_safety_rule == SafetyRule::kNone) return true;
  const SafetyRule rule = std::exchange(disabled_safety_rule, SafetyRule::kNone);
  const bool passes_with_rule = run_seeds(scenario, {.first_seed = seeds[0], .last_seed = seeds[0]}).empty();
  disabled_safety_rule = rule;
  return passes_with_rule;
}

int run_command(int argument_count, char** arguments) {
  const std::map<std::string, std::vector<Scenario>> scenarios = get_scenarios_by_name();
  const std::map<std::string, SafetyRule> rules(kNamedRules.begin(), kNamedRules.end());
  RunOptions options;
  std::string scenario_name = "random";
  std::string rule_name;
  std::optional<std::string> expected_failure;
  bool is_verbose = false;
  std::pair<std::size_t, std::size_t> shard{0, 1};

  CLI::App app("Runs whole ShoalFS clusters in a deterministic simulator.");
  app.footer("Examples:\n  shoal_simulate --seeds 1..1000 --jobs 8\n  shoal_simulate --seed 42 --verbose");
  app.add_option_function<std::string>(
         "--seeds,--seed", [&options](const std::string& text) { parse_seed_range(text, options); },
         "N or FIRST..LAST")
      ->required();
  app.add_option("--scenario", scenario_name)->check(CLI::IsMember(scenarios))->capture_default_str();
  app.add_option("--jobs", options.job_count, "Seeds that run at once")->check(CLI::Range(1, 1024));
  app.add_option("--shard", shard, "INDEX COUNT: only the scenarios whose position modulo COUNT is INDEX");
  app.add_flag("--verbose", is_verbose, "Print the logs of all processes, the faults and the operations");
  app.add_option("--disable-rule", rule_name, "Run without one safety rule")->check(CLI::IsMember(rules));
  app.add_flag("--check-determinism", options.checks_determinism,
               "Run each seed twice and compare the traces");
  app.add_option("--expect-failure", expected_failure,
                 "Exit with 0 only if a seed fails with output that matches this regular expression, "
                 "and passes with the rule of --disable-rule, if any");
  CLI11_PARSE(app, argument_count, arguments);

  const std::vector<Scenario>& selected_scenarios = scenarios.at(scenario_name);
  const auto [shard_index, shard_count] = shard;
  if (shard_index >= std::min(shard_count, selected_scenarios.size())) {
    return app.exit(
        CLI::ValidationError("--shard", fmt::format("INDEX={} must be below COUNT={} and scenario_count={}",
                                                    shard_index, shard_count, selected_scenarios.size())));
  }
  if (!rule_name.empty()) disabled_safety_rule = rules.at(rule_name);
  if (is_verbose) options.log_level = spdlog::level::debug;
  if (expected_failure) options.expected_failure.emplace(*expected_failure);
  bool has_passed = true;
  for (std::size_t index = shard_index; index < selected_scenarios.size(); index += shard_count) {
    const Scenario& scenario = selected_scenarios[index];
    has_passed &=
        expected_failure ? check_expected_failure(scenario, options) : run_seeds(scenario, options).empty();
  }
  return has_passed ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace shoal::simulation

int main(int argument_count, char** arguments) {
  return shoal::simulation::run_command(argument_count, arguments);
}
