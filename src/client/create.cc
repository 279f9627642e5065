// Client::create and Client::link.
#include "client/client.h"
#include "client/steps.h"

namespace shoal {
namespace {

pb::NewInode make_new_inode(const NewFile& file) {
  pb::NewInode inode;
  inode.set_mode(file.mode);
  inode.set_uid(file.uid);
  inode.set_gid(file.gid);
  inode.set_device(file.device);
  if (!file.symlink_target.empty()) inode.set_symlink_target(file.symlink_target);
  if (!file.access_acl.empty()) inode.set_access_acl(file.access_acl);
  if (!file.default_acl.empty()) inode.set_default_acl(file.default_acl);
  inode.set_counts_subdirectories(S_ISDIR(file.mode));
  return inode;
}

// The inode goes into the slot of its entry, in one log entry.
Task<Status> create_in_entry_slot(Transaction& transaction, pb::EntryName name, const NewFile& file,
                                  pb::Attributes& attributes) {
  std::vector<pb::Step> steps(1);
  *steps[0].mutable_create_entry()->mutable_name() = std::move(name);
  *steps[0].mutable_create_entry()->mutable_inode() = make_new_inode(file);
  std::vector<Bytes> payloads;
  if (!file.content.empty()) payloads.push_back(file.content);
  SHOAL_CO_TRY(co_await transaction.commit(std::move(steps), std::move(payloads)));
  attributes = transaction.get_outcome().attributes();
  co_return {};
}

// A subdirectory of a narrow directory gets a random home, or a whole tree would share one slot.
Task<Status> create_directory_elsewhere(Transaction& transaction, pb::EntryName name, const NewFile& file,
                                        pb::Attributes& attributes) {
  transaction.set_decision_slot(get_entry_slot(name));
  pb::Step step;
  pb::Step::CreateDirectory& create = *step.mutable_create_directory();
  create.set_home_slot(transaction.get_session().get_loop().generate_random() % kSlotCount);
  create.set_parent_id(name.directory_id());
  *create.mutable_inode() = make_new_inode(file);
  SHOAL_CO_TRY(co_await transaction.prepare(std::move(step)));
  attributes = transaction.get_outcome().attributes();
  SHOAL_CO_TRY(
      co_await transaction.commit({make_insert_entry(std::move(name), attributes.inode_id(), S_IFDIR)}));
  const auto commit_time = static_cast<std::int64_t>(transaction.get_outcome().decision().timestamp());
  attributes.set_access_time(commit_time);
  attributes.set_modification_time(commit_time);
  attributes.set_change_time(commit_time);
  co_return {};
}

}  // namespace

Task<Result<Attributes>> Client::create(Location location, NewFile file) {
  SHOAL_CO_TRY(validate_name(location.name));
  if (file.content.size() > kChunkSize || (!file.content.empty() && !S_ISREG(file.mode))) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "initial content needs a regular file and at most {} bytes: mode={:o} size={}",
                         kChunkSize, file.mode, file.content.size());
  }
  pb::Attributes attributes;
  SHOAL_CO_TRY(co_await Transaction::run(*session_, [&](Transaction& transaction) {
    pb::EntryName name = session_->make_entry_name(location);
    return S_ISDIR(file.mode) && !name.wide()
               ? create_directory_elsewhere(transaction, std::move(name), file, attributes)
               : create_in_entry_slot(transaction, std::move(name), file, attributes);
  }));
  co_return session_->import_attributes(attributes);
}

Task<Result<Attributes>> Client::link(InodeId inode_id, Location location) {
  SHOAL_CO_TRY(validate_name(location.name));
  pb::Attributes attributes;
  const auto plan = [&](Transaction& transaction) -> Task<Status> {
    pb::EntryName name = session_->make_entry_name(location);
    transaction.set_decision_slot(get_entry_slot(name));
    pb::Step add_link;
    add_link.set_add_link(inode_id);
    SHOAL_CO_TRY(co_await transaction.prepare(std::move(add_link)));
    attributes = transaction.get_outcome().attributes();
    SHOAL_CO_TRY(co_await transaction.commit(
        {make_insert_entry(std::move(name), inode_id, attributes.mode() & S_IFMT)}));
    attributes.set_link_count(attributes.link_count() + 1);
    attributes.set_change_time(static_cast<std::int64_t>(transaction.get_outcome().decision().timestamp()));
    co_return {};
  };
  SHOAL_CO_TRY(co_await Transaction::run(*session_, plan));
  co_return session_->import_attributes(attributes);
}

}  // namespace shoal
