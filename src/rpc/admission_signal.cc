#include "rpc/admission_signal.h"

#include "base/common/big_endian.h"

namespace shoal {
namespace {

constexpr std::size_t kEncodedSignalSize = 10;

}  // namespace

std::size_t get_payload_size(const Message& message) {
  std::size_t size = 0;
  for (const Bytes& payload : message.payloads) size += payload.size();
  return size;
}

Bytes encode_signal(const AdmissionSignal& signal) {
  std::string body{static_cast<char>(signal.kind), static_cast<char>(signal.is_independent)};
  append_big_endian<std::uint32_t>(body, signal.size);
  append_big_endian<std::uint32_t>(body, signal.window_size);
  return Bytes(std::move(body));
}

Result<AdmissionSignal> decode_signal(std::uint64_t call_id, std::string_view body) {
  if (body.size() != kEncodedSignalSize) {
    return make_error(ErrorCode::kInvalidArgument, "malformed admission signal: size={} expected={}",
                      body.size(), kEncodedSignalSize);
  }
  return AdmissionSignal{.kind = static_cast<SignalKind>(body[0]),
                         .call_id = call_id,
                         .size = read_big_endian<std::uint32_t>(body, 2),
                         .window_size = read_big_endian<std::uint32_t>(body, 6),
                         .is_independent = body[1] != 0};
}

}  // namespace shoal
