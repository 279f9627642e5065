#include "state/namespace/replacements.h"

#include <sys/stat.h>

#include "base/common/safety_rule.h"
#include "state/namespace/entries.h"
#include "state/namespace/steps.h"
#include "state/namespace/transactions.h"

namespace shoal {

InodeId find_prepared_link(const SetState& state, const std::optional<pb::Entry>& target) {
  if (!target || S_ISDIR(target->file_type()) || is_local_and_unlocked(state, target->inode_id())) return 0;
  return target->inode_id();
}

Status execute_replacement(SetState& state, pb::Execute request, const pb::LinkDrop& drop,
                           pb::Outcome& outcome) {
  if (drop.has_transaction() && !check_undecided(state, drop.transaction()) &&
      is_enforced(SafetyRule::kCheckLinkDrop)) {
    return ErrorCode::kStalePlan;
  }
  pb::Step::InsertEntry& insertion = *request.mutable_steps()->rbegin()->mutable_insert_entry();
  insertion.set_replaced_inode_id(drop.inode_id());
  Status status = execute_steps(state, request, 0, outcome);
  if (status.code() == ErrorCode::kNeedsTransaction) {
    SHOAL_ASSIGN(const std::optional<pb::Entry> target, find_entry(state, insertion.name()));
    if (find_prepared_link(state, target) != drop.inode_id()) return ErrorCode::kStalePlan;
  }
  if (status && drop.has_transaction()) {
    record_commit(state, drop.transaction(), state.get_clock(), {get_slot(drop.inode_id())});
    *outcome.mutable_link_drop() = drop.transaction();
  }
  return status;
}

}  // namespace shoal
