// Keeps the kernel's pages and size of one open file coherent (journal/page-cache.md).
//
// Invariants:
// - A reply has newer attributes, and a change is acknowledged, only after the older pages are removed.
// - Every reply has size_. It rises only after the padded last page is removed.
// - The kernel has no page from size_ on when a caller raises its size above size_.
// - A reply that changes the kernel's size makes its caller zero the last page. Only the replies to the
// SizeLowerer and to a truncation may do that. Until their calls have returned, size_ does not rise, and no
// page is filled beyond it (journal/size-lowering.md). If that cannot be confirmed, size_ rises, and
// requests that would cache content beyond the former size wait or fail.
// - While a handle allows a shared writable mapping, the kernel has only pages of the session's writable
// lease.
// - The kernel has no page that a change by this mount is modifying, unless that page shows the change.
// - While a change extends the file, no mapping can store to the former last page
// (journal/bug-growth-loses-stores-to-last-page.md).
// - No pass of a synchronization waits for a READ that is waiting. A READ, and a change that delays READs,
// wait only for a pass, never for wait_until_applied (journal/page-cache-deadlocks.md). The definitions are
// in cached_file.cc (attributes and size), cached_file_expiry.cc, cached_file_growth.cc, cached_file_io.cc
// (content), cached_file_open.cc, cached_file_padding.cc, cached_file_shutdown.cc and cached_file_sizes.cc.
#pragma once

#include <list>
#include <memory>
#include <set>

#include "client/cache/page_lease.h"
#include "client/client.h"
#include "client/locks/file_locks.h"
#include "mount/kernel/request.h"
#include "mount/page_cache/former_sizes.h"
#include "mount/page_cache/kernel_file.h"
#include "mount/page_cache/lowering_replies.h"
#include "mount/page_cache/size_lowerer.h"
#include "mount/page_cache/writeback_probe.h"

namespace shoal {

// What the mount knows of the kernel's size of a closed file.
struct ReplyHistory {
  std::uint64_t size = 0;
  std::uint64_t version = 0;
  std::int64_t change_time = 0;
  bool may_be_smaller = false;
  bool may_be_greater = false;
  std::vector<std::uint64_t> other_sizes;     // The kernel may have one of these instead of `size`.
  std::optional<pid_t> truncating_thread_id;  // It may still be applying an unconditional reply.
  LoweringReplies lowering_replies;
};

// What the mount knew of the kernel's size when a WRITE arrived.
struct WriteArrival {
  std::uint64_t sequence = 0;
  std::uint64_t offset = 0;
  std::uint64_t end = 0;
  // The offset is a size that the kernel may have had, or continues such a write. Otherwise it is no append.
  bool may_append = false;
  // The caller holds the inode's lock until the reply, and after a success raises the kernel's size to `end`.
  bool extends_kernel_size = false;
  bool precedes_expiry = false;  // It was queued before the watchdog expired the size.
};

struct KernelWrite {
  WriteArrival arrival;
  pid_t thread_id = 0;
  std::uint64_t offset = 0;  // For an append, the size that the kernel had.
  Bytes content;
  bool is_append = false;
  bool is_ambiguous = false;      // It may be an append. It fails with kBusy if that would make a difference.
  bool is_in_page_cache = false;  // The kernel has copied the content to its pages.
  MonotonicTime call_start_time;
};

class CachedFile final : public FileCache, public std::enable_shared_from_this<CachedFile> {
 public:
  using ActivityGuard = std::shared_ptr<void>;

  CachedFile(const KernelAccess& kernel, Client& client, InodeId inode_id, ReplyHistory history);

  // `flags` are those of open.
  void add_handle(int flags);
  void remove_handle(int flags);
  // Call it after add_handle, before the reply to OPEN.
  Task<Status> prepare_open(int flags, bool uses_page_cache);
  // Sends no request if the watch is valid. If the server refuses it, this still adds the attributes.
  Task<Status> renew_watch(bool reads_content = false);

  [[nodiscard]] bool allows_writable_mapping() const { return read_write_handle_count_ != 0; }
  // True if the file has no known writer, and has not changed for some seconds.
  [[nodiscard]] bool is_quiet() const;
  // Returns the version of every page that the kernel has after a fill, or 0 if they may differ.
  [[nodiscard]] std::uint64_t get_page_version() const;
  // Call it after prepare_open. Validates the pages that the kernel has kept since the node's last fill, if
  // they are current. `page_version` is the result of get_page_version after that fill.
  void adopt_pages(std::uint64_t page_version);
  // False until an open has removed or adopted the pages that the kernel kept while the file was closed.
  [[nodiscard]] bool has_validated_pages() const { return has_filled_; }
  // Call it as each WRITE of a system call arrives, and finish_write before its reply.
  WriteArrival record_write_request(std::uint64_t offset, std::uint64_t length);
  Task<> finish_write(WriteArrival arrival, pid_t thread_id, bool is_in_page_cache, bool has_succeeded);
  void record_short_write(std::uint64_t end);
  // False if the caller of a request that has just arrived cannot have read `size` under the inode's lock.
  [[nodiscard]] bool is_kernel_size(std::uint64_t size) const;
  [[nodiscard]] bool has_write_failed() const { return has_write_failed_; }
  Task<> wait_for_own_threads();
  // True for an offset that the kernel has derived from kUnknownFileSize.
  [[nodiscard]] bool is_unknown_offset(std::uint64_t offset) const {
    return offset >= kUnknownFileSize && (was_size_unknown_ || kernel_file_.has_size_expired());
  }
  // Call it before a reply whose caller holds the inode's lock, because an append may be the next to get it.
  Task<> restore_size_for_appends();

  void add_attributes(const Attributes& attributes) override;
  Task<> wait_until_applied() override;
  Task<bool> try_wait_until_applied() override;
  void add_content(std::uint64_t version, Bytes content) override;
  void extend_watch(MonotonicTime expiry_time) override { kernel_file_.set_expiry_time(expiry_time); }
  Task<> remove_pages(PageRanges pages) override;
  // For a request whose caller holds the inode's lock, or has waited for the earlier writeback of `pages`.
  Task<> remove_accessed_pages(PageRanges pages);
  [[nodiscard]] bool is_probing_thread(pid_t thread_id) const { return probe_.is_probing_thread(thread_id); }
  [[nodiscard]] bool is_lowering_thread(pid_t thread_id) const {
    return lowerer_.is_lowering_thread(thread_id);
  }
  [[nodiscard]] bool is_raise_pending() const { return is_kernel_size_smaller_ || is_raising_size_; }
  // False if a caller could take the watchdog's size for that of a reply, or a reply could replace it.
  [[nodiscard]] bool may_send_size() const {
    return kernel_file_.is_size_current_at(kernel_.loop.now() + kSizeGracePeriod);
  }
  // Returns the attributes to send to `thread_id`, without suspending again.
  Task<Attributes> prepare_reply(pid_t thread_id, Attributes attributes);
  // For SETATTR and LINK, whose size the kernel applies even if it has been raised meanwhile. Their callers
  // hold the inode's lock, and count as truncations.
  void record_unconditional_reply(pid_t thread_id);
  // Call it for a request whose caller holds the inode's lock, which proves that earlier truncations have
  // returned.
  void confirm_truncation();
  // Call it after a successful reply to a SETATTR, without suspending.
  void record_sent_size();
  // For a truncation that has taken effect, but whose request fails.
  void record_unsent_size();
  // Call it before the last remove_handle.
  [[nodiscard]] ReplyHistory get_reply_history() const;

  // No page is filled while `locks` may have expired. They must outlive every fill.
  void set_locks(FileLocks& locks) { locks_ = &locks; }
  // Fails every later fill that a mapping could modify.
  void stop_writable_fills() { are_writable_fills_stopped_ = true; }
  // Call it after stop_writable_fills. Writes back and removes every page.
  Task<> revoke_writable_pages();
  // Call it if a mapping may exist whose writeback can no longer arrive. Reports its stores as lost.
  void record_disconnection();
  // For a direct READ.
  Task<Result<Bytes>> read_content(OpenFile& file, std::uint64_t offset, std::size_t length);
  // Answers a READ into the page cache.
  Task<Status> fill_pages(Request& request, OpenFile& file, std::uint64_t offset, std::size_t length);
  Task<Status> write_back(OpenFile& file, std::uint64_t offset, Bytes content);
  // Writes back the earlier stores to mappings, for a request whose caller holds the inode's lock.
  Task<> save_modified_pages();
  // Returns the number of written bytes, which is short only if the set of the next chunk is full.
  Task<Result<std::size_t>> write_content(OpenFile& file, KernelWrite write);
  Task<Status> allocate_range(OpenFile& file, pid_t thread_id, std::uint64_t offset, std::uint64_t length,
                              AllocationMode mode);
  // Runs `truncation`. Meanwhile the kernel holds back the file's writeback.
  Task<Result<Attributes>> truncate_file(pid_t thread_id, Task<Result<Attributes>> truncation,
                                         std::uint64_t size);

 private:
  static constexpr Duration kPollInterval = 200us;

  // An operation in progress. Destroying the guard ends it.
  struct Activity {
    // kExtension is a WRITE or FALLOCATE that extends a shorter file. Its range is exact to the byte.
    // So is that of kPaddingRemoval, which has the bytes of a former last page that must not be written back.
    enum class Type : std::uint8_t {
      kFill,
      kChange,
      kExtension,
      kCachedWrite,
      kWriteback,
      kTruncation,
      kPaddingRemoval
    };
    std::uint64_t sequence;
    Type type;
    PageRange pages;
  };

  // The kernel applies a reply in the thread that made the request.
  struct Reply {
    pid_t thread_id = 0;
    MonotonicTime time;
  };

  // A reply to a WRITE or FALLOCATE.
  struct ExtensionReply {
    pid_t thread_id = 0;
    bool is_write = false;
    MonotonicTime time = {};
  };

  struct PendingFill {
    PageRange pages;
    Request* request;  // It is answered early if it is failed or abandoned, and then locks no page.
    MonotonicTime arrival_time;
    std::optional<MonotonicTime> blocking_since = std::nullopt;  // When it was first seen beside a lowering.
    std::uint64_t attribute_version = 0;                         // At its arrival.
    // The extension_reply_count_ for which prepare_last_page has requested a lowering.
    std::optional<std::uint64_t> checked_reply_count = std::nullopt;
    std::optional<MonotonicTime> late_raise_deadline = std::nullopt;
    bool has_repeated_lowering = false;
    bool is_refused = false;
  };

  // Returns the pages of the unanswered READs.
  [[nodiscard]] PageRanges get_locked_pages() const;
  // True while a call that has changed the kernel's size may not have returned.
  [[nodiscard]] bool may_zero_last_page() const;
  // True if a lowering may have zeroed bytes of a cached write before the mount read the request.
  [[nodiscard]] bool may_have_been_zeroed(const KernelWrite& write) const;
  // Confirms that the last truncation has released the inode's lock.
  void poll_truncation_barrier();
  // True while a call that growth has not waited for may discard cached content below `end`.
  [[nodiscard]] bool may_discard_content(std::uint64_t end) const;
  // Fails with kBusy if may_discard_content stays true.
  Task<Status> wait_until_caching_is_safe(pid_t thread_id, std::uint64_t end);
  // Answers the READs beyond size_ for which a lowering has waited too long, as at the end of the file.
  void answer_truncated_fills();
  // Returns true if the running lowerings can zero no cached content. Caching beyond size_ then waits for
  // them.
  bool try_bypass_lowering();
  // Returns true once every lowering has returned, and the clipped pages are removed.
  bool poll_lowering();
  // Returns false while a greater size would expose the zeros that a lowering of the size leaves in a page.
  bool prepare_growth();
  Task<> wait_until_growth_is_safe();
  // For a caller that may block the lowering with a page's lock or the file's writeback. Fails with kBusy.
  Task<Status> wait_until_growth_is_safe(Duration timeout);
  Task<Status> prepare_growing_truncation();
  // Returns the bytes of the last page that lie beyond `size`.
  static PageRange get_padding(std::uint64_t size);
  // For a growing truncation, which holds back the writeback that the page's removal may need. The page then
  // stays locked until the reply.
  Task<> unmap_last_page();
  Task<> remove_padded_page(PageRange padding);
  // True while a change by this mount may modify `pages`, or move the end of the file out of them.
  [[nodiscard]] bool is_changing_pages(PageRange pages) const;
  [[nodiscard]] bool may_be_unapplied(const Reply& reply, pid_t requesting_thread_id) const;
  // True while a reply to this READ could reach the kernel before the last truncation's size.
  [[nodiscard]] bool may_precede_truncation(const Request& request) const;
  void repeat_raise_later();
  [[nodiscard]] bool has_appenders() const { return append_handle_count_ != 0 || has_appended_; }
  // Ends the expiry of the size, unless the watch cannot be renewed.
  Task<> restore_expired_size();
  // For the lowering of the watchdog's size. Returns null instead once a call needs the file.
  Task<Semaphore::Permit> acquire_background_permit();
  // Keep the result while waiting for a synchronization.
  [[nodiscard]] std::shared_ptr<void> register_waiter();
  // Fails with kBusy if the kernel has taken the append's position from an expired size that is wrong.
  Task<Status> check_append_position(const KernelWrite& write);
  void update_size_use();
  void request_synchronization();
  Task<> run_synchronizations();
  // Makes one pass. Returns false if it has deferred the growth of size_.
  Task<bool> synchronize_once();
  // Waits for a pass after the last request. `may_block_removal` says that the caller's request holds a
  // page's lock or the file's writeback, so that the wait for the pass's removal of pages needs a timeout.
  Task<> wait_for_pass(bool may_block_removal);
  Task<> fetch_size();
  Task<> remove_outdated_pages(PageRanges pages);
  Task<> lower_kernel_size();
  Task<> raise_kernel_size();
  // True while a change by this mount may raise size_.
  [[nodiscard]] bool is_extending_file() const;
  [[nodiscard]] bool is_truncating_file() const;
  // True if the reply to the running truncation may lower the size that the kernel has.
  [[nodiscard]] bool may_truncation_shrink() const;
  [[nodiscard]] bool needs_raise(std::uint64_t end) const { return is_raise_pending() && end > raised_size_; }
  [[nodiscard]] bool has_writable_handles() const {
    return positional_write_handle_count_ + append_handle_count_ != 0;
  }
  // These add `size` to the sets in cached_file_sizes.cc.
  void add_former_size(std::uint64_t size);
  void add_greater_size(std::uint64_t size);
  // For a reply whose caller raises the kernel's size to `end`, if that size is smaller.
  void record_extension_reply(std::uint64_t end);
  // For a reply that lowers the kernel's size to `end`, if that size is greater.
  void record_short_fill(std::uint64_t end);
  // True if a size in those sets satisfies `predicate`.
  [[nodiscard]] bool has_other_size(const std::function<bool(std::uint64_t)>& predicate) const;
  void handle_former_size_expiry(std::uint64_t size, bool has_acquired_lock);
  void remove_former_sizes();
  // For the greater sizes up to `max_size`, which the kernel no longer has.
  void retire_greater_sizes(std::uint64_t max_size);
  // True while the caller of an answered request may still set the kernel's size above size_.
  [[nodiscard]] bool may_raise_late() const;
  void request_lowering();
  void repeat_failed_lowering();
  // Waits for the changes that defer the lowering, if there are any, and then for a pass.
  Task<> finish_deferred_lowering();
  void record_attributes(const Attributes& attributes);
  void record_written_end(std::uint64_t end);
  // For a change that the kernel does not make under the inode's lock.
  void replace_size(std::uint64_t size);

  ActivityGuard start_activity(Activity::Type type, PageRange pages);
  [[nodiscard]] bool has_activity(Activity::Type type, const PageRanges& pages,
                                  std::uint64_t max_sequence = UINT64_MAX) const;
  // Also waits for the writeback that the kernel has begun, and no longer associates with a page.
  Task<> wait_for_writeback(PageRanges pages);
  // It misses writeback that another call holds back under the inode's lock without a pending request.
  Task<> wait_for_sent_writeback(PageRanges pages);
  Task<> remove_changed_pages(PageRange pages);
  Task<> remove_written_pages(const KernelWrite& write, bool has_failed);
  Task<Status> write_leased_content(OpenFile& file, std::uint64_t offset, Bytes content);
  Task<Result<std::size_t>> write_chunks_in_order(OpenFile& file, std::uint64_t offset, Bytes content,
                                                  MonotonicTime call_start_time);
  Task<Result<std::size_t>> apply_write(OpenFile& file, KernelWrite write);
  // It rises with the events after which the kernel ignores the size that an earlier READ's reply implies.
  [[nodiscard]] std::uint64_t get_attribute_version() const {
    return requested_synchronization_count_ + attribute_change_count_;
  }
  // It is already outdated while a synchronization is running.
  [[nodiscard]] std::uint64_t get_applied_attribute_version() const {
    return finished_synchronization_count_ + attribute_change_count_;
  }
  // For a reply that gives the kernel size_ without a SizeLowerer.
  void record_lowering_reply() {
    lowered_attribute_version_ = std::min(lowered_attribute_version_, get_applied_attribute_version());
  }
  // Call it before the error reply, without suspending.
  void record_refused_fill(PageRange pages);
  // Returns false if a lowering has failed, so that the kernel could return a short reply's padding as data.
  // The lowering is then repeated, or `pending` is refused.
  bool prepare_short_fill(PendingFill& pending);
  // Waits for a limited time until the pending READs beyond size_ are answered.
  Task<> wait_for_earlier_fills();
  // Removes the pages that a raise to `end` would expose, except the caller's `locked_pages`. Send the
  // reply without suspending again.
  Task<> prepare_extension_reply(ExtensionReply reply, std::uint64_t end, PageRange locked_pages);
  // For a READ that ends beyond size_. Returns false if a caller's raise could expose that part. `pending` is
  // then repeated or refused.
  bool prepare_last_page(PendingFill& pending);
  // Fails with kWouldBlock if it needs a page lease, and with kStaleDataEpoch if it should be repeated.
  Task<Status> try_fill_pages(PendingFill& pending, OpenFile& file, bool needs_lease,
                              Duration& removal_timeout);
  // Fails with kStaleDataEpoch if the read has delayed a removal of `pages` after `removal_timeout`. The
  // removal then skips them, and the timeout doubles.
  Task<Result<Bytes>> read_filled_pages(Request& request, OpenFile& file, PageRange pages,
                                        Duration& removal_timeout);
  // Fails if this mount has shared pages or locks with a holder whose stores to `pages` may have been lost
  // since. Call it after the read of each fill. The kernel repeats a failed read-ahead page by page.
  Status check_lost_stores(PageRange pages);

  KernelAccess kernel_;
  Client& client_;
  InodeId inode_id_;
  std::shared_ptr<PageLease> lease_;
  FileLocks* locks_ = nullptr;
  KernelFile kernel_file_;
  NodeOpener opener_;
  SizeLowerer lowerer_;
  // The sizes other than size_ that a call may use; see cached_file_sizes.cc.
  FormerSizes unapplied_sizes_;
  std::set<std::uint64_t> greater_sizes_;
  FormerSizes former_sizes_;
  std::set<std::uint64_t> unconfirmed_sizes_;  // Only the least and the greatest, for all between them.

  FormerSizes lowered_sizes_;    // A cached write may have been zeroed beyond them.
  FormerSizes truncated_sizes_;  // Their truncations may not have returned.
  WritebackProbe probe_;
  std::size_t handle_count_ = 0;
  std::size_t positional_write_handle_count_ = 0;
  std::size_t read_write_handle_count_ = 0;
  std::size_t append_handle_count_ = 0;
  std::size_t readable_handle_count_ = 0;

  Attributes attributes_;  // The newest.
  std::optional<std::pair<std::uint64_t /*version*/, Bytes>> small_content_;
  std::uint64_t size_;
  std::int64_t last_change_time_;  // Of the last reply before the file was opened.
  std::uint64_t raised_size_ = 0;  // The kernel's size is at least this, also while a raise is pending.
  std::uint64_t written_end_ = 0;  // Of this mount's writes since fetch_size sent its request.
  std::optional<std::uint64_t>
      continuation_offset_;  // The end of the last WRITE, while that runs and may append.
  std::optional<std::uint64_t> size_before_truncation_;  // Until the truncation's reply.
  std::uint64_t reply_size_ =
      0;  // The caller of the last WRITE, FALLOCATE or SETATTR sets it after the reply.
  std::optional<ExtensionReply> extension_reply_;  // Until its caller returns, or another change arrives.
  std::uint64_t extension_reply_count_ = 0;
  std::uint64_t write_request_count_ = 0;
  std::uint64_t lowering_request_count_ = 0;
  std::uint64_t truncation_count_ = 0;
  MonotonicTime unconditional_reply_time_;
  bool has_filled_ = false;
  bool are_writable_fills_stopped_ = false;
  bool is_writeback_finished_ = false;  // Every store is saved or reported as lost, and no other can follow.
  bool has_write_failed_ = false;  // Since the last SETATTR. The kernel then ignores the call's other WRITEs.
  bool may_have_changed_ = false;  // Since the file was opened.
  bool was_size_unknown_ = false;
  bool has_appended_ = false;  // Neither fcntl nor RWF_APPEND shows in the flags of open.
  // The size at the last expiry, if it has changed during that and an append may still use it.
  std::optional<std::uint64_t> outdated_size_;

  // The work of the next synchronization.
  bool has_outdated_pages_ = false;
  bool has_unleased_change_ = false;
  bool may_have_shrunk_ = false;
  bool is_kernel_size_smaller_;
  bool is_kernel_size_greater_;
  std::uint64_t requested_synchronization_count_ = 0;
  std::uint64_t attempted_synchronization_count_ = 0;
  std::uint64_t finished_synchronization_count_ = 0;
  bool is_raising_size_ = false;
  bool has_skipped_lowering_ = false;  // In favour of the reply to a truncation.
  bool is_removing_outdated_pages_ = false;

  PageRanges clipped_pages_;  // Filled without their content beyond size_.
  bool is_truncation_unconfirmed_;
  bool does_reply_keep_size_ = false;  // The last unconditional reply had the kernel's own size.
  pid_t truncating_thread_id_;
  LoweringReplies lowering_replies_;
  bool is_truncation_barrier_overdue_ = false;
  bool has_lowering_failed_ = false;
  bool is_unreachable_ = false;                  // For the last lowering.
  std::uint64_t attribute_change_count_ = 0;     // By this mount's changes and short fills.
  std::uint64_t lowered_attribute_version_ = 0;  // No failed lowering affects the READs from this version on.
  std::uint64_t refused_attribute_version_ = 0;
  PageRanges refused_pages_;  // Their next READs have at least that version.
  std::optional<MonotonicTime> truncation_barrier_deadline_;
  bool has_truncation_shrunk_ = false;  // For truncation_reply_.
  bool allows_cached_writes_ = false;

  std::list<PendingFill> pending_fills_;
  std::list<Activity> activities_;
  std::uint64_t last_activity_sequence_ = 0;
  std::uint64_t writeback_count_ = 0;
  Timestamp shared_since_ =
      UINT64_MAX;             // The earliest start of a lease or of locks under which a page was filled.
  PageRange writable_pages_;  // Includes every page that a mapping can have modified.
  std::vector<std::pair<PageRange, Reply>> recent_fills_;
  Reply truncation_reply_;
  std::shared_ptr<void> waiter_registration_ = std::make_shared<int>();
  Notifier background_wait_ended_{kernel_.loop};
  Notifier changed_;
  Timer raise_timer_;
  TaskScope background_tasks_;
  TaskScope clipped_page_removals_;
  TaskScope tail_removal_;  // It outlives its truncation, because a cancelled removal forgets its pages.
  TaskScope synchronizer_;
};

}  // namespace shoal
