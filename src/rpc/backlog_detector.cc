#include "rpc/backlog_detector.h"

namespace shoal {
namespace {

// A handshake costs a small fraction of this.
constexpr std::uint64_t kMinBacklogBytes = 64 * kKiB;

}  // namespace

void BacklogDetector::add_renewal(std::uint64_t call_id, Promise<Result<Message>> reply) {
  renewals_.emplace(call_id, Renewal{std::move(reply), received_bytes_});
}

void BacklogDetector::record_frame(const Frame& frame) {
  received_bytes_ += get_message_size(frame.message);
  if (frame.kind != FrameKind::kResponse) return;
  renewals_.erase(frame.call_id);
  if (frame.call_id >= delayed_call_id_) delayed_call_id_ = 0;
}

void BacklogDetector::expire_delayed_renewals(const Connection& connection) {
  std::erase_if(renewals_, [](const auto& entry) { return entry.second.reply.has_value(); });
  if (renewals_.empty()) return;
  const std::uint64_t outgoing_bytes = connection.get_outgoing_size();
  for (auto& [call_id, renewal] : renewals_) {
    if (!std::exchange(renewal.has_passed_check, true)) continue;
    const std::uint64_t byte_count = outgoing_bytes + received_bytes_ - renewal.initial_received_bytes;
    // The size of an incomplete message is not counted yet.
    if (byte_count < kMinBacklogBytes && !connection.is_receiving_message()) continue;
    renewal.reply.set_value(Error{ErrorCode::kTimeout, "the renewal waits behind other messages"});
    delayed_call_id_ = call_id;
  }
}

}  // namespace shoal
