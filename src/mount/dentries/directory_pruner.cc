#include "mount/dentries/directory_pruner.h"

namespace shoal {
namespace {

// The kernel also drops the pages of each evicted file, so a larger tree is moved instead.
constexpr std::size_t kMaxNodeCount = 1024;
// The FORGET is queued before the eviction returns. It leaves the node if a LOOKUP has found it again.
constexpr Duration kForgetTimeout = 5ms;

}  // namespace

Task<> DirectoryPruner::try_prune(NodeId directory) {
  if (!kernel_.can_prune_nodes() || directory == kRootNodeId) co_return;
  std::vector<NodeId> node_ids = nodes_.list_tree_nodes(directory, kMaxNodeCount);
  if (node_ids.empty()) co_return;
  const bool is_evicted = co_await kernel_.prune_nodes(std::move(node_ids));
  const MonotonicTime deadline = loop_.now() + kForgetTimeout;
  while (is_evicted && nodes_.find_state(directory) != nullptr && loop_.now() < deadline)
    co_await forgotten_.wait_for(deadline - loop_.now());
}

}  // namespace shoal
