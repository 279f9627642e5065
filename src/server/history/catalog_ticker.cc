#include "server/history/catalog_ticker.h"

#include <algorithm>

#include "server/history/snapshot_verifier.h"
#include "state/history/snapshot_catalog.h"

namespace shoal {
namespace {

constexpr Duration kTickPeriod = 5s;

std::vector<pb::SnapshotCatalog> list_ticking_catalogs(SetState& state) {
  // A failed read has stopped the replica.
  Result<std::vector<pb::SnapshotCatalog>> catalogs = list_catalogs(state);
  if (!catalogs) return {};
  std::erase_if(*catalogs, std::not_fn(needs_ticks));
  return *std::move(catalogs);
}

}  // namespace

CatalogTicker::CatalogTicker(LeaderContext& context) : context_(context) {
  tasks_.spawn(log_ticks());
  tasks_.spawn(restart_histories());
}

// Time without a leader, or with a paused one, is not counted, which only keeps history longer.
// A tick has either all the time since the previous one, or 0, so a catalog can tell a jump from a downtime.
Task<> CatalogTicker::log_ticks() {
  // A catalog that is created later needs no earlier tick.
  bool is_previous_tick_logged = !context_.is_fenced() && list_ticking_catalogs(context_.state).empty();
  for (MonotonicTime tick_time = context_.loop.now();;) {
    co_await sleep_for(context_.loop, kTickPeriod);
    const Duration elapsed_time = context_.loop.now() - std::exchange(tick_time, context_.loop.now());
    const bool is_continuous = is_previous_tick_logged && elapsed_time <= 2 * kTickPeriod;
    is_previous_tick_logged = !context_.is_fenced();
    if (context_.is_fenced() || list_ticking_catalogs(context_.state).empty()) continue;
    pb::SetCommand command;
    command.set_advance_catalogs(is_continuous ? elapsed_time.count() : 0);
    is_previous_tick_logged = static_cast<bool>(to_status((co_await context_.propose(command)).outcome()));
    if (verification_.empty()) verification_.spawn(run_verification());
  }
}

Task<> CatalogTicker::run_verification() {
  if (const Status status = co_await verify_new_snapshots(context_); !status) {
    context_.loop.get_logger().debug("the verification of snapshots will be repeated: {}",
                                     status.error().to_string());
  }
}

// A revived set may have lost its start_history, and could then serve no later snapshot of a policy.
Task<> CatalogTicker::restart_histories() {
  for (std::pair<std::uint64_t, Timestamp> restarted_state;;) {
    co_await sleep_for(context_.loop, kTickPeriod);
    const std::pair current_state(context_.state.get_incarnation().version(),
                                  context_.state.get_identity().last_acquired_at());
    if (current_state.first == 0 || current_state == restarted_state || context_.is_fenced()) continue;
    Status status;
    for (const pb::SnapshotCatalog& catalog : list_ticking_catalogs(context_.state)) {
      pb::SetRequest request;
      request.set_start_history(catalog.project_id());
      if (status) status = to_status(co_await context_.router.call_owners(kAllSlots, std::move(request)));
    }
    if (status) restarted_state = current_state;
  }
}

}  // namespace shoal
