#include "server/leader_context.h"

namespace shoal {
namespace {

// Calls to other sets are repeated by their callers' own loops.
constexpr Duration kPeerRequestTimeout = 10s;

}  // namespace

LeaderContext::LeaderContext(SetStateMachine& machine, ReplicatedLog& replicated_log, Transport& transport,
                             VolumeLayout& volume_layout)
    : loop(transport.get_loop()),
      state(machine.get_state()),
      moves(machine.get_moves()),
      log(replicated_log),
      layout(volume_layout),
      router(transport, volume_layout, {.request_timeout = kPeerRequestTimeout}),
      command_applied(loop) {}

Task<pb::SetResponse> LeaderContext::propose(pb::SetCommand& command, std::vector<Bytes> payloads,
                                             Urgency urgency) {
  command.set_wall_time(loop.get_wall_time_ns());
  Result<std::any> result =
      co_await log.propose(Bytes(command.SerializeAsString()), std::move(payloads), urgency);
  if (!result) co_return make_reply(result.error()).response;
  co_return std::any_cast<pb::SetResponse>(*std::move(result));
}

Task<Status> LeaderContext::propose_for_slot(Slot slot, pb::SetCommand command, std::vector<Bytes> payloads,
                                             Urgency urgency) {
  command.mutable_request()->set_slot(slot);
  command.mutable_request()->set_slot_epoch(UINT64_MAX);
  co_return to_status((co_await propose(command, std::move(payloads), urgency)).outcome());
}

}  // namespace shoal
