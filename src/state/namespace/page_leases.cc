#include "state/namespace/page_leases.h"

#include "base/common/safety_rule.h"
#include "protocol/file_lock_rules.h"
#include "protocol/page_ranges.h"
#include "state/namespace/inodes.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

// The bounds of intact pages are part of every reply with the file's attributes.
constexpr std::size_t kMaxIntactRangeCount = 32;

Error make_fence_error(InodeId inode_id) {
  return make_error(ErrorCode::kLockExpired,
                    "the page lease on inode {} expired, and another client used its pages", inode_id);
}

void remove_lease(pb::Inode& inode, std::uint64_t lease_id) {
  auto& leases = *inode.mutable_page_leases();
  const auto lease = std::ranges::find(leases, lease_id, &pb::PageLease::lease_id);
  if (lease != leases.end()) leases.erase(lease);
  inode.mutable_attributes()->set_has_writable_pages(
      std::ranges::any_of(leases, &pb::PageLease::is_writable));
}

pb::PageLeaseLosses& update_losses(pb::Inode& inode) {
  pb::PageLeaseLosses& losses = *inode.mutable_attributes()->mutable_page_lease_losses();
  losses.set_version(losses.version() + 1);
  return losses;
}

// Omits the shortest ranges beyond kMaxIntactRangeCount, which then count as lost.
PageBounds to_intact_bounds(PageRanges pages) {
  const auto get_length = [](const PageRange& range) { return length(range); };
  while (pages.iterative_size() > kMaxIntactRangeCount)
    pages.erase(std::ranges::min_element(pages, {}, get_length));
  return to_page_bounds(pages);
}

// Adds a loss that cannot be withdrawn, of every page except `intact_pages`.
void add_loss(pb::PageLeaseLosses& losses, Timestamp lost_at, PageRanges intact_pages) {
  if (losses.lost_at() != 0) intact_pages &= to_page_ranges(losses.intact_bounds());
  losses.set_lost_at(std::max(losses.lost_at(), lost_at));
  *losses.mutable_intact_bounds() = to_intact_bounds(std::move(intact_pages));
}

// Call it before the leases change.
void record_losses(pb::Inode& inode, const pb::ChangePageLease& request) {
  for (const std::uint64_t lease_id : request.fenced_lease_ids()) {
    pb::PageLeaseLosses& losses = update_losses(inode);
    const pb::PageLease* fenced = find_page_lease(inode, lease_id);
    if (fenced == nullptr || !fenced->is_writable() || fenced->bounds().empty()) continue;
    if (losses.suspected_at() != 0)
      add_loss(losses, losses.suspected_at(), to_page_ranges(losses.unsuspected_bounds()));
    losses.set_suspected_at(fenced->changed_at());
    *losses.mutable_unsuspected_bounds() =
        to_intact_bounds(PageRanges(get_pages(0)) - to_page_ranges(fenced->bounds()));
    inode.set_suspected_lease_id(lease_id);
  }
  if (const pb::PageLease* lease = find_page_lease(inode, request.lease_id())) {
    const Timestamp lost_at = std::min(request.lost_at(), lease->changed_at());
    const pb::PageLeaseLosses& recorded = inode.attributes().page_lease_losses();
    // The request does not say which pages the failed writeback had.
    if (lease->is_writable() && lost_at != 0 &&
        (lost_at > recorded.lost_at() || !recorded.intact_bounds().empty()))
      add_loss(update_losses(inode), lost_at, /*intact_pages=*/{});
  } else if (request.action() == pb::ChangePageLease::END && request.lost_at() == 0 &&
             request.lease_id() != 0 && request.lease_id() == inode.suspected_lease_id()) {
    pb::PageLeaseLosses& losses = update_losses(inode);
    losses.clear_suspected_at();
    losses.clear_unsuspected_bounds();
    inode.clear_suspected_lease_id();
  }
}

Status start_lease(pb::Inode& inode, const pb::ChangePageLease& request) {
  auto& leases = *inode.mutable_page_leases();
  const auto existing = std::ranges::find(leases, request.lease_id(), &pb::PageLease::lease_id);
  if (existing == leases.end() && leases.size() >= kMaxPageLeaseCount) return ErrorCode::kWouldBlock;
  pb::PageLease& lease = existing == leases.end() ? *leases.Add() : *existing;
  lease.set_lease_id(request.lease_id());
  if (request.action() != pb::ChangePageLease::START_WRITABLE) return {};
  lease.set_is_writable(true);
  if (!inode.attributes().has_writable_pages())
    inode.set_has_unleased_writes(inode.attributes().stripes().has_open_writes());
  inode.mutable_attributes()->set_has_writable_pages(true);
  return {};
}

Status change_pages(pb::Inode& inode, const pb::ChangePageLease& request) {
  auto& leases = *inode.mutable_page_leases();
  const auto lease = std::ranges::find(leases, request.lease_id(), &pb::PageLease::lease_id);
  if (lease == leases.end()) return make_fence_error(request.inode_id());
  if (is_fragmented(*lease)) return {};
  const PageRanges pages = to_page_ranges(request.bounds());
  const PageRanges held_pages = to_page_ranges(lease->bounds());
  if (request.action() == pb::ChangePageLease::RELEASE) {
    *lease->mutable_bounds() = to_page_bounds(held_pages - pages);
    return {};
  }
  const auto is_conflicting = [&](const pb::PageLease& other) {
    return other.lease_id() != request.lease_id() && intersects(to_page_ranges(other.bounds()), pages);
  };
  if (std::ranges::any_of(leases, is_conflicting) ||
      (inode.has_unleased_writes() && inode.attributes().stripes().has_open_writes())) {
    return ErrorCode::kWouldBlock;
  }
  inode.clear_has_unleased_writes();
  *lease->mutable_bounds() =
      to_page_bounds(leases.size() == 1 ? PageRanges(get_pages(0)) : held_pages + pages);
  return {};
}

Status apply_action(pb::Inode& inode, const pb::ChangePageLease& request) {
  switch (request.action()) {
    case pb::ChangePageLease::START:
    case pb::ChangePageLease::START_WRITABLE:
      return start_lease(inode, request);
    case pb::ChangePageLease::ACQUIRE:
    case pb::ChangePageLease::RELEASE:
      return change_pages(inode, request);
    default:
      remove_lease(inode, request.lease_id());
      return {};
  }
}

}  // namespace

const pb::PageLease* find_page_lease(const pb::Inode& inode, std::uint64_t lease_id) {
  const auto lease = std::ranges::find(inode.page_leases(), lease_id, &pb::PageLease::lease_id);
  return lease == inode.page_leases().end() ? nullptr : &*lease;
}

Status change_page_lease(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome) {
  const pb::ChangePageLease& change = request.change_page_lease();
  if (!change.fenced_lease_ids().empty()) SHOAL_TRY(fence_chunk_writes(state, change.inode_id()));
  SHOAL_ASSIGN(pb::Inode inode, get_regular_file(state, change.inode_id()));
  if (state.command_version >= 2) record_losses(inode, change);
  for (const std::uint64_t lease_id : change.fenced_lease_ids()) remove_lease(inode, lease_id);
  const Status status = apply_action(inode, change);
  for (pb::PageLease& lease : *inode.mutable_page_leases()) {
    const auto silent = std::ranges::find(change.silent_leases(), lease.lease_id(), &pb::PageLease::lease_id);
    if (silent != change.silent_leases().end())
      lease.set_missed_renewal_count(silent->missed_renewal_count());
    if (lease.lease_id() != change.lease_id()) continue;
    lease.clear_missed_renewal_count();
    lease.set_version(lease.version() + 1);
    if (state.command_version >= 2) lease.set_changed_at(state.get_clock());
    *outcome.mutable_page_lease() = lease;
  }
  put_inode(state, inode);
  *outcome.mutable_attributes() = inode.attributes();
  return status;
}

Status update_lease_of_lock_holder(SetState& state, const pb::SetRequest& request, pb::Outcome& outcome) {
  if (request.page_lease_id() == 0) return {};
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state, request.set_file_locks().inode_id()));
  if (!inode) return {};
  for (pb::PageLease& lease : *inode->mutable_page_leases()) {
    if (lease.lease_id() != request.page_lease_id() || !lease.is_writable() ||
        lease.changed_at() >= outcome.locked_since())
      continue;
    lease.set_version(lease.version() + 1);
    lease.set_changed_at(state.get_clock());
    *outcome.mutable_page_lease() = lease;
    put_inode(state, *inode);
  }
  return {};
}

Status check_page_lease(SetState& state, const pb::SetRequest& request) {
  const InodeId inode_id = find_written_inode(request);
  if (inode_id == 0 || request.reserve_chunks().purpose() == pb::ReserveChunks::PURPOSE_ABANDON ||
      !is_enforced(SafetyRule::kCheckPageLease)) {
    return {};
  }
  // The start of a page lease recalls another session's write lease, and its first grant waits for open
  // writes.
  if (request.page_lease_id() == 0 && (request.write_lease_id() != 0 || request.write_inode().closes_write()))
    return {};
  SHOAL_ASSIGN(const std::optional<pb::Inode> inode, find_inode(state, inode_id));
  if (!inode) return {};
  if (request.page_lease_id() == 0)
    return inode->attributes().has_writable_pages() ? ErrorCode::kWouldBlock : Status();
  return find_page_lease(*inode, request.page_lease_id()) == nullptr ? make_fence_error(inode_id) : Status();
}

}  // namespace shoal
