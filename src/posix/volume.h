// The operations of a Client by path, with the permission checks that the kernel makes for a mount.
// Thread safety: belongs to the Client's event loop. A string_view argument outlives the task.
#pragma once

#include "posix/lock_table.h"
#include "posix/path_walker.h"

namespace shoal::posix {

class Volume {
 public:
  Volume(Client& client, Caller caller) : client_(client), caller_(std::move(caller)), lock_table_(client) {}

  Task<Result<PathWalker>> walk_to_parent(std::string_view path);
  Task<Result<Attributes>> get_attributes(std::string_view path, LastSymlink last_symlink);
  // As get_attributes, with the exact times of a directory.
  Task<Result<Attributes>> get_status(std::string_view path, LastSymlink last_symlink);
  Task<Result<std::string>> read_symlink(std::string_view path);
  Task<Result<std::unique_ptr<DirectoryStream>>> open_directory(std::string_view path);
  void record_read(const Attributes& inode);

  // Finds, creates or truncates a regular file as the `flags` of open(2) specify.
  Task<Result<Attributes>> prepare_open(std::string_view path, int flags, std::uint32_t mode);
  // For a file that is open for writing. Both clear setuid and setgid as a write does, and update `inode`.
  Task<Status> truncate_file(Attributes& inode, std::uint64_t size);
  Task<Status> clear_privilege_bits(Attributes& inode);

  // These use the id and the permissions of `inode`. change_attributes updates it.
  [[nodiscard]] Status check_access(const Attributes& inode, int access_mask) const;
  Task<Status> change_attributes(Attributes& inode, AttributeChanges changes);

  // Sets the owner of `file`, and applies the umask or the default ACL.
  Task<Result<Attributes>> create_inode(std::string_view path, NewFile file);
  Task<Status> create_link(std::string_view old_path, std::string_view new_path);
  Task<Status> remove_file(std::string_view path);
  Task<Status> remove_directory(std::string_view path);
  Task<Status> rename_entry(std::string_view old_path, std::string_view new_path, RenameMode mode);

  [[nodiscard]] const Caller& get_caller() const { return caller_; }
  [[nodiscard]] Client& get_client() const { return client_; }
  [[nodiscard]] LockTable& get_lock_table() { return lock_table_; }

 private:
  Task<Result<Attributes>> open_existing_file(Attributes inode, int flags);

  Client& client_;
  Caller caller_;
  LockTable lock_table_;
  LeasedDirectories directories_{client_};
};

}  // namespace shoal::posix
