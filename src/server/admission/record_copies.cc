#include "server/admission/record_copies.h"

#include <algorithm>

#include "protocol/revivals.h"
#include "protocol/stripes.h"
#include "state/namespace/blockers.h"
#include "state/namespace/entries.h"
#include "state/namespace/inodes.h"

namespace shoal {
namespace {

// Returns the inode that `step` unlinks, replaces or renames, or 0.
InodeId find_changed_inode(SetState& state, const pb::Step& step) {
  if (!step.has_remove_entry() && !step.insert_entry().replace()) return step.drop_link();
  const Result<std::optional<pb::Entry>> entry = find_entry(state, *find_entry_name(step));
  return entry ? entry->value_or(pb::Entry()).inode_id() : 0;
}

void add_step_copy(SetState& state, const pb::Step& step, std::uint64_t unrepaired_revival,
                   RecordCopies& copies) {
  const InodeId inode_id = find_changed_inode(state, step);
  if (inode_id == 0) return;
  const Result<pb::Inode> inode = get_inode(state, inode_id);
  const bool is_rename =
      step.has_remove_entry() && step.remove_entry().purpose() == pb::Step::RemoveEntry::PURPOSE_RENAME;
  // The removal of a directory deletes its record at once.
  if (!inode || (is_directory(*inode) && !is_rename)) return;
  copies.byte_count += static_cast<std::int64_t>(inode->ByteSizeLong());
  copies.drops_link |= !is_rename;
  copies.drops_last_link |=
      !is_rename && inode->attributes().link_count() == 1 && !predates_revival(inode_id, unrepaired_revival);
}

std::int64_t estimate_copied_bytes(const pb::Inode& inode, std::uint64_t freed_size) {
  const std::size_t record_size = inode.ByteSizeLong();
  return freed_size >= record_size ? 0 : static_cast<std::int64_t>(record_size);
}

std::int64_t estimate_copied_bytes(SetState& state, const pb::SetAttributes& change) {
  const Result<pb::Inode> inode = get_inode(state, change.inode_id());
  if (!inode) return 0;
  const std::uint64_t stored_size = get_stored_size(inode->attributes());
  return estimate_copied_bytes(*inode,
                               change.has_size() ? stored_size - std::min(stored_size, change.size()) : 0);
}

// For a hole at the bytes [begin, end). The inode's record shows data only in the range that starts at block
// 0.
std::int64_t estimate_copied_bytes(SetState& state, InodeId inode_id, std::uint64_t begin,
                                   std::uint64_t end) {
  const Result<pb::Inode> inode = get_inode(state, inode_id);
  if (!inode) return 0;
  const pb::Attributes& attributes = inode->attributes();
  const std::uint64_t data_end =
      attributes.has_block_map() ? attributes.block_map().prefix_block_count() * kFileBlockSize : kChunkSize;
  end = std::min({end, attributes.size(), data_end});
  return estimate_copied_bytes(*inode, end - std::min(begin, end));
}

std::size_t estimate_copied_bytes(SetState& state, const pb::SetExtendedAttribute& removal) {
  Result<pb::Inode> inode = get_inode(state, removal.inode_id());
  if (!inode) return 0;
  auto& attributes = *inode->mutable_extended_attributes();
  const auto attribute = std::ranges::find(attributes, removal.name(), &pb::ExtendedAttribute::name);
  if (attribute == attributes.end()) return 0;
  attributes.erase(attribute);
  return inode->ByteSizeLong();
}

}  // namespace

RecordCopies estimate_record_copies(SetState& state, const pb::SetRequest& request,
                                    std::uint64_t unrepaired_revival) {
  if (request.has_set_attributes()) return {estimate_copied_bytes(state, request.set_attributes())};
  // Only the first request of a hole counts, since one that has begun must be able to end.
  if (const pb::WriteInode& write = request.write_inode();
      request.has_write_inode() && !write.has_data_epoch())
    return {
        estimate_copied_bytes(state, write.inode_id(), write.offset(), write.offset() + write.hole_length())};
  if (const pb::ReserveChunks& hole = request.reserve_chunks();
      hole.purpose() == pb::ReserveChunks::PURPOSE_HOLE && !hole.has_previous_epoch() &&
      !hole.continues_hole()) {
    // It may cover little of its first and its last chunk.
    return {estimate_copied_bytes(state, hole.inode_id(), get_chunk_start(hole.begin_index()) + kChunkSize,
                                  get_chunk_start(std::max(hole.end_index(), 1U) - 1))};
  }
  if (request.has_set_extended_attribute() && !request.set_extended_attribute().has_value())
    return {static_cast<std::int64_t>(estimate_copied_bytes(state, request.set_extended_attribute()))};
  RecordCopies copies;
  for (const pb::Step* step : get_steps(request)) add_step_copy(state, *step, unrepaired_revival, copies);
  return copies;
}

}  // namespace shoal
