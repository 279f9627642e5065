// Maps the node ids that the kernel knows to inode ids.
//
// A non-directory's node id is its inode id, possibly with kAliasBit, and needs no state. The exception is a
// file that this mount created, which needed a node before it had an inode id.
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
constexpr NodeId kCreatedFileBit = NodeId{1} << (kSlotShift - 3);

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
  // Returns 0 for a node that the kernel has forgotten, or that is not bound yet.
  [[nodiscard]] InodeId get_inode_id(NodeId node_id) const;
  // Returns the parent in which a directory was found. The root is its own parent.
  [[nodiscard]] InodeId get_parent_inode_id(NodeId node_id) const;
  // Returns the directory that the kernel last saw at `location`.
  [[nodiscard]] std::optional<NodeId> find_directory(const NodeLocation& location) const;

  // Counts one lookup of a non-directory, and returns a node other than `excluded_node_id`.
  NodeId add_file(InodeId inode_id, NodeId excluded_node_id = 0);
  // Returns a node with one lookup. add_file returns it only once it is bound.
  NodeId add_created_file();
  void bind_created_file(NodeId node_id, InodeId inode_id);
  // For a node of a non-directory that the kernel already knows.
  void count_lookup(NodeId node_id);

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

  struct CreatedFileNode {
    InodeId inode_id = 0;
    std::uint64_t lookup_count = 1;
  };

  void forget_created_file(NodeId node_id, std::uint64_t lookup_count);
  void set_location(NodeId node_id, const NodeLocation& location);
  // Removes the index entries that refer to `node_id`.
  void remove_from_indexes(NodeId node_id);

  NodeId last_node_id_ = kDirectoryBit;
  absl::flat_hash_map<NodeId, DirectoryNode> nodes_;
  absl::flat_hash_map<NodeLocation, NodeId> nodes_by_location_;
  absl::flat_hash_map<std::pair<NodeId, InodeId>, NodeId> nodes_by_parent_and_inode_;
  NodeId last_created_file_id_ = kCreatedFileBit;
  absl::flat_hash_map<NodeId, CreatedFileNode> created_files_;
  absl::flat_hash_map<InodeId, NodeId> created_files_by_inode_;
};

}  // namespace shoal
