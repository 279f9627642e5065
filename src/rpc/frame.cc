#include "rpc/frame.h"

#include "base/common/big_endian.h"

namespace shoal {

Frame make_signal_frame(const AdmissionSignal& signal) {
  return {
      .kind = FrameKind::kAdmission, .call_id = signal.call_id, .message = {.body = encode_signal(signal)}};
}

std::size_t get_message_size(const Message& message) {
  return message.body.size() + get_payload_size(message);
}

std::size_t get_encoded_size(const Frame& frame) {
  return kFrameHeaderSize + frame.message.payloads.size() * kPayloadSizeWidth +
         get_message_size(frame.message);
}

Status check_message_limits(std::uint64_t message_size, std::uint64_t payload_count) {
  if (message_size <= kMaxMessageSize && payload_count <= kMaxPayloadCount) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "message too large: size={} (limit {}) payload_count={} (limit {})", message_size,
                    kMaxMessageSize, payload_count, kMaxPayloadCount);
}

Status check_message_limits(const Message& message) {
  return check_message_limits(get_message_size(message), message.payloads.size());
}

void append_frame_prefix(std::string& output, const Frame& frame) {
  output.append(
      {static_cast<char>(kWireVersion), static_cast<char>(frame.kind), static_cast<char>(frame.service), 0});
  append_big_endian<std::uint64_t>(output, frame.call_id);
  append_big_endian<std::uint32_t>(output, frame.message.body.size());
  append_big_endian<std::uint32_t>(output, frame.message.payloads.size());
  for (const Bytes& payload : frame.message.payloads)
    append_big_endian<std::uint32_t>(output, payload.size());
}

Result<FrameHeader> decode_frame_header(std::string_view bytes) {
  const auto version = read_big_endian<std::uint8_t>(bytes, 0);
  const auto flags = read_big_endian<std::uint8_t>(bytes, 3);
  const FrameHeader header{.kind = static_cast<FrameKind>(read_big_endian<std::uint8_t>(bytes, 1)),
                           .service = static_cast<Service>(read_big_endian<std::uint8_t>(bytes, 2)),
                           .call_id = read_big_endian<std::uint64_t>(bytes, 4),
                           .body_size = read_big_endian<std::uint32_t>(bytes, 12),
                           .payload_count = read_big_endian<std::uint32_t>(bytes, 16)};
  if (version != kWireVersion) {
    return make_error(ErrorCode::kUnsupported, "unsupported wire version {}, expected {}", version,
                      kWireVersion);
  }
  if (header.kind < FrameKind::kRequest || header.kind > FrameKind::kAdmission || flags != 0) {
    return make_error(ErrorCode::kInvalidArgument, "malformed frame header: kind={} flags={}",
                      static_cast<int>(header.kind), flags);
  }
  SHOAL_TRY(check_message_limits(header.body_size, header.payload_count));
  return header;
}

}  // namespace shoal
