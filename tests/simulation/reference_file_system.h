// A sequential, in-memory file system that defines the result of each namespace operation. Cheap to copy.
// Inodes are never freed: one that was removed has a link count of 0.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "simulation/history.h"

namespace shoal::simulation {

// Sparse file data. It may extend beyond the file size while a striped write is in progress.
class ReferenceContent {
 public:
  [[nodiscard]] std::string read(std::uint64_t offset, std::uint64_t length) const;
  [[nodiscard]] bool has_data_from(std::uint64_t offset) const {
    return bytes_ && bytes_->lower_bound(offset) != bytes_->end();
  }
  void write(std::uint64_t offset, std::string_view content);
  void erase_from(std::uint64_t offset);

  bool operator==(const ReferenceContent& other) const { return hash_ == other.hash_; }

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ReferenceContent& content) {
    return Hash::combine(std::move(hash), content.hash_);
  }

 private:
  using ByteMap = absl::btree_map<std::uint64_t, char>;
  void assign(ByteMap bytes);

  std::shared_ptr<const ByteMap> bytes_;  // Null if there are none.
  std::size_t hash_ = 0;
};

struct ReferenceInode {
  std::uint32_t file_type = 0;
  std::uint32_t permissions = kInitialPermissions;
  std::uint32_t link_count = 0;
  std::uint64_t size = 0;
  InodeId parent_id = 0;
  ReferenceContent content;
  std::map<std::string, std::string> extended_attributes;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ReferenceInode& inode) {
    return Hash::combine(std::move(hash), inode.permissions, inode.link_count, inode.size, inode.parent_id,
                         inode.content, inode.extended_attributes);
  }
};

// Where several errors apply, an implementation may return any of them.
using ErrorSet = std::set<ErrorCode>;

class ReferenceFileSystem {
 public:
  ReferenceFileSystem();

  // For the operation types up to kRename. Empty if the operation succeeds.
  [[nodiscard]] ErrorSet find_errors(const Operation& operation) const;
  // Requires that find_errors is empty.
  void apply(const Operation& operation);

  [[nodiscard]] std::optional<InodeId> find_entry(const Location& location) const;
  [[nodiscard]] std::map<std::string, InodeId> list_entries(InodeId directory_id) const;
  // Returns null if the inode was never created.
  [[nodiscard]] const ReferenceInode* find_inode(InodeId inode_id) const;
  ReferenceInode& get_inode(InodeId inode_id) { return inodes_.at(inode_id); }
  [[nodiscard]] bool is_linked(InodeId inode_id) const;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ReferenceFileSystem& file_system) {
    for (const auto& entry : file_system.entries_) hash = Hash::combine(std::move(hash), entry);
    for (const auto& inode : file_system.inodes_) hash = Hash::combine(std::move(hash), inode);
    return hash;
  }

 private:
  [[nodiscard]] bool is_directory(InodeId inode_id) const;
  [[nodiscard]] bool is_in_subtree(InodeId directory_id, InodeId subtree_id) const;
  [[nodiscard]] ErrorSet find_insertion_errors(const Location& location) const;
  [[nodiscard]] ErrorSet find_removal_errors(const Location& location, bool expects_directory) const;
  [[nodiscard]] ErrorSet find_attribute_errors(const Operation& operation) const;
  [[nodiscard]] ErrorSet find_rename_errors(const Operation& operation) const;
  void insert_entry(const Location& location, InodeId inode_id);
  void remove_entry(const Location& location);

  absl::btree_map<std::pair<InodeId, std::string>, InodeId> entries_;
  absl::btree_map<InodeId, ReferenceInode> inodes_;
};

}  // namespace shoal::simulation
