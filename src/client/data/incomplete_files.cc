#include "client/data/incomplete_files.h"

#include "base/common/safety_rule.h"
#include "client/client.h"
#include "client/data/write_queue.h"
#include "client/session.h"
#include "protocol/inode_number.h"

namespace shoal {

Error make_incomplete_error(InodeId inode_id) {
  return make_error(ErrorCode::kIo,
                    "inode {} is incomplete: its writer was cut off or ended before it had saved all writes. "
                    "Write the file again, or accept its saved bytes with `setfattr -x {} FILE`",
                    encode_inode_number(inode_id), kIncompleteAttributeName);
}

bool IncompleteFiles::record_attributes(const pb::Attributes& attributes) {
  const pb::OpenTail& tail = attributes.open_tail();
  if (!attributes.has_open_tail() || !is_enforced(SafetyRule::kRefuseIncompleteFile) ||
      (tail.session_id() == session_id_ && !lost_sequences_.contains(tail.sequence())))
    return false;
  inode_ids_.insert(attributes.inode_id());
  return true;
}

void IncompleteFiles::record_lost_tail(InodeId inode_id, std::uint64_t sequence) {
  lost_sequences_.insert(sequence);
  inode_ids_.insert(inode_id);
}

Task<Status> Client::check_complete(InodeId inode_id) {
  if (!session_->incomplete_files.contains(inode_id)) co_return {};
  SHOAL_CO_ASSIGN(const Attributes attributes, co_await get_attributes(inode_id));
  if (attributes.is_incomplete) co_return make_incomplete_error(inode_id);
  session_->incomplete_files.remove_file(inode_id);
  co_return {};
}

Task<Status> Client::accept_incomplete_file(InodeId inode_id, std::uint32_t checked_uid) {
  SHOAL_CO_ASSIGN(const WriteQueue::Exclusion exclusion,
                  co_await get_write_queue(inode_id)->exclude_writes());
  pb::SetRequest request;
  pb::SetAttributes& changes = *request.mutable_set_attributes();
  changes.set_inode_id(inode_id);
  changes.set_checked_uid(checked_uid);
  changes.set_removes_open_tail(true);
  const SetReply reply = co_await session_->call_mutation(get_slot(inode_id), std::move(request));
  co_return reply.get_status();
}

}  // namespace shoal
