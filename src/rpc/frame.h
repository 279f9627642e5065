// The unit of the wire format, which docs/wire-protocol.md specifies.
#pragma once

#include <cstdint>
#include <string_view>

#include "rpc/admission_signal.h"
#include "rpc/transport.h"

namespace shoal {

constexpr std::uint8_t kWireVersion = 7;
constexpr std::size_t kFrameHeaderSize = 20;
constexpr std::size_t kPayloadSizeWidth = sizeof(std::uint32_t);

enum class FrameKind : std::uint8_t {
  kRequest = 1,
  kResponse = 2,
  kNoResponse = 3,  // The request had no handler, or its Responder was destroyed.
  kOneWay = 4,
  kKeepalive = 5,
  kAdmission = 6,  // The body is an AdmissionSignal.
};

struct FrameHeader {
  FrameKind kind = FrameKind::kKeepalive;
  Service service{};
  std::uint64_t call_id = 0;
  std::uint32_t body_size = 0;
  std::uint32_t payload_count = 0;
};

struct Frame {
  FrameKind kind = FrameKind::kKeepalive;
  Service service{};
  std::uint64_t call_id = 0;
  Message message;
};

Frame make_signal_frame(const AdmissionSignal& signal);

// Returns the size of the body and all payloads.
std::size_t get_message_size(const Message& message);
// Returns the size of `frame` on the wire, before encryption.
std::size_t get_encoded_size(const Frame& frame);
// Fails with kInvalidArgument if a value exceeds kMaxMessageSize or kMaxPayloadCount.
Status check_message_limits(std::uint64_t message_size, std::uint64_t payload_count);
Status check_message_limits(const Message& message);

// Appends the header and the table of payload sizes. The message must be within the limits.
void append_frame_prefix(std::string& output, const Frame& frame);
// `bytes` has kFrameHeaderSize bytes.
Result<FrameHeader> decode_frame_header(std::string_view bytes);

}  // namespace shoal
