// Finds the slots that a source has handed off, and that their destination keeps refusing.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/common/result.h"
#include "base/runtime/event_loop.h"
#include "proto/set_service.pb.h"
#include "protocol/slot_map.h"

namespace shoal {

class StalledHandoffs {
 public:
  void record_reply(const pb::SetRequest& request, ErrorCode code, MonotonicTime now);
  [[nodiscard]] bool is_stalled(const SlotOwner& owner, MonotonicTime now) const;

 private:
  struct Refusals {
    MonotonicTime first_time;
    MonotonicTime last_time;
  };

  absl::flat_hash_map<std::pair<SetId, std::uint64_t>, Refusals> refusals_;  // By owner and epoch.
};

}  // namespace shoal
