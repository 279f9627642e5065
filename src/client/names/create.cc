// Client::create and Client::link.
#include "client/client.h"
#include "client/data/write_queue.h"
#include "client/names/lookup.h"
#include "client/names/steps.h"
#include "protocol/inode_version.h"
#include "routing/reachability.h"

namespace shoal {
namespace {

pb::NewInode make_new_inode(const NewFile& file) {
  pb::NewInode inode;
  inode.set_mode(file.mode);
  inode.set_uid(file.uid);
  inode.set_gid(file.gid);
  inode.set_device(file.device);
  inode.set_is_left_closed(file.is_left_closed);
  if (!file.symlink_target.empty()) inode.set_symlink_target(file.symlink_target);
  if (!file.access_acl.empty()) inode.set_access_acl(file.access_acl);
  if (!file.default_acl.empty()) inode.set_default_acl(file.default_acl);
  if (file.access_time) inode.set_access_time(*file.access_time);
  if (file.modification_time) inode.set_modification_time(*file.modification_time);
  if (file.project) *inode.mutable_project() = *file.project;
  inode.set_counts_subdirectories(S_ISDIR(file.mode));
  return inode;
}

std::vector<Bytes> make_payloads(const NewFile& file) {
  if (file.content.empty()) return {};
  return {file.content};
}

// The inode goes into the slot of its entry, in one log entry.
Task<Status> create_in_entry_slot(Transaction& transaction, pb::EntryName name, const NewFile& file,
                                  pb::Attributes& attributes) {
  std::vector<pb::Step> steps(1);
  *steps[0].mutable_create_entry()->mutable_name() = std::move(name);
  *steps[0].mutable_create_entry()->mutable_inode() = make_new_inode(file);
  SHOAL_CO_TRY(co_await transaction.commit(std::move(steps), make_payloads(file)));
  attributes = transaction.get_outcome().attributes();
  co_return {};
}

// Fails with kNeedsTransaction if the inode's set is unreachable. Should that set still prepare the
// inode, it finds the transaction uncommitted and removes the inode.
Task<Status> create_in_other_slot(Transaction& transaction, InodePlacement placement, pb::EntryName name,
                                  const NewFile& file, pb::Attributes& attributes) {
  const Slot slot = placement.slot;
  transaction.set_decision_slot(get_entry_slot(name));
  pb::Step step;
  pb::Step::CreateInode& create = *step.mutable_create_inode();
  create.set_slot(slot);
  create.set_parent_id(name.directory_id());
  create.set_project_id(transaction.get_session().guess_project(name.directory_id()));
  *create.mutable_inode() = make_new_inode(file);
  const Status status =
      co_await run_while_reachable(transaction.get_session().router, SlotSet(Interval{slot, slot + 1}),
                                   transaction.prepare(std::move(step), make_payloads(file)),
                                   get_required_access(placement.has_alternative));
  if (status.code() == ErrorCode::kUnavailable) co_return ErrorCode::kNeedsTransaction;
  SHOAL_CO_TRY(status);
  attributes = transaction.get_outcome().attributes();
  pb::Step insert =
      make_insert_entry(std::move(name), attributes.inode_id(), file.mode & S_IFMT, attributes.project_id());
  insert.mutable_insert_entry()->set_names_new_inode(true);
  SHOAL_CO_TRY(co_await transaction.commit({std::move(insert)}));
  if (!S_ISDIR(file.mode)) co_return {};
  const pb::Decision& decision = transaction.get_outcome().decision();
  const std::int64_t commit_time = get_file_time(decision);
  attributes.set_access_time(commit_time);
  attributes.set_modification_time(commit_time);
  set_change_time(attributes, decision.timestamp(), commit_time);
  co_return {};
}

// A full set or project refuses a new name without examining it, but kExists takes precedence.
Task<Status> run_insertion(Session& session, const Location& location, Transaction::Plan plan) {
  const Status status = co_await Transaction::run(session, plan);
  if (!is_space_error(status.code())) co_return status;
  const Result<pb::Outcome> existing = co_await fetch_entry(session, location);
  co_return existing ? ErrorCode::kExists : status;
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
  InodePlacer placer(session_->router, session_->placement_refusals);
  bool is_entry_checked = false;
  const auto plan = [&](Transaction& transaction) -> Task<Status> {
    pb::EntryName name = session_->make_entry_name(location);
    // A subdirectory of a narrow directory gets a random home, or a whole tree would share one slot.
    SHOAL_CO_ASSIGN(const InodePlacement placement,
                    placer.choose_placement(get_entry_slot(name), !S_ISDIR(file.mode) || name.wide()));
    // An existing name needs no wait for the only set that may have space.
    if (!placement.has_alternative && !placement.is_with_entry && !std::exchange(is_entry_checked, true)) {
      const Result<pb::Outcome> existing = co_await fetch_entry(*session_, location);
      if (existing) co_return ErrorCode::kExists;
    }
    if (placement.has_alternative) transaction.offer_placement_alternative();
    Task<Status> creation =
        placement.is_with_entry
            ? create_in_entry_slot(transaction, std::move(name), file, attributes)
            : create_in_other_slot(transaction, placement, std::move(name), file, attributes);
    attributes.Clear();
    const Status status = co_await creation;
    if (status.code() == ErrorCode::kCrossProject && !file.project) {
      session_->record_project(location.directory_id, transaction.get_outcome().directory_project_id());
      co_return ErrorCode::kNeedsTransaction;
    }
    // The inode was accepted, so an error concerns its entry.
    if (attributes.inode_id() != 0) co_return status;
    co_return placer.record_result(placement, status.code()) ? ErrorCode::kNeedsTransaction : status;
  };
  SHOAL_CO_TRY(co_await run_insertion(*session_, location, plan));
  if (S_ISREG(file.mode)) session_->record_new_file(location, attributes.inode_id());
  co_return session_->import_attributes(attributes);
}

Task<Result<Attributes>> Client::link(InodeId inode_id, Location location) {
  SHOAL_CO_TRY(validate_name(location.name));
  SHOAL_CO_TRY(co_await prepare_publication(*session_, inode_id));
  pb::Attributes attributes;
  const auto plan = [&](Transaction& transaction) -> Task<Status> {
    pb::EntryName name = session_->make_entry_name(location);
    transaction.set_decision_slot(get_entry_slot(name));
    pb::Step add_link;
    add_link.set_add_link(inode_id);
    SHOAL_CO_TRY(co_await transaction.prepare(std::move(add_link)));
    attributes = transaction.get_outcome().attributes();
    SHOAL_CO_TRY(co_await transaction.commit(
        {make_insert_entry(std::move(name), inode_id, attributes.mode() & S_IFMT, attributes.project_id())}));
    attributes.set_link_count(attributes.link_count() + 1);
    co_return {};
  };
  SHOAL_CO_TRY(co_await run_insertion(*session_, location, plan));
  // A write can precede the commit, so `attributes` must not get its version. The link exists even if this
  // fails.
  Result<Attributes> current = co_await get_attributes(inode_id);
  if (current) co_return current;
  co_return session_->import_attributes(attributes);
}

}  // namespace shoal
