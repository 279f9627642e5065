#include "server/read_operations.h"

#include <algorithm>

#include "layout/protocol_limits.h"
#include "migration/usage_scan.h"
#include "namespace/block_map.h"
#include "namespace/entries.h"
#include "namespace/file_data.h"
#include "namespace/file_locks.h"
#include "namespace/inodes.h"
#include "namespace/listing.h"
#include "namespace/records.h"
#include "namespace/transactions.h"
#include "namespace/wide_directories.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxScanBytes = 4 * kMiB;
// Bounds the reply to a batch. The client reads an omitted inode by itself.
constexpr std::size_t kMaxBatchedAclSize = 128;

// Returns the attributes unless reading them would have to wait or go to another set.
std::optional<pb::Attributes> find_settled_attributes(SetState& state, InodeId inode_id) {
  if (!state.owns(get_slot(inode_id)) ||
      state.transactions.find_conflict({make_inode_key(inode_id), true}) != nullptr) {
    return std::nullopt;
  }
  const pb::LeaseMark* mark = state.leases.find(make_inode_key(inode_id));
  if (mark != nullptr && is_write_mark(*mark)) return std::nullopt;
  Result<pb::Inode> inode = get_inode(state, inode_id);
  if (!inode) return std::nullopt;
  return std::move(*inode->mutable_attributes());
}

Status look_up_name(SetState& state, const pb::EntryName& name, pb::Outcome& outcome) {
  std::optional<pb::Entry> entry = find_entry(state, name);
  if (!entry) {
    SHOAL_TRY(check_directory_layout(state, name, outcome));
    return ErrorCode::kNotFound;
  }
  if (std::optional<pb::Attributes> attributes = find_settled_attributes(state, entry->inode_id())) {
    *outcome.mutable_attributes() = *std::move(attributes);
  }
  *outcome.mutable_entry() = *std::move(entry);
  return {};
}

Status read_attributes(SetState& state, InodeId inode_id, pb::Outcome& outcome) {
  SHOAL_ASSIGN(pb::Inode inode, get_inode(state, inode_id));
  *outcome.mutable_attributes() = std::move(*inode.mutable_attributes());
  if (state.transactions.find_conflict({make_inode_key(inode_id), true}) == nullptr) return {};
  // An intent whose decision cannot be fetched may have committed, so it counts as a change of its directory.
  for (const auto& [key, intent] : state.transactions.get_intents()) {
    const pb::EntryName* name = find_entry_name(intent.step());
    if (name != nullptr && name->directory_id() == inode_id)
      update_modification_time(state, *outcome.mutable_attributes(), intent.prepared_at());
  }
  return {};
}

// The attributes of a striped file can take kilobytes. A client asks separately for those that are omitted.
void read_many_attributes(SetState& state, const pb::InodeList& inodes, pb::SetResponse& response) {
  std::size_t byte_count = 0;
  for (const InodeId inode_id : inodes.inode_ids()) {
    std::optional<pb::Attributes> attributes = find_settled_attributes(state, inode_id);
    if (!attributes ||
        attributes->access_acl().size() + attributes->default_acl().size() > kMaxBatchedAclSize)
      continue;
    byte_count += attributes->ByteSizeLong();
    if (byte_count > kMaxScanBytes) return;
    *response.add_many_attributes() = *std::move(attributes);
  }
}

Status list_narrow_directory(SetState& state, InodeId directory_id, pb::SetResponse& response) {
  SHOAL_ASSIGN(const pb::Inode directory, get_directory(state, directory_id));
  if (directory.attributes().directory().spread() == pb::SPREAD_WIDE) return ErrorCode::kDirectoryIsWide;
  list_narrow_entries(state, directory.attributes(), *response.mutable_listing_page());
  return {};
}

Status fetch_directory(SetState& state, const pb::FetchDirectory& request, pb::SetResponse& response) {
  SHOAL_ASSIGN(pb::Inode directory, get_directory(state, request.directory_id()));
  if (const std::optional<std::uint32_t> attempt_index =
          find_running_attempt(state, request.directory_id())) {
    response.set_widening_attempt_index(*attempt_index);
    export_entries(state, request, response);
  }
  *response.mutable_outcome()->mutable_attributes() = std::move(*directory.mutable_attributes());
  return {};
}

void scan_records(SetState& state, const pb::ScanRecords& request, pb::SetResponse& response) {
  const std::string end = std::min(request.end(), std::string(1, static_cast<char>(kFirstReservedKeyPrefix)));
  std::uint32_t remaining_count = std::clamp(request.limit(), 1U, kMaxListingPageSize);
  std::size_t byte_count = 0;
  state.store.scan(request.begin(), end, [&](std::string_view key, std::string_view value) {
    if (remaining_count-- == 0 || byte_count >= kMaxScanBytes) {
      response.set_next_key(std::string(key));
      return false;
    }
    const std::optional<Slot> slot = find_record_slot(key, value);
    if (!slot || !state.owns(*slot)) return true;
    if (get_table(key) == Table::kNarrowEntry &&
        has_obsolete_entries(state, parse_entry_key(key).directory_id))
      return true;
    pb::Record& record = *response.add_records();
    record.set_key(std::string(key));
    record.set_value(is_blob_key(key) ? std::to_string(state.store.get_blob_size(value))
                                      : std::string(value));
    byte_count += key.size() + value.size();
    return true;
  });
}

void describe_set(const SetState& state, const MoveState& moves, pb::SetDescription& description) {
  *description.mutable_identity() = state.get_identity();
  *description.mutable_counters() = state.get_counters();
  if (moves.get_outgoing()) *description.mutable_outgoing_move() = *moves.get_outgoing();
  description.set_intent_count(state.transactions.get_intents().size());
  description.set_decision_count(state.transactions.get_decisions().size());
}

}  // namespace

Status read_state(SetState& state, const MoveState& moves, const pb::SetRequest& request,
                  pb::SetResponse& response) {
  switch (request.operation_case()) {
    case pb::SetRequest::kLookup:
      return look_up_name(state, request.lookup(), *response.mutable_outcome());
    case pb::SetRequest::kGetAttributes:
      return read_attributes(state, request.get_attributes(), *response.mutable_outcome());
    case pb::SetRequest::kGetPermissions:
      return read_attributes(state, request.get_permissions(), *response.mutable_outcome());
    case pb::SetRequest::kGetInode: {
      SHOAL_ASSIGN(*response.mutable_inode(), get_inode(state, request.get_inode()));
      // Their ids would let a read-only client act for other sessions.
      response.mutable_inode()->clear_page_leases();
      response.mutable_inode()->clear_watchers();
      return {};
    }
    case pb::SetRequest::kListDataRanges:
      return list_data_ranges(state, request.list_data_ranges(), response);
    case pb::SetRequest::kGetManyAttributes:
      read_many_attributes(state, request.get_many_attributes(), response);
      return {};
    case pb::SetRequest::kListNarrowDirectory:
      return list_narrow_directory(state, request.list_narrow_directory(), response);
    case pb::SetRequest::kListWideDirectory:
      return list_wide_entries(state, request.list_wide_directory(), SlotSet(request.slots()),
                               *response.mutable_listing_page());
    case pb::SetRequest::kDescribeDirectoryShare:
      *response.mutable_directory_share() =
          describe_directory_share(state, request.describe_directory_share(), SlotSet(request.slots()));
      return {};
    case pb::SetRequest::kFetchDirectory:
      return fetch_directory(state, request.fetch_directory(), response);
    case pb::SetRequest::kFindLockConflict:
      if (const pb::FindLockConflict& query = request.find_lock_conflict();
          const auto conflict =
              find_lock_conflict(state, query.inode_id(), query.session_id(), query.lock())) {
        *response.mutable_conflicting_lock() = *conflict;
      }
      return {};
    case pb::SetRequest::kCheckUndecided:
      return check_undecided(state, request.check_undecided());
    case pb::SetRequest::kScanRecords:
      scan_records(state, request.scan_records(), response);
      return {};
    case pb::SetRequest::kScanUsage:
      *response.mutable_usage_page() = scan_usage(state, request.scan_usage());
      return {};
    case pb::SetRequest::kDescribeSet:
      describe_set(state, moves, *response.mutable_description());
      return {};
    case pb::SetRequest::kPing:
      return {};
    default:
      return ErrorCode::kUnsupported;
  }
}

Task<Status> read_chunk(SetState& state, const pb::ReadChunk& request, SetReply& reply) {
  std::optional<pb::Chunk> chunk;
  if (request.chunk_index() == 0) {
    SHOAL_CO_ASSIGN(pb::Inode inode, get_regular_file(state, request.inode_id()));
    *reply.response.mutable_outcome()->mutable_attributes() = std::move(*inode.mutable_attributes());
    chunk = std::move(*inode.mutable_first_chunk());
  } else {
    chunk = find_chunk(state, request.inode_id(), request.chunk_index());
  }
  if (!chunk) co_return {};
  reply.response.set_chunk_epoch(chunk->data_epoch());

  pb::BlobRangeList blobs;
  std::uint32_t byte_count = 0;
  for (const pb::Extent& extent : chunk->extents()) {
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
    co_return co_await read_blobs(state.store, blobs, reply.payloads);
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
