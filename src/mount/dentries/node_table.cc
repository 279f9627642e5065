#include "mount/dentries/node_table.h"

#include <algorithm>

namespace shoal {
namespace {

template <typename Index>
void erase_if_equal(Index& index, const typename Index::key_type& key, NodeId node_id) {
  const auto position = index.find(key);
  if (position != index.end() && position->second == node_id) index.erase(position);
}

}  // namespace

NodeTable::NodeTable(InodeId root_id) {
  nodes_[kRootNodeId] = {.inode_id = root_id, .lookup_count = INT64_MAX};
  directories_[kRootNodeId].attributes = {.inode_id = root_id, .mode = S_IFDIR, .link_count = 1};
  nodes_by_inode_[root_id] = kRootNodeId;
}

InodeId NodeTable::get_inode_id(NodeId node_id) const {
  if ((node_id & (kDirectoryBit | kAliasBit)) == 0 && node_id != kRootNodeId) return node_id;
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? 0 : node->second.inode_id;
}

NodeState* NodeTable::find_state(NodeId node_id) {
  const auto node = nodes_.find(node_id);
  return node == nodes_.end() ? nullptr : &node->second;
}

NodeId NodeTable::find_node(InodeId inode_id) const {
  if (const auto node = nodes_by_inode_.find(inode_id); node != nodes_by_inode_.end()) return node->second;
  return inode_id != kRootNodeId && nodes_.contains(inode_id) ? inode_id : 0;
}

void NodeTable::forget_node(NodeId node_id, std::uint64_t lookup_count) {
  NodeState* node = find_state(node_id);
  if (node == nullptr) return;
  node->lookup_count -= std::min(lookup_count, node->lookup_count);
  if (node->lookup_count != 0) return;
  erase_if_equal(nodes_by_inode_, node->inode_id, node_id);
  clear_location(node_id);
  directories_.erase(node_id);
  special_file_attributes_.erase(node_id);
  nodes_.erase(node_id);
}

NodeId NodeTable::add_file(InodeId inode_id) {
  ++nodes_.try_emplace(inode_id, NodeState{.inode_id = inode_id}).first->second.lookup_count;
  return inode_id;
}

NodeId NodeTable::add_alias(InodeId inode_id) {
  nodes_[++last_alias_id_] = {.inode_id = inode_id, .lookup_count = 1};
  return last_alias_id_;
}

NodeId NodeTable::add_directory(const NodeLocation& location, const Attributes& attributes) {
  NodeId node_id = find_directory(location).value_or(0);
  if (get_inode_id(node_id) != attributes.inode_id) {
    node_id = find_node(attributes.inode_id);
    if (node_id != 0 && get_location(node_id).parent != location.parent)
      return add_temporary_directory(location, attributes);
    if (node_id == 0) node_id = add_unplaced_directory(attributes);
  }
  count_lookup(node_id);
  set_location(node_id, location);
  return node_id;
}

NodeId NodeTable::add_temporary_directory(const NodeLocation& location, const Attributes& attributes) {
  const NodeId node_id = add_unplaced_directory(attributes);
  nodes_.at(node_id).is_temporary = true;
  count_lookup(node_id);
  set_location(node_id, location);
  return node_id;
}

void NodeTable::unbind_directory(NodeId node_id) {
  erase_if_equal(nodes_by_inode_, get_inode_id(node_id), node_id);
}

NodeId NodeTable::add_unplaced_directory(const Attributes& attributes) {
  const NodeId node_id = ++last_directory_id_;
  nodes_[node_id].inode_id = attributes.inode_id;
  directories_[node_id].attributes = attributes;
  return node_id;
}

std::optional<NodeId> NodeTable::find_directory(const NodeLocation& location) const {
  const auto node = directories_by_location_.find(location);
  if (node == directories_by_location_.end()) return std::nullopt;
  return node->second;
}

NodeLocation NodeTable::get_location(NodeId node_id) const {
  const auto directory = directories_.find(node_id);
  return directory == directories_.end() ? NodeLocation() : directory->second.location;
}

InodeId NodeTable::get_parent_inode_id(NodeId node_id) const {
  if (node_id == kRootNodeId) return get_inode_id(kRootNodeId);
  const auto directory = directories_.find(node_id);
  return directory == directories_.end() ? 0 : get_inode_id(directory->second.location.parent);
}

// While moves are in progress the locations can form a cycle.
std::optional<std::vector<std::string>> NodeTable::find_path(NodeId node_id) const {
  std::vector<std::string> names;
  while (node_id != kRootNodeId) {
    NodeLocation location = get_location(node_id);
    if (find_directory(location) != node_id || names.size() > directories_.size()) return std::nullopt;
    node_id = location.parent;
    names.push_back(std::move(location.name));
  }
  std::ranges::reverse(names);
  return names;
}

std::vector<NodeId> NodeTable::list_path_nodes(NodeId node_id) const {
  std::vector<NodeId> node_ids;
  while (node_id != kRootNodeId && directories_.contains(node_id) && node_ids.size() < directories_.size()) {
    node_ids.push_back(node_id);
    node_id = directories_.at(node_id).location.parent;
  }
  return node_ids;
}

void NodeTable::record_child(NodeId directory, NodeId child) {
  const auto parent = directories_.find(directory);
  if (parent == directories_.end()) return;
  std::vector<NodeId>& children = parent->second.children;
  if (children.size() < kMaxChildCount && std::ranges::find(children, child) == children.end())
    children.push_back(child);
}

std::vector<NodeId> NodeTable::list_tree_nodes(NodeId directory, std::size_t max_count) const {
  std::vector<NodeId> node_ids{directory};
  for (std::size_t index = 0; index < node_ids.size(); ++index) {
    const auto parent = directories_.find(node_ids[index]);
    if (parent == directories_.end()) continue;
    if (parent->second.children.size() == kMaxChildCount) return {};
    std::ranges::copy_if(parent->second.children, std::back_inserter(node_ids), [&](NodeId child) {
      return is_directory_node(child) ? get_location(child).parent == parent->first : nodes_.contains(child);
    });
    if (node_ids.size() > max_count) return {};
  }
  std::ranges::reverse(node_ids);
  return node_ids;
}

std::optional<Attributes> NodeTable::find_attributes(NodeId node_id) const {
  const auto directory = directories_.find(node_id);
  return directory == directories_.end() ? std::nullopt : std::optional(directory->second.attributes);
}

std::optional<Attributes> NodeTable::find_last_attributes(NodeId node_id) const {
  const auto file = special_file_attributes_.find(node_id);
  return file == special_file_attributes_.end() ? find_attributes(node_id) : file->second;
}

void NodeTable::update_attributes(NodeId node_id, const Attributes& attributes) {
  if (!S_ISREG(attributes.mode) && !S_ISDIR(attributes.mode)) special_file_attributes_[node_id] = attributes;
  const auto directory = directories_.find(node_id);
  if (directory != directories_.end()) directory->second.attributes = attributes;
}

void NodeTable::record_invisible_caller(NodeId node_id) {
  while (directories_.contains(node_id) && !std::exchange(nodes_.at(node_id).may_have_invisible_mount, true))
    node_id = directories_.at(node_id).location.parent;
}

void NodeTable::set_location(NodeId node_id, const NodeLocation& location) {
  const auto directory = directories_.find(node_id);
  if (directory == directories_.end()) return;
  if (directory->second.location != location) {
    clear_location(node_id);
    directory->second.location = location;
    record_child(location.parent, node_id);
  }
  if (nodes_.at(node_id).is_temporary) return drop_entry(location);
  directories_by_location_[location] = node_id;
  if (nodes_.at(node_id).may_have_invisible_mount) record_invisible_caller(location.parent);
  // A node with a private name (node_paths.h) does not replace the one that lookups find.
  if (location.name.size() <= kMaxNameLength)
    nodes_by_inode_[directory->second.attributes.inode_id] = node_id;
}

// The kernel marks the node as dead, even if another mount had just exchanged the directory of that name.
void NodeTable::retire_directory(NodeId node_id) {
  const auto directory = directories_.find(node_id);
  if (directory == directories_.end()) return;
  nodes_.at(node_id).is_retired = true;
  erase_if_equal(directories_by_location_, directory->second.location, node_id);
  unbind_directory(node_id);
}

void NodeTable::clear_location(NodeId node_id) {
  const auto directory = directories_.find(node_id);
  if (directory != directories_.end())
    erase_if_equal(directories_by_location_, std::exchange(directory->second.location, {}), node_id);
}

}  // namespace shoal
