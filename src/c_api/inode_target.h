// The inode that a call names by path or by handle, so that both forms of the call share one body.
#pragma once

#include "c_api/file_handle.h"

namespace shoal::c_api {

// Each run_task calls `make_task` with the Volume and the inode on the loop's thread, and returns its result.
// Of the inode, only the id, mode, uid and gid are current.
template <typename TaskFactory>
using InodeTask = std::invoke_result_t<TaskFactory, Volume&, Attributes&>;

struct PathTarget {
  [[nodiscard]] Status check_arguments() const {
    return check_not_null({{"client", client}, {"path", path}});
  }

  template <typename TaskFactory>
  [[nodiscard]] auto run_task(const TaskFactory& make_task) const {
    return client->run_path_task([&](Volume& volume) -> InodeTask<TaskFactory> {
      SHOAL_CO_ASSIGN(Attributes inode, co_await volume.get_attributes(path, last_symlink));
      co_return map_missing_inode(co_await make_task(volume, inode));
    });
  }

  shoal_client* client;
  const char* path;
  LastSymlink last_symlink = LastSymlink::kFollow;
};

struct HandleTarget {
  [[nodiscard]] Status check_arguments() const { return check_not_null({{"file", file}}); }

  // Keeps the changes that the task makes to the inode: they decide whether a write clears setuid.
  template <typename TaskFactory>
  [[nodiscard]] auto run_task(const TaskFactory& make_task) const {
    return file->client.run_task([&](Volume& volume) -> InodeTask<TaskFactory> {
      SHOAL_CO_ASSIGN(file->inode, co_await volume.get_client().get_permissions(file->inode.inode_id));
      co_return co_await make_task(volume, file->inode);
    });
  }

  shoal_file* file;
};

}  // namespace shoal::c_api
