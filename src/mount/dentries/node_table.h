// Mirrors the inodes and directory dentries of the kernel: their ids, their permissions and their locations.
//
// A non-directory's node id is its inode id.
// The kernel allows one dentry for each directory node. If a lookup finds that node under another parent, it
// moves the dentry, and fails with ESTALE or ELOOP when its locks or its outdated ancestry prevent that.
// See directory_mover.h.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/common/units.h"
#include "client/types.h"

namespace shoal {

using NodeId = std::uint64_t;

constexpr NodeId kRootNodeId = kRootInodeId;
// Inode ids are issued from a counter that never reaches these bits.
constexpr NodeId kDirectoryBit = NodeId{1} << (kSlotShift - 1);
// A further node of an inode, for a lookup of a rename. Every request on it fails, so it has no pages.
constexpr NodeId kAliasBit = NodeId{1} << (kSlotShift - 2);
// A node of sentinel_inode.h. It has no state here.
constexpr NodeId kSentinelBit = NodeId{1} << (kSlotShift - 4);

constexpr bool is_directory_node(NodeId node_id) {
  return node_id == kRootNodeId || (node_id & kDirectoryBit) != 0;
}

// A name in a directory node.
struct NodeLocation {
  NodeId parent = 0;
  std::string name;

  friend bool operator==(const NodeLocation&, const NodeLocation&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const NodeLocation& location) {
    return Hash::combine(std::move(hash), location.parent, location.name);
  }
};

struct PermissionBits {
  static PermissionBits extract(const Attributes& inode) { return {inode.mode, inode.uid, inode.gid}; }

  std::uint32_t mode = 0;
  std::uint32_t uid = 0;
  std::uint32_t gid = 0;

  friend bool operator==(const PermissionBits&, const PermissionBits&) = default;
};

// See anonymous_lookups.h.
struct AnonymousLookup {
  NodeLocation location;
  std::uint64_t sequence_number = 0;
};

// See FileSystem::check_deferred_search.
struct DeferredSearch {
  std::uint32_t uid = 0;
  InodeId directory_id = 0;
};

struct TrackedReply;

struct NodeState {
  InodeId inode_id = 0;
  std::uint64_t lookup_count = 0;
  std::int64_t access_time = 0;           // That of the latest reply.
  std::uint64_t page_version = 0;         // See CachedFile::adopt_pages.
  PermissionBits sent_permissions;        // Those of the latest reply. The mode is 0 before the first.
  std::uint32_t found_link_count = 0;     // At the latest LOOKUP of an application.
  bool has_installed_permissions = true;  // Otherwise the kernel may have older ones.
  bool is_retired = false;
  bool may_have_zero_link_count = false;     // See link_count_guard.h.
  bool is_temporary = false;                 // See NodeTable::add_temporary_directory.
  pid_t creating_thread_id = 0;              // Until the first open of a file that this mount has created.
  std::optional<std::uint64_t> creator_key;  // Only under root squash. See FileSystem::is_creator.
  // A process whose mounts are not in /proc has looked up this directory, or a name below it.
  bool may_have_invisible_mount = false;
  // Such a process has sent a GETATTR for this directory, so the mount must see each lookup in it.
  bool has_invisible_caller = false;
  // When the dentry of a directory was last known to have the right parent.
  MonotonicTime parent_confirmation_time;
  // The same for its name.
  MonotonicTime name_confirmation_time;
  std::vector<AnonymousLookup> anonymous_lookups;  // Those that returned this node.
  std::vector<DeferredSearch> deferred_searches;   // At most one for each user.
  // Of a directory. No AnonymousLookup up to this one belongs to a rename that still holds its lock.
  std::uint64_t lock_sequence_number = 0;
  // The latest reply to a SETATTR or LINK, and its permissions. See PermissionInstaller.
  std::shared_ptr<TrackedReply> unconditional_reply;
  PermissionBits unconditional_permissions;
  // Earlier values of `sent_permissions` that the kernel's inode may have.
  std::vector<PermissionBits> former_permissions;
  std::vector<std::uint32_t> former_uids;  // The owners that other clients have replaced.
  // Stands for the call that held the inode's lock when the current owner was installed.
  std::shared_ptr<TrackedReply> former_owner_reply;
};

class NodeTable {
 public:
  explicit NodeTable(InodeId root_id = kRootInodeId);

  // Returns 0 for a directory or alias that the kernel has forgotten.
  [[nodiscard]] InodeId get_inode_id(NodeId node_id) const;
  // Returns null for a forgotten node. The pointer is valid until the table changes.
  NodeState* find_state(NodeId node_id);
  // Returns the node that a lookup of the inode returned last, or 0.
  [[nodiscard]] NodeId find_node(InodeId inode_id) const;
  // For a node that the table has.
  void count_lookup(NodeId node_id) { ++nodes_.at(node_id).lookup_count; }
  void forget_node(NodeId node_id, std::uint64_t lookup_count);

  // Counts one lookup of a non-directory.
  NodeId add_file(InodeId inode_id);
  // Returns a node with one lookup.
  NodeId add_alias(InodeId inode_id);

  // Counts one lookup of the directory at `location`. If its node has another parent, the result is
  // temporary.
  NodeId add_directory(const NodeLocation& location, const Attributes& attributes);
  // Returns a further node with one lookup, where a move of the dentry could fail. The next lookup replaces
  // it.
  NodeId add_temporary_directory(const NodeLocation& location, const Attributes& attributes);
  // For a node that cannot be moved. The next lookup of the directory at a new location creates a node.
  void unbind_directory(NodeId node_id);
  // Returns a node with no lookup and no location.
  NodeId add_unplaced_directory(const Attributes& attributes);
  // Returns the directory that the kernel last saw at `location`.
  [[nodiscard]] std::optional<NodeId> find_directory(const NodeLocation& location) const;
  // Returns where the directory's dentry is. The parent is 0 for the root, and if it is not known.
  [[nodiscard]] NodeLocation get_location(NodeId node_id) const;
  // The root is its own parent.
  [[nodiscard]] InodeId get_parent_inode_id(NodeId node_id) const;
  // Returns the names from the root to a directory, unless the kernel has dropped one of their entries.
  [[nodiscard]] std::optional<std::vector<std::string>> find_path(NodeId node_id) const;
  // Returns a directory node and its known ancestors, without the root.
  [[nodiscard]] std::vector<NodeId> list_path_nodes(NodeId node_id) const;
  // For a reply that gives `child` a dentry in `directory`.
  void record_child(NodeId directory, NodeId child);
  // Returns the directory and the nodes that have had a dentry below it, each before its parent. The result
  // is empty if they may exceed `max_count`.
  [[nodiscard]] std::vector<NodeId> list_tree_nodes(NodeId directory, std::size_t max_count) const;
  // The attributes that the kernel last received for a directory node.
  [[nodiscard]] std::optional<Attributes> find_attributes(NodeId node_id) const;
  // The same for any node but a regular file.
  [[nodiscard]] std::optional<Attributes> find_last_attributes(NodeId node_id) const;
  void update_attributes(NodeId node_id, const Attributes& attributes);
  // Sets may_have_invisible_mount for a directory and its ancestors.
  void record_invisible_caller(NodeId node_id);

  // These mirror what the kernel does to its dentries. A dentry whose entry is dropped keeps its parent.
  void set_location(NodeId node_id, const NodeLocation& location);
  void drop_entry(const NodeLocation& location) { directories_by_location_.erase(location); }
  // After rmdir or a replacing rename. No lookup returns the node again.
  void retire_directory(NodeId node_id);
  // For a move whose result is not known yet.
  void clear_location(NodeId node_id);

 private:
  struct Directory {
    Attributes attributes;
    NodeLocation location;
    // It is incomplete once it has kMaxChildCount nodes. They may have moved or been forgotten.
    std::vector<NodeId> children;
  };

  static constexpr std::size_t kMaxChildCount = 256;

  NodeId last_directory_id_ = kDirectoryBit;
  NodeId last_alias_id_ = kAliasBit;
  absl::flat_hash_map<NodeId, NodeState> nodes_;
  absl::flat_hash_map<NodeId, Directory> directories_;
  absl::flat_hash_map<NodeLocation, NodeId> directories_by_location_;
  absl::flat_hash_map<InodeId, NodeId> nodes_by_inode_;  // Only directories.
  absl::flat_hash_map<NodeId, Attributes> special_file_attributes_;
};

}  // namespace shoal
