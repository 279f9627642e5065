// Decides which of a client's requests carry its description: the first to each leader, and then one for each
// kClientDescriptionPeriod.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "proto/set_service.pb.h"
#include "protocol/client_rules.h"
#include "protocol/placement.h"

namespace shoal {

class DescriptionSender {
 public:
  void set_description(pb::ClientDescription description) { description_ = std::move(description); }

  void prepare_attempt(pb::SetRequest& request, MonotonicTime now) {
    request.clear_client_description();
    if (!description_ || request.has_resolve()) return;
    const Delivery& delivery = deliveries_[request.set_id()];
    if (delivery.leader_id == 0 || now - delivery.time >= kClientDescriptionPeriod)
      *request.mutable_client_description() = *description_;
  }

  // `response` is empty if the attempt has failed.
  void record_attempt(const pb::SetRequest& request, const pb::SetResponse& response, MonotonicTime now) {
    if (!description_) return;
    Delivery& delivery = deliveries_[request.set_id()];
    const std::uint64_t leader_id = response.leader_time().leader_id();
    if (request.has_client_description()) {
      delivery = {leader_id, now};
    } else if (leader_id != delivery.leader_id) {
      delivery = {};
    }
  }

 private:
  struct Delivery {
    std::uint64_t leader_id = 0;
    MonotonicTime time;
  };

  std::optional<pb::ClientDescription> description_;
  absl::flat_hash_map<SetId, Delivery> deliveries_;
};

}  // namespace shoal
