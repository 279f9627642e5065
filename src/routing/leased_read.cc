#include "routing/leased_read.h"

#include <algorithm>
#include <array>

namespace shoal {
namespace {

constexpr std::array kLeasedOperations{pb::SetRequest::kLookup,         pb::SetRequest::kGetAttributes,
                                       pb::SetRequest::kGetPermissions, pb::SetRequest::kGetInode,
                                       pb::SetRequest::kReadChunk,      pb::SetRequest::kListNarrowDirectory,
                                       pb::SetRequest::kGetExactTimes};

}  // namespace

LeasedRead to_leased_read(const pb::SetRequest& request) {
  if (const pb::EntryName& name = request.lookup(); request.has_lookup())
    return {name.directory_id(), name.name(), pb::SetRequest::kLookup, name.wide()};
  return {.inode_id = request.has_get_attributes() ? request.get_attributes() : request.get_permissions(),
          .operation = request.operation_case()};
}

pb::SetRequest make_owner_request(const LeasedRead& read) {
  pb::SetRequest request;
  request.set_slot(get_slot(read.inode_id));
  switch (read.operation) {
    case pb::SetRequest::kLookup:
      request.mutable_lookup()->set_directory_id(read.inode_id);
      request.mutable_lookup()->set_name(read.name);
      request.mutable_lookup()->set_wide(read.is_wide);
      request.set_slot(get_entry_slot(request.lookup()));
      break;
    case pb::SetRequest::kGetPermissions:
      request.set_get_permissions(read.inode_id);
      break;
    case pb::SetRequest::kGetInode:
      request.set_get_inode(read.inode_id);
      break;
    case pb::SetRequest::kListNarrowDirectory:
      request.set_list_narrow_directory(read.inode_id);
      break;
    case pb::SetRequest::kGetExactTimes:
      request.set_get_exact_times(read.inode_id);
      break;
    case pb::SetRequest::kReadChunk:
      request.mutable_read_chunk()->set_inode_id(read.inode_id);
      request.mutable_read_chunk()->set_length(kMaxLeasedContentSize);
      break;
    default:
      request.set_get_attributes(read.inode_id);
  }
  return request;
}

pb::LeasedRead encode_leased_read(const LeasedRead& read) {
  pb::LeasedRead message;
  message.set_inode_id(read.inode_id);
  message.set_name(read.name);
  message.set_operation(read.operation);
  message.set_is_wide(read.is_wide);
  return message;
}

Result<LeasedRead> decode_leased_read(const pb::LeasedRead& message) {
  const auto* operation = std::ranges::find(kLeasedOperations, message.operation());
  if (operation == kLeasedOperations.end()) {
    return make_error(ErrorCode::kInvalidArgument, "a proxy does not serve the operation: operation={}",
                      message.operation());
  }
  if (*operation != pb::SetRequest::kLookup)
    return LeasedRead{.inode_id = message.inode_id(), .operation = *operation};
  SHOAL_TRY(validate_name(message.name()));
  return LeasedRead{message.inode_id(), message.name(), *operation, message.is_wide()};
}

}  // namespace shoal
