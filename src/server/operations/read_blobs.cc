// Returns ranges of blobs. Blobs are immutable, so any member answers.
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "state/namespace/extents.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  SHOAL_TRY(
      validate_limit("range_count", request.read_blobs().ranges_size(), std::uint64_t{2} * kMaxExtentCount));
  std::uint64_t total_length = 0;
  for (const pb::BlobRange& range : request.read_blobs().ranges()) {
    SHOAL_TRY(validate_limit("slot", range.slot(), kSlotCount - 1));
    total_length += range.length();
  }
  return validate_limit("total_length", total_length, kChunkSize);
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  for (const pb::BlobRange& range : request.read_blobs().ranges())
    reads.keys.push_back(make_blob_key(range.slot(), range.blob_id()));
}

Result<std::size_t> estimate_size(const pb::SetRequest& request, SetState& /*state*/) {
  std::size_t byte_count = 0;
  for (const pb::BlobRange& range : request.read_blobs().ranges()) byte_count += range.length();
  return byte_count;
}

}  // namespace

constinit const Operation kReadBlobsOperation{
    .operation_case = pb::SetRequest::kReadBlobs,
    .roles = kReaderRoles,
    .slot_scope = SlotScope::kSet,
    .validate = validate_fields,
    .add_reads = add_reads,
    .estimate_reply_size = estimate_size,
};

}  // namespace shoal
