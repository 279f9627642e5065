#include "server/admission/field_validation.h"

#include <sys/stat.h>

#include <algorithm>

#include "state/namespace/blockers.h"

namespace shoal {
namespace {

constexpr std::uint32_t kSquashedId = 65534;
constexpr int kMaxSlotBoundCount = kSlotCount;

void squash_owner(auto& message) {
  if (message.uid() == 0) message.set_uid(kSquashedId);
  if (message.gid() == 0) message.set_gid(kSquashedId);
}

Status validate_new_inode(const pb::NewInode& inode, std::size_t payload_size) {
  const std::uint32_t mode = inode.mode();
  SHOAL_TRY(validate_acl_sizes(inode));
  SHOAL_TRY(
      require(!inode.has_project() || S_ISDIR(mode), "a project's root is a directory: mode={:#o}", mode));
  SHOAL_TRY(validate_project_fields(inode.project()));
  if (inode.symlink_target().size() > kMaxSymlinkLength) return ErrorCode::kNameTooLong;
  SHOAL_TRY(require(
      mode <= (S_IFMT | 07777) && (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) || S_ISFIFO(mode) ||
                                   S_ISSOCK(mode) || S_ISCHR(mode) || S_ISBLK(mode)),
      "unknown file type: mode={:#o}", mode));
  SHOAL_TRY(require(S_ISLNK(mode) != inode.symlink_target().empty(),
                    "exactly a symbolic link has a target: mode={:#o} target_size={}", mode,
                    inode.symlink_target().size()));
  return require(payload_size == 0 || S_ISREG(mode),
                 "only a regular file has content: mode={:#o} payload_size={}", mode, payload_size);
}

Status validate_step(const pb::Step& step, bool is_prepared, std::size_t payload_size) {
  if (const pb::EntryName* name = find_locked_name(step)) SHOAL_TRY(validate_name(name->name()));
  SHOAL_TRY(require(step.remove_directory() != kRootInodeId, "the root directory cannot be removed"));
  if (const pb::Step::RemoveEntry& remove = step.remove_entry(); remove.updates_change_time()) {
    const InodeId inode_id = remove.removed_inode_id();
    return require(
        is_prepared && remove.purpose() == pb::Step::RemoveEntry::PURPOSE_RENAME && inode_id != 0 &&
            get_slot(inode_id) == get_step_slot(step),
        "updates_change_time needs a prepared rename of an inode in the entry's slot: removed_inode_id={}",
        inode_id);
  }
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

}  // namespace

Status validate_limit(std::string_view field_name, std::uint64_t value, std::uint64_t limit) {
  return require(value <= limit, "{}={} exceeds the limit of {}", field_name, value, limit);
}

Status validate_file_size(std::uint64_t size) {
  if (size <= kMaxFileSize) return {};
  return make_error(ErrorCode::kFileTooLarge, "size={} exceeds the limit of {}", size, kMaxFileSize);
}

Status validate_chunk_range(std::uint64_t offset, std::uint64_t length) {
  return require(length == 0 || (offset <= kChunkSize && length <= kChunkSize - offset),
                 "a range crosses the end of its chunk: offset={} length={}", offset, length);
}

Status validate_byte_range(const pb::ByteRange& range) {
  return require(range.begin() <= range.end() && range.end() <= kMaxFileSize,
                 "a byte range is reversed or exceeds the file size limit: begin={} end={}", range.begin(),
                 range.end());
}

Status validate_slot_list(const pb::SlotList& slots) {
  const auto& bounds = slots.bounds();
  return require(!bounds.empty() && bounds.size() % 2 == 0 && bounds.size() <= kMaxSlotBoundCount &&
                     std::ranges::adjacent_find(bounds, std::greater_equal()) == bounds.end() &&
                     *bounds.rbegin() <= kSlotCount,
                 "slot bounds must be increasing pairs up to {}: bound_count={}", kSlotCount, bounds.size());
}

// The limit rises with the wall clock. With a fixed one, a request just below it would raise the set's clock
// beyond it, and every client that saw that clock would be refused for ever.
Status validate_timestamp(Timestamp timestamp, const ValidationContext& context) {
  return validate_limit("timestamp", timestamp,
                        kMaxWallTimeNs + std::min(context.wall_time, kMaxWallTimeNs) - 1);
}

Status validate_transaction(const pb::Transaction& transaction) {
  // Sequence 0 would be the id of a request without a transaction, which its locks would then not block.
  return require(transaction.decision_slot() < kSlotCount && transaction.peer_slot() < kSlotCount &&
                     transaction.sequence() != 0,
                 "a transaction is out of range: decision_slot={} peer_slot={} sequence={}",
                 transaction.decision_slot(), transaction.peer_slot(), transaction.sequence());
}

Status validate_file_uses(const pb::FileUses& uses) {
  return require(
      uses.session_ids_size() == uses.inode_ids_size() && uses.ages_ms_size() == uses.inode_ids_size(),
      "the lists of file uses differ in length: inode_ids={} session_ids={} ages_ms={}",
      uses.inode_ids_size(), uses.session_ids_size(), uses.ages_ms_size());
}

Status validate_steps(const pb::SetRequest& request, const ValidationContext& context) {
  const auto steps = get_steps(request);
  for (const pb::Step* step : steps)
    SHOAL_TRY(validate_step(*step, request.has_prepare(), context.get_payload_size()));
  const bool is_rename = steps.size() == 2 && steps[0]->has_remove_entry() && steps[1]->has_insert_entry() &&
                         steps[0]->remove_entry().purpose() == pb::Step::RemoveEntry::PURPOSE_RENAME;
  SHOAL_TRY(
      require(steps.size() <= 1 || is_rename, "only a rename has two steps: step_count={}", steps.size()));
  const pb::Transaction* transaction = find_transaction(request);
  if (transaction == nullptr) return require(!steps.empty(), "no step");
  SHOAL_TRY(validate_transaction(*transaction));
  SHOAL_TRY(validate_timestamp(transaction->started_at(), context));
  const auto& participant_slots = request.execute().participant_slots();
  SHOAL_TRY(validate_limit("participant_count", participant_slots.size(), kSlotCount));
  for (const Slot slot : participant_slots)
    SHOAL_TRY(validate_limit("participant_slot", slot, kSlotCount - 1));
  SHOAL_TRY(require(
      !transaction->has_peer_slot() || (request.has_prepare() && transaction->peer_slot() != request.slot()),
      "a parallel transaction must be prepared in two slots: slot={} peer_slot={}", request.slot(),
      transaction->peer_slot()));
  const bool may_decide = request.has_execute() || transaction->has_peer_slot();
  return require(!may_decide || transaction->decision_slot() == request.slot(),
                 "a commit must go to the decision slot: slot={} decision_slot={}", request.slot(),
                 transaction->decision_slot());
}

bool has_administrative_step(const pb::SetRequest& request) {
  return std::ranges::any_of(get_steps(request), [](const pb::Step* step) {
    return step->create_entry().inode().has_project() || step->create_inode().inode().has_project() ||
           step->remove_entry().removes_project() || step->insert_entry().ignores_project();
  });
}

void squash_step(pb::Step& step) {
  if (step.has_create_entry()) squash_owner(*step.mutable_create_entry()->mutable_inode());
  if (step.has_create_inode()) squash_owner(*step.mutable_create_inode()->mutable_inode());
}

}  // namespace shoal
