#include "server/leases/heartbeat_relay.h"

#include "base/common/safety_rule.h"
#include "protocol/lease_terms.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxRelaySize = 256 * kKiB;  // Further holders go into another request.
// The clients of a round get their replies together, so their repetitions arrive together.
constexpr Duration kRepetitionDelay = 10ms;

}  // namespace

HeartbeatRelay::HeartbeatRelay(LeaderContext& context)
    : context_(context), phase_(context.state.get_set_id() * kLeaseRenewalPeriod * 618 / 1000) {}

Duration HeartbeatRelay::get_time_to_next_period() const {
  return kLeaseRenewalPeriod - (context_.loop.now().time_since_epoch() + phase_) % kLeaseRenewalPeriod;
}

Task<> HeartbeatRelay::relay_heartbeat(const pb::ClientHeartbeat& heartbeat, pb::SetResponse& response) {
  const SetId repeated_set_id = heartbeat.is_repetition() ? heartbeat.renewals(0).set_id() : kNoSet;
  const auto [position, is_new] = next_rounds_.try_emplace(repeated_set_id);
  if (is_new) position->second = std::make_shared<Round>(Round{.finished = Notifier(context_.loop)});
  const std::shared_ptr<Round> round = position->second;
  if (is_new) tasks_.spawn(run_round(round, repeated_set_id));
  std::vector<std::pair<const Relay*, int>> positions;
  for (const pb::ClientHeartbeat::Renewal& renewal : heartbeat.renewals()) {
    Relay*& relay = round->last_relays[renewal.set_id()];
    if (relay == nullptr || relay->request_size >= kMaxRelaySize)
      relay = &round->relays.emplace_back(Relay{.set_id = renewal.set_id()});
    positions.emplace_back(relay, relay->request.renew_leases().holders_size());
    *relay->request.mutable_renew_leases()->add_holders() = renewal.holder();
    relay->request_size += renewal.holder().ByteSizeLong();
  }
  co_await round->finished.wait();
  for (const auto& [relay, index] : positions) {
    pb::WatchRenewal& answer = *response.add_watch_renewals();
    if (index < relay->response.watch_renewals_size()) answer = relay->response.watch_renewals(index);
    answer.set_is_late(!relay->is_finished);
    if (is_enforced(SafetyRule::kRelayAfterHeartbeat)) continue;
    pb::WatchRenewal& earlier_answer =
        earlier_answers_[{relay->request.renew_leases().holders(index).holder_id(), relay->set_id}];
    if (answer.epoch() != 0) earlier_answer = answer;
    answer = earlier_answer;
  }
  response.set_next_relay_ms(get_time_to_next_period() / 1ms);
}

Task<> HeartbeatRelay::run_round(std::shared_ptr<Round> round, SetId repeated_set_id) {
  const bool is_repetition = repeated_set_id != kNoSet;
  co_await sleep_for(context_.loop,
                     is_repetition ? kRepetitionDelay : std::min(get_time_to_next_period(), kMaxRelayDelay));
  next_rounds_.erase(repeated_set_id);
  TaskScope calls;
  for (Relay& relay : round->relays) calls.spawn(send_relay(*round, relay));
  if (round->finished_count < round->relays.size())
    co_await round->finished.wait_for(is_repetition ? kLeaseRenewalPeriod : kRelayTimeout);
  round->finished.notify_all();
  // A late request continues its search for a leader, which the next round needs.
  if (round->finished_count < round->relays.size()) co_await round->finished.wait_for(kLeaseRenewalPeriod);
}

Task<> HeartbeatRelay::send_relay(Round& round, Relay& relay) {
  if (context_.layout.find_set(relay.set_id) != nullptr && !context_.router.is_unreachable(relay.set_id)) {
    relay.request.mutable_lease_request()->set_proxy_set_id(context_.state.get_set_id());
    relay.request.mutable_renew_leases()->set_relayed_incarnation_id(context_.state.get_incarnation().id());
    SetReply reply = co_await context_.router.call_set(relay.set_id, relay.request);
    if (reply.get_status()) relay.response = std::move(reply.response);
  }
  relay.is_finished = true;
  if (++round.finished_count == round.relays.size()) round.finished.notify_all();
}

}  // namespace shoal
