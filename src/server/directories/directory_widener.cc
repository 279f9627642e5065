#include "server/directories/directory_widener.h"

#include <algorithm>

#include "base/common/safety_rule.h"
#include "state/namespace/blockers.h"
#include "state/namespace/inodes.h"
#include "state/namespace/wide_directories.h"

namespace shoal {
namespace {

// Bounds the delay that a failed set causes before the freeze.
constexpr Duration kMaxWaitForFreeze = 50ms;

// Bounds the rate of one leader's check_replication requests while a member of some set is down.
constexpr Duration kReplicationRetryDelayPerSet = 100ms;

// Bounds the share of time for which attempts that fail their verification freeze a directory.
constexpr Duration kVerificationRetryDelay = 5s;

constexpr std::size_t kSharingSessionCount = 8;
constexpr std::size_t kMinWriterChangeCount = 64;
constexpr Duration kMaxInsertionInterval = 10s;

// An attempt is aborted if it copies no page for this long. The timeout grows with the attempts, so that a
// slow cluster still finishes one.
Duration get_freeze_timeout(std::uint32_t attempt_index) {
  return 250ms * (1 << std::min(attempt_index, 4U));
}

// Returns 0 if the request inserts nothing into a narrow directory.
InodeId find_narrow_insertion(const pb::SetRequest& request) {
  for (const pb::Step* step : get_steps(request)) {
    const pb::EntryName* name = find_entry_name(*step);
    if (name != nullptr && !name->wide() && !step->has_remove_entry()) return name->directory_id();
  }
  return 0;
}

}  // namespace

DirectoryWidener::PendingInsertion::PendingInsertion(DirectoryWidener& widener, const pb::SetRequest& request)
    : widener_(widener),
      directory_id_(find_narrow_insertion(request)),
      session_id_(request.retry_id().session_id()) {
  if (directory_id_ == 0) return;
  auto& counts_by_session = widener_.pending_insertion_counts_[directory_id_];
  ++counts_by_session[session_id_];
  is_contended_ = counts_by_session.size() >= kContendingSessionCount;
  if (!widener_.count_writer(directory_id_, session_id_) && !is_contended_) return;
  widener_.context_.state.widening_candidates.insert(directory_id_);
  widener_.start_widening(directory_id_);
}

DirectoryWidener::PendingInsertion::~PendingInsertion() {
  if (directory_id_ == 0) return;
  auto& counts_by_session = widener_.pending_insertion_counts_[directory_id_];
  if (--counts_by_session[session_id_] == 0) counts_by_session.erase(session_id_);
  if (counts_by_session.empty()) widener_.pending_insertion_counts_.erase(directory_id_);
}

Task<> DirectoryWidener::PendingInsertion::wait_for_freeze() {
  while (widener_.freeze_deadlines_.contains(directory_id_)) {
    const Duration remaining_time =
        widener_.freeze_deadlines_.at(directory_id_) - widener_.context_.loop.now();
    if (remaining_time <= 0s) break;
    co_await widener_.freeze_deadline_removed_.wait_for(remaining_time);
  }
}

DirectoryWidener::DirectoryWidener(LeaderContext& context, LeaseManager& leases,
                                   ShortLeaseManager& short_leases)
    : context_(context),
      leases_(leases),
      short_leases_(short_leases),
      sets_answered_(context.loop),
      freeze_deadline_removed_(context.loop) {
  context_.state.has_new_widenings = true;
}

// Widening costs a few requests for each set. It is due once the writers have sent the home about as many.
bool DirectoryWidener::count_writer(InodeId directory_id, std::uint64_t session_id) {
  RecentWriters& writers = recent_writers_[directory_id];
  const MonotonicTime now = context_.loop.now();
  if (now - writers.last_insertion_time >= kMaxInsertionInterval) writers = {};
  writers.last_insertion_time = now;
  if (std::exchange(writers.last_session_id, session_id) == session_id) return false;
  auto& session_ids = writers.session_ids;
  if (session_ids.size() < kSharingSessionCount && std::ranges::count(session_ids, session_id) == 0)
    session_ids.push_back(session_id);
  return ++writers.change_count >= std::max(kMinWriterChangeCount, context_.layout.get_sets().size()) &&
         session_ids.size() == kSharingSessionCount;
}

void DirectoryWidener::start_pending_widenings() {
  if (!std::exchange(context_.state.has_new_widenings, false)) return;
  for (const InodeId directory_id : context_.state.widening_candidates) start_widening(directory_id);
  for (const auto& [directory_id, widening] : context_.state.widening_directories)
    start_widening(directory_id);
}

void DirectoryWidener::start_widening(InodeId directory_id) {
  if (!active_widenings_.try_emplace(directory_id).second) return;
  freeze_deadlines_.emplace(directory_id, context_.loop.now() + kMaxWaitForFreeze);
  tasks_.spawn(widen_directory(directory_id));
}

void DirectoryWidener::remove_freeze_deadline(InodeId directory_id) {
  if (freeze_deadlines_.erase(directory_id) != 0) freeze_deadline_removed_.notify_all();
}

Task<> DirectoryWidener::widen_directory(InodeId directory_id) {
  // The first wait lets the caller finish its iteration over the candidates.
  Backoff backoff(context_.loop, 100us, 200ms);
  do {
    co_await backoff.wait();
  } while (!co_await run_attempt(directory_id));
  context_.state.widening_candidates.erase(directory_id);
  active_widenings_.erase(directory_id);
  remove_freeze_deadline(directory_id);
}

Task<Status> DirectoryWidener::run_attempt(InodeId directory_id) {
  if (has_obsolete_entries(context_.state, directory_id))
    co_return co_await remove_obsolete_entries(directory_id);
  SHOAL_CO_ASSIGN(const std::optional<pb::Inode> inode, find_directory(context_.state, directory_id));
  // The first insertions can arrive before the intent that creates their directory is resolved.
  if (!inode && context_.state.transactions.find_conflict({make_inode_key(directory_id), false}) != nullptr) {
    co_return ErrorCode::kConflict;
  }
  if (!context_.state.owns(get_slot(directory_id)) || !inode ||
      inode->attributes().directory().spread() == pb::SPREAD_WIDE) {
    co_return {};
  }
  if (!find_running_attempt(context_.state, directory_id))
    SHOAL_CO_TRY(co_await freeze_directory(directory_id));
  const std::optional<std::uint32_t> attempt_index = find_running_attempt(context_.state, directory_id);
  if (!attempt_index) co_return ErrorCode::kConflict;
  remove_freeze_deadline(directory_id);
  tasks_.spawn(abort_after_timeout(directory_id, *attempt_index));

  SHOAL_CO_TRY(co_await revoke_entry_leases(directory_id));
  co_await short_leases_.recall_directory(directory_id);
  const Status copied = co_await copy_directory(directory_id, *attempt_index);
  if (copied.code() == ErrorCode::kCorruption) {
    // The commit comes first, because a deposed leader has compared the copy with an outdated entry_count.
    SHOAL_CO_TRY(co_await abort_attempt(directory_id, *attempt_index));
    context_.log.report_inconsistency(copied.error());
    co_await sleep_for(context_.loop, kVerificationRetryDelay);
  }
  SHOAL_CO_TRY(copied);
  pb::SetCommand command;
  command.set_finish_widening(directory_id);
  command.set_widening_attempt_index(*attempt_index);
  command.set_keeps_narrow_entries(true);
  // Orders the widening after every handoff to the sets that have copied its entries.
  command.mutable_request()->set_clock(context_.router.get_clock());
  SHOAL_CO_TRY(co_await context_.propose_for_slot(get_slot(directory_id), std::move(command)));
  // From the leased permissions, a mount learns that it should not read the times for a permission check.
  tasks_.spawn(leases_.refresh_leases(make_inode_key(directory_id)));
  co_return co_await remove_obsolete_entries(directory_id);
}

Task<Status> DirectoryWidener::copy_directory(InodeId directory_id, std::uint32_t attempt_index) {
  SHOAL_CO_ASSIGN(const std::uint64_t copied_count,
                  co_await copy_entries(directory_id, attempt_index, kAllSlots, {}));
  if (find_running_attempt(context_.state, directory_id) != attempt_index) co_return ErrorCode::kConflict;
  SHOAL_CO_ASSIGN(const pb::Inode inode, get_directory(context_.state, directory_id));
  const std::uint32_t entry_count = inode.attributes().directory().entry_count();
  if (copied_count == entry_count || !is_enforced(SafetyRule::kVerifyWidenedEntries)) co_return {};
  co_return make_error(ErrorCode::kCorruption, "cannot widen directory {}: copied_count={} entry_count={}",
                       directory_id, copied_count, entry_count);
}

Task<Result<std::uint64_t>> DirectoryWidener::copy_entries(InodeId directory_id, std::uint32_t attempt_index,
                                                           SlotSet slots, pb::ListingCursor start) {
  std::vector<Task<Result<std::uint64_t>>> copies;
  for (auto& [set_id, owned_slots] : context_.layout.get_slot_map().group_by_owner(slots))
    copies.push_back(copy_share(directory_id, attempt_index, std::move(owned_slots), start));
  std::uint64_t copied_count = 0;
  for (const Result<std::uint64_t>& count : co_await await_all(context_.loop, std::move(copies))) {
    SHOAL_CO_TRY(count);
    copied_count += *count;
  }
  co_return copied_count;
}

Task<Result<std::uint64_t>> DirectoryWidener::copy_share(InodeId directory_id, std::uint32_t attempt_index,
                                                         SlotSet slots, pb::ListingCursor start) {
  pb::SetRequest request;
  request.set_pull_entries(directory_id);
  *request.mutable_pull_start() = std::move(start);
  const auto has_next_page = [](const SetReply& reply) { return reply.response.has_next_entry_cursor(); };
  std::uint64_t copied_count = 0;
  while (find_running_attempt(context_.state, directory_id) == attempt_index) {
    SHOAL_CO_ASSIGN(const auto replies, co_await context_.router.call_owners(slots, request));
    const bool is_finished = std::ranges::none_of(replies, has_next_page);
    // Some of the slots have moved, and each owner needs its own cursor.
    if (!is_finished && replies.size() > 1) {
      SHOAL_CO_ASSIGN(const std::uint64_t remaining_count,
                      co_await copy_entries(directory_id, attempt_index, slots, request.pull_start()));
      co_return copied_count + remaining_count;
    }
    for (const SetReply& reply : replies) copied_count += reply.response.pulled_entry_count();
    if (is_finished) co_return copied_count;
    *request.mutable_pull_start() = replies.front().response.next_entry_cursor();
    ++active_widenings_.at(directory_id);
  }
  co_return ErrorCode::kConflict;
}

// All directories share the rounds, since a member that is down holds back any number of them.
Task<> DirectoryWidener::run_replication_checks() {
  pb::SetRequest request;
  while (!replication_waiters_.empty()) {
    const std::vector<Promise<bool>> waiters = std::exchange(replication_waiters_, {});
    request.set_check_replication(context_.loop.generate_random());
    while (!co_await context_.router.call_owners(kAllSlots, request))
      co_await sleep_for(context_.loop,
                         std::ssize(context_.layout.get_sets()) * kReplicationRetryDelayPerSet);
    for (const Promise<bool>& waiter : waiters) waiter.set_value(true);
  }
  is_checking_replication_ = false;
}

// A recovery copies the entries again to a revived set, so a check that overlaps one proves nothing.
Task<> DirectoryWidener::wait_until_replicated() {
  while (true) {
    co_await context_.wait_until_unfenced();
    const std::uint64_t incarnation_version = context_.state.get_incarnation().version();
    Future<bool> result = replication_waiters_.emplace_back(context_.loop).get_future();
    if (!std::exchange(is_checking_replication_, true)) tasks_.spawn(run_replication_checks());
    co_await std::move(result);
    if (incarnation_version == context_.state.get_incarnation().version()) co_return;
  }
}

Task<Status> DirectoryWidener::remove_obsolete_entries(InodeId directory_id) {
  co_await wait_until_replicated();
  while (has_obsolete_entries(context_.state, directory_id)) {
    if (!may_remove_narrow_entries(context_.state, directory_id)) co_return ErrorCode::kConflict;
    pb::SetCommand command;
    command.set_remove_narrow_entries(directory_id);
    SHOAL_CO_TRY(co_await context_.propose_for_slot(get_slot(directory_id), std::move(command)));
  }
  co_return {};
}

// All directories share one round of pings, since an outage can hold back any number of them.
Task<> DirectoryWidener::wait_for_all_sets() {
  if (std::exchange(is_pinging_sets_, true)) {
    co_await sets_answered_.wait();
    co_return;
  }
  pb::SetRequest request;
  request.mutable_ping()->set_waits_for_commits(true);
  Backoff backoff(context_.loop, 1ms, 200ms);
  while (!co_await context_.router.call_owners(kAllSlots, request)) co_await backoff.wait();
  is_pinging_sets_ = false;
  sets_answered_.notify_all();
}

// Whatever can take long precedes the freeze: leases expire, connections open, and every set commits.
Task<Status> DirectoryWidener::freeze_directory(InodeId directory_id) {
  SHOAL_CO_TRY(co_await revoke_entry_leases(directory_id));
  co_await wait_for_all_sets();
  pb::SetCommand command;
  command.set_begin_widening(directory_id);
  co_return co_await context_.propose_for_slot(get_slot(directory_id), std::move(command));
}

Task<Status> DirectoryWidener::revoke_entry_leases(InodeId directory_id) {
  return leases_.remove_marks(context_.state.leases.list_keys(make_key(Table::kNarrowEntry, directory_id)));
}

Task<Status> DirectoryWidener::abort_attempt(InodeId directory_id, std::uint32_t attempt_index) {
  pb::SetCommand command;
  command.set_abort_widening(directory_id);
  command.set_widening_attempt_index(attempt_index);
  return context_.propose_for_slot(get_slot(directory_id), std::move(command));
}

Task<> DirectoryWidener::abort_after_timeout(InodeId directory_id, std::uint32_t attempt_index) {
  for (std::uint64_t page_count = active_widenings_.at(directory_id);;) {
    co_await sleep_for(context_.loop, get_freeze_timeout(attempt_index));
    const auto widening = active_widenings_.find(directory_id);
    if (widening == active_widenings_.end() ||
        find_running_attempt(context_.state, directory_id) != attempt_index)
      co_return;
    if (std::exchange(page_count, widening->second) != widening->second) continue;
    static_cast<void>(co_await abort_attempt(directory_id, attempt_index));
  }
}

Task<Status> DirectoryWidener::pull_entries(const pb::SetRequest& request, pb::SetResponse& response) {
  pb::SetCommand command;
  *command.mutable_request() = request;
  pb::InstallEntries& install = *command.mutable_install_entries();
  install.mutable_attachment()->set_directory_id(request.pull_entries());
  install.mutable_attachment()->set_requested_at(context_.state.get_clock());

  pb::SetRequest fetch;
  fetch.mutable_fetch_directory()->set_directory_id(request.pull_entries());
  *fetch.mutable_fetch_directory()->mutable_entry_slots() = request.slots();
  *fetch.mutable_fetch_directory()->mutable_start() = request.pull_start();
  SetReply reply = co_await context_.router.call_slot(get_slot(request.pull_entries()), std::move(fetch));
  SHOAL_CO_TRY(reply.get_status());
  if (!reply.response.has_widening_attempt_index()) co_return {};
  *install.mutable_entries() = std::move(*reply.response.mutable_entries());
  *install.mutable_start() = request.pull_start();
  if (reply.response.has_next_entry_cursor()) *install.mutable_end() = reply.response.next_entry_cursor();
  SHOAL_CO_ASSIGN(const bool has_copy, has_earlier_copy(context_.state, SlotSet(request.slots()), install));
  install.set_replaces_earlier_copy(has_copy || reply.response.widening_attempt_index() != 0);
  install.set_replaces_earlier_attachment(true);
  if (install.entries().empty() && !install.replaces_earlier_copy()) co_return {};
  if (install.replaces_earlier_copy())
    SHOAL_CO_TRY(limit_replaced_entries(context_.state, SlotSet(request.slots()), install));
  response.set_pulled_entry_count(install.entries_size());
  if (install.has_end()) *response.mutable_next_entry_cursor() = install.end();
  command.mutable_request()->set_clock(reply.response.clock());
  co_return to_status((co_await context_.propose(command)).outcome());
}

}  // namespace shoal
