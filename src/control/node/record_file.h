// A file in a data directory that holds one checksummed record. Every call blocks.
#pragma once

#include <google/protobuf/message_lite.h>

#include "base/runtime/disk.h"

namespace shoal {

// Fails with kNotFound if there is no such file, and otherwise as decode_record does.
Status read_record_file(Disk& disk, const std::string& path, std::uint32_t format_version,
                        google::protobuf::MessageLite& content);
// Replaces the file atomically and durably.
Status write_record_file(Disk& disk, const std::string& path, std::uint32_t format_version,
                         const google::protobuf::MessageLite& content);

}  // namespace shoal
