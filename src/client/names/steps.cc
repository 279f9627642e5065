#include "client/names/steps.h"

namespace shoal {

pb::Step make_remove_entry(pb::EntryName name, RemovalPurpose purpose, InodeId removed_inode_id) {
  pb::Step step;
  pb::Step::RemoveEntry& remove = *step.mutable_remove_entry();
  *remove.mutable_name() = std::move(name);
  remove.set_purpose(purpose);
  remove.set_removed_inode_id(removed_inode_id);
  return step;
}

pb::Step make_insert_entry(pb::EntryName name, InodeId inode_id, std::uint32_t file_type,
                           ProjectId project_id) {
  pb::Step step;
  pb::Step::InsertEntry& insert = *step.mutable_insert_entry();
  *insert.mutable_name() = std::move(name);
  insert.mutable_entry()->set_inode_id(inode_id);
  insert.mutable_entry()->set_file_type(file_type);
  insert.mutable_entry()->set_project_id(project_id);
  return step;
}

pb::Step make_drop_link(InodeId inode_id) {
  pb::Step step;
  step.set_drop_link(inode_id);
  return step;
}

pb::Step make_remove_directory(InodeId directory_id) {
  pb::Step step;
  step.set_remove_directory(directory_id);
  return step;
}

std::optional<pb::Entry> get_examined_entry(const Transaction& transaction) {
  const pb::Outcome& outcome = transaction.get_outcome();
  return outcome.has_entry() ? std::optional(outcome.entry()) : std::nullopt;
}

Task<Status> prepare_drop_link(Transaction& transaction, InodeId inode_id) {
  const Status status = co_await transaction.prepare(make_drop_link(inode_id));
  co_return status.code() == ErrorCode::kNotFound ? Status() : status;
}

Task<Status> prepare_remove_directory(Transaction& transaction, InodeId directory_id) {
  const Status status = co_await transaction.prepare(make_remove_directory(directory_id));
  if (!status) co_return status.code() == ErrorCode::kNotFound ? Status() : status;
  if (transaction.get_outcome().attributes().directory().spread() != pb::SPREAD_WIDE) co_return {};
  pb::SetRequest request;
  request.set_detach_directory(directory_id);
  co_return to_status(co_await transaction.get_session().router.call_owners(kAllSlots, std::move(request)));
}

}  // namespace shoal
