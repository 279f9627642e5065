#include "state/namespace/read_set.h"

namespace shoal {

void ReadSet::add_step(const pb::Step& step) {
  append_step_locks(step, locks);
  if (step.has_remove_directory()) keys.push_back(make_key(Table::kSnapshotCatalog, step.remove_directory()));
  if (step.locks_content()) keys.push_back(make_key(Table::kDeferredAccess, step.drop_link()));
  if (step.remove_entry().updates_change_time())
    inode_access = {.inode_id = step.remove_entry().removed_inode_id(), .changes_attributes = true};
  if (const pb::EntryName* name = find_entry_name(step); name != nullptr && name->wide()) {
    keys.push_back(make_key(Table::kAttachment, name->directory_id()));
    keys.push_back(make_detach_time_key(name->directory_id()));
  } else if (step.has_add_link() || step.has_drop_link()) {
    inode_access = {.inode_id = step.has_add_link() ? step.add_link() : step.drop_link(),
                    .changes_attributes = true};
  } else if (step.has_remove_directory() || step.set_parent().recalls_permissions()) {
    inode_access = {
        .inode_id = step.has_set_parent() ? step.set_parent().directory_id() : step.remove_directory(),
        .changes_attributes = true,
        .changes_permissions = true};
  }
}

void ReadSet::add_mirrored_tables() {
  for (const Table table : {Table::kIntent, Table::kDecision, Table::kLeaseMark, Table::kLeaseRecord,
                            Table::kProxyClient, Table::kWidening, Table::kProjectUsage})
    add_prefix(make_key(table));
}

std::vector<std::string> ReadSet::list_keys() const {
  std::vector<std::string> all_keys(keys.begin(), keys.end());
  for (const Lock& lock : locks) all_keys.push_back(lock.key);
  if (inode_access) all_keys.push_back(make_inode_key(inode_access->inode_id));
  return all_keys;
}

}  // namespace shoal
