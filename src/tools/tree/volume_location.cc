#include "tools/tree/volume_location.h"

#include "posix/path_walker.h"

namespace shoal::tree {

Task<Result<VolumeLocation>> resolve_volume_path(Client& client, const Caller& caller, std::string path) {
  SHOAL_CO_ASSIGN(const auto walker, co_await posix::PathWalker::walk_to_parent(client, caller, path));
  co_return VolumeLocation{client, caller, walker.get_directory(),
                           walker.has_name() ? walker.get_location().name : std::string(kOwnName)};
}

Task<Result<Attributes>> look_up_entry(Client& client, const Caller& caller, const Attributes& directory,
                                       std::string name) {
  SHOAL_CO_TRY(check_access(caller, directory, X_OK));
  if (name == kOwnName) co_return co_await client.get_attributes(directory.inode_id);
  co_return co_await client.lookup({directory.inode_id, std::move(name)});
}

Task<Result<DirectoryEntry>> look_up_entry(const VolumeLocation& location) {
  SHOAL_CO_ASSIGN(const Attributes inode, co_await look_up_entry(location.client, location.caller,
                                                                 location.directory, location.name));
  co_return DirectoryEntry{location.name, inode.inode_id, inode.mode & S_IFMT};
}

Task<Result<Attributes>> authorize_listing(Client& client, const Caller& caller, InodeId directory_id) {
  SHOAL_CO_ASSIGN(Attributes directory, co_await client.get_permissions(directory_id));
  SHOAL_CO_TRY(check_access(caller, directory, R_OK | X_OK));
  co_return std::move(directory);
}

Task<Result<bool>> is_in_tree(const VolumeLocation& location, InodeId ancestor_id) {
  const Result<DirectoryEntry> entry = co_await look_up_entry(location);
  if (entry && entry->inode_id == ancestor_id) co_return true;
  for (InodeId directory_id = location.directory.inode_id; directory_id != ancestor_id;) {
    if (directory_id == kRootInodeId) co_return false;
    SHOAL_CO_ASSIGN(const Attributes directory, co_await location.client.get_permissions(directory_id));
    directory_id = directory.parent_id;
  }
  co_return true;
}

}  // namespace shoal::tree
