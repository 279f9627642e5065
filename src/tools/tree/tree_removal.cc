#include "tools/tree/tree_removal.h"

#include "base/runtime/async.h"
#include "base/runtime/semaphore.h"
#include "posix/permissions.h"
#include "tools/tree/interleaved_pages.h"
#include "tools/tree/tree_walk.h"

namespace shoal::tree {
namespace {

// Bounds the ancestor locks of the concurrent removals, so that each transaction is short at any depth.
constexpr std::size_t kMaxAncestorLockCount = 4096;

Status ignore_missing_entry(Status status) {
  return status.code() == ErrorCode::kNotFound ? Status() : std::move(status);
}

Status count_removal(Status status, std::uint64_t& removed_count) {
  if (status) ++removed_count;
  return ignore_missing_entry(std::move(status));
}

class RemovalVisitor final : public DirectoryVisitor {
 public:
  RemovalVisitor(const VolumeLocation& root, Progress& progress, Semaphore& lock_permits,
                 RemovalVisitor* parent, Attributes directory, posix::Name own_name)
      : root_(root),
        progress_(progress),
        lock_permits_(lock_permits),
        parent_(parent),
        directory_(std::move(directory)),
        own_name_(std::move(own_name)),
        stream_(root.client.open_directory(directory_.inode_id)) {}

  Task<Result<std::vector<DirectoryEntry>>> read_page() override {
    if (ancestry_status_.code() == ErrorCode::kNotFound) co_return std::vector<DirectoryEntry>();
    Result<std::vector<DirectoryEntry>> page = co_await read_authorized_page();
    if (page.code() == ErrorCode::kNotFound) co_return std::vector<DirectoryEntry>();
    co_return std::move(page);
  }

  Task<Status> visit_file(const DirectoryEntry& entry) override {
    if (const Status status = co_await check_ancestry(); !status) co_return ignore_missing_entry(status);
    const posix::Name name{.directory = directory_, .name = entry.name};
    co_return co_await remove_entry(name, entry.inode_id, entry.file_type);
  }

  Task<Result<std::unique_ptr<DirectoryVisitor>>> enter_directory(const DirectoryEntry& entry) override {
    posix::Name name{.directory = directory_, .name = entry.name};
    Result<Attributes> directory = co_await authorize_subdirectory(entry);
    std::unique_ptr<DirectoryVisitor> visitor;
    if (directory) {
      visitor = std::make_unique<RemovalVisitor>(root_, progress_, lock_permits_, this, *std::move(directory),
                                                 std::move(name));
    } else if (directory.code() == ErrorCode::kAccessDenied || directory.code() == ErrorCode::kCorruption) {
      // The removal of an empty directory needs no permission on it, and succeeds if its inode is missing.
      const Status removed = co_await remove_entry(name, entry.inode_id, S_IFDIR);
      if (!removed) co_return directory.error();
    } else if (directory.code() != ErrorCode::kNotFound) {
      co_return directory.error();
    }
    co_return std::move(visitor);
  }

  Task<Status> leave_directory(bool is_complete) override {
    stream_.reset();
    if (!is_complete) co_return {};
    // The check for the last entry covers its directory too.
    if (!has_read_page_ || !ancestry_status_) {
      if (const Status status = co_await check_ancestry(); !status) co_return ignore_missing_entry(status);
    }
    co_return co_await parent_->remove_entry(own_name_, directory_.inode_id, S_IFDIR);
  }

 private:
  // Fails with kNotFound if the subdirectory `inode_id` no longer has `name`.
  Task<Result<Attributes>> resolve_subdirectory(const std::string& name, InodeId inode_id) {
    SHOAL_CO_ASSIGN(Resolved resolved, co_await root_.client.resolve({directory_.inode_id, name}));
    if (resolved.attributes.inode_id != inode_id) co_return ErrorCode::kNotFound;
    co_return std::move(resolved.attributes);
  }

  // A listing can be minutes old.
  Task<Result<Attributes>> authorize_subdirectory(const DirectoryEntry& entry) {
    SHOAL_CO_ASSIGN(Attributes directory, co_await resolve_subdirectory(entry.name, entry.inode_id));
    SHOAL_CO_TRY(check_access(root_.caller, directory, R_OK | X_OK));
    co_return std::move(directory);
  }

  // Fails with kNotFound if this directory or an ancestor within the tree has been renamed or removed.
  // Concurrent calls share a check that starts after all of them.
  Task<Status> check_ancestry() {
    if (parent_ == nullptr) co_return {};
    const std::uint64_t required_count = started_check_count_ + 1;
    while (finished_check_count_ < required_count) {
      if (started_check_count_ != finished_check_count_) {
        co_await check_finished_.wait();
        continue;
      }
      ++started_check_count_;
      Status status = to_status(co_await parent_->resolve_subdirectory(own_name_.name, directory_.inode_id));
      if (status) status = co_await parent_->check_ancestry();
      ancestry_status_ = std::move(status);
      ++finished_check_count_;
      check_finished_.notify_all();
    }
    co_return ancestry_status_;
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

  // Removes an entry of this directory, unless the directory has left the tree by then.
  Task<Status> remove_entry(const posix::Name& name, InodeId inode_id, std::uint32_t file_type) {
    std::vector<InodeId> ancestor_ids;
    for (const RemovalVisitor* visitor = this; visitor != nullptr; visitor = visitor->parent_)
      ancestor_ids.push_back(visitor->directory_.inode_id);
    const Semaphore::Permit permit =
        co_await lock_permits_.acquire_permit(std::min(ancestor_ids.size(), kMaxAncestorLockCount));
    root_.client.add_hint(directory_.inode_id, {name.name, inode_id, file_type});
    const auto remove = S_ISDIR(file_type) ? posix::remove_directory : posix::remove_file;
    co_return count_removal(co_await remove(root_.client, root_.caller, name, std::move(ancestor_ids)),
                            S_ISDIR(file_type) ? progress_.directory_count : progress_.file_count);
  }

  const VolumeLocation& root_;
  Progress& progress_;
  Semaphore& lock_permits_;
  RemovalVisitor* parent_;  // Null for the parent of the tree's root.
  Attributes directory_;
  posix::Name own_name_;
  std::unique_ptr<DirectoryStream> stream_;
  bool has_read_page_ = false;
  std::uint64_t started_check_count_ = 0;
  std::uint64_t finished_check_count_ = 0;
  Notifier check_finished_{root_.client.get_router().get_loop()};
  Status ancestry_status_;  // Of the last finished check.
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
  Semaphore lock_permits(loop, kMaxAncestorLockCount);
  RemovalVisitor parent(location, progress, lock_permits, nullptr, location.directory, {});
  co_await walk_tree(loop, parent, std::move(root), std::move(path), progress);
  co_return {};
}

}  // namespace shoal::tree
