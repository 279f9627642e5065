#include "server/directory_maintainer.h"

#include "layout/protocol_limits.h"
#include "namespace/inodes.h"

namespace shoal {
namespace {

// With the time that a report takes, this keeps a wide directory's modification time within 1 s.
constexpr Duration kReportPeriod = 400ms;
// A narrow directory is listed in one reply, so at this size it is frozen even if some set is unavailable.
constexpr std::uint32_t kMaxNarrowEntryCount = 32768;

}  // namespace

void DirectoryMaintainer::start_pending_work() {
  const SetState& state = context_.state;
  for (const InodeId directory_id : state.widening_candidates) start_widening(directory_id);
  for (const InodeId directory_id : state.widening_directories) start_widening(directory_id);
  if (!is_reporting_ && !state.changed_wide_directories.empty()) tasks_.spawn(report_changes());
}

void DirectoryMaintainer::start_widening(InodeId directory_id) {
  if (active_widenings_.insert(directory_id).second) tasks_.spawn(widen(directory_id));
}

Task<> DirectoryMaintainer::widen(InodeId directory_id) {
  Backoff backoff(context_.loop, 1ms, 200ms);
  do {
    co_await backoff.wait();
  } while (!co_await try_widening(directory_id));
  context_.state.widening_candidates.erase(directory_id);
  active_widenings_.erase(directory_id);
}

Task<Status> DirectoryMaintainer::try_widening(InodeId directory_id) {
  const Slot home_slot = get_slot(directory_id);
  const Result<pb::Inode> inode = get_directory(context_.state, directory_id);
  if (!context_.state.owns(home_slot) || !inode) co_return {};
  const pb::DirectoryState& directory = inode->attributes().directory();
  if (directory.spread() == pb::SPREAD_WIDE) co_return {};

  // Before the freeze too, since that may mean waiting for leases to expire.
  SHOAL_CO_TRY(co_await leases_.remove_marks(
      context_.state.leases.list_keys(make_key(Table::kNarrowEntry, directory_id))));
  // While the directory is narrow, this only shows that every set answers, so that the freeze is short.
  if (directory.spread() == pb::SPREAD_WIDENING || directory.entry_count() < kMaxNarrowEntryCount) {
    pb::SetRequest request;
    if (directory.spread() == pb::SPREAD_WIDENING) {
      request.set_pull_entries(directory_id);
    } else {
      request.mutable_renew_handles();
    }
    SHOAL_CO_TRY(co_await context_.router.call_owners(kAllSlots, std::move(request)));
  }
  pb::SetCommand command;
  if (directory.spread() == pb::SPREAD_WIDENING) {
    command.set_finish_widening(directory_id);
    co_return co_await context_.propose_for_slot(home_slot, std::move(command));
  }
  command.set_begin_widening(directory_id);
  SHOAL_CO_TRY(co_await context_.propose_for_slot(home_slot, std::move(command)));
  if (!context_.state.widening_directories.contains(directory_id)) co_return ErrorCode::kConflict;
  co_return co_await try_widening(directory_id);
}

Task<Status> DirectoryMaintainer::pull_entries(const pb::SetRequest& request) {
  pb::SetCommand command;
  *command.mutable_request() = request;
  pb::Attachment& attachment = *command.mutable_install_entries()->mutable_attachment();
  attachment.set_directory_id(request.pull_entries());
  attachment.set_requested_at(context_.state.get_clock());

  pb::SetRequest fetch;
  fetch.mutable_fetch_directory()->set_directory_id(request.pull_entries());
  *fetch.mutable_fetch_directory()->mutable_entry_slots() = request.slots();
  SetReply reply = co_await context_.router.call_slot(get_slot(request.pull_entries()), std::move(fetch));
  SHOAL_CO_TRY(reply.get_status());
  if (reply.response.entries().empty()) co_return {};
  *command.mutable_install_entries()->mutable_entries() = std::move(*reply.response.mutable_entries());
  command.mutable_request()->set_clock(reply.response.clock());
  co_return to_status((co_await context_.propose(command)).outcome());
}

Task<> DirectoryMaintainer::report_changes() {
  is_reporting_ = true;
  co_await sleep_for(context_.loop, kReportPeriod);
  std::multimap<Slot, pb::DirectoryTime> times;
  for (const auto& [directory_id, timestamp] : std::exchange(context_.state.changed_wide_directories, {})) {
    pb::DirectoryTime& time = times.emplace(get_slot(directory_id), pb::DirectoryTime())->second;
    time.set_directory_id(directory_id);
    time.set_timestamp(timestamp);
    if (std::ssize(times) == kMaxBatchItemCount) tasks_.spawn(send_changes(std::exchange(times, {})));
  }
  tasks_.spawn(send_changes(std::move(times)));
  is_reporting_ = false;
}

Task<> DirectoryMaintainer::send_changes(std::multimap<Slot, pb::DirectoryTime> times) {
  context_.router.observe_clock(context_.state.get_clock());
  const auto add_time = [](pb::SetRequest& request, const pb::DirectoryTime& time) {
    *request.mutable_touch_directories()->add_times() = time;
  };
  if (co_await context_.router.call_item_owners(times, {}, add_time)) co_return;
  for (const auto& [slot, time] : times) {
    context_.state.changed_wide_directories.try_emplace(time.directory_id(), time.timestamp());
  }
  start_pending_work();
}

}  // namespace shoal
