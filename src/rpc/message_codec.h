// Conversion between Protocol Buffers messages and transport messages.
#pragma once

#include <google/protobuf/message_lite.h>

#include "rpc/transport.h"

namespace shoal {

inline Bytes encode_body(const google::protobuf::MessageLite& body) {
  const std::size_t size = body.ByteSizeLong();
  auto buffer = std::make_shared_for_overwrite<std::uint8_t[]>(size);
  body.SerializeWithCachedSizesToArray(buffer.get());
  const std::string_view view(reinterpret_cast<const char*>(buffer.get()), size);
  return {std::move(buffer), view};
}

inline Message encode_message(const google::protobuf::MessageLite& body, std::vector<Bytes> payloads = {}) {
  return {encode_body(body), std::move(payloads)};
}

inline Status decode_body(const Bytes& bytes, google::protobuf::MessageLite& body) {
  if (body.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
  return make_error(ErrorCode::kInvalidArgument, "malformed {}: size={}", body.GetTypeName(), bytes.size());
}

template <typename Body>
Result<Body> decode_body(const Bytes& bytes) {
  Body body;
  SHOAL_TRY(decode_body(bytes, body));
  return body;
}

}  // namespace shoal
