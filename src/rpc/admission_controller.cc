#include "rpc/admission_controller.h"

#include <algorithm>
#include <vector>

namespace shoal {
namespace {

// Fractions of the budget.
constexpr std::size_t kReserveDivisor = 8;  // For each TransferClass.
constexpr std::size_t kWindowDivisor = 2;   // For all windows.
constexpr std::size_t kTransitDivisor = 2;  // Of the rest, for the transfers that wait for one caller.

constexpr Duration kTickInterval = 250ms;
// Outlasts the caller's term by the time that its last request may take to arrive.
constexpr std::uint64_t kWindowTickCount = kWindowTerm / kTickInterval + 2;
// A connection without input for this long must answer a poll before it gets budget.
constexpr std::uint64_t kPollTickCount = 1s / kTickInterval;
constexpr std::uint64_t kStallTickCount = 2s / kTickInterval;
// The grant of a large request in service is repeated at this interval, which restarts its caller's timeout.
constexpr std::uint64_t kSlowRequestTickCount = 1s / kTickInterval;
// If no reply is admitted for this long, the disk has stalled, and waiting readers should ask another server.
constexpr std::uint64_t kReplyStallTickCount = 2 * kStallTickCount;

// Polls take no budget, so without a limit the first free byte would poll the whole queue.
constexpr std::size_t kMaxPollsPerInterval = 256;
constexpr Duration kPollInterval = 20ms;

constexpr std::size_t kMaxDeferredReplyCount = 64;  // For each connection.

}  // namespace

AdmissionController::AdmissionController(EventLoop& loop, AdmissionControllerOwner& owner,
                                         std::size_t budget_bytes)
    : owner_(owner),
      budget_bytes_(budget_bytes),
      queue_(budget_bytes / kReserveDivisor),
      tick_timer_(loop),
      poll_timer_(loop) {}

void AdmissionController::record_input(ConnectionId connection_id) {
  const auto position = accounts_.find(connection_id);
  if (position == accounts_.end()) return;
  Account& account = position->second;
  account.input_tick = tick_;
  if (!std::exchange(account.is_polled, false)) return;
  update_queue(account);
  admit_transfers();
}

Status AdmissionController::handle_signal(ConnectionId connection_id, const AdmissionSignal& signal) {
  Account& account = get_account(connection_id);
  account.input_tick = tick_;
  const Transfer* transfer = find_transfer(account, signal.call_id);
  if (signal.kind == SignalKind::kCancel || signal.kind == SignalKind::kPollAnswer) {
    // A reply that has been sent occupies memory until it arrives, even if its call is cancelled.
    if (transfer != nullptr && transfer->stage != Stage::kServing &&
        (transfer->stage == Stage::kDelivering) == (signal.kind == SignalKind::kPollAnswer))
      remove_transfer(account, signal.call_id);
    admit_transfers();
    return {};
  }
  const TransferClass transfer_class =
      signal.is_independent ? TransferClass::kIndependentRequest : TransferClass::kRequest;
  const std::size_t offer_count = account.flows[transfer_class].waiting_call_ids.size();
  if (signal.kind != SignalKind::kOffer || transfer != nullptr || signal.size == 0 ||
      signal.size > kMaxMessageSize || offer_count >= kMaxOfferCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid admission signal: kind={} call_id={} size={} offer_count={}",
                      static_cast<int>(signal.kind), signal.call_id, signal.size, offer_count);
  }
  enqueue_transfer(
      account, signal.call_id,
      {.transfer_class = transfer_class, .size = signal.size, .requested_window_size = signal.window_size});
  return {};
}

void AdmissionController::start_request(const Peer& peer, std::size_t payload_size) {
  if (payload_size == 0) return;
  Account& account = get_account(peer.connection_id);
  const auto [position, is_unoffered] =
      account.transfers.try_emplace(peer.call_id, Transfer{.stage = Stage::kServing, .size = payload_size});
  Transfer& transfer = position->second;
  transfer.arrival_tick = tick_;
  if (is_unoffered) {
    set_window_usage(account, account.window_size, account.unoffered_bytes + payload_size);
  } else if (transfer.stage == Stage::kReceiving) {
    set_stage(account, transfer, Stage::kServing);
    admit_transfers();
  }
}

void AdmissionController::admit_reply(const Peer& peer, std::size_t size, Promise<bool> is_admitted) {
  Account& account = get_account(peer.connection_id);
  if (account.is_closed || account.transfers.contains(peer.call_id)) return is_admitted.set_value(false);
  enqueue_transfer(
      account, peer.call_id,
      {.transfer_class = TransferClass::kReply, .size = size, .is_admitted = std::move(is_admitted)});
}

bool AdmissionController::try_defer_reply(const Peer& peer, const Promise<bool>& is_due) {
  const auto position = accounts_.find(peer.connection_id);
  if (position == accounts_.end()) return false;
  Account& account = position->second;
  if (account.waiting_count == 0 || account.deferred_replies.size() >= kMaxDeferredReplyCount ||
      !account.deferred_replies.emplace(peer.call_id, is_due).second) {
    return false;
  }
  owner_.send_signal(peer.connection_id, {SignalKind::kQueued, peer.call_id});
  return true;
}

void AdmissionController::release_deferred_replies(Account& account) {
  for (const auto& [call_id, is_due] : std::exchange(account.deferred_replies, {})) {
    is_due.set_value(true);
    if (!account.is_closed) owner_.send_signal(account.connection_id, {SignalKind::kGrant, call_id});
  }
}

void AdmissionController::finish_request(const Peer& peer, std::size_t reply_size) {
  const auto position = accounts_.find(peer.connection_id);
  if (position == accounts_.end()) return;
  Account& account = position->second;
  Transfer* transfer = find_transfer(account, peer.call_id);
  if (transfer == nullptr) return;
  if (transfer->transfer_class == TransferClass::kReply && transfer->stage == Stage::kServing &&
      reply_size > kBaseWindowSize && !account.is_closed) {
    // The reply now occupies the send queue, and then the kernel's socket buffer.
    set_stage(account, *transfer, Stage::kDelivering);
    owner_.send_signal(peer.connection_id, {SignalKind::kPoll, peer.call_id});
    return;
  }
  remove_transfer(account, peer.call_id);
  admit_transfers();
}

void AdmissionController::remove_connection(ConnectionId connection_id) {
  const auto position = accounts_.find(connection_id);
  if (position == accounts_.end()) return;
  Account& account = position->second;
  account.is_closed = true;
  std::vector<std::uint64_t> call_ids;
  for (const auto& [call_id, transfer] : account.transfers) {
    if (transfer.stage != Stage::kServing) call_ids.push_back(call_id);
  }
  for (const std::uint64_t call_id : call_ids) remove_transfer(account, call_id);
  admit_transfers();
}

AdmissionStatistics AdmissionController::get_statistics() const {
  AdmissionStatistics statistics = statistics_;
  statistics.budget_bytes = budget_bytes_;
  statistics.admitted_bytes = queue_.get_admitted_bytes();
  return statistics;
}

AdmissionController::Account& AdmissionController::get_account(ConnectionId connection_id) {
  if (accounts_.empty()) schedule_tick();
  const auto [position, is_new] = accounts_.try_emplace(connection_id);
  if (is_new) {
    position->second.connection_id = connection_id;
    position->second.input_tick = tick_;
  }
  return position->second;
}

AdmissionController::Transfer* AdmissionController::find_transfer(Account& account, std::uint64_t call_id) {
  const auto position = account.transfers.find(call_id);
  return position == account.transfers.end() ? nullptr : &position->second;
}

void AdmissionController::enqueue_transfer(Account& account, std::uint64_t call_id, Transfer transfer) {
  Flow& flow = account.flows[*transfer.transfer_class];
  if (flow.waiting_call_ids.empty())
    flow.finish_time = queue_.compute_finish_time(flow.finish_time, transfer.size);
  flow.waiting_call_ids.insert(call_id);
  ++account.waiting_count;
  ++statistics_.waiting_count;
  statistics_.waiting_bytes += transfer.size;
  transfer.arrival_tick = tick_;
  account.transfers.emplace(call_id, std::move(transfer));
  update_queue(account);
  admit_transfers();
  if (!flow.waiting_call_ids.contains(call_id)) return;
  ++statistics_.delayed_count;
  account.transfers.at(call_id).is_timeout_suspended = true;
  owner_.send_signal(account.connection_id, {SignalKind::kQueued, call_id});
}

void AdmissionController::dequeue_transfer(Account& account, std::uint64_t call_id,
                                           const Transfer& transfer) {
  Flow& flow = account.flows[*transfer.transfer_class];
  queue_.remove_flow({account.connection_id, *transfer.transfer_class}, flow.finish_time);
  flow.waiting_call_ids.erase(call_id);
  --account.waiting_count;
  --statistics_.waiting_count;
  statistics_.waiting_bytes -= transfer.size;
  release_deferred_replies(account);
}

void AdmissionController::remove_transfer(Account& account, std::uint64_t call_id) {
  Transfer transfer = std::move(account.transfers.extract(call_id).mapped());
  if (!transfer.transfer_class)
    return set_window_usage(account, account.window_size, account.unoffered_bytes - transfer.size);
  if (transfer.stage == Stage::kWaiting) {
    dequeue_transfer(account, call_id, transfer);
    if (transfer.is_admitted) {
      transfer.is_admitted->set_value(false);
      // The timeout applies to the refusal.
      if (!account.is_closed) owner_.send_signal(account.connection_id, {SignalKind::kGrant, call_id});
    }
  } else {
    queue_.release_bytes(*transfer.transfer_class, transfer.size);
    if (transfer.stage != Stage::kServing) account.transit_bytes -= transfer.size;
  }
  update_queue(account);
}

void AdmissionController::set_stage(Account& account, Transfer& transfer, Stage stage) {
  if (std::exchange(transfer.stage, stage) == Stage::kReceiving) account.transit_bytes -= transfer.size;
  if (stage != Stage::kServing) {
    if (account.transit_bytes == 0) account.transit_tick = tick_;
    account.transit_bytes += transfer.size;
  }
  update_queue(account);
}

void AdmissionController::set_window_usage(Account& account, std::size_t window_size,
                                           std::size_t unoffered_bytes) {
  statistics_.window_bytes -= account.get_window_charge();
  account.window_size = window_size;
  account.unoffered_bytes = unoffered_bytes;
  statistics_.window_bytes += account.get_window_charge();
}

void AdmissionController::update_queue(Account& account) {
  const bool is_eligible =
      !account.is_polled && account.transit_bytes < get_grantable_bytes() / kTransitDivisor;
  for (const TransferClass transfer_class : kTransferClasses) {
    const Flow& flow = account.flows[transfer_class];
    if (flow.waiting_call_ids.empty()) continue;
    const AdmissionQueue::FlowId flow_id{account.connection_id, transfer_class};
    if (is_eligible) {
      queue_.add_flow(flow_id, flow.finish_time, account.transfers.at(*flow.waiting_call_ids.begin()).size);
    } else {
      queue_.remove_flow(flow_id, flow.finish_time);
    }
  }
}

std::size_t AdmissionController::get_grantable_bytes() const {
  return budget_bytes_ - std::min<std::size_t>(statistics_.window_bytes, budget_bytes_ / kWindowDivisor);
}

void AdmissionController::admit_transfers() {
  while (const std::optional<AdmissionQueue::FlowId> flow_id = queue_.find_next_flow(get_grantable_bytes())) {
    Account& account = accounts_.at(flow_id->connection_id);
    if (try_skip_poll(account)) {
      const std::uint64_t call_id = *account.flows[flow_id->transfer_class].waiting_call_ids.begin();
      admit_transfer(account, call_id, account.transfers.at(call_id));
    } else if (recent_poll_count_ < kMaxPollsPerInterval) {
      poll_connection(account);
    } else {
      return;
    }
  }
}

void AdmissionController::admit_transfer(Account& account, std::uint64_t call_id, Transfer& transfer) {
  queue_.admit_first_flow(*transfer.transfer_class);
  dequeue_transfer(account, call_id, transfer);
  ++statistics_.admission_count;
  if (Flow& flow = account.flows[*transfer.transfer_class]; !flow.waiting_call_ids.empty()) {
    flow.finish_time = queue_.compute_finish_time(flow.finish_time,
                                                  account.transfers.at(*flow.waiting_call_ids.begin()).size);
  }
  const bool was_suspended = std::exchange(transfer.is_timeout_suspended, false);
  if (transfer.is_admitted) {
    reply_admission_tick_ = tick_;
    set_stage(account, transfer, Stage::kServing);
    transfer.is_admitted->set_value(true);
    if (was_suspended) owner_.send_signal(account.connection_id, {SignalKind::kGrant, call_id});
    return;
  }
  const auto window_size = static_cast<std::uint32_t>(grant_window(account, transfer.requested_window_size));
  set_stage(account, transfer, Stage::kReceiving);
  owner_.send_signal(account.connection_id,
                     {.kind = SignalKind::kGrant, .call_id = call_id, .window_size = window_size});
}

std::size_t AdmissionController::grant_window(Account& account, std::size_t requested_size) {
  const std::size_t limit_bytes = budget_bytes_ / kWindowDivisor;
  const std::size_t other_bytes = statistics_.window_bytes - account.get_window_charge();
  if (statistics_.waiting_count > account.waiting_count || other_bytes >= limit_bytes) return 0;
  const std::size_t window_size = std::min(requested_size, limit_bytes - other_bytes);
  if (window_size < account.window_size) return 0;
  set_window_usage(account, window_size, account.unoffered_bytes);
  account.window_tick = tick_;
  return window_size;
}

// Others pass a connection during its poll. One at a time is exempt, so that this cannot happen every time.
bool AdmissionController::try_skip_poll(const Account& account) {
  const auto is_silent = [this](const Account& other) { return tick_ - other.input_tick > kPollTickCount; };
  if (!is_silent(account)) return true;
  const auto previous = accounts_.find(unpolled_connection_id_);
  if (previous != accounts_.end() && is_silent(previous->second) && previous->second.has_admitted_transfers())
    return false;
  unpolled_connection_id_ = account.connection_id;
  return true;
}

void AdmissionController::poll_connection(Account& account) {
  account.is_polled = true;
  account.poll_tick = tick_;
  update_queue(account);
  owner_.send_signal(account.connection_id, {SignalKind::kPoll});
  if (recent_poll_count_++ != 0) return;
  poll_timer_.start(kPollInterval, [this] {
    recent_poll_count_ = 0;
    admit_transfers();
  });
}

void AdmissionController::schedule_tick() {
  tick_timer_.start(kTickInterval, [this] { handle_tick(); });
}

void AdmissionController::handle_tick() {
  ++tick_;
  std::vector<ConnectionId> stalled_connection_ids;
  for (auto position = accounts_.begin(); position != accounts_.end();) {
    Account& account = position->second;
    if (tick_ - account.window_tick > kWindowTickCount) set_window_usage(account, 0, account.unoffered_bytes);
    if (is_stalled(account)) stalled_connection_ids.push_back(account.connection_id);
    // A paused caller never leaves the queue.
    if (account.is_polled && tick_ - account.poll_tick > kStallTickCount) release_deferred_replies(account);
    check_transfers(account);
    const bool is_unused = account.transfers.empty() && account.window_size == 0;
    position = is_unused ? accounts_.erase(position) : std::next(position);
  }
  if (!accounts_.empty()) schedule_tick();
  statistics_.stalled_connection_count += stalled_connection_ids.size();
  for (const ConnectionId connection_id : stalled_connection_ids)
    owner_.close_stalled_connection(connection_id);
  admit_transfers();
}

void AdmissionController::check_transfers(Account& account) {
  const absl::btree_set<std::uint64_t>& reply_ids = account.flows[TransferClass::kReply].waiting_call_ids;
  while (!reply_ids.empty() &&
         tick_ - std::max(reply_admission_tick_, account.transfers.at(*reply_ids.begin()).arrival_tick) >
             kReplyStallTickCount) {
    remove_transfer(account, *reply_ids.begin());
  }
  if (account.is_closed || !account.has_admitted_transfers()) return;
  for (auto& [call_id, transfer] : account.transfers) {
    if (transfer.stage == Stage::kServing && !transfer.is_admitted && transfer.size > kBaseWindowSize &&
        tick_ - transfer.arrival_tick > kSlowRequestTickCount) {
      transfer.arrival_tick = tick_;
      owner_.send_signal(account.connection_id, {SignalKind::kGrant, call_id});
    }
  }
}

bool AdmissionController::is_stalled(const Account& account) const {
  return account.transit_bytes != 0 && statistics_.waiting_count > account.waiting_count &&
         tick_ - std::max(account.input_tick, account.transit_tick) > kStallTickCount;
}

}  // namespace shoal
