#include "client/cache/page_lease.h"

#include <absl/cleanup/cleanup.h>

#include "client/names/lookup.h"
#include "protocol/stripes.h"

namespace shoal {
namespace {

// Filled pages are kept for as long as a release takes, within these limits. Otherwise a recall could remove
// them before the faulting thread has run, and two mounts could both starve.
constexpr Duration kMinFillLifetime = 1ms;
constexpr Duration kMaxFillLifetime = 50ms;
// It outlasts the wait for a silent holder.
constexpr Duration kDeadlockTimeout = (kMaxMissedPageRenewalCount + 3) * kPageRenewalPeriod;
// A longer request for deferred watchers has waited for the set, so the excess is no sign of a deadlock.
constexpr Duration kMaxCountedRequestDuration = kDeadlockTimeout / 5;
// The end of a fragmented lease writes back every page. A writable lease therefore releases its smallest
// ranges beyond this count. Each range has two bounds.
constexpr std::size_t kMaxKeptRangeCount = kMaxPageBoundCount / 4;

bool is_fill(PageLease::Purpose purpose) {
  return purpose == PageLease::Purpose::kCleanFill || purpose == PageLease::Purpose::kWritableFill;
}

}  // namespace

std::shared_ptr<PageLease> PageLease::get_instance(Session& session, InodeId inode_id) {
  std::weak_ptr<PageLease>& registered = session.page_leases[inode_id];
  std::shared_ptr<PageLease> lease = registered.lock();
  if (!lease) registered = lease = std::make_shared<PageLease>(session, inode_id);
  ++lease->user_count_;
  return {lease.get(), [lease](PageLease* /*pointer*/) {
            if (--lease->user_count_ == 0) lease->request_end();
          }};
}

PageLease::PageLease(Session& session, InodeId inode_id)
    : session_(session), inode_id_(inode_id), changed_(session.get_loop()) {}

PageLease::~PageLease() { session_.page_leases.erase(inode_id_); }

PageRanges PageLease::get_held_pages() const {
  if (is_lost_) return {};
  PageRanges pages = to_page_ranges(lease_.bounds());
  for (const PageRanges& vacated : vacated_pages_) pages -= vacated;
  return pages;
}

Timestamp PageLease::get_loss_timestamp(PageRange pages) const {
  const bool is_intact = contains(to_page_ranges(losses_.intact_bounds()), pages);
  const bool is_unsuspected = contains(to_page_ranges(losses_.unsuspected_bounds()), pages);
  return std::max({is_intact ? 0 : losses_.lost_at(), is_unsuspected ? 0 : losses_.suspected_at(), lost_at_});
}

bool PageLease::is_pinned(PageRange pages) const {
  return std::ranges::any_of(pins_, [&](const PinnedRange& pin) { return contains(pin.pages, pages); });
}

bool PageLease::has_pin(const PageRanges& pages, bool only_fills) const {
  return std::ranges::any_of(pins_, [&](const PinnedRange& pin) {
    return (pin.is_fill || !only_fills) && intersects(pages, pin.pages);
  });
}

PageLease::Pin PageLease::try_start_unleased_access() {
  if (get_id() != 0 || is_starting_) return nullptr;
  ++unleased_access_count_;
  return {this, [this](void* /*pointer*/) {
            if (--unleased_access_count_ == 0) changed_.notify_all();
          }};
}

Task<Result<PageLease::Pin>> PageLease::pin_pages(PageRange pages, Purpose purpose) {
  EventLoop& loop = session_.get_loop();
  const MonotonicTime start_time = loop.now();
  MonotonicTime unblocked_time = start_time;
  while (!contains(get_held_pages(), pages) || (is_fill(purpose) && is_recalled(pages)) ||
         (purpose == Purpose::kWritableFill && (is_starting_ || !is_writable()))) {
    if (loop.now() - start_time >= session_.router.get_request_timeout())
      co_return make_error(ErrorCode::kTimeout, "no page lease on inode {} at offset {}", inode_id_,
                           pages.lower());
    const bool is_access = purpose == Purpose::kAccess || purpose == Purpose::kWriteback;
    const bool can_deadlock = purpose == Purpose::kTruncation || (is_access && is_unusable());
    if (!can_deadlock || cache_removal_count_ == 0) unblocked_time = loop.now();
    // Each writeback of a removal pins its page, so a slow removal is not taken for a deadlock.
    if (is_access) unblocked_time = std::max(unblocked_time, last_pin_time_);
    if (loop.now() - std::max(unblocked_time, last_removal_time_) >= kDeadlockTimeout)
      co_return make_error(ErrorCode::kBusy,
                           "a change of inode {} and a recall of its pages wait for each other", inode_id_);
    SHOAL_CO_TRY(co_await request_pages(pages, purpose));
  }
  last_pin_time_ = loop.now();
  const auto pin = pins_.insert(pins_.end(), {pages, is_fill(purpose), loop.now()});
  co_return Pin(this, [this, pin](void* /*pointer*/) {
    if (pin->is_fill) last_fill_time_ = session_.get_loop().now();
    pins_.erase(pin);
    changed_.notify_all();
  });
}

Task<Result<PageLease::Pin>> PageLease::pin_read_only_fill(PageRange pages, bool needs_lease) {
  while (true) {
    Pin pin = needs_lease ? nullptr : try_start_unleased_access();
    const auto scope = pin ? pb::PagePermit::ALL_PAGES : pb::PagePermit::LEASED_PAGES;
    if (!pin) {
      SHOAL_CO_ASSIGN(pin, co_await pin_pages(pages, Purpose::kCleanFill));
    }
    if (is_writable() || session_.watches.has_page_permit(inode_id_, scope)) co_return pin;
    // The change that the permit waits for may need these pages.
    pin.reset();
    SHOAL_CO_TRY(co_await session_.watches.acquire_page_permit(inode_id_, scope));
  }
}

Task<Result<PageLease::Pin>> PageLease::pin_from_end_of_file(std::optional<PageRange> pages,
                                                             Purpose purpose) {
  Pin pin;
  while (true) {
    if (pages) {
      SHOAL_CO_ASSIGN(pin, co_await pin_pages(*pages, purpose));
      if (pages->lower() == 0) co_return pin;
    }
    SHOAL_CO_ASSIGN(const pb::Attributes attributes, co_await fetch_attributes(session_, inode_id_));
    if (pages && attributes.size() >= pages->lower()) co_return pin;
    pin.reset();
    const PageRange tail = get_pages(attributes.size());
    pages = PageRange(tail.lower(), pages.value_or(tail).upper());
  }
}

Task<Status> PageLease::replace_pin(Access& access) {
  access.pin.reset();
  Task<Result<Pin>> pinning = access.pages && !access.may_extend_file
                                  ? pin_pages(*access.pages, access.purpose)
                                  : pin_from_end_of_file(access.pages, access.purpose);
  SHOAL_CO_ASSIGN(access.pin, co_await pinning);
  co_return {};
}

Task<Status> PageLease::replace_lost_lease(Access& access, Status status) {
  if (status.code() != ErrorCode::kLockExpired || !access.pin || access.purpose == Purpose::kWriteback)
    co_return status;
  // The expiry of file locks has the same code.
  if (!is_lost_) static_cast<void>(co_await send_renewal());
  if (!is_lost_) co_return status;
  co_return co_await replace_pin(access);
}

Task<> PageLease::run_writeback(std::shared_ptr<PageLease> self, Task<Status> writeback, Pin pin,
                                std::shared_ptr<std::optional<Status>> status) {
  // It keeps the requests from carrying the id of a later lease, and is destroyed before `self`.
  const Pin held_pin = std::move(pin);
  ++self->writeback_count_;
  *status = co_await writeback;
  --self->writeback_count_;
  self->changed_.notify_all();
}

Task<Status> PageLease::run_until_lost(Task<Status> writeback, Pin pin) {
  const auto status = std::make_shared<std::optional<Status>>();
  session_.start_cleanup(run_writeback(shared_from_this(), std::move(writeback), pin, status));
  while (!*status && !is_lost_) co_await changed_.wait();
  if (*status) co_return **status;
  co_return make_error(ErrorCode::kLockExpired, "the page lease on inode {} expired during a writeback",
                       inode_id_);
}

Task<Status> PageLease::validate_read(const pb::Attributes& attributes, bool is_pinned) {
  hole_size_ = attributes.size() - get_stored_size(attributes);
  const std::uint64_t version = attributes.page_lease_losses().version();
  if (version > losses_.version()) losses_ = attributes.page_lease_losses();
  if (!is_pinned) co_return attributes.has_writable_pages() ? ErrorCode::kWouldBlock : Status();
  if (!is_lost_ && version > survived_losses_version_) {
    const SetReply reply = co_await send_renewal();
    if (!is_lost_) co_return reply.get_status();
  }
  co_return is_lost_ ? ErrorCode::kWouldBlock : Status();
}

Task<Status> PageLease::request_pages(PageRange pages, Purpose purpose) {
  // A recall may wait for a kernel lock that a write or truncation holds, so those do not wait for the
  // recall.
  const bool is_vacated = std::ranges::any_of(
      vacated_pages_, [&](const PageRanges& vacated) { return intersects(vacated, pages); });
  if (is_starting_ || is_vacated || is_unusable() || (is_fill(purpose) && is_recalled(pages))) {
    co_await changed_.wait_for(kPageRenewalPeriod);
    co_return {};
  }
  if (get_id() == 0 || (purpose == Purpose::kWritableFill && !is_writable()))
    co_return co_await start_lease(purpose == Purpose::kWritableFill);
  // A recall can bring the grant before the reply does, and the pages must be used before they are released.
  const auto status = std::make_shared<std::optional<Status>>();
  session_.start_cleanup(acquire_pages(shared_from_this(), pages, status));
  while (!*status && !contains(get_held_pages(), pages)) co_await changed_.wait();
  co_return status->value_or(Status());
}

Task<> PageLease::acquire_pages(std::shared_ptr<PageLease> self, PageRange pages,
                                std::shared_ptr<std::optional<Status>> status) {
  const PageRanges ranges(pages);
  ++self->acquisition_count_;
  *status = co_await self->send_change(pb::ChangePageLease::ACQUIRE, ranges);
  --self->acquisition_count_;
  self->changed_.notify_all();
}

Task<Status> PageLease::start_lease(bool is_writable) {
  is_starting_ = true;
  const absl::Cleanup finish = [this] {
    is_starting_ = false;
    last_pin_time_ = session_.get_loop().now();
    changed_.notify_all();
  };
  while (unleased_access_count_ != 0) co_await changed_.wait();
  if (get_id() == 0) {
    lease_.set_lease_id(session_.get_loop().generate_random() | 1U);
    session_.start_cleanup(hold_lease(shared_from_this()));
  }
  const Status status =
      co_await send_change(is_writable ? pb::ChangePageLease::START_WRITABLE : pb::ChangePageLease::START);
  if (lease_.version() == 0) request_end();
  co_return status;
}

// Succeeds also if the change should be repeated, possibly under a new lease.
Task<Status> PageLease::send_change(pb::ChangePageLease::Action action, PageRanges pages) {
  const std::uint64_t lease_id = get_id();
  pb::SetRequest request;
  pb::ChangePageLease& change = *request.mutable_change_page_lease();
  change.set_inode_id(inode_id_);
  change.set_lease_id(lease_id);
  change.set_action(action);
  *change.mutable_bounds() = to_page_bounds(pages);
  if (lost_at_ >= started_at_) change.set_lost_at(lost_at_);
  const SetReply reply = co_await session_.call_mutation(get_slot(inode_id_), std::move(request));
  update_lease(reply.response.outcome().page_lease());
  if (reply.get_status() || reply.get_code() == ErrorCode::kWouldBlock) co_return {};
  // After a timeout the lease may still be valid, and the server decides on each writeback. An unconfirmed
  // acquisition only adds pages that this session does not use.
  if (lease_id == get_id() && reply.get_code() != ErrorCode::kTimeout) handle_loss();
  if (lease_id == get_id() && action != pb::ChangePageLease::ACQUIRE) request_end();
  co_return reply.get_code() == ErrorCode::kLockExpired ? Status() : reply.get_status();
}

Task<Status> PageLease::wait_for_deferred_watchers() {
  const EventLoop& loop = session_.get_loop();
  Duration remaining_time = kDeadlockTimeout;
  const std::uint64_t awaited_count = deferred_notification_count_;
  while (confirmed_notification_count_ < awaited_count) {
    if (remaining_time <= 0s)
      co_return make_error(ErrorCode::kTimeout, "another mount has not applied the size of inode {}",
                           inode_id_);
    const std::uint64_t count = deferred_notification_count_;
    pb::SetRequest request;
    request.mutable_change_page_lease()->set_inode_id(inode_id_);
    request.mutable_change_page_lease()->set_action(pb::ChangePageLease::NOTIFY_WATCHERS);
    const MonotonicTime start_time = loop.now();
    const SetReply reply = co_await session_.call_mutation(get_slot(inode_id_), std::move(request));
    SHOAL_CO_TRY(reply.get_status());
    remaining_time -= std::min<Duration>(loop.now() - start_time, kMaxCountedRequestDuration);
    if (!reply.response.outcome().has_deferred_watchers())
      confirmed_notification_count_ = std::max(confirmed_notification_count_, count);
  }
  co_return {};
}

void PageLease::update_lease(const pb::PageLease& lease) {
  if (lease.lease_id() != get_id() || lease.version() <= lease_.version()) return;
  if (lease_.version() == 0) started_at_ = lease.changed_at();
  lease_ = lease;
  if (is_fragmented(lease_)) request_end();
  if (const PageRanges kept_pages = get_held_pages() - recalled_pages_;
      is_writable() && !is_ending_ && kept_pages.iterative_size() > kMaxKeptRangeCount) {
    const auto get_length = [](const PageRange& range) { return length(range); };
    releases_.spawn(release_pages(PageRanges(*std::ranges::min_element(kept_pages, {}, get_length))));
  }
  changed_.notify_all();
}

void PageLease::handle_loss() {
  if (!std::exchange(is_lost_, true) && is_writable() && !is_ending_)
    session_.get_loop().get_logger().warn("the page lease on inode {} has expired; unsynced stores are lost",
                                          inode_id_);
  request_end();
}

void PageLease::request_end() {
  is_ending_ = get_id() != 0;
  changed_.notify_all();
}

void PageLease::handle_recall(const pb::PageRecall& recall) {
  update_lease(recall.lease());
  if (recall.lease().lease_id() == get_id() && !is_ending_)
    releases_.spawn(release_pages(to_page_ranges(recall.bounds())));
}

Task<> PageLease::vacate_pages(PageRanges pages) {
  EventLoop& loop = session_.get_loop();
  while (has_pin(pages, /*only_fills=*/true)) co_await changed_.wait();
  const MonotonicTime removal_time =
      last_fill_time_ + std::clamp(release_duration_, kMinFillLifetime, kMaxFillLifetime);
  if (loop.now() < removal_time) co_await sleep_for(loop, removal_time - loop.now());
  if (const std::shared_ptr<FileCache> cache = cache_.lock()) {
    ++cache_removal_count_;
    co_await cache->remove_pages(pages);
    --cache_removal_count_;
    last_removal_time_ = loop.now();
  }
  vacated_pages_.push_back(pages);
  while (has_pin(pages, /*only_fills=*/false)) co_await changed_.wait();
}

Task<> PageLease::release_pages(PageRanges pages) {
  // The tasks that wait for these pages run first.
  co_await sleep_for(session_.get_loop(), 0s);
  pages = (pages & get_held_pages()) - recalled_pages_;
  if (pages.empty()) co_return;
  recalled_pages_ += pages;
  co_await vacate_pages(pages);
  const MonotonicTime send_time = session_.get_loop().now();
  const Status status = co_await send_change(pb::ChangePageLease::RELEASE, pages);
  release_duration_ = session_.get_loop().now() - send_time;
  // An unconfirmed release may have taken effect, so its pages stay vacated until the lease has ended.
  if (status) vacated_pages_.remove(pages);
  recalled_pages_ -= pages;
  changed_.notify_all();
}

Task<> PageLease::hold_lease(std::shared_ptr<PageLease> self) {
  TaskScope renewals;
  renewals.spawn(self->renew_lease());
  while (!self->is_ending_ || self->is_starting_ || !self->recalled_pages_.empty())
    co_await self->changed_.wait();
  self->releases_.cancel_all();
  const PageRanges all_pages(get_pages(0));
  co_await self->vacate_pages(all_pages);
  renewals.cancel_all();
  static_cast<void>(co_await self->send_change(pb::ChangePageLease::END));
  self->lease_.Clear();
  self->started_at_ = 0;
  self->vacated_pages_.clear();
  self->is_ending_ = self->is_lost_ = false;
  self->changed_.notify_all();
}

bool PageLease::is_release_stalled() const {
  // The oldest pin is the first.
  return (is_ending_ || !recalled_pages_.empty()) && !pins_.empty() &&
         session_.get_loop().now() - pins_.front().time >= kPageRenewalPeriod;
}

Task<SetReply> PageLease::send_renewal() {
  pb::SetRequest request;
  request.set_renew_page_lease(inode_id_);
  request.set_page_lease_id(get_id());
  request.set_session_id(session_.id);
  if (is_release_stalled()) {
    for (const auto& [set_id, replica_set] : session_.layout.get_sets()) {
      if (session_.router.is_unreachable(set_id)) request.add_unreachable_set_ids(set_id);
    }
  }
  SetReply reply = co_await session_.router.call_slot(get_slot(inode_id_), std::move(request));
  if (reply.get_code() == ErrorCode::kLockExpired) handle_loss();
  survived_losses_version_ =
      std::max(survived_losses_version_, reply.response.outcome().attributes().page_lease_losses().version());
  co_return reply;
}

Task<> PageLease::renew_lease() {
  EventLoop& loop = session_.get_loop();
  while (true) {
    co_await sleep_for(loop, kPageRenewalPeriod);
    if (lease_.version() == 0) continue;
    const SetReply reply = co_await send_renewal();
    const bool is_needed = reply.response.outcome().attributes().has_writable_pages() &&
                           loop.now() - last_pin_time_ < kPageRenewalPeriod;
    if (!is_needed && !is_writable() && !is_starting_ && acquisition_count_ == 0) request_end();
  }
}

}  // namespace shoal
