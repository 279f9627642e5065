// The messages with which a caller and a server agree on when file content is sent.
// journal/specifications/admission.md has the protocol. It requires a connection that delivers signals once
// and in order, or fails.
#pragma once

#include <cstdint>

#include "rpc/transport.h"

namespace shoal {

// The payload bytes that any connection may have in flight without an offer. A reply of up to this size needs
// no admission either.
constexpr std::size_t kBaseWindowSize = 16 * kKiB;
// A larger window is valid for this long after the offer that requested it.
constexpr Duration kWindowTerm = 1s;
// The most offers of one connection that may wait for a grant.
constexpr std::size_t kMaxOfferCount = 131072;

// The numeric values are part of the wire format.
enum class SignalKind : std::uint8_t {
  kOffer = 1,       // From the caller: the call has `size` bytes of payloads.
  kCancel = 2,      // From the caller: the call has ended without a reply.
  kPollAnswer = 3,  // From the caller: everything before the kPoll with this call id has arrived.
  kQueued = 4,      // From the server: the call is waiting, and must not time out.
  kGrant = 5,       // From the server: the offered call may be sent, or the call is being served.
  kPoll = 6,        // From the server.
};

struct AdmissionSignal {
  SignalKind kind{};
  std::uint64_t call_id = 0;
  std::uint32_t size = 0;
  std::uint32_t window_size = 0;  // Requested by kOffer. In kGrant, 0 leaves the window as it is.
  bool is_independent = false;    // As in Message.
};

std::size_t get_payload_size(const Message& message);

// The call id travels in the frame header.
Bytes encode_signal(const AdmissionSignal& signal);
Result<AdmissionSignal> decode_signal(std::uint64_t call_id, std::string_view body);

}  // namespace shoal
