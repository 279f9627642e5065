// A session's page lease on one file, shared by its handles; see state/namespace/page_leases.h.
//
// No lease exists until the session's FileCache needs pages that a mapping could modify, or a server reports
// that another session's does. From then on every access pins its pages, which a recall waits for. Invariant:
// a task that waits for pages has pinned none, and no release waits for an acquisition.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "client/cache/file_cache.h"
#include "client/session.h"

namespace shoal {

class PageLease : public std::enable_shared_from_this<PageLease> {
 public:
  enum class Purpose : std::uint8_t {
    kAccess,
    // The FileCache cannot write back during it, so it fails with kBusy if it waits in a cycle with a recall.
    kTruncation,
    kWriteback,  // As kAccess, but it is not repeated under a new lease.
    kCleanFill,  // The FileCache keeps the pages.
    kWritableFill,
  };

  // Keeps pages from being released while it exists. The PageLease outlives it.
  using Pin = std::shared_ptr<void>;

  struct Access {
    std::optional<PageRange> pages;  // No value stands for those from the end of the file on.
    Purpose purpose = Purpose::kAccess;
    // The pin then also covers the pages from the end of the file on. Another session's kernel would discard
    // the stores to its last page that lie beyond its own, outdated size.
    bool may_extend_file = false;
    Pin pin;  // Only run_access and replace_lost_lease set it.
  };

  // The lease ends when the last result is destroyed.
  static std::shared_ptr<PageLease> get_instance(Session& session, InodeId inode_id);
  PageLease(Session& session, InodeId inode_id);
  PageLease(const PageLease&) = delete;
  PageLease& operator=(const PageLease&) = delete;
  ~PageLease();

  void set_cache(std::weak_ptr<FileCache> cache) { cache_ = std::move(cache); }

  // Runs the task that `start` returns, and again with the pages pinned if it fails with kWouldBlock.
  // If there is a FileCache, it must call wait_for_deferred_watchers after each change other than writeback.
  template <typename Start>
  std::invoke_result_t<Start> run_access(Access& access, Start start) {
    const std::uint64_t deferred_count = deferred_notification_count_;
    const bool has_cache = !cache_.expired();
    auto result = co_await run_pinned(access, std::move(start));
    access.pin.reset();
    if (result && !has_cache && deferred_count != deferred_notification_count_)
      SHOAL_CO_TRY(co_await wait_for_deferred_watchers());
    co_return result;
  }
  // For a request of `access` that has failed with `status`. If a fence is the cause, pins the pages under a
  // new lease and succeeds, and the request should be repeated. Otherwise returns `status`.
  Task<Status> replace_lost_lease(Access& access, Status status);
  // Returns the result of `writeback`, or fails once the lease is lost. The task then continues with `pin`.
  Task<Status> run_until_lost(Task<Status> writeback, Pin pin);
  // For the `attributes` that a read has fetched. Fails with kWouldBlock unless the stored content is
  // current.
  Task<Status> validate_read(const pb::Attributes& attributes, bool is_pinned);
  void count_deferred_notification() { ++deferred_notification_count_; }
  // Returns once the watchers that have deferred this session's changes have applied them. They can need
  // pages for that, so the caller must have no pin.
  Task<Status> wait_for_deferred_watchers();
  // Returns null if a lease is needed. Otherwise no lease starts while the result exists.
  Pin try_start_unleased_access();
  Task<Result<Pin>> pin_pages(PageRange pages, Purpose purpose);
  // For pages that the FileCache keeps, and that no mapping can modify. Also acquires their page permit, so
  // the caller must record them without suspending. Uses a lease only if there is one, or if it
  // `needs_lease`.
  Task<Result<Pin>> pin_read_only_fill(PageRange pages, bool needs_lease);

  // For changes to carry. 0 without a lease.
  [[nodiscard]] std::uint64_t get_id() const { return lease_.lease_id(); }
  [[nodiscard]] bool is_writable() const { return lease_.is_writable(); }
  [[nodiscard]] bool has_writeback() const { return writeback_count_ != 0; }
  // 0 without a lease.
  [[nodiscard]] Timestamp get_start_timestamp() const { return started_at_; }
  // Of the latest possible loss of stores to `pages` that a read has seen or a writeback has caused, or 0.
  [[nodiscard]] Timestamp get_loss_timestamp(PageRange pages) const;
  // Call it before the FileCache's removal of the pages returns.
  void record_failed_writeback() { lost_at_ = std::max(lost_at_, lease_.changed_at()); }
  [[nodiscard]] Router& get_router() { return session_.router; }
  // Of all holes of the file, as of the last read.
  [[nodiscard]] std::uint64_t get_hole_size() const { return hole_size_; }
  [[nodiscard]] PageRanges get_held_pages() const;
  [[nodiscard]] bool is_pinned(PageRange pages) const;

  // Releases every page in the background. A later access starts a new lease.
  void request_end();
  // As request_end, but modified pages are not saved. Requires a lease.
  void handle_loss();
  void handle_recall(const pb::PageRecall& recall);
  // Has no effect unless `lease` is a newer version of the current lease.
  void update_lease(const pb::PageLease& lease);

 private:
  struct PinnedRange {
    PageRange pages;
    bool is_fill = false;
    MonotonicTime time;
  };

  template <typename Start>
  std::invoke_result_t<Start> run_pinned(Access& access, Start start) {
    if (const Pin unleased_access = try_start_unleased_access()) {
      auto result = co_await start();
      if (result.code() != ErrorCode::kWouldBlock) co_return result;
    }
    while (true) {
      SHOAL_CO_TRY(co_await replace_pin(access));
      auto result = co_await start();
      if (result.code() != ErrorCode::kWouldBlock || !is_lost_) co_return result;
    }
  }
  Task<Status> replace_pin(Access& access);
  static Task<> run_writeback(std::shared_ptr<PageLease> self, Task<Status> writeback, Pin pin,
                              std::shared_ptr<std::optional<Status>> status);
  // The lease cannot acquire pages, and is ending.
  [[nodiscard]] bool is_unusable() const {
    return is_lost_ || is_fragmented(lease_) || (is_ending_ && lease_.version() == 0);
  }
  [[nodiscard]] bool is_recalled(PageRange pages) const {
    return is_ending_ || intersects(recalled_pages_, pages);
  }
  [[nodiscard]] bool has_pin(const PageRanges& pages, bool only_fills) const;
  // Pins `pages`, and those between the end of the file and them. No value stands for those from the end of
  // the file on. The pin keeps other sessions from moving that end below it.
  Task<Result<Pin>> pin_from_end_of_file(std::optional<PageRange> pages, Purpose purpose);
  // Sends the request that `pages` need next, or waits for a change.
  Task<Status> request_pages(PageRange pages, Purpose purpose);
  static Task<> acquire_pages(std::shared_ptr<PageLease> self, PageRange pages,
                              std::shared_ptr<std::optional<Status>> status);
  Task<Status> start_lease(bool is_writable);
  Task<Status> send_change(pb::ChangePageLease::Action action, PageRanges pages = {});
  // Returns once `pages` are unused and their writes are saved. They are no longer held then.
  Task<> vacate_pages(PageRanges pages);
  Task<> release_pages(PageRanges pages);
  // Owns the object, which may outlive its handles, until the lease has ended.
  static Task<> hold_lease(std::shared_ptr<PageLease> self);
  [[nodiscard]] bool is_release_stalled() const;
  Task<SetReply> send_renewal();
  Task<> renew_lease();

  Session& session_;
  InodeId inode_id_;
  std::weak_ptr<FileCache> cache_;
  pb::PageLease lease_;  // The newest version seen.
  Timestamp started_at_ = 0;
  Timestamp lost_at_ = 0;                      // Of this session's last failed writeback, under any lease.
  pb::PageLeaseLosses losses_;                 // The newest version that a read has seen.
  std::uint64_t survived_losses_version_ = 0;  // The lease was valid when the losses had this version.
  std::uint64_t hole_size_ = 0;
  bool is_starting_ = false;
  bool is_ending_ = false;
  bool is_lost_ = false;
  std::size_t user_count_ = 0;
  std::size_t unleased_access_count_ = 0;
  std::size_t acquisition_count_ = 0;
  std::size_t cache_removal_count_ = 0;
  std::size_t writeback_count_ = 0;
  std::uint64_t deferred_notification_count_ = 0;
  std::uint64_t confirmed_notification_count_ = 0;  // Of the deferred ones.
  std::list<PinnedRange> pins_;
  PageRanges recalled_pages_;            // They are not filled any more.
  std::list<PageRanges> vacated_pages_;  // One item for each release in progress.
  MonotonicTime last_pin_time_;
  MonotonicTime last_fill_time_;
  MonotonicTime last_removal_time_;
  Duration release_duration_{};  // Of the last request.
  Notifier changed_;
  TaskScope releases_;
};

}  // namespace shoal
