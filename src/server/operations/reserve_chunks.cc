// Records in a file's inode that later chunks are about to be written.
#include <algorithm>

#include "protocol/stripes.h"
#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/stripe_state.h"

namespace shoal {
namespace {

// What a new range adds to the inode and its block map.
constexpr std::int64_t kReservedRangeBytes = 64;

Slot get_request_slot(const pb::SetRequest& request) { return get_slot(request.reserve_chunks().inode_id()); }

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  const pb::ReserveChunks& reservation = request.reserve_chunks();
  SHOAL_TRY(validate_byte_range(reservation.written_range()));
  SHOAL_TRY(validate_limit("end_index", reservation.end_index(), kMaxFileSize / kChunkSize));
  const bool is_hole = reservation.purpose() == pb::ReserveChunks::PURPOSE_HOLE;
  SHOAL_TRY(require((!is_hole && reservation.purpose() != pb::ReserveChunks::PURPOSE_WRITE) ||
                        std::max(reservation.begin_index(), 1U) < reservation.end_index(),
                    "an open write needs a chunk after the first: begin_index={} end_index={}",
                    reservation.begin_index(), reservation.end_index()));
  return require(
      is_hole || reservation.end_index() <= reservation.begin_index() + kMaxReservedBytes / kChunkSize,
      "one write reserves more than 64 GiB: begin_index={} end_index={}", reservation.begin_index(),
      reservation.end_index());
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.inode_access = {
      .inode_id = request.reserve_chunks().inode_id(), .uses_content = true, .changes_attributes = true};
  reads.add_block_map(request.reserve_chunks().inode_id());
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  return reserve_chunks(context.state, request.reserve_chunks(), context.outcome);
}

Task<Status> serve_request(SetLeader& leader, LeaderCall& call) {
  return run_mutation(leader, call, propose_mutation, Urgency::kStreaming);
}

void classify_space(const pb::SetRequest& request, const SpaceContext& context, SpaceCost& cost) {
  const pb::ReserveChunks& reservation = request.reserve_chunks();
  if (reservation.has_previous_epoch() || reservation.continues_hole()) {
    cost.space_class = SpaceClass::kCompletion;
  } else if (reservation.purpose() == pb::ReserveChunks::PURPOSE_HOLE) {
    // It may cover little of its first and its last chunk.
    cost.space_class = classify_hole(context.state, reservation.inode_id(),
                                     get_chunk_start(reservation.begin_index()) + kChunkSize,
                                     get_chunk_start(std::max(reservation.end_index(), 1U) - 1));
  } else if (request.is_writeback()) {
    cost.space_class = SpaceClass::kWriteback;
  } else {
    cost.growth_bytes = kReservedRangeBytes;
  }
}

}  // namespace

constinit const Operation kReserveChunksOperation{
    .operation_case = pb::SetRequest::kReserveChunks,
    .roles = kWriterRoles,
    .get_slot = get_request_slot,
    .needs_retry_id = true,
    .validate = validate_fields,
    .add_reads = add_reads,
    .classify_space = classify_space,
    .apply = apply_request,
    .serve = serve_request,
};

}  // namespace shoal
