#include "server/service/record_reads.h"

#include <sys/stat.h>

#include <algorithm>

#include "state/namespace/entries.h"
#include "state/namespace/file_data.h"
#include "state/namespace/inodes.h"
#include "state/namespace/leases.h"

namespace shoal {
namespace {

// An insertion without an entry receives it only with the commit.
bool may_add_directory(const pb::Step& step) {
  if (!step.has_insert_entry()) return S_ISDIR(step.create_entry().inode().mode());
  return !step.insert_entry().has_entry() || S_ISDIR(step.insert_entry().entry().file_type());
}

// Returns the intents on the narrow entries of a directory.
std::vector<const pb::Intent*> list_entry_intents(const SetState& state, InodeId inode_id) {
  std::vector<const pb::Intent*> intents;
  if (state.transactions.find_conflict({make_inode_key(inode_id), true}) == nullptr) return intents;
  for (const auto& [key, intent] : state.transactions.get_intents()) {
    const pb::EntryName* name = find_entry_name(intent.step());
    if (name != nullptr && name->directory_id() == inode_id && !name->wide()) intents.push_back(&intent);
  }
  return intents;
}

}  // namespace

bool is_settled_inode(const SetState& state, InodeId inode_id, std::uint64_t reader_id) {
  const std::string key = make_inode_key(inode_id);
  if (!state.owns(get_slot(inode_id)) || state.transactions.find_conflict({key, true}) != nullptr)
    return false;
  const pb::LeaseMark* mark = state.leases.find(key);
  return (mark == nullptr || !is_write_mark(*mark)) && !has_foreign_write_lease(state, inode_id, reader_id);
}

Result<std::optional<pb::Attributes>> find_settled_attributes(SetState& state, InodeId inode_id,
                                                              std::uint64_t reader_id) {
  if (!is_settled_inode(state, inode_id, reader_id)) return std::nullopt;
  SHOAL_ASSIGN(std::optional<pb::Inode> inode, find_inode(state, inode_id));
  if (!inode) return std::nullopt;
  return std::optional(std::move(*inode->mutable_attributes()));
}

void add_attribute_reads(const SetState& state, InodeId inode_id, ReadSet& reads) {
  for (const pb::Intent* intent : list_entry_intents(state, inode_id))
    reads.keys.push_back(make_entry_key(*find_entry_name(intent->step())));
}

Status read_attributes(SetState& state, InodeId inode_id, pb::Outcome& outcome) {
  SHOAL_ASSIGN(pb::Inode inode, get_inode(state, inode_id));
  *outcome.mutable_attributes() = std::move(*inode.mutable_attributes());
  // An intent whose decision cannot be fetched may have committed, so it counts as a change of its directory.
  for (const pb::Intent* intent : list_entry_intents(state, inode_id)) {
    update_modification_time(state, *outcome.mutable_attributes(), intent->prepared_at());
    SHOAL_ASSIGN(const std::optional<pb::Entry> entry, find_entry(state, *find_entry_name(intent->step())));
    // Without the decision the count is unknown, which st_nlink reports as 1.
    if (may_add_directory(intent->step()) || (entry && S_ISDIR(entry->file_type())))
      outcome.mutable_attributes()->mutable_directory()->clear_subdirectory_count();
  }
  return {};
}

Task<Status> read_chunk(SetState& state, const pb::ReadChunk& request, SetReply& reply) {
  std::optional<pb::Chunk> chunk;
  if (request.chunk_index() == 0) {
    SHOAL_CO_ASSIGN(pb::Inode inode, get_regular_file(state, request.inode_id()));
    *reply.response.mutable_outcome()->mutable_attributes() = std::move(*inode.mutable_attributes());
    chunk = std::move(*inode.mutable_first_chunk());
  } else {
    SHOAL_CO_ASSIGN(chunk, find_chunk(state, request.inode_id(), request.chunk_index()));
  }
  if (!chunk) co_return {};
  co_return co_await read_extents(state.store, *chunk, request, reply);
}

Task<Status> read_extents(Store& store, const pb::Chunk& chunk, const pb::ReadChunk& request,
                          SetReply& reply) {
  reply.response.set_chunk_epoch(chunk.data_epoch());

  pb::BlobRangeList blobs;
  std::uint32_t byte_count = 0;
  for (const pb::Extent& extent : chunk.extents()) {
    const std::uint32_t begin = std::max(extent.offset(), request.offset());
    const std::uint32_t end =
        std::min(extent.offset() + extent.length(), request.offset() + request.length());
    if (begin >= end) continue;
    reply.response.add_payload_offsets(begin);
    pb::BlobRange& range = *blobs.add_ranges();
    range.set_slot(get_chunk_slot(request.inode_id(), request.chunk_index()));
    range.set_blob_id(extent.blob_id());
    range.set_offset(extent.blob_offset() + begin - extent.offset());
    range.set_length(end - begin);
    byte_count += end - begin;
  }
  if (!request.returns_blob_ranges() || byte_count < request.min_referenced_bytes())
    co_return co_await read_blobs(store, blobs, reply.payloads);
  *reply.response.mutable_blob_ranges() = std::move(blobs);
  co_return {};
}

Task<Status> read_blobs(Store& store, const pb::BlobRangeList& blobs, std::vector<Bytes>& payloads) {
  // All reads start before the first suspension, so they see one version of a chunk.
  std::vector<Future<Result<Bytes>>> reads;
  for (const pb::BlobRange& range : blobs.ranges()) {
    reads.push_back(
        store.read_blob(make_blob_key(range.slot(), range.blob_id()), range.offset(), range.length()));
  }
  for (Future<Result<Bytes>>& read : reads) {
    SHOAL_CO_ASSIGN(Bytes content, co_await read);
    payloads.push_back(std::move(content));
  }
  co_return {};
}

}  // namespace shoal
