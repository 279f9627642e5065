// Starts and stops the detached processes of a local cluster.
// Only a child of this process, or the holder of the lock on a node's pid file, is ever signalled.
#pragma once

#include <sys/types.h>

#include <vector>

#include "tools/cli/local_cluster/cluster_directory.h"

namespace shoal {

class NodeLauncher {
 public:
  explicit NodeLauncher(std::vector<LocalNode> nodes)
      : nodes_(std::move(nodes)), child_pids_(nodes_.size()) {}
  NodeLauncher(const NodeLauncher&) = delete;
  NodeLauncher& operator=(const NodeLauncher&) = delete;
  // Kills the nodes that it started and has not detached.
  ~NodeLauncher();

  // Starts each node that is not running. Fails, quoting its log, if a node that it started has exited.
  // Call it repeatedly: a process that was killed just before may still have held its lock.
  Status start_missing_nodes();
  // Lets the started nodes outlive this object, and returns their number.
  std::size_t detach();

  [[nodiscard]] const std::vector<LocalNode>& get_nodes() const { return nodes_; }
  [[nodiscard]] bool has_started(std::size_t index) const { return child_pids_[index] != 0; }

 private:
  std::vector<LocalNode> nodes_;
  std::vector<pid_t> child_pids_;  // 0 for a node that this object has not started.
};

Result<std::size_t> count_running_nodes(const std::vector<LocalNode>& nodes);

// Sends SIGTERM, and SIGKILL after `timeout`. Returns how many nodes were running, once all have exited.
Result<std::size_t> stop_nodes(const std::vector<LocalNode>& nodes, Duration timeout);

}  // namespace shoal
