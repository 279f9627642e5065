// A read whose reply can be kept under a lease. Equal values have equal replies, whoever sends them.
#pragma once

#include <string>

#include "base/common/result.h"
#include "base/common/units.h"
#include "proto/set_service.pb.h"
#include "protocol/placement.h"

namespace shoal {

// A leased read_chunk returns this many bytes from the start of the file.
constexpr std::uint32_t kMaxLeasedContentSize = kChunkSize;

struct LeasedRead {
  InodeId inode_id = 0;
  std::string name;  // Of a lookup, as is `is_wide`.
  // lookup, get_attributes, get_permissions, get_inode, list_narrow_directory or read_chunk.
  pb::SetRequest::OperationCase operation = pb::SetRequest::OPERATION_NOT_SET;
  bool is_wide = false;

  friend auto operator<=>(const LeasedRead&, const LeasedRead&) = default;
};

// `request` is a lookup, get_attributes or get_permissions.
LeasedRead to_leased_read(const pb::SetRequest& request);
// Returns the request to the owner, with its slot.
pb::SetRequest make_owner_request(const LeasedRead& read);

pb::LeasedRead encode_leased_read(const LeasedRead& read);
Result<LeasedRead> decode_leased_read(const pb::LeasedRead& message);

}  // namespace shoal
