// The part of CachedFile that takes the size back from the watchdog; see watchdog.h.
#include "mount/page_cache/cached_file.h"

namespace shoal {
namespace {

// After a reply, the next holder of the inode's lock reads the size within this time.
constexpr Duration kLockHandoverTimeout = 100ms;

}  // namespace

void CachedFile::update_size_use() {
  kernel_file_.set_size_use({.has_readers = readable_handle_count_ != 0,
                             .has_appenders = has_appenders(),
                             .has_writers = has_writable_handles(),
                             .has_writable_lease = lease_->is_writable()},
                            size_, writable_pages_);
}

Task<> CachedFile::restore_expired_size() {
  const std::uint64_t expired_size = size_;
  Status status = co_await renew_watch();
  if (!status) co_return;
  co_await fetch_size();
  status = co_await renew_watch();  // That reply can be late.
  if (!status) co_return;
  is_kernel_size_greater_ = true;
  const bool is_raised = co_await kernel_file_.take_watchdog_raise();
  was_size_unknown_ |= is_raised;
  const std::uint64_t size = std::max(size_, attributes_.size);
  if (size != expired_size && has_writable_handles()) outdated_size_ = expired_size;
  if (!is_raised) co_return;
  greater_sizes_.insert(kUnknownFileSize);
  // The watchdog has removed the last page, and the calls that wait must not see the former size.
  replace_size(size);
}

std::shared_ptr<void> CachedFile::register_waiter() {
  background_wait_ended_.notify_all();
  return waiter_registration_;
}

// The watches of all open files expire together, and a call must not wait for the lowerings of the other
// files.
Task<Semaphore::Permit> CachedFile::acquire_background_permit() {
  Semaphore::Permit permit;
  const auto is_needed = [this] { return waiter_registration_.use_count() > 1 || has_appenders(); };
  if (!greater_sizes_.contains(kUnknownFileSize) || is_needed()) co_return std::move(permit);
  const auto acquire_permit = [&]() -> Task<> {
    permit = co_await kernel_.caller.get_background_lowering_permits().acquire_permit();
    background_wait_ended_.notify_all();
  };
  TaskScope acquisition;
  acquisition.spawn(acquire_permit());
  while (!permit && !is_needed()) co_await background_wait_ended_.wait();
  co_return std::move(permit);
}

Task<> CachedFile::restore_size_for_appends() {
  while (has_appenders() && (!kernel_file_.is_size_current_at(kernel_.loop.now() + kLockHandoverTimeout) ||
                             (was_size_unknown_ && is_kernel_size_greater_))) {
    const Status status = co_await renew_watch();
    if (!status) co_return;
    request_synchronization();
    co_await wait_for_pass(/*may_block_removal=*/false);
    co_await finish_deferred_lowering();
  }
}

Task<Status> CachedFile::check_append_position(const KernelWrite& write) {
  if (!std::exchange(has_appended_, true)) update_size_use();
  const bool is_unknown = is_unknown_offset(write.offset);
  // An append that precedes the marker overlaps every change that this mount has missed.
  if (!is_unknown && write.arrival.precedes_expiry) co_return {};
  if (!is_unknown && !outdated_size_ && !kernel_file_.has_size_expired()) co_return {};
  SHOAL_CO_TRY(co_await renew_watch());
  // So does one that precedes the watchdog's lock. It can have waited for a page before it sent the WRITE.
  if (!is_unknown && kernel_file_.has_blocked_appends()) co_return {};
  // The caller holds the inode's lock, so every later append has the restored size.
  request_synchronization();
  co_await wait_for_pass(/*may_block_removal=*/write.is_in_page_cache);
  if (!write.is_in_page_cache) co_await restore_size_for_appends();
  const std::optional<std::uint64_t> outdated_size = std::exchange(outdated_size_, std::nullopt);
  const bool is_outdated =
      outdated_size && write.offset <= *outdated_size && write.offset != std::max(size_, attributes_.size);
  co_return is_unknown || is_outdated || kernel_file_.has_size_expired() ? ErrorCode::kBusy : Status();
}

}  // namespace shoal
