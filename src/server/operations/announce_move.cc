// Tells the sessions that watch a directory of its new name. An empty name means its removal.
#include "server/service/operation_list.h"
#include "server/service/serving.h"

namespace shoal {
namespace {

Slot get_request_slot(const pb::SetRequest& request) {
  return get_slot(request.announce_move().directory_id());
}

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  const std::string& name = request.announce_move().name();
  return name.empty() ? Status() : validate_name(name);
}

Task<> relay_move(Router& router, SetId set_id, pb::SetRequest request, std::size_t& pending_count,
                  Notifier& finished) {
  ++pending_count;
  co_await router.call_set(set_id, std::move(request));
  if (--pending_count == 0) finished.notify_all();
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  SHOAL_CO_TRY(co_await begin_read(leader, call));
  LeaderContext& context = leader.context;
  const pb::DirectoryMove& move = call.request.announce_move();
  const MonotonicTime deadline = context.loop.now() + MoveAnnouncer::kAcknowledgementTimeout;
  std::size_t pending_count = 0;
  Notifier finished(context.loop);
  TaskScope relays;
  pb::SetRequest request;
  request.set_session_id(call.request.session_id());
  *request.mutable_relay_move() = move;
  for (const auto& [set_id, holders] : leader.leases.list_watching_proxies(move.directory_id())) {
    auto& holder_ids = *request.mutable_relay_move()->mutable_holder_ids();
    holder_ids.Clear();
    for (const std::uint64_t session_id : holders.session_ids()) {
      if (session_id != request.session_id() &&
          !leader.move_announcer.has_watch(move.directory_id(), session_id))
        holder_ids.Add(session_id);
    }
    if ((holders.has_proxied_leases() || !holder_ids.empty()) && !context.router.is_unreachable(set_id))
      relays.spawn(relay_move(context.router, set_id, request, pending_count, finished));
  }
  co_await leader.move_announcer.announce_move(move, call.request.session_id(), call.request.slot());
  if (pending_count != 0) co_await finished.wait_for(std::max<Duration>(deadline - context.loop.now(), 0s));
  co_return {};
}

}  // namespace

constinit const Operation kAnnounceMoveOperation{
    .operation_case = pb::SetRequest::kAnnounceMove,
    .roles = kWriterRoles,
    .get_slot = get_request_slot,
    .validate = validate_fields,
    .serve = serve_request,
};

}  // namespace shoal
