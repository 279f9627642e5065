#include "server/request_validation.h"

#include <google/protobuf/io/coded_stream.h>
#include <sys/stat.h>

#include <algorithm>

#include "layout/acl_limit.h"
#include "layout/file_cache_rules.h"
#include "layout/file_lock_rules.h"
#include "layout/protocol_limits.h"
#include "layout/slot_map.h"
#include "namespace/blockers.h"
#include "namespace/extents.h"

namespace shoal {
namespace {

using Request = pb::SetRequest;

// Unknown fields are stored with their message, and a record must fit in a batch of a move.
constexpr std::size_t kMaxRequestSize = 4 * kMiB;
// Protobuf parses 100 levels by default, and unknown groups count.
constexpr int kMaxRequestDepth = 32;
constexpr std::uint32_t kSquashedId = 65534;
constexpr int kMaxSlotBoundCount = kSlotCount;
// The chunks that one request reserves.
constexpr std::uint64_t kMaxReservedBytes = 64 * kGiB;

Status require(bool condition, std::string_view requirement) {
  if (condition) return {};
  return make_error(ErrorCode::kInvalidArgument, "invalid request: {}", requirement);
}

Status authorize(const Request& request, Role role) {
  if (role == Role::kServer) return {};
  if (request.has_fetch_directory() || request.has_recover_transaction() || request.has_pull_entries() ||
      request.has_touch_directories() || request.has_trim_chunks() || request.has_initialize_set() ||
      request.has_run_move() || request.has_import_batch() || request.has_scan_usage() ||
      request.has_transfer_file_uses()) {
    return Error{ErrorCode::kAccessDenied, "the request needs a server credential"};
  }
  if (role != Role::kAdministrator && (request.has_scan_records() || request.has_describe_set())) {
    return Error{ErrorCode::kAccessDenied, "the request needs a server or administrator credential"};
  }
  // Readers take shared locks.
  if (request.has_set_file_locks() && !has_exclusive_lock(request.set_file_locks().locks())) return {};
  if (request.has_list_watcher() ||
      (request.has_change_page_lease() &&
       request.change_page_lease().action() != pb::ChangePageLease::START_WRITABLE)) {
    return {};
  }
  if (role == Role::kReadOnlyClient &&
      (needs_retry_id(request) || request.has_resolve() || request.has_detach_directory() ||
       request.has_renew_write_lease() || request.has_release_write_lease() || request.has_announce_move())) {
    return Error{ErrorCode::kReadOnly, "the client's credential is read-only"};
  }
  return {};
}

void squash_owner(auto& message) {
  if (message.uid() == 0) message.set_uid(kSquashedId);
  if (message.gid() == 0) message.set_gid(kSquashedId);
}

void squash_step(pb::Step& step) {
  if (step.has_create_entry()) squash_owner(*step.mutable_create_entry()->mutable_inode());
  if (step.has_create_inode()) squash_owner(*step.mutable_create_inode()->mutable_inode());
}

Status squash_root(Request& request) {
  if (request.has_prepare()) squash_step(*request.mutable_prepare()->mutable_step());
  if (request.has_execute()) std::ranges::for_each(*request.mutable_execute()->mutable_steps(), squash_step);
  const pb::SetAttributes& changes = request.set_attributes();
  if ((changes.has_uid() && changes.uid() == 0) || (changes.has_gid() && changes.gid() == 0)) {
    return Error{ErrorCode::kNotPermitted, "the client's credential cannot give a file to root"};
  }
  return {};
}

Status validate_slot_list(const pb::SlotList& slots) {
  const auto& bounds = slots.bounds();
  return require(!bounds.empty() && bounds.size() % 2 == 0 && bounds.size() <= kMaxSlotBoundCount &&
                     std::ranges::adjacent_find(bounds, std::greater_equal()) == bounds.end() &&
                     *bounds.rbegin() <= kSlotCount,
                 "slot bounds must be increasing pairs up to 65536");
}

Status validate_acl_sizes(const auto& message) {
  return require(message.access_acl().size() <= kMaxAclSize && message.default_acl().size() <= kMaxAclSize,
                 "an ACL exceeds 4096 bytes");
}

Status validate_new_inode(const pb::NewInode& inode, std::size_t payload_size) {
  const std::uint32_t mode = inode.mode();
  SHOAL_TRY(validate_acl_sizes(inode));
  if (inode.symlink_target().size() > kMaxSymlinkLength) return ErrorCode::kNameTooLong;
  SHOAL_TRY(require(
      mode <= (S_IFMT | 07777) && (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) ||
                                   S_ISSOCK(mode) || S_ISCHR(mode) || S_ISBLK(mode)),
      "unknown file type"));
  SHOAL_TRY(require(S_ISLNK(mode) != inode.symlink_target().empty(), "exactly a symbolic link has a target"));
  return require(payload_size == 0 || S_ISREG(mode), "only a regular file has content");
}

Status validate_step(const pb::Step& step, bool is_prepared, std::size_t payload_size) {
  if (const pb::EntryName* name = find_entry_name(step)) SHOAL_TRY(validate_name(name->name()));
  SHOAL_TRY(require(step.remove_directory() != kRootInodeId, "the root directory cannot be removed"));
  if (step.has_create_entry()) {
    SHOAL_TRY(require(!is_prepared, "CreateEntry cannot be prepared"));
    return validate_new_inode(step.create_entry().inode(), payload_size);
  }
  if (step.has_create_inode()) {
    SHOAL_TRY(require(is_prepared, "CreateInode must be prepared"));
    return validate_new_inode(step.create_inode().inode(), payload_size);
  }
  return require(step.action_case() != pb::Step::ACTION_NOT_SET, "a step has no action");
}

Status validate_transaction(const pb::Transaction& transaction) {
  // Sequence 0 would be the id of a request without a transaction, which its locks would then not block.
  return require(transaction.decision_slot() < kSlotCount && transaction.peer_slot() < kSlotCount &&
                     transaction.sequence() != 0,
                 "a transaction's decision slot or sequence is out of range");
}

Status validate_steps(const Request& request, std::size_t payload_size) {
  const auto steps = get_steps(request);
  for (const pb::Step* step : steps) SHOAL_TRY(validate_step(*step, request.has_prepare(), payload_size));
  const bool is_rename = steps.size() == 2 && steps[0]->has_remove_entry() && steps[1]->has_insert_entry() &&
                         steps[0]->remove_entry().purpose() == pb::Step::RemoveEntry::PURPOSE_RENAME;
  SHOAL_TRY(require(steps.size() <= 1 || is_rename, "only a rename has two steps"));
  const pb::Transaction* transaction = find_transaction(request);
  if (transaction == nullptr) return require(!steps.empty(), "no step");
  SHOAL_TRY(validate_transaction(*transaction));
  const auto& participant_slots = request.execute().participant_slots();
  SHOAL_TRY(require(participant_slots.size() <= kMaxBatchItemCount &&
                        std::ranges::all_of(participant_slots, [](Slot slot) { return slot < kSlotCount; }),
                    "a participant slot is out of range"));
  SHOAL_TRY(require(
      !transaction->has_peer_slot() || (request.has_prepare() && transaction->peer_slot() != request.slot()),
      "a parallel transaction must be prepared in two slots"));
  const bool may_decide = request.has_execute() || transaction->has_peer_slot();
  return require(!may_decide || transaction->decision_slot() == request.slot(),
                 "a commit must go to the decision slot");
}

bool fits_in_chunk(std::uint64_t offset, std::uint64_t length) {
  return length == 0 || (offset <= kChunkSize && length <= kChunkSize - offset);
}

Status validate_blob_ranges(const pb::BlobRangeList& blobs) {
  std::uint64_t total_length = 0;
  for (const pb::BlobRange& range : blobs.ranges()) {
    SHOAL_TRY(require(range.slot() < kSlotCount, "the slot of a blob is out of range"));
    total_length += range.length();
  }
  return require(blobs.ranges_size() <= 2 * kMaxExtentCount && total_length <= kChunkSize,
                 "the blob ranges exceed one chunk");
}

bool is_valid_range(const pb::ByteRange& range) {
  return range.begin() <= range.end() && range.end() <= kMaxFileSize;
}

Status validate_inode_write(const pb::WriteInode& write, std::size_t payload_size) {
  SHOAL_TRY(require(write.written_ranges_size() + write.cleared_ranges_size() <= kMaxBatchItemCount &&
                        std::ranges::all_of(write.written_ranges(), is_valid_range) &&
                        std::ranges::all_of(write.cleared_ranges(), is_valid_range),
                    "too many byte ranges, or one is reversed or exceeds the file size limit"));
  return require(fits_in_chunk(write.offset(), std::max<std::uint64_t>(payload_size, write.hole_length())),
                 "a write crosses the end of the first chunk");
}

Status validate_reservation(const pb::ReserveChunks& reservation) {
  SHOAL_TRY(require(is_valid_range(reservation.written_range()),
                    "written_range is reversed or exceeds the file size limit"));
  SHOAL_TRY(require(reservation.end_index() <= kMaxFileSize / kChunkSize, "a chunk index is too large"));
  const bool is_hole = reservation.purpose() == pb::ReserveChunks::PURPOSE_HOLE;
  SHOAL_TRY(require((!is_hole && reservation.purpose() != pb::ReserveChunks::PURPOSE_WRITE) ||
                        std::max(reservation.begin_index(), 1U) < reservation.end_index(),
                    "an open write needs a chunk after the first"));
  return require(
      is_hole || reservation.end_index() <= reservation.begin_index() + kMaxReservedBytes / kChunkSize,
      "one write reserves more than 64 GiB");
}

Status validate_file_uses(const pb::FileUses& uses) {
  return require(
      uses.session_ids_size() == uses.inode_ids_size() && uses.ages_ms_size() == uses.inode_ids_size(),
      "inode_ids, session_ids and ages_ms of the file uses differ in length");
}

Status validate_fields(const Request& request, std::size_t payload_size) {
  if (request.write_inode().end() > kMaxFileSize || request.set_attributes().size() > kMaxFileSize ||
      request.append().length() > kMaxFileSize) {
    return ErrorCode::kFileTooLarge;
  }
  switch (request.operation_case()) {
    case Request::kLookup:
      return validate_name(request.lookup().name());
    case Request::kExecute:
    case Request::kPrepare:
      return validate_steps(request, payload_size);
    case Request::kCheckUndecided:
      return validate_transaction(request.check_undecided());
    case Request::kRecoverTransaction:
      return validate_transaction(request.recover_transaction());
    case Request::kReadChunk:
      return require(fits_in_chunk(request.read_chunk().offset(), request.read_chunk().length()),
                     "a read crosses the end of its chunk");
    case Request::kReadBlobs:
      return validate_blob_ranges(request.read_blobs());
    case Request::kWriteInode:
      return validate_inode_write(request.write_inode(), payload_size);
    case Request::kListDataRanges:
      return require(request.list_data_ranges().limit() <= kMaxBatchItemCount,
                     "the limit of data ranges is too large");
    case Request::kWriteChunk:
      return require(
          request.write_chunk().chunk_index() != 0 &&
              fits_in_chunk(request.write_chunk().offset(),
                            std::max<std::uint64_t>(payload_size, request.write_chunk().hole_length())),
          "a write must lie within one chunk after the first");
    case Request::kAppend:
      return require(request.append().length() != 0 && request.append().length() <= kMaxReservedBytes,
                     "an append is empty or longer than 64 GiB");
    case Request::kReserveChunks:
      return validate_reservation(request.reserve_chunks());
    case Request::kSetExtendedAttribute:
      return require(request.set_extended_attribute().ByteSizeLong() <= 2 * kMaxExtendedAttributeBytes,
                     "an extended attribute is too large");
    case Request::kSetAttributes:
      return validate_acl_sizes(request.set_attributes());
    case Request::kAnnounceMove:
      return validate_name(request.announce_move().name());
    case Request::kChangePageLease:
      return require(request.change_page_lease().bounds_size() <= kMaxPageBoundCount, "too many page ranges");
    case Request::kSetFileLocks:
      return require(request.set_file_locks().locks_size() <= kMaxFileLockCount, "too many locks");
    case Request::kListWideDirectory: {
      const pb::ListWideDirectory& listing = request.list_wide_directory();
      return require(listing.limit() >= 1 && listing.limit() <= kMaxListingPageSize &&
                         listing.timestamp() <= request.clock(),
                     "a listing's limit or timestamp is out of range");
    }
    case Request::kImportBatch:
      return validate_file_uses(request.moved_file_uses());
    case Request::kTransferFileUses:
      return validate_file_uses(request.transfer_file_uses());
    case Request::kRunMove:
      return validate_slot_list(request.run_move().move().slots());
    case Request::OPERATION_NOT_SET:
      return Error{ErrorCode::kUnsupported, "the server does not know the request's operation"};
    default:
      return {};
  }
}

bool covers_items(const SlotSet& slots, const auto& items, auto get_item_slot) {
  return items.size() <= kMaxBatchItemCount &&
         std::ranges::all_of(items, [&](const auto& item) { return slots.contains(get_item_slot(item)); });
}

Status validate_slots(const Request& request) {
  if (const std::optional<Slot> slot = find_operation_slot(request)) {
    return require(request.has_slot() && request.slot() == *slot && !request.has_slots(),
                   "the slot is not that of the operation");
  }
  if (request.operation_case() >= Request::kPing && !(request.has_ping() && request.has_slots())) {
    return require(!request.has_slot() && !request.has_slots(), "a request to a set has no slots");
  }
  SHOAL_TRY(request.has_slots() ? validate_slot_list(request.slots())
                                : require((request.has_resolve() || request.has_acknowledge_recall()) &&
                                              request.has_slot() && request.slot() < kSlotCount,
                                          "the operation needs slots"));
  const SlotSet slots = get_request_slots(request);
  const pb::TrimChunks& trim = request.trim_chunks();
  return require(
      covers_items(slots, request.resolve().resolutions(),
                   [](const pb::Resolution& item) { return item.slot(); }) &&
          covers_items(slots, request.get_many_attributes().inode_ids(), get_slot) &&
          covers_items(slots, request.renew_handles().inode_ids(), get_slot) &&
          covers_items(slots, request.touch_directories().times(),
                       [](const pb::DirectoryTime& item) { return get_slot(item.directory_id()); }) &&
          covers_items(slots, trim.chunk_indexes(),
                       [&](ChunkIndex index) { return get_chunk_slot(trim.inode_id(), index); }),
      "too many items, or an item outside the request's slots");
}

Status validate_payloads(const Request& request, std::span<const Bytes> payloads) {
  if (request.has_import_batch()) {
    const auto blob_count = std::ranges::count_if(
        request.import_batch().records(),
        [](const pb::Record& record) { return record.has_value() && is_blob_key(record.key()); });
    return require(blob_count == std::ssize(payloads), "an import needs one payload for each blob");
  }
  const bool takes_payload = request.has_execute() || request.prepare().step().has_create_inode() ||
                             request.has_write_inode() || request.has_write_chunk() || request.has_append();
  return require(payloads.empty() || (takes_payload && payloads.size() == 1 && !payloads.front().empty() &&
                                      payloads.front().size() <= kChunkSize),
                 "unexpected, empty or oversized payload");
}

// The limit rises with the wall clock. With a fixed one, a request just below it would raise the set's clock
// beyond it, and every client that saw that clock would be refused for ever.
Status validate_timestamps(const Request& request, Timestamp wall_time) {
  Timestamp timestamp = std::max(
      {request.clock(), request.retry_id().started_at(), request.execute().transaction().started_at(),
       request.prepare().transaction().started_at(), request.recover_transaction().started_at()});
  for (const pb::Resolution& resolution : request.resolve().resolutions()) {
    timestamp = std::max(timestamp, resolution.timestamp());
  }
  return require(timestamp < kMaxWallTimeNs + std::min(wall_time, kMaxWallTimeNs),
                 "a timestamp is out of range");
}

}  // namespace

bool needs_retry_id(const Request& request) {
  return request.has_execute() || request.has_prepare() || request.has_write_inode() ||
         request.has_write_chunk() || request.has_append() || request.has_reserve_chunks() ||
         request.has_set_attributes() || request.has_set_extended_attribute() ||
         request.has_set_file_locks() || request.has_change_page_lease() || request.has_list_watcher();
}

std::optional<Slot> find_operation_slot(const Request& request) {
  switch (request.operation_case()) {
    case Request::kLookup:
      return get_entry_slot(request.lookup());
    case Request::kGetAttributes:
      return get_slot(request.get_attributes());
    case Request::kGetPermissions:
      return get_slot(request.get_permissions());
    case Request::kAnnounceMove:
      return get_slot(request.announce_move().directory_id());
    case Request::kListDataRanges:
      return get_slot(request.list_data_ranges().inode_id());
    case Request::kGetInode:
      return get_slot(request.get_inode());
    case Request::kListNarrowDirectory:
      return get_slot(request.list_narrow_directory());
    case Request::kFetchDirectory:
      return get_slot(request.fetch_directory().directory_id());
    case Request::kReadChunk:
      return get_chunk_slot(request.read_chunk().inode_id(), request.read_chunk().chunk_index());
    case Request::kWriteChunk:
      return get_chunk_slot(request.write_chunk().inode_id(), request.write_chunk().chunk_index());
    case Request::kExecute:
      return request.execute().steps().empty() ? request.execute().transaction().decision_slot()
                                               : get_step_slot(request.execute().steps(0));
    case Request::kPrepare:
      return get_step_slot(request.prepare().step());
    case Request::kCheckUndecided:
      return request.check_undecided().decision_slot();
    case Request::kRecoverTransaction:
      return request.recover_transaction().decision_slot();
    case Request::kWriteInode:
      return get_slot(request.write_inode().inode_id());
    case Request::kAppend:
      return get_slot(request.append().inode_id());
    case Request::kReserveChunks:
      return get_slot(request.reserve_chunks().inode_id());
    case Request::kRenewWriteLease:
      return get_slot(request.renew_write_lease().inode_id());
    case Request::kReleaseWriteLease:
      return get_slot(request.release_write_lease().inode_id());
    case Request::kSetAttributes:
      return get_slot(request.set_attributes().inode_id());
    case Request::kSetExtendedAttribute:
      return get_slot(request.set_extended_attribute().inode_id());
    case Request::kChangePageLease:
      return get_slot(request.change_page_lease().inode_id());
    case Request::kRenewPageLease:
      return get_slot(request.renew_page_lease());
    case Request::kListWatcher:
      return get_slot(request.list_watcher().inode_id());
    case Request::kSetFileLocks:
      return get_slot(request.set_file_locks().inode_id());
    case Request::kFindLockConflict:
      return get_slot(request.find_lock_conflict().inode_id());
    default:
      return std::nullopt;
  }
}

Status decode_request(const Bytes& bytes, pb::SetRequest& request) {
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
  stream.SetRecursionLimit(kMaxRequestDepth);
  if (request.ParseFromCodedStream(&stream) && stream.ConsumedEntireMessage()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "SetRequest is malformed or has more than {} levels: size={}", kMaxRequestDepth,
                    bytes.size());
}

Status validate_request(pb::SetRequest& request, std::span<const Bytes> payloads, Role role,
                        Timestamp wall_time) {
  SHOAL_TRY(authorize(request, role));
  const bool is_server_transfer = request.has_import_batch() || request.has_transfer_file_uses();
  SHOAL_TRY(
      require(is_server_transfer || request.ByteSizeLong() <= kMaxRequestSize, "the message exceeds 4 MiB"));
  SHOAL_TRY(validate_timestamps(request, wall_time));
  SHOAL_TRY(require(needs_retry_id(request) ? request.retry_id().sequence() != 0 : !request.has_retry_id(),
                    "exactly a mutation of one slot has a retry id"));
  SHOAL_TRY(validate_payloads(request, payloads));
  SHOAL_TRY(validate_fields(request, payloads.empty() ? 0 : payloads.front().size()));
  SHOAL_TRY(validate_slots(request));
  return role == Role::kRootSquashClient ? squash_root(request) : Status();
}

}  // namespace shoal
