#include "server/directories/directory_time_poller.h"

#include <algorithm>

#include "protocol/inode_version.h"
#include "server/directories/directory_time_reporter.h"
#include "server/service/clock_error.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

// With the lifetime of a busy directory's lease, this keeps its times within 1 s.
constexpr Duration kPollPeriod = 400ms;
// Exceeds a failover, since a deferred change can be minutes old.
constexpr Duration kMaxPollWait = 1500ms;
// The margin covers the delivery of the next report.
constexpr Duration kDeferralTimeout = add_clock_error(DirectoryTimeReporter::kDeferralPeriod) + 30s;

}  // namespace

DirectoryTimePoller::DirectoryTimePoller(LeaderContext& context, LeaseManager& leases)
    : context_(context),
      leases_(leases),
      last_acquired_at_(context.state.get_identity().last_acquired_at()),
      inherited_expiry_time_(context.loop.now() + kDeferralTimeout) {
  tasks_.spawn(remove_expired_records());
}

void DirectoryTimePoller::handle_applied_command() {
  const Timestamp acquired_at = context_.state.get_identity().last_acquired_at();
  if (std::exchange(last_acquired_at_, acquired_at) == acquired_at) return;
  inherited_expiry_time_ = context_.loop.now() + kDeferralTimeout;
  for (auto& [directory_id, directory] : directories_) directory.has_inherited_sets = false;
}

void DirectoryTimePoller::record_report(const pb::TouchDirectories& report) {
  const MonotonicTime now = context_.loop.now();
  for (const pb::DirectoryTime& time : report.times()) {
    if (!time.is_deferring()) continue;
    DeferringSet& set = directories_[time.directory_id()].sets[report.set_id()];
    set.expiry_time = now + kDeferralTimeout;
    ++set.report_count;
  }
}

DirectoryTimePoller::Directory* DirectoryTimePoller::find_directory_record(InodeId directory_id) {
  if (context_.loop.now() < inherited_expiry_time_) {
    Directory& directory = directories_[directory_id];
    if (!std::exchange(directory.has_inherited_sets, true)) {
      for (const SetId set_id : context_.layout.list_current_sets()) {
        MonotonicTime& expiry_time = directory.sets[set_id].expiry_time;
        expiry_time = std::max(expiry_time, inherited_expiry_time_);
      }
    }
  }
  const auto directory = directories_.find(directory_id);
  return directory == directories_.end() || directory->second.sets.empty() ? nullptr : &directory->second;
}

bool DirectoryTimePoller::has_deferring_sets(const pb::Attributes& attributes) {
  return attributes.directory().spread() == pb::SPREAD_WIDE &&
         !has_share_lease(attributes.directory(), context_.state.get_incarnation().id(), /*writer_id=*/0) &&
         find_directory_record(attributes.inode_id()) != nullptr;
}

bool DirectoryTimePoller::are_times_outdated(const pb::Attributes& attributes) {
  if (!has_deferring_sets(attributes)) return false;
  const MonotonicTime now = context_.loop.now();
  return std::ranges::any_of(directories_.at(attributes.inode_id()).sets,
                             [now](const auto& item) { return now >= item.second.next_poll_time; });
}

Task<> DirectoryTimePoller::update_times(InodeId directory_id) {
  const MonotonicTime start_time = context_.loop.now();
  std::vector<SetId> due_set_ids;
  for (auto& [set_id, set] : directories_[directory_id].sets) {
    if (start_time < set.next_poll_time) continue;
    due_set_ids.push_back(set_id);
    if (set.poll_deadline) continue;
    if (!context_.router.is_unreachable(set_id)) reply_deadlines_.erase(set_id);
    set.poll_deadline = reply_deadlines_.try_emplace(set_id, start_time + kMaxPollWait).first->second;
    tasks_.spawn(poll_set(directory_id, set_id));
  }
  while (!due_set_ids.empty()) {
    const std::map<SetId, DeferringSet>& sets = directories_[directory_id].sets;
    const auto set = sets.find(due_set_ids.back());
    const MonotonicTime deadline =
        set == sets.end()
            ? start_time
            : std::min(set->second.poll_deadline.value_or(start_time), start_time + kMaxPollWait);
    if (context_.loop.now() < deadline) {
      co_await poll_finished_.wait_for(deadline - context_.loop.now());
    } else {
      due_set_ids.pop_back();
    }
  }
}

Task<> DirectoryTimePoller::poll_set(InodeId directory_id, SetId set_id) {
  co_await sleep_for(context_.loop, 0s);  // The caller is iterating over the sets.
  const MonotonicTime send_time = context_.loop.now();
  // A record stays while its set is being polled.
  Directory& directory = directories_.at(directory_id);
  DeferringSet& set = directory.sets.at(set_id);
  const std::uint64_t report_count = set.report_count;
  pb::SetRequest request;
  request.set_poll_directory_time(directory_id);
  const SetReply reply = co_await context_.router.call_set(set_id, std::move(request));
  Status status = reply.get_code() == ErrorCode::kNotFound ? Status() : reply.get_status();
  if (status) reply_deadlines_.erase(set_id);
  if (status && reply.response.has_directory_time())
    status = co_await raise_times(reply.response.directory_time());
  set.poll_deadline.reset();
  if (status) set.next_poll_time = send_time + kPollPeriod;
  // A report may have overtaken the reply.
  if (status && !reply.response.directory_time().is_deferring() && set.report_count == report_count)
    directory.sets.erase(set_id);
  poll_finished_.notify_all();
}

Task<Status> DirectoryTimePoller::raise_times(pb::DirectoryTime time) {
  const InodeId directory_id = time.directory_id();
  SHOAL_CO_ASSIGN(const std::optional<pb::Inode> inode, find_directory(context_.state, directory_id));
  if (!inode || time.timestamp() <= inode->attributes().directory().modified_at()) co_return {};
  // Readers also wait for the poll that has proposed the later time.
  if (time.timestamp() <= proposed_times_[directory_id]) co_return {};
  proposed_times_[directory_id] = time.timestamp();
  pb::SetCommand command;
  command.mutable_request()->set_clock(time.timestamp());
  *command.mutable_request()->mutable_touch_directories()->add_times() = time;
  const Status status = co_await context_.propose_for_slot(get_slot(directory_id), std::move(command));
  if (proposed_times_[directory_id] <= time.timestamp()) proposed_times_.erase(directory_id);
  leases_.invalidate_directory_times(directory_id);
  co_return status;
}

Task<> DirectoryTimePoller::remove_expired_records() {
  while (true) {
    co_await sleep_for(context_.loop, kDeferralTimeout / 8);
    const MonotonicTime now = context_.loop.now();
    for (auto& [directory_id, directory] : directories_) {
      std::erase_if(directory.sets, [now](const auto& item) {
        return item.second.expiry_time <= now && !item.second.poll_deadline;
      });
    }
    if (now >= inherited_expiry_time_)
      std::erase_if(directories_, [](const auto& item) { return item.second.sets.empty(); });
  }
}

}  // namespace shoal
