#include "mount/dentries/anonymous_lookups.h"

#include <algorithm>
#include <atomic>

#include "mount/kernel/node_paths.h"

namespace shoal {
namespace {

// A sleeping probe waits either for the lock or for this mount to read its LOOKUP. After this long the caller
// receives an alias, which is always safe.
constexpr Duration kBlockedProbeTimeout = 10ms;

}  // namespace

void AnonymousLookups::record_reply(NodeId node_id, const NodeLocation& location) {
  std::vector<AnonymousLookup>& lookups = nodes_.find_state(node_id)->anonymous_lookups;
  std::erase_if(lookups, [&](const AnonymousLookup& lookup) {
    return lookup.location == location ||
           lookup.sequence_number <= get_lock_sequence_number(lookup.location.parent);
  });
  lookups.push_back({location, ++last_sequence_number_});
}

// No rename is running in a directory that the kernel has forgotten.
std::uint64_t AnonymousLookups::get_lock_sequence_number(NodeId directory) {
  const NodeState* node = nodes_.find_state(directory);
  return node == nullptr ? last_sequence_number_ : node->lock_sequence_number;
}

void AnonymousLookups::raise_lock_sequence_number(NodeId directory, std::uint64_t sequence_number) {
  if (NodeState* node = nodes_.find_state(directory))
    node->lock_sequence_number = std::max(node->lock_sequence_number, sequence_number);
  lock_recorded_.notify_all();
}

void AnonymousLookups::record_lock(NodeId directory) {
  raise_lock_sequence_number(directory, last_sequence_number_);
}

void AnonymousLookups::record_alias_use(NodeId alias_id) {
  for (const AnonymousLookup& lookup : nodes_.find_state(alias_id)->anonymous_lookups)
    raise_lock_sequence_number(lookup.location.parent, lookup.sequence_number);
}

bool AnonymousLookups::is_probe_name(std::string_view name) { return parse_private_name(name) == NodeId{0}; }

std::vector<NodeLocation> AnonymousLookups::list_possible_sources(InodeId inode_id,
                                                                  const NodeLocation& location) {
  std::vector<NodeLocation> sources;
  const NodeState* node = nodes_.find_state(nodes_.find_node(inode_id));
  if (node == nullptr) return sources;
  for (const auto& [source, sequence_number] : node->anonymous_lookups) {
    if (source != location && sequence_number > get_lock_sequence_number(source.parent) &&
        sequence_number > get_lock_sequence_number(location.parent))
      sources.push_back(source);
  }
  return sources;
}

Task<> AnonymousLookups::probe_lock(NodeId directory) {
  const std::optional<std::vector<std::string>> names = nodes_.find_path(directory);
  if (!names) co_return;
  const std::uint64_t sequence_number = last_sequence_number_;
  const auto has_directory = std::make_shared<std::atomic<bool>>();
  const std::function<int()> probe = [mount_point = kernel_.get_mount_point(), names = *names,
                                      has_directory] {
    const FileDescriptor descriptor = open_names(mount_point, names);
    *has_directory = true;
    open_name(descriptor, make_private_name(0));
    return 0;
  };
  const std::function<bool()> is_probing = [has_directory] { return has_directory->load(); };
  const std::optional<int> result = co_await kernel_.call_until_blocked(probe, is_probing);
  const MonotonicTime deadline = loop_.now() + kBlockedProbeTimeout;
  while (!result && get_lock_sequence_number(directory) < sequence_number && loop_.now() < deadline)
    co_await lock_recorded_.wait_for(deadline - loop_.now());
}

Task<bool> AnonymousLookups::needs_alias(NodeLocation location, Attributes inode) {
  if (list_possible_sources(inode.inode_id, location).empty()) co_return false;
  co_await probe_lock(location.parent);
  for (const NodeLocation& source : list_possible_sources(inode.inode_id, location)) {
    const bool is_link = co_await is_other_link(source, inode);
    if (!is_link) co_return true;
  }
  co_return false;
}

Task<bool> AnonymousLookups::is_other_link(NodeLocation source, Attributes inode) {
  if (S_ISDIR(inode.mode) || inode.link_count < 2) co_return false;
  const Location entry{nodes_.get_inode_id(source.parent), source.name};
  const Result<Resolved> found = co_await client_.resolve(entry);
  co_return found && found->attributes.inode_id == inode.inode_id;
}

}  // namespace shoal
