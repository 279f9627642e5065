// Protects a request's payloads from its sender to the leader's proposal, where the log entry's checksum
// begins.
#pragma once

#include <span>

#include "base/common/bytes.h"
#include "base/common/hash.h"
#include "base/common/result.h"
#include "proto/set_service.pb.h"

namespace shoal {

inline std::uint32_t compute_payload_checksum(std::span<const Bytes> payloads) {
  std::uint64_t checksum = 0;
  for (const Bytes& payload : payloads) checksum += hash_bytes(payload.view());
  return static_cast<std::uint32_t>(checksum);
}

// Fails with kUnavailable, so that the sender repeats the request from its own copy.
inline Status verify_payload_checksum(const pb::SetRequest& request, std::span<const Bytes> payloads) {
  if (payloads.empty() || request.payload_checksum() == 0 ||
      request.payload_checksum() == compute_payload_checksum(payloads))
    return {};
  return make_error(ErrorCode::kUnavailable, "the payloads are damaged in memory: payload_checksum={:08x}",
                    request.payload_checksum());
}

}  // namespace shoal
