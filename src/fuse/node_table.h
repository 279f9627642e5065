// Maps the node ids that the kernel knows to inode ids.
//
// A non-directory's node id is its inode id, possibly with kAliasBit, and needs no state.
// The kernel allows one dentry for each directory node. If a lookup finds that node under another parent, it
// moves the dentry, and fails with ESTALE or ELOOP when its locks or its outdated ancestry prevent that.
// So a directory that another mount moved to another parent gets a new node, with the same st_ino.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "client/types.h"

namespace shoal {

using NodeId = std::uint64_t;

// Inode ids are issued from a counter that never reaches these bits.
constexpr NodeId kDirectoryBit = NodeId{1} << (kSlotShift - 1);
constexpr NodeId kAliasBit = NodeId{1} << (kSlotShift - 2);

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

class NodeTable {
 public:
  // Returns 0 for a directory node that the kernel has forgotten.
  [[nodiscard]] InodeId get_inode_id(NodeId node_id) const;
  // Returns the parent in which a directory was found. The root is its own parent.
  [[nodiscard]] InodeId get_parent_inode_id(NodeId node_id) const;
  // Returns the directory that the kernel last saw at `location`.
  [[nodiscard]] std::optional<NodeId> find_directory(const NodeLocation& location) const;

  // Counts one lookup of the directory at `location`. With `needs_new_node`, no existing node is returned.
  NodeId add_directory(const NodeLocation& location, const Attributes& attributes,
                       bool needs_new_node = false);
  // The attributes that the kernel last received for a directory node, for when servers have removed it.
  [[nodiscard]] std::optional<Attributes> find_attributes(NodeId node_id) const;
  void update_attributes(NodeId node_id, const Attributes& attributes);
  void forget_node(NodeId node_id, std::uint64_t lookup_count);

  // Both mirror what the kernel does to its dentries after a successful call.
  void remove_entry(const NodeLocation& location);
  void move_entry(const NodeLocation& source, const NodeLocation& destination);

 private:
  struct DirectoryNode {
    Attributes attributes;
    NodeLocation location;
    std::uint64_t lookup_count = 0;
  };

  void set_location(NodeId node_id, const NodeLocation& location);
  // Removes the index entries that refer to `node_id`.
  void remove_from_indexes(NodeId node_id);

  NodeId last_node_id_ = kDirectoryBit;
  absl::flat_hash_map<NodeId, DirectoryNode> nodes_;
  absl::flat_hash_map<NodeLocation, NodeId> nodes_by_location_;
  absl::flat_hash_map<std::pair<NodeId, InodeId>, NodeId> nodes_by_parent_and_inode_;
};

}  // namespace shoal
