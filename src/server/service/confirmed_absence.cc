#include "server/service/confirmed_absence.h"

#include "server/service/serving.h"

namespace shoal {

void record_absence(SetState& state, std::string_view key) {
  if (state.command_version >= 3) state.store.put(make_key(Table::kAbsentKey), key);
}

Task<Status> serve_confirmed_proposal(SetLeader& leader, LeaderCall& call) {
  const std::uint64_t previous_index = leader.context.log.get_commit_index();
  SHOAL_CO_TRY(co_await serve_proposal(leader, call));
  if (!call.reply.get_status()) co_return {};
  co_return co_await leader.context.log.confirm_writes(previous_index, WriteQuorum::kAnyTwo);
}

}  // namespace shoal
