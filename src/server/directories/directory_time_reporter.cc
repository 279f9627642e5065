#include "server/directories/directory_time_reporter.h"

#include "protocol/protocol_limits.h"
#include "routing/reachability.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

constexpr Duration kReportPeriod = 400ms;
constexpr std::size_t kScanPageSize = 1024;
constexpr Duration kFinalReportTimeout = 5s;

}  // namespace

DirectoryTimeReporter::DirectoryTimeReporter(LeaderContext& context) : context_(context) {
  tasks_.spawn(queue_inherited_changes());
}

// A former leader may have deferred the changes that precede its last one by a few periods.
Task<Status> DirectoryTimeReporter::queue_inherited_changes() {
  const std::string prefix = make_key(Table::kDirectoryTime);
  const Timestamp takeover_clock = context_.state.get_clock();
  std::vector<std::pair<InodeId, Timestamp>> changes;
  Timestamp last_timestamp = 0;
  for (std::string cursor = prefix; !cursor.empty();) {
    const std::string begin = std::exchange(cursor, {});
    const auto add_change = [&](std::string_view key, std::string_view value) {
      const auto timestamp = read_big_endian<Timestamp>(value, 0);
      changes.emplace_back(parse_inode_id(key), timestamp);
      if (timestamp <= takeover_clock) last_timestamp = std::max(last_timestamp, timestamp);
      if (changes.size() % kScanPageSize == 0) cursor = std::string(key) + '\0';
      return cursor.empty();
    };
    SHOAL_CO_TRY(context_.state.store.scan(begin, get_prefix_end(prefix), add_change));
    co_await sleep_for(context_.loop, 1ms);
  }
  for (const auto& [directory_id, timestamp] : changes) {
    if (timestamp + 5 * kDeferralPeriod.count() >= last_timestamp) queue_change(directory_id, timestamp);
  }
  start_pending_report();
  co_return {};
}

void DirectoryTimeReporter::start_pending_report() {
  if (!is_reporting_ && (!context_.state.changed_wide_directories.empty() || !unsent_times_.empty()))
    tasks_.spawn(report_changes());
}

Task<> DirectoryTimeReporter::wait_until_reported() {
  const MonotonicTime deadline = context_.loop.now() + kFinalReportTimeout;
  while (!tasks_.empty() && context_.loop.now() < deadline)
    co_await sleep_for(context_.loop, kReportPeriod / 8);
  const std::optional<pb::OutgoingMove>& outgoing = context_.moves.get_outgoing();
  while (!tasks_.empty() && outgoing) {
    const Status status = co_await transfer_times(outgoing->move().destination().id());
    if (status) co_return;
    co_await sleep_for(context_.loop, kReportPeriod);
  }
}

Task<Status> DirectoryTimeReporter::transfer_times(SetId successor_id) {
  const std::string prefix = make_key(Table::kDirectoryTime);
  for (std::string cursor = prefix; !cursor.empty();) {
    pb::SetRequest request;
    request.set_clock(context_.state.get_clock());
    auto& times = *request.mutable_touch_directories()->mutable_times();
    const auto add_time = [&](std::string_view key, std::string_view value) {
      pb::DirectoryTime& time = *times.Add();
      time.set_directory_id(parse_inode_id(key));
      time.set_timestamp(read_big_endian<Timestamp>(value, 0));
      if (times.size() == kMaxBatchItemCount) cursor = std::string(key) + '\0';
      return cursor.empty();
    };
    SHOAL_CO_TRY(context_.state.store.scan(std::exchange(cursor, {}), get_prefix_end(prefix), add_time));
    const SetReply reply = co_await context_.router.call_set(successor_id, std::move(request));
    SHOAL_CO_TRY(reply.get_status());
  }
  co_return {};
}

Task<> DirectoryTimeReporter::report_changes() {
  is_reporting_ = true;
  co_await sleep_for(context_.loop, kReportPeriod);
  for (const auto& [directory_id, timestamp] : std::exchange(context_.state.changed_wide_directories, {}))
    queue_change(directory_id, timestamp);
  const MonotonicTime now = context_.loop.now();
  // A set without slots may be about to be removed.
  const bool may_defer = !context_.state.get_owned_slots().empty();
  std::erase_if(deferrals_, [&](const auto& item) { return !may_defer || item.second <= now; });
  std::map<SetId, std::multimap<Slot, pb::DirectoryTime>> times_by_set;
  std::erase_if(unsent_times_, [&](const auto& change) {
    const Slot slot = get_slot(change.first);
    if (deferrals_.contains(change.first) || has_unreachable_owner(context_.router, slot)) return false;
    auto& times = times_by_set[context_.router.find_owner(slot)];
    if (std::ssize(times) == kMaxBatchItemCount) return false;
    pb::DirectoryTime& time = times.emplace(slot, pb::DirectoryTime())->second;
    time.set_directory_id(change.first);
    time.set_timestamp(change.second);
    deferrals_[change.first] = now + kDeferralPeriod;
    return true;
  });
  for (auto& [set_id, times] : times_by_set) tasks_.spawn(send_changes(std::move(times)));
  is_reporting_ = false;
  start_pending_report();
}

void DirectoryTimeReporter::queue_change(InodeId directory_id, Timestamp timestamp) {
  Timestamp& latest_time = unsent_times_[directory_id];
  latest_time = std::max(latest_time, timestamp);
}

Task<> DirectoryTimeReporter::send_changes(std::multimap<Slot, pb::DirectoryTime> times) {
  context_.router.observe_clock(context_.state.get_clock());
  const auto add_time = [](pb::SetRequest& request, const pb::DirectoryTime& time) {
    *request.mutable_touch_directories()->add_times() = time;
  };
  pb::SetRequest report;
  report.mutable_touch_directories()->set_set_id(context_.state.get_set_id());
  const Status status = to_status(co_await context_.router.call_item_owners(times, report, add_time));
  if (status) co_return;
  for (const auto& [slot, time] : times) {
    deferrals_.erase(time.directory_id());
    queue_change(time.directory_id(), time.timestamp());
  }
  start_pending_report();
}

}  // namespace shoal
