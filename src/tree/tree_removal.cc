#include "tree/tree_removal.h"

#include "posix/permissions.h"
#include "tree/interleaved_pages.h"
#include "tree/tree_walk.h"

namespace shoal::tree {
namespace {

Status count_removal(Status status, std::uint64_t& removed_count) {
  if (status) ++removed_count;
  return status.code() == ErrorCode::kNotFound ? Status() : std::move(status);
}

class RemovalVisitor final : public DirectoryVisitor {
 public:
  RemovalVisitor(const VolumeLocation& root, Progress& progress, Attributes directory, posix::Name own_name)
      : root_(root),
        progress_(progress),
        directory_(std::move(directory)),
        own_name_(std::move(own_name)),
        stream_(root.client.open_directory(directory_.inode_id)) {}

  Task<Result<std::vector<DirectoryEntry>>> read_page() override {
    Result<std::vector<DirectoryEntry>> page = co_await read_authorized_page();
    if (page.code() == ErrorCode::kNotFound) co_return std::vector<DirectoryEntry>();
    co_return std::move(page);
  }

  Task<Status> visit_file(const DirectoryEntry& entry) override {
    const posix::Name name{.directory = directory_, .name = entry.name};
    root_.client.add_hint(directory_.inode_id, entry);
    co_return count_removal(co_await posix::remove_file(root_.client, root_.caller, name),
                            progress_.file_count);
  }

  Task<Result<std::unique_ptr<DirectoryVisitor>>> enter_directory(const DirectoryEntry& entry) override {
    posix::Name name{.directory = directory_, .name = entry.name};
    Result<Attributes> directory = co_await authorize_subdirectory(entry);
    std::unique_ptr<DirectoryVisitor> visitor;
    if (directory) {
      visitor = std::make_unique<RemovalVisitor>(root_, progress_, *std::move(directory), std::move(name));
    } else if (directory.code() == ErrorCode::kAccessDenied || directory.code() == ErrorCode::kCorruption) {
      // The removal of an empty directory needs no permission on it, and succeeds if its inode is missing.
      const Status removed = co_await remove_directory(name, entry.inode_id);
      if (!removed) co_return directory.error();
    } else if (directory.code() != ErrorCode::kNotFound) {
      co_return directory.error();
    }
    co_return std::move(visitor);
  }

  Task<Status> leave_directory(bool is_complete) override {
    stream_.reset();
    return is_complete ? remove_directory(own_name_, directory_.inode_id) : make_ready_task(Status());
  }

 private:
  // A listing can be minutes old. Fails with kNotFound if the directory no longer has the listed name.
  Task<Result<Attributes>> authorize_subdirectory(const DirectoryEntry& entry) {
    SHOAL_CO_ASSIGN(Resolved resolved, co_await root_.client.resolve({directory_.inode_id, entry.name}));
    if (resolved.attributes.inode_id != entry.inode_id) co_return ErrorCode::kNotFound;
    SHOAL_CO_TRY(check_access(root_.caller, resolved.attributes, R_OK | X_OK));
    co_return std::move(resolved.attributes);
  }

  // A chmod during the removal applies from the next page on.
  Task<Result<std::vector<DirectoryEntry>>> read_authorized_page() {
    SHOAL_CO_ASSIGN(std::vector<DirectoryEntry> page, co_await read_interleaved_pages(*stream_));
    if (!page.empty() && std::exchange(has_read_page_, true)) {
      SHOAL_CO_ASSIGN(directory_, co_await root_.client.get_permissions(directory_.inode_id));
    }
    if (!page.empty()) SHOAL_CO_TRY(check_access(root_.caller, directory_, W_OK | X_OK));
    co_return std::move(page);
  }

  Task<Status> remove_directory(const posix::Name& name, InodeId inode_id) {
    root_.client.add_hint(name.directory.inode_id, {name.name, inode_id, S_IFDIR});
    co_return count_removal(co_await posix::remove_directory(root_.client, root_.caller, name),
                            progress_.directory_count);
  }

  const VolumeLocation& root_;
  Progress& progress_;
  Attributes directory_;
  posix::Name own_name_;
  std::unique_ptr<DirectoryStream> stream_;
  bool has_read_page_ = false;
};

// Removes a name whose inode a revival has lost.
Task<Status> remove_dangling_name(const VolumeLocation& location, Progress& progress) {
  const posix::Name name{.directory = location.directory, .name = location.name};
  const Status status = co_await posix::remove_file(location.client, location.caller, name);
  if (status.code() != ErrorCode::kIsDirectory) co_return count_removal(status, progress.file_count);
  co_return count_removal(co_await posix::remove_directory(location.client, location.caller, name),
                          progress.directory_count);
}

}  // namespace

Task<Status> remove_tree(EventLoop& loop, VolumeLocation location, std::string path, bool is_recursive,
                         Progress& progress) {
  if (location.name == kOwnName)
    co_return Error{ErrorCode::kInvalidArgument, R"(cannot remove the volume's root, "." or "..")"};
  Result<DirectoryEntry> entry = co_await look_up_entry(location);
  if (entry.code() == ErrorCode::kCorruption) co_return co_await remove_dangling_name(location, progress);
  SHOAL_CO_ASSIGN(DirectoryEntry root, std::move(entry));
  if (S_ISDIR(root.file_type) && !is_recursive)
    co_return Error{ErrorCode::kIsDirectory, "is a directory; --recursive removes it with its content"};
  RemovalVisitor parent(location, progress, location.directory, {});
  co_await walk_tree(loop, parent, std::move(root), std::move(path), progress);
  co_return {};
}

}  // namespace shoal::tree
