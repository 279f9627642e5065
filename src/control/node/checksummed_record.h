// A Protocol Buffers message with a format version and a checksum, for files and backups.
#pragma once

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

#include "base/common/result.h"

namespace shoal {

std::string encode_record(const google::protobuf::MessageLite& content, std::uint32_t format_version);

// Fails with kCorruption if `record` is damaged, and with kUnsupported if it has another format version.
Status decode_record(std::string_view record, std::uint32_t format_version,
                     google::protobuf::MessageLite& content);

}  // namespace shoal
