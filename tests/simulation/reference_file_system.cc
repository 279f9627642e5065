#include "simulation/reference_file_system.h"

#include <absl/hash/hash.h>

namespace shoal::simulation {

using enum ErrorCode;
using enum OperationType;

std::string ReferenceContent::read(std::uint64_t offset, std::uint64_t length) const {
  std::string content(length, '\0');
  if (!bytes_) return content;
  for (auto byte = bytes_->lower_bound(offset); byte != bytes_->end() && byte->first < offset + length;
       ++byte) {
    content[byte->first - offset] = byte->second;
  }
  return content;
}

void ReferenceContent::write(std::uint64_t offset, std::string_view content) {
  ByteMap bytes = bytes_ ? *bytes_ : ByteMap();
  for (const char byte : content) bytes[offset++] = byte;
  absl::erase_if(bytes, [](const auto& byte) { return byte.second == '\0'; });
  assign(std::move(bytes));
}

void ReferenceContent::erase_from(std::uint64_t offset) {
  if (bytes_) assign(ByteMap(bytes_->begin(), bytes_->lower_bound(offset)));
}

void ReferenceContent::assign(ByteMap bytes) {
  hash_ = 0;
  for (const auto& [offset, byte] : bytes) hash_ = absl::HashOf(hash_, offset, byte);
  bytes_ = std::make_shared<const ByteMap>(std::move(bytes));
}

ReferenceFileSystem::ReferenceFileSystem() {
  inodes_[kRootInodeId] = {.file_type = S_IFDIR, .link_count = 1, .parent_id = kRootInodeId};
}

ErrorSet ReferenceFileSystem::find_errors(const Operation& operation) const {
  if (operation.type == kChangeMode)
    return find_inode(operation.inode_id) != nullptr ? ErrorSet{} : ErrorSet{kNotFound};
  if (operation.type == kSetExtendedAttribute) return find_attribute_errors(operation);
  if (operation.type == kRename) return find_rename_errors(operation);
  if (operation.type == kUnlink || operation.type == kRemoveDirectory) {
    return find_removal_errors(operation.location, operation.type == kRemoveDirectory);
  }
  ErrorSet errors = find_insertion_errors(operation.location);
  if (operation.type == kLink && !is_linked(operation.inode_id)) errors.insert(kNotFound);
  return errors;
}

ErrorSet ReferenceFileSystem::find_attribute_errors(const Operation& operation) const {
  const ReferenceInode* inode = find_inode(operation.inode_id);
  if (inode == nullptr) return {kNotFound};
  if (inode->extended_attributes.contains(operation.attribute_name))
    return operation.attribute_mode == ExtendedAttributeMode::kCreate ? ErrorSet{kExists} : ErrorSet{};
  const bool must_exist =
      operation.attribute_mode == ExtendedAttributeMode::kReplace || !operation.attribute_value;
  return must_exist ? ErrorSet{kNoAttribute} : ErrorSet{};
}

ErrorSet ReferenceFileSystem::find_insertion_errors(const Location& location) const {
  if (!is_linked(location.directory_id)) return {kNotFound};
  return find_entry(location) ? ErrorSet{kExists} : ErrorSet{};
}

ErrorSet ReferenceFileSystem::find_removal_errors(const Location& location, bool expects_directory) const {
  const std::optional<InodeId> inode_id = find_entry(location);
  if (!inode_id) return {kNotFound};
  if (is_directory(*inode_id) != expects_directory) return {expects_directory ? kNotDirectory : kIsDirectory};
  return list_entries(*inode_id).empty() ? ErrorSet{} : ErrorSet{kNotEmpty};
}

ErrorSet ReferenceFileSystem::find_rename_errors(const Operation& operation) const {
  const std::optional<InodeId> source_id = find_entry(operation.location);
  const std::optional<InodeId> replaced_id = find_entry(operation.destination);
  ErrorSet errors;
  if (!source_id || !is_linked(operation.destination.directory_id)) errors.insert(kNotFound);
  if (replaced_id && operation.rename_mode == RenameMode::kNoReplace) errors.insert(kExists);
  if (!source_id || source_id == replaced_id) return errors;
  if (is_in_subtree(operation.destination.directory_id, *source_id)) errors.insert(kInvalidArgument);
  if (!replaced_id) return errors;
  errors.merge(find_removal_errors(operation.destination, is_directory(*source_id)));
  if (is_in_subtree(operation.location.directory_id, *replaced_id)) errors.insert(kNotEmpty);
  return errors;
}

void ReferenceFileSystem::apply(const Operation& operation) {
  if (operation.type == kChangeMode) {
    get_inode(operation.inode_id).permissions = operation.permissions;
    return;
  }
  if (operation.type == kSetExtendedAttribute) {
    auto& attributes = get_inode(operation.inode_id).extended_attributes;
    attributes.erase(operation.attribute_name);
    if (operation.attribute_value) attributes.emplace(operation.attribute_name, *operation.attribute_value);
    return;
  }
  if (operation.type == kCreate) {
    ReferenceInode& inode = inodes_[operation.inode_id];
    inode.file_type = operation.file_type;
    inode.size = operation.content.size();
    inode.content.write(0, operation.content);
  }
  if (operation.type == kCreate || operation.type == kLink) {
    insert_entry(operation.location, operation.inode_id);
    return;
  }
  if (operation.type == kRename) {
    const InodeId source_id = find_entry(operation.location).value();
    if (source_id == find_entry(operation.destination)) return;
    remove_entry(operation.destination);
    insert_entry(operation.destination, source_id);
  }
  remove_entry(operation.location);
}

void ReferenceFileSystem::insert_entry(const Location& location, InodeId inode_id) {
  entries_[{location.directory_id, location.name}] = inode_id;
  ReferenceInode& inode = get_inode(inode_id);
  ++inode.link_count;
  if (S_ISDIR(inode.file_type)) inode.parent_id = location.directory_id;
}

void ReferenceFileSystem::remove_entry(const Location& location) {
  if (const auto node = entries_.extract({location.directory_id, location.name})) {
    --get_inode(node.mapped()).link_count;
  }
}

std::optional<InodeId> ReferenceFileSystem::find_entry(const Location& location) const {
  const auto found = entries_.find({location.directory_id, location.name});
  return found == entries_.end() ? std::nullopt : std::optional(found->second);
}

std::map<std::string, InodeId> ReferenceFileSystem::list_entries(InodeId directory_id) const {
  std::map<std::string, InodeId> entries;
  for (auto entry = entries_.lower_bound({directory_id, ""});
       entry != entries_.end() && entry->first.first == directory_id; ++entry) {
    entries.emplace(entry->first.second, entry->second);
  }
  return entries;
}

const ReferenceInode* ReferenceFileSystem::find_inode(InodeId inode_id) const {
  const auto found = inodes_.find(inode_id);
  return found == inodes_.end() ? nullptr : &found->second;
}

bool ReferenceFileSystem::is_linked(InodeId inode_id) const {
  const ReferenceInode* inode = find_inode(inode_id);
  return inode != nullptr && inode->link_count > 0;
}

bool ReferenceFileSystem::is_directory(InodeId inode_id) const {
  return S_ISDIR(inodes_.at(inode_id).file_type);
}

bool ReferenceFileSystem::is_in_subtree(InodeId directory_id, InodeId subtree_id) const {
  for (; directory_id != kRootInodeId && is_linked(directory_id);
       directory_id = inodes_.at(directory_id).parent_id) {
    if (directory_id == subtree_id) return true;
  }
  return false;
}

}  // namespace shoal::simulation
