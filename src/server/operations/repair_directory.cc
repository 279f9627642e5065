// Creates a wide directory that a revival has lost, or removes the entries of a widening that it has undone.
#include <sys/stat.h>

#include "server/admission/field_validation.h"
#include "server/service/operation_list.h"
#include "server/service/serving.h"
#include "state/namespace/inodes.h"
#include "state/projects/project_records.h"

namespace shoal {
namespace {

Status validate_fields(const pb::SetRequest& request, const ValidationContext& /*context*/) {
  return require(request.recovery_version() != 0, "repair_directory needs a recovery_version");
}

void add_reads(const pb::SetRequest& request, const SetState& /*state*/, ReadSet& reads) {
  reads.add_inode(request.repair_directory().directory_id());
}

// The permissions are lost, so only the first owner of the root directory gets access.
Status create_lost_directory(SetState& state, InodeId directory_id, ProjectId project_id) {
  SHOAL_ASSIGN(const std::optional<pb::Inode> existing, find_inode(state, directory_id));
  if (existing || !state.owns(get_slot(directory_id))) return {};
  pb::NewInode directory;
  directory.set_mode(S_IFDIR | 0700);
  directory.set_uid(state.get_identity().options().root_uid());
  directory.set_gid(state.get_identity().options().root_gid());
  pb::Inode inode = make_inode(state, directory_id, kRootInodeId, project_id, directory, state.get_clock());
  inode.mutable_attributes()->mutable_directory()->set_spread(pb::SPREAD_WIDE);
  put_inode(state, inode);
  if (!is_project_root(inode.attributes())) return {};
  pb::Project project;
  project.set_project_id(project_id);
  project.set_is_suspect(state.command_version >= 4);
  put_project(state, project);
  return {};
}

Status apply_request(const pb::SetRequest& request, const ApplyContext& context) {
  SetState& state = context.state;
  const InodeId directory_id = request.repair_directory().directory_id();
  if (request.repair_directory().removed_names().empty())
    return create_lost_directory(state, directory_id, request.repair_directory().project_id());
  for (const std::string& name : request.repair_directory().removed_names()) {
    const EntryKeyParts parts{directory_id, hash_name(directory_id, name), name};
    if (state.owns(get_slot(parts.hash))) state.store.remove(make_entry_key(Table::kWideEntry, parts));
  }
  state.directory_versions.record_change(directory_id, state.get_clock());
  return {};
}

}  // namespace

constinit const Operation kRepairDirectoryOperation{
    .operation_case = pb::SetRequest::kRepairDirectory,
    .roles = kServerRoles,
    .slot_scope = SlotScope::kSlotList,
    .validate = validate_fields,
    .add_reads = add_reads,
    .apply = apply_request,
    .serve = serve_proposal,
};

}  // namespace shoal
