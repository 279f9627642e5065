#include "routing/stalled_handoffs.h"

namespace shoal {
namespace {

// A destination holds each request for a while before it refuses, so most handoffs cause no refusal.
constexpr Duration kMinStallDuration = 300ms;
constexpr Duration kRefusalLifetime = 2s;

}  // namespace

void StalledHandoffs::record_reply(const pb::SetRequest& request, ErrorCode code, MonotonicTime now) {
  const std::pair key(request.set_id(), request.slot_epoch());
  if (code != ErrorCode::kStaleLayout) {
    refusals_.erase(key);
    return;
  }
  absl::erase_if(refusals_,
                 [now](const auto& item) { return now - item.second.last_time > kRefusalLifetime; });
  refusals_.try_emplace(key, Refusals{now, now}).first->second.last_time = now;
}

bool StalledHandoffs::is_stalled(const SlotOwner& owner, MonotonicTime now) const {
  // The configuration records an owner only after its last batch.
  if (owner.version != 0) return false;
  const auto position = refusals_.find(std::pair(owner.set_id, owner.epoch));
  return position != refusals_.end() && now - position->second.last_time <= kRefusalLifetime &&
         position->second.last_time - position->second.first_time >= kMinStallDuration;
}

}  // namespace shoal
