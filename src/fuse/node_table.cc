#include "fuse/node_table.h"

namespace shoal {
namespace {

template <typename Index>
void erase_if_equal(Index& index, const typename Index::key_type& key, NodeId node_id) {
  const auto position = index.find(key);
  if (position != index.end() && position->second == node_id) index.erase(position);
}

}  // namespace

InodeId NodeTable::get_inode_id(NodeId node_id) const {
  if ((node_id & kCreatedFileBit) != 0) {
    const auto node = created_files_.find(node_id);
    return node == created_files_.end() ? 0 : node->second.inode_id;
  }
  if ((node_id & kDirectoryBit) == 0) return node_id & ~kAliasBit;
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? 0 : node->second.attributes.inode_id;
}

InodeId NodeTable::get_parent_inode_id(NodeId node_id) const {
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? kRootInodeId : get_inode_id(node->second.location.parent);
}

std::optional<NodeId> NodeTable::find_directory(const NodeLocation& location) const {
  const auto node = nodes_by_location_.find(location);
  if (node == nodes_by_location_.end()) return std::nullopt;
  return node->second;
}

NodeId NodeTable::add_file(InodeId inode_id, NodeId excluded_node_id) {
  const auto created = created_files_by_inode_.find(inode_id);
  if (created == created_files_by_inode_.end() || created->second == excluded_node_id)
    return inode_id == excluded_node_id ? inode_id | kAliasBit : inode_id;
  count_lookup(created->second);
  return created->second;
}

NodeId NodeTable::add_created_file() {
  created_files_.try_emplace(++last_created_file_id_);
  return last_created_file_id_;
}

void NodeTable::bind_created_file(NodeId node_id, InodeId inode_id) {
  created_files_.at(node_id).inode_id = inode_id;
  created_files_by_inode_.try_emplace(inode_id, node_id);
}

void NodeTable::count_lookup(NodeId node_id) {
  const auto node = created_files_.find(node_id);
  if (node != created_files_.end()) ++node->second.lookup_count;
}

void NodeTable::forget_created_file(NodeId node_id, std::uint64_t lookup_count) {
  const auto node = created_files_.find(node_id);
  if (node == created_files_.end()) return;
  node->second.lookup_count -= std::min(lookup_count, node->second.lookup_count);
  if (node->second.lookup_count != 0) return;
  erase_if_equal(created_files_by_inode_, node->second.inode_id, node_id);
  created_files_.erase(node);
}

NodeId NodeTable::add_directory(const NodeLocation& location, const Attributes& attributes,
                                bool needs_new_node) {
  const auto existing = nodes_by_parent_and_inode_.find(std::pair(location.parent, attributes.inode_id));
  const bool is_reused = !needs_new_node && existing != nodes_by_parent_and_inode_.end();
  const NodeId node_id = is_reused ? existing->second : ++last_node_id_;
  DirectoryNode& node = nodes_[node_id];
  node.attributes = attributes;
  ++node.lookup_count;
  set_location(node_id, location);
  return node_id;
}

std::optional<Attributes> NodeTable::find_attributes(NodeId node_id) const {
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? std::nullopt : std::optional(node->second.attributes);
}

void NodeTable::update_attributes(NodeId node_id, const Attributes& attributes) {
  const auto node = nodes_.find(node_id);
  if (node != nodes_.end()) node->second.attributes = attributes;
}

void NodeTable::forget_node(NodeId node_id, std::uint64_t lookup_count) {
  if ((node_id & kCreatedFileBit) != 0) return forget_created_file(node_id, lookup_count);
  const auto node = nodes_.find(node_id);
  if (node == nodes_.end()) return;
  if (node->second.lookup_count > lookup_count) {
    node->second.lookup_count -= lookup_count;
    return;
  }
  remove_from_indexes(node_id);
  nodes_.erase(node);
}

// The kernel marks the node as dead, even if another mount had just exchanged the directory of that name.
void NodeTable::remove_entry(const NodeLocation& location) {
  const auto node = nodes_by_location_.find(location);
  if (node != nodes_by_location_.end()) remove_from_indexes(node->second);
}

void NodeTable::move_entry(const NodeLocation& source, const NodeLocation& destination) {
  const auto node = nodes_by_location_.find(source);
  if (node == nodes_by_location_.end()) return;
  const NodeId node_id = node->second;
  remove_entry(destination);
  set_location(node_id, destination);
}

void NodeTable::set_location(NodeId node_id, const NodeLocation& location) {
  DirectoryNode& node = nodes_.at(node_id);
  if (node.location != location) {
    remove_from_indexes(node_id);
    node.location = location;
  }
  nodes_by_location_[location] = node_id;
  nodes_by_parent_and_inode_[std::pair(location.parent, node.attributes.inode_id)] = node_id;
}

void NodeTable::remove_from_indexes(NodeId node_id) {
  const DirectoryNode& node = nodes_.at(node_id);
  erase_if_equal(nodes_by_location_, node.location, node_id);
  erase_if_equal(nodes_by_parent_and_inode_, std::pair(node.location.parent, node.attributes.inode_id),
                 node_id);
}

}  // namespace shoal
