// Delivers the recalls that arrive on a Transport to the sessions that share it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/any_invocable.h>

#include <memory>

#include "proto/lease.pb.h"
#include "rpc/transport.h"

namespace shoal {

// Receives one session's recalls for as long as it exists.
class RecallSubscription {
 public:
  using RecallHandler = absl::AnyInvocable<void(const pb::Recall&)>;

  RecallSubscription(Transport& transport, std::uint64_t session_id, RecallHandler handler);
  RecallSubscription(const RecallSubscription&) = delete;
  RecallSubscription& operator=(const RecallSubscription&) = delete;
  ~RecallSubscription();

 private:
  Transport& transport_;
  std::uint64_t session_id_;
};

}  // namespace shoal
