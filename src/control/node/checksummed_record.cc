#include "control/node/checksummed_record.h"

#include "base/common/hash.h"
#include "proto/config.pb.h"

namespace shoal {

std::string encode_record(const google::protobuf::MessageLite& content, std::uint32_t format_version) {
  pb::ChecksummedRecord envelope;
  envelope.set_format_version(format_version);
  envelope.set_content(content.SerializeAsString());
  envelope.set_checksum(hash_bytes(envelope.content(), format_version));
  return envelope.SerializeAsString();
}

Status decode_record(std::string_view record, std::uint32_t format_version,
                     google::protobuf::MessageLite& content) {
  pb::ChecksummedRecord envelope;
  const bool is_intact = envelope.ParseFromArray(record.data(), static_cast<int>(record.size())) &&
                         envelope.checksum() == hash_bytes(envelope.content(), envelope.format_version());
  if (is_intact && envelope.format_version() != format_version) {
    return make_error(ErrorCode::kUnsupported, "unknown format of {}: format_version={} expected={}",
                      content.GetTypeName(), envelope.format_version(), format_version);
  }
  if (is_intact && content.ParseFromString(envelope.content())) return {};
  return make_error(ErrorCode::kCorruption, "damaged record of type {}: size={}", content.GetTypeName(),
                    record.size());
}

}  // namespace shoal
