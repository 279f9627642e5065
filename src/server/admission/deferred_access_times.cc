#include "server/admission/deferred_access_times.h"

#include <algorithm>

#include "state/namespace/leases.h"
#include "state/namespace/records.h"

namespace shoal {
namespace {

constexpr Duration kScanPeriod = 1s;
constexpr std::size_t kBatchUpdateCount = 256;

}  // namespace

Task<pb::SetResponse> propose_access_time(LeaderContext& context, LeaseManager& leases,
                                          pb::SetCommand& command) {
  pb::SetResponse response = co_await context.propose(command);
  if (response.outcome().has_attributes())
    leases.start_sending_access_time(make_attributes_key(response.outcome().attributes()));
  co_return response;
}

DeferredAccessTimes::DeferredAccessTimes(LeaderContext& context, LeaseManager& leases)
    : context_(context), leases_(leases) {
  tasks_.spawn(repeat_updates());
}

Task<> DeferredAccessTimes::repeat_updates() {
  std::string cursor;
  for (Duration delay = kScanPeriod;;) {
    co_await sleep_for(context_.loop, std::exchange(delay, kScanPeriod));
    if (context_.is_fenced()) continue;
    std::vector<Task<bool>> updates;
    const auto add_update = [&](std::string_view key, std::string_view value) {
      auto update = parse_record<pb::AdvanceAccessTime>(value);
      update.set_inode_id(parse_inode_id(key));
      updates.push_back(try_apply_update(std::move(update)));
      if (updates.size() == kBatchUpdateCount) cursor = std::string(key) + '\0';
      return cursor.empty();
    };
    if (!scan_owned_records(context_.state.store, Table::kDeferredAccess, context_.state.get_owned_slots(),
                            add_update, std::exchange(cursor, {})))
      continue;
    const std::vector<bool> results =
        co_await await_all(context_.loop, std::move(updates), kBatchUpdateCount);
    if (!cursor.empty() && std::ranges::count(results, false) == 0) delay = 1ms;
  }
}

Task<bool> DeferredAccessTimes::try_apply_update(pb::AdvanceAccessTime update) {
  pb::SetCommand command;
  pb::SetRequest& request = *command.mutable_request();
  request.set_slot(get_slot(update.inode_id()));
  request.set_slot_epoch(UINT64_MAX);
  *request.mutable_advance_access_time() = std::move(update);
  const pb::SetResponse response = co_await propose_access_time(context_, leases_, command);
  co_return response.outcome().has_attributes() || get_error_code(response.outcome()) == ErrorCode::kNotFound;
}

}  // namespace shoal
