#include "tools/cli/find/age_reference.h"

#include "base/settings/quantity.h"
#include "routing/reachability.h"
#include "tools/cli/output.h"

namespace shoal {
namespace {

constexpr Duration kMaxClockDifference = 1min;

}  // namespace

Task<Result<AgeReference>> AgeReference::fetch_from_sets(Router& router,
                                                         std::optional<Duration> access_period,
                                                         bool needs_all_sets) {
  AgeReference reference(router);
  std::vector<ClockSample> samples;
  const auto sample_owner = [&](SlotSet slots) -> Task<bool> {
    const Status status = co_await run_while_reachable(router, slots, reference.fetch_samples(slots, samples),
                                                       SetAccess::kRead);
    if (status) reference.checked_slots_.add(slots);
    co_return static_cast<bool>(status);
  };
  std::vector<Task<bool>> calls;
  for (auto& [set_id, slots] : router.get_layout().get_slot_map().group_by_owner(kAllSlots))
    calls.push_back(sample_owner(std::move(slots)));
  co_await await_all(router.get_loop(), std::move(calls));
  // The reachable sets can all be wrong alike, and only a time that is too late makes new files old.
  const Duration max_time = Duration(router.get_loop().get_wall_time_ns()) + kMaxClockDifference;
  const bool is_confirmed_by_host =
      std::ranges::any_of(samples, [&](const ClockSample& sample) { return sample.wall_time <= max_time; });
  if (!reference.checked_slots_.contains(kAllSlots) && (needs_all_sets || !is_confirmed_by_host)) {
    if (const Status status = co_await reference.fetch_samples(kAllSlots, samples); !status) {
      co_return make_error(status.code(), "the ages of files are unknown without the clocks of every set: {}",
                           status.error().to_string());
    }
    reference.checked_slots_ = kAllSlots;
  }
  reference.earliest_ = std::ranges::min(samples, {}, &ClockSample::wall_time);
  for (const ClockSample& sample : samples) SHOAL_CO_TRY(check_lead(sample, reference.earliest_));
  if (access_period) SHOAL_CO_TRY(co_await reference.check_access_times(*access_period, std::move(samples)));
  co_return std::move(reference);
}

Task<Status> AgeReference::check_clocks(std::vector<InodeId> inode_ids) {
  SlotSet slots;
  for (const InodeId inode_id : inode_ids) {
    if (!checked_slots_.contains(get_slot(inode_id))) slots.add(get_slot(inode_id));
  }
  if (slots.empty()) co_return {};
  std::vector<ClockSample> samples;
  SHOAL_CO_TRY(co_await fetch_samples(slots, samples));
  for (const ClockSample& sample : samples) {
    SHOAL_CO_TRY(check_lead(sample, earliest_));
    SHOAL_CO_TRY(check_lead(earliest_, sample));
  }
  // No file may count as older than the clock of its set makes it.
  const Duration lag = get_time() - std::ranges::min(samples, {}, &ClockSample::wall_time).wall_time;
  if (lag > 0s) co_await sleep_for(router_->get_loop(), lag);
  auto slots_by_owner = router_->get_layout().get_slot_map().group_by_owner(kAllSlots);
  for (const ClockSample& sample : samples) checked_slots_.add(slots_by_owner[sample.set_id]);
  co_return {};
}

Task<Status> AgeReference::fetch_samples(SlotSet slots, std::vector<ClockSample>& samples,
                                         bool checks_access_times) {
  pb::SetRequest request;
  request.mutable_ping()->set_checks_access_times(checks_access_times);
  SHOAL_CO_ASSIGN(const std::vector<SetReply> replies,
                  co_await router_->call_owners(std::move(slots), std::move(request)));
  for (const SetReply& reply : replies) {
    samples.push_back({reply.set_id, Duration(reply.response.leader_time().agreed_time()), reply.send_time,
                       router_->get_loop().now(), Duration(reply.response.access_times_complete_since())});
  }
  co_return {};
}

// Fails if the clocks of `sample` are certainly over kMaxClockDifference ahead of those of `other`.
Status AgeReference::check_lead(const ClockSample& sample, const ClockSample& other) {
  const Duration min_lead = sample.wall_time - other.wall_time - (sample.receive_time - other.send_time);
  if (min_lead <= kMaxClockDifference) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "the ages of files are unknown, since the clocks of set {} are {} ahead of those of set "
                    "{}; `shoal status` names the servers to correct",
                    sample.set_id, format_rounded_duration(min_lead), other.set_id);
}

Task<Status> AgeReference::check_access_times(Duration access_period, std::vector<ClockSample> samples) {
  ClockSample latest = std::ranges::max(samples, {}, &ClockSample::access_times_complete_since);
  // The sets can all be behind alike, and would then date the loss too early.
  const Duration host_lead = Duration(router_->get_loop().get_wall_time_ns()) - get_time() -
                             (router_->get_loop().now() - earliest_.send_time);
  if (latest.access_times_complete_since > get_time() && host_lead > kMaxClockDifference) {
    co_return make_error(
        ErrorCode::kNotPermitted,
        "set {} may lack the access times of reads before its upgrade or revival, whose time is "
        "unknown while the clock of this host is {} ahead of those of the sets; correct the clocks",
        latest.set_id, format_rounded_duration(host_lead));
  }
  samples.clear();
  SHOAL_CO_TRY(co_await fetch_samples(kAllSlots, samples, /*checks_access_times=*/true));
  latest = std::ranges::max(samples, {}, &ClockSample::access_times_complete_since);
  const Duration complete_period = get_time() - std::min(latest.access_times_complete_since, get_time());
  if (latest.access_times_complete_since == 0s || complete_period >= access_period) co_return {};
  co_return make_error(
      ErrorCode::kNotPermitted,
      "--delete cannot rely on --not-accessed-for {} for another {}: set {} may lack the access "
      "times of reads before its upgrade or revival. List the files without --delete, and check them",
      format_duration(access_period), format_rounded_duration(access_period - complete_period),
      latest.set_id);
}

}  // namespace shoal
