#include "mount/page_cache/cached_file.h"

#include <fcntl.h>

namespace shoal {
namespace {

// A file that has changed within this period is likely to change again, and a cached read could then see part
// of a write (journal/quiet-files.md).
constexpr Duration kQuietPeriod = 3s;

// Read-ahead delays the RELEASE of a program that has ended, and can itself wait for the change.
constexpr Duration kReadAheadTimeout = 1s;

bool is_before_quiet_period(const Router& router, std::int64_t time_ns) {
  return time_ns * 1ns <= router.estimate_server_time() - kQuietPeriod;
}

}  // namespace

CachedFile::CachedFile(const KernelAccess& kernel, Client& client, InodeId inode_id, NodeAttributes node)
    : file_(kernel, client, inode_id, std::move(node.kernel_size)), last_change_time_(node.change_time) {}

void CachedFile::add_handle(int flags) {
  if (file_.handles.writable == 0) file_.kernel_size->confirm_no_writers();
  file_.handles.add_handles(flags, 1);
  file_.cache = weak_from_this();
  file_.lease->set_cache(file_.cache);
  file_.update_watchdog_entry();
}

std::optional<NodeAttributes> CachedFile::remove_handle(int flags) {
  file_.handles.add_handles(flags, -1);
  if (file_.handles.writable == 0) file_.kernel_size->confirm_no_writers();
  std::optional<NodeAttributes> node;
  if (file_.handles.total == 0) {
    if (file_.kernel_file.has_size_expired()) file_.kernel_size->record_unknown_size();
    node = {file_.kernel_size, file_.attributes.version,
            std::max(last_change_time_, file_.attributes.change_time)};
    file_.kernel_size = std::make_shared<KernelSize>(file_.get_size());
    file_.kernel_file.close_file();
    file_.opener.close_file();
  }
  file_.update_watchdog_entry();
  if ((flags & O_ACCMODE) == O_RDWR && !allows_writable_mapping()) file_.lease->request_end();
  if (node) file_.client.get_watches().stop_watch(file_.inode_id);
  return node;
}

Task<> CachedFile::wait_for_size_effects() {
  while (sizes_.has_pending_effects()) co_await file_.changed.wait();
}

Task<Status> CachedFile::prepare_open(int flags, bool uses_page_cache) {
  const bool is_read_only = (flags & O_ACCMODE) == O_RDONLY;
  const bool is_read_write = (flags & O_ACCMODE) == O_RDWR;
  file_.allows_cached_writes |= uses_page_cache && is_read_write;
  file_.may_have_changed |= !is_read_only;
  SHOAL_CO_TRY(co_await file_.renew_watch(is_read_only && file_.get_size() <= WatchOptions::kMaxContentSize));
  // The watch of the previous open has been reused, and it has no attributes.
  if (is_read_only && file_.attributes.version == 0 &&
      is_before_quiet_period(file_.client.get_router(), last_change_time_)) {
    SHOAL_CO_ASSIGN(const Attributes attributes, co_await file_.client.get_attributes(file_.inode_id));
    updater_.record_attributes(attributes);
  }
  const PageRanges all_pages(get_pages(0));
  if (is_read_write && !file_.lease->is_writable()) co_await file_.kernel_file.remove_pages(all_pages);
  updater_.schedule_update();
  co_await updater_.wait_until_applied();
  // A write at a size from before the open would otherwise be ambiguous, and could fail.
  if (!is_read_only) co_await sizes_.wait_for_barrier();
  // The size can have expired meanwhile. The watchdog cannot block appends before a descriptor exists.
  if (!is_read_only && (flags & O_APPEND) != 0) co_await updater_.restore_size_for_appends();
  co_return {};
}

bool CachedFile::is_quiet() const {
  const Attributes& attributes = file_.attributes;
  return attributes.version != 0 && file_.handles.writable == 0 && !attributes.has_open_writes &&
         !attributes.has_writable_pages && !file_.has_outdated_execution() &&
         is_before_quiet_period(file_.client.get_router(), attributes.change_time);
}

std::uint64_t CachedFile::get_page_version() const {
  return file_.may_have_changed || file_.handles.total == 0 ? 0 : file_.attributes.version;
}

void CachedFile::adopt_pages(std::uint64_t page_version) {
  // After a fill, a READ may have locked a page, and a removal must not wait for that one.
  if (file_.has_filled || page_version == 0 || page_version != get_page_version()) return;
  file_.has_filled = true;
  const PageRange pages = get_kernel_pages(0, file_.attributes.size + 1);
  file_.kernel_file.get_pages().add_pages(pages);
  file_.add_writable_pages(pages);
  file_.update_padded_page(pages, file_.attributes.size, std::nullopt);
}

Task<Result<Bytes>> CachedFile::read_content(OpenFile& file, std::uint64_t offset, std::size_t length) {
  if (file_.small_content) {
    // A watcher learns of a change only after other clients can have read it.
    SHOAL_CO_ASSIGN(const Attributes current, co_await file_.client.get_attributes(file_.inode_id));
    if (file_.small_content && file_.small_content->first == current.version && !current.has_writable_pages)
      co_return file_.small_content->second.slice(std::min(offset, current.size), length);
    file_.small_content.reset();
  }
  co_return co_await file.read(offset, length);
}

Task<> CachedFile::wait_for_ended_executions() {
  const MonotonicTime deadline = file_.loop.now() + kReadAheadTimeout;
  co_await file_.kernel.wait_for_queued_requests(file_.inode_id);
  while (!file_.pending_fills.empty() && file_.loop.now() < deadline)
    co_await sleep_for(file_.loop, kProofPollInterval);
  co_await file_.kernel.wait_for_queued_requests(file_.inode_id);
}

Task<bool> CachedFile::is_executed() {
  if (file_.handles.executed != 0) co_await wait_for_ended_executions();
  co_return file_.handles.executed != 0;
}

Task<Result<std::shared_ptr<const void>>> CachedFile::start_execution() {
  const auto acquire_permit_and_attributes = [this]() -> Task<Status> {
    // A change under a page lease recalls no lesser permit, and only a recall can be refused.
    SHOAL_CO_TRY(
        co_await file_.client.get_watches().acquire_page_permit(file_.inode_id, pb::PagePermit::ALL_PAGES));
    // The attributes can lack this mount's own writes.
    if (file_.may_have_changed || file_.attributes.version == 0) {
      SHOAL_CO_ASSIGN(const Attributes attributes, co_await file_.client.get_attributes(file_.inode_id));
      add_attributes(attributes);
    }
    co_return {};
  };
  SHOAL_CO_TRY(co_await acquire_permit_and_attributes());
  if (file_.attributes.has_writable_pages) {
    // The writeback of earlier stores advances write_time, so this first recalls every page.
    SHOAL_CO_TRY(to_status(co_await file_.lease->pin_pages(get_pages(0), PageLease::Purpose::kAccess)));
    SHOAL_CO_TRY(co_await acquire_permit_and_attributes());
  }
  if (file_.has_outdated_execution()) co_await wait_for_ended_executions();
  if (file_.has_outdated_execution())
    co_return make_error(ErrorCode::kTextBusy, "a process still executes former content of inode {}",
                         file_.inode_id);
  std::shared_ptr<const std::int64_t> write_time = file_.executed_write_time.lock();
  if (!write_time)
    file_.executed_write_time = write_time = std::make_shared<std::int64_t>(file_.attributes.write_time);
  co_return std::shared_ptr<const void>(std::move(write_time));
}

bool CachedFile::is_kernel_size(std::uint64_t size) const {
  return file_.kernel_size->may_have_been_read(size) || (size == kUnknownFileSize && is_unknown_offset(size));
}

void CachedFile::add_attributes(const Attributes& attributes) {
  updater_.record_attributes(attributes);
  updater_.schedule_update();
}

void CachedFile::add_content(std::uint64_t version, Bytes content) {
  if (file_.attributes.version == 0 && file_.activities.get_last_sequence() == 0)
    file_.small_content.emplace(version, std::move(content));
}

}  // namespace shoal
