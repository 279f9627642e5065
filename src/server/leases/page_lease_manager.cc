#include "server/leases/page_lease_manager.h"

#include "protocol/page_ranges.h"
#include "rpc/message_codec.h"
#include "state/namespace/inodes.h"
#include "state/namespace/page_leases.h"

namespace shoal {
namespace {

constexpr Duration kRecallRepeatPeriod = 200ms;
constexpr int kRecallRepeatCount = 5;
// A live holder needs a few periods to find a new leader.
constexpr int kMaxInheritedRenewalCount = kMaxMissedPageRenewalCount - 3;
// A holder reports a stalled release after one period.
constexpr int kMaxPartitionedPeriodCount = kMaxMissedPageRenewalCount - 1;
// In periods. A renewal follows the previous one after a period and a round trip.
constexpr int kMaxPartitionReportAge = 2;
// Fencing can lose stores, so without a conflict it waits this long. Until then every access needs a lease.
constexpr int kAbandonedRenewalCount = 300;
// A holder that is forgotten gets a new timeout when its pages are needed.
constexpr int kForgottenRenewalCount = 900;

bool is_release(const pb::ChangePageLease& change) {
  return change.action() == pb::ChangePageLease::RELEASE || change.action() == pb::ChangePageLease::END;
}

}  // namespace

PageLeaseManager::PageLeaseManager(LeaderContext& context, Transport& transport, MutationProposer& proposer,
                                   const OverloadDetector& overload)
    : context_(context),
      transport_(transport),
      proposer_(proposer),
      overload_(overload),
      lease_changed_(context.loop) {
  tasks_.spawn(count_missed_renewals());
}

Task<> PageLeaseManager::count_missed_renewals() {
  while (true) {
    co_await sleep_for(context_.loop, kPageRenewalPeriod);
    for (auto& [lease_id, holder] : holders_) {
      holder.max_live_silence = std::max(holder.max_live_silence, overload_.get_max_live_silence());
      const Duration silence =
          (holder.missed_renewal_count + holder.excused_renewal_count) * kPageRenewalPeriod;
      // It stays below the limit at which the holder is fenced.
      const bool is_excused =
          holder.missed_renewal_count == kMaxInheritedRenewalCount && silence < holder.max_live_silence;
      if (!renewing_ids_.contains(lease_id))
        ++(is_excused ? holder.excused_renewal_count : holder.missed_renewal_count);
      // A report says nothing about the silence that follows it, which has its own limit.
      if (!holder.is_partitioned) {
        holder.partitioned_period_count = 0;
      } else if (holder.missed_renewal_count <= kMaxPartitionReportAge) {
        ++holder.partitioned_period_count;
      }
      if (std::exchange(holder.has_blocked_in_period, false)) ++holder.blocking_period_count;
    }
    std::erase_if(holders_,
                  [](const auto& item) { return item.second.missed_renewal_count > kForgottenRenewalCount; });
  }
}

void PageLeaseManager::record_contact(std::uint64_t lease_id, std::uint64_t session_id,
                                      ConnectionId connection_id) {
  Holder& holder = holders_[lease_id];
  holder.session_id = session_id;
  holder.connection_id = connection_id;
  holder.record_renewal();
}

void PageLeaseManager::record_release(const pb::ChangePageLease& change) {
  const Result<pb::Inode> inode = get_inode(context_.state, change.inode_id());
  const pb::PageLease* lease = inode ? find_page_lease(*inode, change.lease_id()) : nullptr;
  if (lease == nullptr) {
    holders_.erase(change.lease_id());
  } else if (Holder& holder = holders_[change.lease_id()];
             !intersects(to_page_ranges(lease->bounds()), holder.awaited_pages)) {
    holder.awaited_pages.clear();
    holder.blocking_period_count = 0;
  }
}

Status PageLeaseManager::check_read_only_request(const pb::SetRequest& request) const {
  const pb::ChangePageLease& change = request.change_page_lease();
  if (!request.has_renew_page_lease() && (!request.has_change_page_lease() || is_release(change))) return {};
  const auto holder =
      holders_.find(request.has_renew_page_lease() ? request.page_lease_id() : change.lease_id());
  if (holder == holders_.end() || holder->second.blocking_period_count < kMaxMissedPageRenewalCount)
    return {};
  return Error{ErrorCode::kLockExpired, "the read-only client has not released its recalled pages"};
}

std::map<std::uint64_t, std::uint32_t> PageLeaseManager::count_leases() const {
  std::map<std::uint64_t, std::uint32_t> counts;
  for (const auto& [lease_id, holder] : holders_) {
    if (holder.session_id != 0 && holder.missed_renewal_count < kMaxMissedPageRenewalCount)
      ++counts[holder.session_id];
  }
  return counts;
}

void PageLeaseManager::expire_leases(std::uint64_t session_id) {
  for (auto& [lease_id, holder] : holders_) {
    if (holder.session_id == session_id) holder.missed_renewal_count = kAbandonedRenewalCount;
  }
}

void PageLeaseManager::start_renewal(std::uint64_t lease_id) {
  renewing_ids_.insert(lease_id);
  // Only renew_lease can tell whether a lease with more missed renewals has been fenced.
  if (const auto holder = holders_.find(lease_id);
      holder != holders_.end() && holder->second.missed_renewal_count < kMaxMissedPageRenewalCount)
    holder->second.record_renewal();
}

Status PageLeaseManager::renew_lease(ConnectionId connection_id, const pb::SetRequest& request,
                                     pb::Outcome& outcome) {
  SHOAL_ASSIGN(const std::optional<pb::Inode> inode, find_inode(context_.state, request.renew_page_lease()));
  if (!inode || find_page_lease(*inode, request.page_lease_id()) == nullptr) return ErrorCode::kLockExpired;
  record_contact(request.page_lease_id(), request.session_id(), connection_id);
  // While a set is down for everybody, a fence would lose stores and make no page available.
  holders_[request.page_lease_id()].is_partitioned = prober_.is_sender_partitioned(request);
  *outcome.mutable_attributes() = inode->attributes();
  return {};
}

bool PageLeaseManager::recall_conflicts(pb::ChangePageLease& request, RecalledVersions& recalled) {
  const Result<pb::Inode> inode = get_inode(context_.state, request.inode_id());
  if (!inode) return true;
  const bool is_started = find_page_lease(*inode, request.lease_id()) != nullptr;
  const bool needs_space = !is_started && inode->page_leases_size() >= kMaxPageLeaseCount;
  const PageRanges pages = is_started ? to_page_ranges(request.bounds()) : PageRanges();
  std::vector<std::uint64_t> silent_ids;
  request.clear_silent_leases();
  for (const pb::PageLease& lease : inode->page_leases()) {
    const bool is_conflicting =
        lease.lease_id() != request.lease_id() && intersects(to_page_ranges(lease.bounds()), pages);
    const int inherited_count = std::min<int>(lease.missed_renewal_count(), kMaxInheritedRenewalCount);
    Holder& holder =
        holders_.try_emplace(lease.lease_id(), Holder{.missed_renewal_count = inherited_count}).first->second;
    if (holder.missed_renewal_count >= kMaxMissedPageRenewalCount ||
        (holder.is_partitioned && holder.partitioned_period_count >= kMaxPartitionedPeriodCount)) {
      if (is_conflicting || needs_space || holder.missed_renewal_count >= kAbandonedRenewalCount)
        silent_ids.push_back(lease.lease_id());
      continue;
    }
    holder.has_blocked_in_period |= is_conflicting || needs_space;
    if (!is_conflicting) continue;
    if (holder.awaited_pages.empty()) holder.awaited_pages = pages;
    pb::PageLease& silent_lease = *request.add_silent_leases();
    silent_lease.set_lease_id(lease.lease_id());
    // A successor would continue the count before it has found the overload.
    if (holder.max_live_silence <= kMaxMissedPageRenewalCount * kPageRenewalPeriod)
      silent_lease.set_missed_renewal_count(holder.missed_renewal_count);
    if (holder.connection_id == 0 ||
        std::exchange(recalled[lease.lease_id()], lease.version()) == lease.version()) {
      continue;
    }
    pb::Recall recall;
    recall.set_session_id(holder.session_id);
    recall.set_inode_id(request.inode_id());
    *recall.mutable_pages()->mutable_lease() = lease;
    *recall.mutable_pages()->mutable_bounds() = request.bounds();
    transport_.push(holder.connection_id, Service::kClient, encode_message(recall));
  }
  if (!request.silent_leases().empty() || (needs_space && silent_ids.empty())) return false;
  request.mutable_fenced_lease_ids()->Assign(silent_ids.begin(), silent_ids.end());
  return true;
}

Task<> PageLeaseManager::wait_for_conflicts(pb::SetRequest& request) {
  pb::ChangePageLease& change = *request.mutable_change_page_lease();
  for (int index = 0; index < kRecallRepeatCount; ++index) {
    RecalledVersions recalled;
    const MonotonicTime repeat_time = context_.loop.now() + kRecallRepeatPeriod;
    while (context_.loop.now() < repeat_time) {
      if (!context_.state.check_ownership(request)) co_return;
      if (!proposed_grants_.contains(change.inode_id()) && recall_conflicts(change, recalled)) co_return;
      co_await lease_changed_.wait_for(repeat_time - context_.loop.now());
    }
  }
}

Task<> PageLeaseManager::change_lease(ConnectionId connection_id, pb::SetRequest& request,
                                      pb::SetResponse& response) {
  pb::ChangePageLease& change = *request.mutable_change_page_lease();
  change.clear_fenced_lease_ids();
  change.clear_silent_leases();
  record_contact(change.lease_id(), request.retry_id().session_id(), connection_id);
  if (is_release(change)) {
    co_await proposer_.propose(request, {}, response);
    record_release(change);
  } else {
    co_await wait_for_conflicts(request);
    const auto grant = proposed_grants_.insert(change.inode_id());
    co_await proposer_.propose(request, {}, response);
    proposed_grants_.erase(grant);
  }
  lease_changed_.notify_all();
}

}  // namespace shoal
