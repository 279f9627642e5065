#include "control/config/loss_checker.h"

#include <fmt/ranges.h>

#include <ranges>

#include "control/config/recovery.h"

namespace shoal {
namespace {

constexpr Duration kRequestTimeout = 5s;
// For a check that every set answers, but that one of them refuses.
constexpr Duration kRefusalTimeout = 15s;
constexpr std::size_t kMaxConcurrentRequestCount = 64;

bool has_recorded(const pb::SetRecord& set, const pb::UncertainElection& election) {
  return std::ranges::count(set.uncertain_elections(), election.term(), &pb::UncertainElection::term) != 0;
}

pb::SetPosition get_log_end(SetId set_id, const pb::UncertainElection& election) {
  pb::SetPosition log_end;
  log_end.set_set_id(set_id);
  log_end.set_election_term(election.term());
  log_end.set_term(election.last_term());
  log_end.set_index(election.last_index());
  return log_end;
}

// Of several failures, the one with the greatest rank decides a round.
enum class FailureRank : std::uint8_t { kNone, kRefusal, kNoAnswer, kLoss };

FailureRank get_failure_rank(ErrorCode code) {
  if (code == ErrorCode::kOk) return FailureRank::kNone;
  if (code == ErrorCode::kConflict) return FailureRank::kLoss;
  return code == ErrorCode::kTimeout ? FailureRank::kNoAnswer : FailureRank::kRefusal;
}

}  // namespace

void LossChecker::follow_heartbeats() {
  if (!task_.empty()) return;
  if (list_elections().empty()) {
    refusal_deadline_.reset();
  } else {
    task_.spawn(run_attempt());
  }
}

void LossChecker::describe_status(pb::ClusterStatus& status) const {
  const Elections elections = list_elections();
  if (elections.empty()) return;
  status.set_is_serving(false);
  status.add_warnings(fmt::format("set {} serves again once every set has checked it for lost changes{}{}",
                                  fmt::join(std::views::keys(elections), ", "),
                                  last_failure_.empty() ? "" : ": ", last_failure_));
}

LossChecker::Elections LossChecker::list_elections() const {
  Elections elections;
  for (const auto& [set_id, set] : configuration_.get_sets()) {
    const pb::Heartbeat* leader = monitor_.find_leader(set_id);
    if (is_removed(set) || leader == nullptr) continue;
    const auto& reported = leader->replica().uncertain_elections();
    if (!reported.empty() && !has_recorded(set, *reported.rbegin())) elections[set_id] = reported;
  }
  return elections;
}

std::vector<SetId> LossChecker::list_initialized_sets() const {
  std::vector<SetId> set_ids;
  for (const auto& [set_id, set] : configuration_.get_sets()) {
    if (!is_removed(set) && set.is_initialized()) set_ids.push_back(set_id);
  }
  return set_ids;
}

Task<> LossChecker::run_attempt() {
  spdlog::logger& logger = transport_.get_loop().get_logger();
  const Elections elections = list_elections();
  const Status verdict = limit_refusals(co_await check_sets(elections));
  const bool needs_recovery = verdict.code() == ErrorCode::kConflict;
  Status status = verdict;
  if (verdict || needs_recovery) status = co_await record_elections(elections, needs_recovery);
  const std::string failure = status ? "" : status.error().to_string();
  if (std::exchange(last_failure_, failure) != failure && !status)
    logger.warn("the check for lost changes will be repeated: {}", failure);
  if (status) {
    logger.info("checked set {} for lost changes: {}", fmt::join(std::views::keys(elections), ", "),
                needs_recovery ? "a recovery is needed: " + verdict.error().message : "none was found");
  }
}

Status LossChecker::limit_refusals(Status verdict) {
  if (get_failure_rank(verdict.code()) != FailureRank::kRefusal) {
    refusal_deadline_.reset();
    return verdict;
  }
  const MonotonicTime now = transport_.get_loop().now();
  if (!refusal_deadline_) refusal_deadline_ = now + kRefusalTimeout;
  if (now < *refusal_deadline_) return verdict;
  refusal_deadline_.reset();
  return make_error(ErrorCode::kConflict, "the check cannot finish: {}", verdict.error().message);
}

Task<Status> LossChecker::check_sets(const Elections& elections) {
  if (configuration_.get_volume().has_recovery()) co_return Error{ErrorCode::kConflict, "one is running"};
  pb::SetRequest request;
  pb::CheckLoss& check = *request.mutable_check_loss();
  check.set_incarnation_version(configuration_.get_volume().incarnation().version());
  std::vector<SetId> set_ids = list_initialized_sets();
  for (const auto& [set_id, set_elections] : elections) {
    if (const pb::SetRecord& set = *configuration_.find_set(set_id); !set.is_initialized()) {
      // The rebalancer initializes an added set, which a later attempt checks like any other. A set with
      // slots would get them from that initialization, which could hide their loss.
      const bool is_added =
          !set.has_revival() &&
          !configuration_.get_layout().get_slot_map().group_by_owner(kAllSlots).contains(set_id);
      co_return make_error(is_added ? ErrorCode::kUnavailable : ErrorCode::kConflict,
                           "set {} is not initialized", set_id);
    }
    for (const pb::UncertainElection& election : set_elections) {
      if (has_recorded(*configuration_.find_set(set_id), election)) continue;
      if (election.lacks_committed_entries())
        co_return make_error(ErrorCode::kConflict, "a high-water mark refutes the log of set {}", set_id);
      *check.add_log_ends() = get_log_end(set_id, election);
    }
  }
  VolumeLayout layout = configuration_.get_layout();
  Router router(transport_, layout, {.request_timeout = kRequestTimeout});
  SHOAL_CO_ASSIGN(const Duration cache_lifetime, co_await call_sets(router, set_ids, request));
  co_await sleep_for(transport_.get_loop(), cache_lifetime);
  // A handoff may have reached its destination after that set's first check.
  SHOAL_CO_TRY(co_await call_sets(router, set_ids, request));
  // A later set gets the log ends with its first slots.
  if (set_ids != list_initialized_sets()) co_return Error{ErrorCode::kUnavailable, "the sets have changed"};
  // This round also leaves evidence of the earlier ones, which a further election could drop.
  check.set_ends_wait(true);
  co_return to_status(co_await call_sets(router, std::move(set_ids), std::move(request)));
}

Task<Result<Duration>> LossChecker::call_sets(Router& router, std::vector<SetId> set_ids,
                                              pb::SetRequest request) {
  std::vector<Task<SetReply>> calls;
  calls.reserve(set_ids.size());
  for (const SetId set_id : set_ids) calls.push_back(router.call_set(set_id, request));
  const std::vector<SetReply> replies =
      co_await await_all(transport_.get_loop(), std::move(calls), kMaxConcurrentRequestCount);
  Result<Duration> result = Duration::zero();
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const Status status = replies[index].get_status();
    if (get_failure_rank(status.code()) > get_failure_rank(result.code())) {
      result = make_error(status.code(), "set {}: {}", set_ids[index], status.error().message);
    } else if (result) {
      result = std::max<Duration>(*result, replies[index].response.cache_lifetime_ms() * 1ms);
    }
  }
  co_return result;
}

Task<Status> LossChecker::record_elections(const Elections& elections, bool needs_recovery) {
  co_return co_await store_.commit_change([&](pb::ConfigurationChange& change) {
    for (const auto& [set_id, set_elections] : elections) {
      const pb::SetRecord& set = *configuration_.find_set(set_id);
      if (is_removed(set)) continue;
      *change.add_sets() = set;
      *change.mutable_sets()->rbegin()->mutable_uncertain_elections() = set_elections;
    }
    if (needs_recovery) {
      plan_recovery(configuration_, transport_.get_loop().generate_random() | 1U, /*checks_all_files=*/false,
                    change);
    }
    return Status();
  });
}

}  // namespace shoal
