// The two sides of a copy. A volume and the host's file systems each implement both.
// No function follows a symbolic link. Reference arguments outlive the tasks, which must not be cancelled.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/runtime/task.h"
#include "client/types.h"

namespace shoal::tree {

struct FileStatus {
  std::uint64_t file_system_id = 0;
  Attributes attributes;
  std::int64_t generation = 0;  // Distinguishes the inodes of a file system that reuses inode ids.
};

// What a copy preserves of an inode, apart from its content.
struct Metadata {
  Attributes attributes;  // The access ACL agrees with the mode.
  std::string symlink_target;
  std::vector<std::pair<std::string, std::string>> extended_attributes;  // Without the ACLs.
};

struct DataExtent {
  std::uint64_t offset = 0;
  Bytes content;
  bool may_be_hole = false;  // The content is zeros, which a copy omits.
};

class ExtentReader {
 public:
  virtual ~ExtentReader() = default;

  // Returns the next data, within one chunk, and skips holes. Returns no content at the end.
  // Fails if the file has changed since its status was read.
  virtual Task<Result<DataExtent>> read_extent() = 0;
};

struct SourceFile {
  Metadata metadata;
  Bytes content;  // All of it, unless there is a reader.
  std::unique_ptr<ExtentReader> reader;
};

inline Error make_changed_source_error() { return {ErrorCode::kBusy, "the file changed during its copy"}; }

class SourceDirectory {
 public:
  virtual ~SourceDirectory() = default;

  // Returns an empty page only at the end.
  virtual Task<Result<std::vector<DirectoryEntry>>> read_page() = 0;
  virtual Task<Result<FileStatus>> get_status(const DirectoryEntry& entry) = 0;
  // For any type but a directory.
  virtual Task<Result<SourceFile>> open_file(const DirectoryEntry& entry, const FileStatus& status) = 0;
  // Also sets `metadata` to that of the subdirectory.
  virtual Task<Result<std::unique_ptr<SourceDirectory>>> open_directory(const DirectoryEntry& entry,
                                                                        Metadata& metadata) = 0;
};

// A file of the destination, to which further hard links can be made.
struct LinkTarget {
  InodeId inode_id = 0;
  std::string path;  // From the parent of the copy's root. Empty in a volume.
};

// A file that the destination has before its copy.
struct ExistingFile {
  SourceFile file;
  std::uint64_t file_system_id = 0;
  bool supports_owner = false;  // A new copy would have the owner and the group of its source.
  bool supports_setgid = true;
  bool supports_user_attributes = true;
};

// Invariant: a file gets its name only once it is complete and durable. Until then it has no name, or one of
// make_partial_name, which the next attempt removes.
class DestinationDirectory {
 public:
  virtual ~DestinationDirectory() = default;

  virtual Task<Result<Attributes>> get_attributes(const std::string& name) = 0;
  virtual Task<Result<bool>> is_empty() = 0;
  // True if the copy has written to that directory of the source, which a rename can cause in one volume.
  [[nodiscard]] virtual bool is_destination(InodeId /*source_directory_id*/) const { return false; }
  virtual Task<Result<ExistingFile>> open_file(const std::string& name, const Attributes& attributes) = 0;
  // A concurrent copy that loses its partial file reports an error.
  virtual Task<Status> remove_partial_files() = 0;
  [[nodiscard]] virtual LinkTarget make_link_target(const std::string& name, InodeId inode_id) const = 0;

  // For any type but a directory. Returns the new inode's id.
  virtual Task<Result<InodeId>> create_file(const std::string& name, SourceFile& file, RenameMode mode) = 0;
  virtual Task<Status> create_link(const std::string& name, const LinkTarget& target, RenameMode mode) = 0;
  // Only the caller can use the new directory until set_metadata.
  virtual Task<Result<std::unique_ptr<DestinationDirectory>>> create_directory(const std::string& name) = 0;
  virtual Task<Result<std::unique_ptr<DestinationDirectory>>> open_directory(const std::string& name) = 0;
  // Gives the owner all permissions on this directory, if the caller needs them.
  virtual Task<Status> make_writable() = 0;
  virtual Task<Status> set_metadata(const Metadata& metadata) = 0;
};

// Returns ".NAME.CHECKSUM", which has the slot of NAME. A hash stands for a name that is too long for that.
// The checksum of NAME distinguishes a partial file from a user's file.
std::string make_partial_name(std::string_view name);
bool is_partial_name(std::string_view name);

// Returns the permissions of `source`, without setuid or setgid if the copy has another owner or group.
std::uint32_t get_copied_permissions(const Attributes& source, std::uint32_t uid, std::uint32_t gid);

}  // namespace shoal::tree
