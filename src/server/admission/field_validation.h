// The checks of request fields that several operations share.
#pragma once

#include "protocol/acl_limit.h"
#include "protocol/protocol_limits.h"
#include "server/service/operation.h"

namespace shoal {

// The chunks that one request reserves.
constexpr std::uint64_t kMaxReservedBytes = 64 * kGiB;

// Fails with kInvalidArgument unless `condition` holds.
template <typename... Arguments>
Status require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (condition) return {};
  return make_error(ErrorCode::kInvalidArgument, "invalid request: {}",
                    fmt::format(format, std::forward<Arguments>(arguments)...));
}

Status validate_limit(std::string_view field_name, std::uint64_t value, std::uint64_t limit);
// Fails with kFileTooLarge.
Status validate_file_size(std::uint64_t size);
Status validate_chunk_range(std::uint64_t offset, std::uint64_t length);
Status validate_byte_range(const pb::ByteRange& range);
Status validate_slot_list(const pb::SlotList& slots);
Status validate_timestamp(Timestamp timestamp, const ValidationContext& context);
Status validate_transaction(const pb::Transaction& transaction);
Status validate_file_uses(const pb::FileUses& uses);

Status validate_acl_sizes(const auto& message) {
  SHOAL_TRY(validate_limit("access_acl_size", message.access_acl().size(), kMaxAclSize));
  return validate_limit("default_acl_size", message.default_acl().size(), kMaxAclSize);
}

// Checks the number of `items`, and that each is in the slots of `request`.
Status validate_items(const pb::SetRequest& request, const auto& items, auto get_item_slot) {
  SHOAL_TRY(validate_limit("item_count", items.size(), kMaxBatchItemCount));
  const SlotSet slots = get_request_slots(request);
  for (const auto& item : items) {
    const Slot slot = get_item_slot(item);
    SHOAL_TRY(require(slots.contains(slot), "an item is outside the request's slots: slot={}", slot));
  }
  return {};
}

// For an Execute or Prepare request.
Status validate_steps(const pb::SetRequest& request, const ValidationContext& context);
// Replaces user and group id 0 in an inode that `step` creates.
// For a Project or a SetProject.
Status validate_project_fields(const auto& project) {
  SHOAL_TRY(validate_limit("path_size", project.path().size(), PATH_MAX));
  SHOAL_TRY(validate_limit("max_bytes", project.max_bytes(), kMaxProjectLimit));
  return validate_limit("max_files", project.max_files(), kMaxProjectLimit);
}

// True if a step of `request` creates or removes a project, or bypasses its boundary.
bool has_administrative_step(const pb::SetRequest& request);

void squash_step(pb::Step& step);

}  // namespace shoal
