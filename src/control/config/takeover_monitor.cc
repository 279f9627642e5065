#include "control/config/takeover_monitor.h"

#include "base/runtime/async.h"
#include "routing/router.h"

namespace shoal {
namespace {

constexpr Duration kPollPeriod = 1s;
constexpr Duration kRequestTimeout = 5s;

}  // namespace

TakeoverMonitor::TakeoverMonitor(Transport& transport, const ServerMonitor& monitor)
    : transport_(transport), monitor_(monitor), configuration_(monitor.get_configuration()) {
  tasks_.spawn(poll_destinations());
}

bool TakeoverMonitor::is_current(SetId source_id, const Takeover& takeover) const {
  const auto move = configuration_.get_moves().find(source_id);
  return move != configuration_.get_moves().end() && move->second.epoch() == takeover.move_epoch &&
         configuration_.get_layout().get_revival_count() == takeover.revival_count;
}

void TakeoverMonitor::add_redirects(pb::ServerUpdate& update) const {
  for (const auto& [source_id, takeover] : takeovers_) {
    if (!is_current(source_id, takeover)) continue;
    const pb::Move& move = configuration_.get_moves().at(source_id);
    pb::LayoutDelta& delta = *update.mutable_layout_delta();
    delta.set_revival_count(takeover.revival_count);
    for (const SlotSet slots(move.slots()); const Interval& interval : slots.get_intervals())
      *delta.add_assignments() = make_assignment(interval, {move.destination().id(), move.epoch(), 0});
  }
}

Task<> TakeoverMonitor::poll_destinations() {
  while (true) {
    co_await sleep_for(transport_.get_loop(), kPollPeriod);
    std::erase_if(takeovers_, [this](const auto& item) { return !is_current(item.first, item.second); });
    // Until then, a set that this leader has not heard yet seems to be down.
    if (!monitor_.has_complete_view() || configuration_.get_volume().has_recovery()) continue;
    std::vector<Task<Status>> polls;
    for (const auto& [source_id, move] : configuration_.get_moves()) {
      if (!takeovers_.contains(source_id) && monitor_.find_leader(source_id) == nullptr &&
          monitor_.find_leader(move.destination().id()) != nullptr)
        polls.push_back(poll_destination(move));
    }
    // The next round repeats a failed query.
    co_await await_all(transport_.get_loop(), std::move(polls));
  }
}

Task<Status> TakeoverMonitor::poll_destination(pb::Move move) {
  const VolumeLayout& layout = configuration_.get_layout();
  const Takeover takeover{move.epoch(), layout.get_revival_count()};
  routing_layout_.merge(layout.get_delta(routing_layout_.get_version()));
  Router router(transport_, routing_layout_, {.request_timeout = kRequestTimeout});
  pb::SetRequest request;
  request.mutable_describe_set();
  const SetReply reply = co_await router.call_set(move.destination().id(), std::move(request));
  SHOAL_CO_TRY(reply.get_status());
  if (has_taken_over(reply.response.description().identity().assignments(), move))
    takeovers_[move.source_set_id()] = takeover;
  co_return {};
}

}  // namespace shoal
