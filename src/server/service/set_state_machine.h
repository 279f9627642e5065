// Applies the commands of a replica set's log: it checks ownership, locks and retry records, and then
// calls the operation. Every check that safety depends on is made here, whatever the leader checked before.
#pragma once

#include <cstdint>
#include <span>

#include "server/service/operation.h"
#include "state/history/versioning_store.h"
#include "state/migration/change_log.h"
#include "state/migration/move_state.h"
#include "state/namespace/inode_counting_store.h"
#include "state/namespace/set_state.h"

namespace shoal {

class SetStateMachine {
 public:
  SetStateMachine(SetId set_id, Store& store)
      : counting_store_(store),
        store_(counting_store_),
        state_(set_id, versioning_store_),
        moves_(state_, store_) {}

  Status load();
  // Requires an empty `response`. If a read fails, its outcome is kUnavailable and the store saves nothing of
  // the command, so a restarted replica applies it again.
  void apply(const pb::SetCommand& command, std::span<const std::uint32_t> payload_sizes,
             pb::SetResponse& response);

  SetState& get_state() { return state_; }
  [[nodiscard]] const SetState& get_state() const { return state_; }
  [[nodiscard]] const MoveState& get_moves() const { return moves_; }

 private:
  Status run_command(const ApplyContext& context);
  Status apply_mutation(const ApplyContext& context);

  InodeCountingStore counting_store_;
  ChangeLoggingStore store_;
  VersioningStore versioning_store_{store_, state_.retentions};
  SetState state_;
  MoveState moves_;
};

}  // namespace shoal
