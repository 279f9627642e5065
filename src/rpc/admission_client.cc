#include "rpc/admission_client.h"

#include <algorithm>

namespace shoal {
namespace {

// A connection requests twice the bytes that it has in flight, within these limits.
constexpr std::size_t kMinRequestedWindowSize = 256 * kKiB;
constexpr std::size_t kMaxRequestedWindowSize = 64 * kMiB;

}  // namespace

Status AdmissionClient::check_can_call() const {
  if (offers_.size() < kMaxOfferCount) return {};
  return make_error(ErrorCode::kUnavailable, "too many calls wait for admission: offer_count={}",
                    offers_.size());
}

void AdmissionClient::start_call(std::uint64_t call_id, Service service, Message request) {
  // Raft has its own windows, and must never wait for the requests that wait for it.
  const std::size_t size = service == Service::kSet ? get_payload_size(request) : 0;
  if (size == 0) return owner_.send_request(call_id, service, std::move(request));
  if (unoffered_bytes_ + size <= kBaseWindowSize ||
      (unoffered_bytes_ + size <= window_size_ && loop_.now() < window_expiry_time_)) {
    unoffered_sizes_.emplace(call_id, size);
    unoffered_bytes_ += size;
    return owner_.send_request(call_id, service, std::move(request));
  }
  offered_bytes_ += size;
  cancellable_call_ids_.insert(call_id);
  const std::size_t window_size =
      std::clamp(2 * (offered_bytes_ + unoffered_bytes_), kMinRequestedWindowSize, kMaxRequestedWindowSize);
  owner_.send_signal({SignalKind::kOffer, call_id, static_cast<std::uint32_t>(size),
                      static_cast<std::uint32_t>(window_size), request.is_independent});
  offers_.emplace(call_id, Offer{service, std::move(request), loop_.now()});
}

void AdmissionClient::finish_call(std::uint64_t call_id) {
  if (const auto size = unoffered_sizes_.extract(call_id)) {
    unoffered_bytes_ -= size.mapped();
  } else if (const auto offer = offers_.extract(call_id)) {
    offered_bytes_ -= get_payload_size(offer.mapped().request);
  }
  cancellable_call_ids_.erase(call_id);
}

void AdmissionClient::cancel_call(std::uint64_t call_id) {
  if (cancellable_call_ids_.contains(call_id)) owner_.send_signal({SignalKind::kCancel, call_id});
  finish_call(call_id);
}

Status AdmissionClient::handle_signal(const AdmissionSignal& signal) {
  switch (signal.kind) {
    case SignalKind::kQueued:
      cancellable_call_ids_.insert(signal.call_id);
      if (!owner_.suspend_timeout(signal.call_id)) cancel_call(signal.call_id);
      return {};
    case SignalKind::kGrant:
      handle_grant(signal);
      return {};
    case SignalKind::kPoll:
      owner_.send_signal({SignalKind::kPollAnswer, signal.call_id});
      return {};
    default:
      return make_error(ErrorCode::kInvalidArgument, "unexpected admission signal from a server: kind={}",
                        static_cast<int>(signal.kind));
  }
}

void AdmissionClient::handle_grant(const AdmissionSignal& grant) {
  if (!owner_.restart_timeout(grant.call_id)) return cancel_call(grant.call_id);
  auto node = offers_.extract(grant.call_id);
  if (!node) return;
  Offer& offer = node.mapped();
  offered_bytes_ -= get_payload_size(offer.request);
  if (grant.window_size != 0) {
    window_size_ = grant.window_size;
    window_expiry_time_ = offer.send_time + kWindowTerm;
  }
  owner_.send_request(grant.call_id, offer.service, std::move(offer.request));
}

void AdmissionClient::reset() {
  offers_.clear();
  unoffered_sizes_.clear();
  offered_bytes_ = unoffered_bytes_ = window_size_ = 0;
}

}  // namespace shoal
