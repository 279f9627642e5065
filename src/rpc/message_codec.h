// Conversion between Protocol Buffers messages and transport messages.
#pragma once

#include <google/protobuf/message_lite.h>

#include "rpc/transport.h"

namespace shoal {

inline Message encode_message(const google::protobuf::MessageLite& body, std::vector<Bytes> payloads = {}) {
  return {Bytes(body.SerializeAsString()), std::move(payloads)};
}

template <typename Body>
Result<Body> decode_body(const Bytes& bytes) {
  Body body;
  if (!body.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kInvalidArgument, "malformed {}: size={}", body.GetTypeName(), bytes.size());
  }
  return body;
}

}  // namespace shoal
