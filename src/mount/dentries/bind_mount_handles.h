// Keeps a handle for each file that is the root of a bind mount. Such a mount outlasts the file's names, but
// sends no OPEN, so the servers would free the file after kOrphanGracePeriod.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "base/runtime/async.h"
#include "client/client.h"
#include "mount/dentries/node_table.h"
#include "mount/kernel/kernel_caller.h"

namespace shoal {

class BindMountHandles {
 public:
  BindMountHandles(Client& client, KernelCaller& kernel, NodeTable& nodes)
      : client_(client), kernel_(kernel), nodes_(nodes) {}

  [[nodiscard]] bool has_handles() const { return !handles_.empty(); }
  // `mount_paths` lead to the bind mounts. The paths can cross other file systems, so they are resolved in
  // the background. The handles stay as they are while an earlier update is blocked.
  void start_update(std::vector<std::filesystem::path> mount_paths);

 private:
  Task<> update_handles(std::vector<std::filesystem::path> mount_paths);

  Client& client_;
  KernelCaller& kernel_;
  NodeTable& nodes_;
  absl::flat_hash_map<InodeId, std::unique_ptr<OpenFile>> handles_;
  TaskScope tasks_;
};

}  // namespace shoal
