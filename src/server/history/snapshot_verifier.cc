#include "server/history/snapshot_verifier.h"

#include <algorithm>
#include <span>

#include "state/history/snapshot_catalog.h"

namespace shoal {
namespace {

constexpr std::size_t kBatchProjectCount = 64;

bool can_serve(const SetReply& reply, SnapshotId snapshot) {
  const auto& retentions = reply.response.retentions();
  const auto retention = std::ranges::find(retentions, snapshot.project_id, &pb::Retention::project_id);
  return retention != retentions.end() && retains_epoch(*retention, snapshot.epoch) &&
         std::ranges::none_of(retention->gaps(), [&](const pb::Retention::Gap& gap) {
           return IntervalSet(gap.epoch_bounds()).contains(snapshot.epoch);
         });
}

// `clock` is the home's when it read `catalogs`, which therefore have every snapshot of an earlier epoch.
Task<Status> verify_batch(LeaderContext& context, std::span<const pb::SnapshotCatalog> catalogs,
                          Timestamp clock) {
  pb::SetRequest request;
  for (const pb::SnapshotCatalog& catalog : catalogs)
    request.mutable_get_logged_retentions()->add_inode_ids(catalog.project_id());
  context.router.observe_clock(clock);
  SHOAL_CO_ASSIGN(const std::vector<SetReply> replies,
                  co_await context.router.call_owners(kAllSlots, std::move(request)));
  pb::SetCommand command;
  command.mutable_verify_snapshots()->set_last_epoch(get_snapshot_epoch(clock) - 1);
  for (const pb::SnapshotCatalog& catalog : catalogs) {
    pb::VerifySnapshots::Verdict& verdict = *command.mutable_verify_snapshots()->add_verdicts();
    verdict.set_project_id(catalog.project_id());
    for (const pb::Snapshot& snapshot : catalog.snapshots()) {
      const SnapshotId id{catalog.project_id(), snapshot.epoch()};
      if (!std::ranges::all_of(replies, [&](const SetReply& reply) { return can_serve(reply, id); }))
        verdict.add_stale_epochs(snapshot.epoch());
    }
    std::ranges::sort(*verdict.mutable_stale_epochs());
  }
  co_return to_status((co_await context.propose(command)).outcome());
}

}  // namespace

Task<Status> verify_new_snapshots(LeaderContext& context) {
  const Timestamp clock = context.state.get_clock();
  SHOAL_CO_ASSIGN(std::vector<pb::SnapshotCatalog> catalogs, list_catalogs(context.state));
  std::erase_if(catalogs, [clock](const pb::SnapshotCatalog& catalog) {
    return std::ranges::none_of(catalog.snapshots(), [clock](const pb::Snapshot& snapshot) {
      return snapshot.state() == pb::Snapshot::UNVERIFIED && get_epoch_end(snapshot.epoch()) <= clock;
    });
  });
  for (std::span<const pb::SnapshotCatalog> remaining = catalogs; !remaining.empty();) {
    const auto batch = remaining.first(std::min(remaining.size(), kBatchProjectCount));
    remaining = remaining.subspan(batch.size());
    SHOAL_CO_TRY(co_await verify_batch(context, batch, clock));
  }
  co_return {};
}

}  // namespace shoal
