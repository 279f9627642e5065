#include "tools/tree/tree_removal.h"

#include "posix/permissions.h"
#include "tools/tree/interleaved_pages.h"
#include "tools/tree/removal_directory.h"
#include "tools/tree/tree_walk.h"

namespace shoal::tree {
namespace {

Status ignore_missing_entry(Status status) {
  return status.code() == ErrorCode::kNotFound ? Status() : std::move(status);
}

Status count_removal(Status status, std::uint64_t& removed_count) {
  if (status) ++removed_count;
  return ignore_missing_entry(std::move(status));
}

class RemovalVisitor final : public DirectoryVisitor {
 public:
  // For the parent of the root.
  RemovalVisitor(const VolumeLocation& root, Progress& progress)
      : root_(root), progress_(progress), directory_(root) {}

  RemovalVisitor(RemovalVisitor& parent, std::string name, Attributes attributes)
      : root_(parent.root_),
        progress_(parent.progress_),
        directory_(parent.directory_, std::move(name), std::move(attributes)),
        stream_(root_.client.open_directory(directory_.get_id())) {}

  Task<Result<std::vector<DirectoryEntry>>> read_page() override {
    if (directory_.get_last_ancestry_status().code() == ErrorCode::kNotFound)
      co_return std::vector<DirectoryEntry>();
    Result<std::vector<DirectoryEntry>> page = co_await read_authorized_page();
    if (page.code() == ErrorCode::kNotFound) co_return std::vector<DirectoryEntry>();
    co_return std::move(page);
  }

  Task<Status> visit_file(const DirectoryEntry& entry) override {
    if (const Status status = co_await directory_.check_ancestry(); !status)
      co_return ignore_missing_entry(status);
    const LatencyLimiter::Permit permit = co_await directory_.acquire_set_permit(entry.inode_id);
    if (progress_.is_stopping) co_return {};
    co_return count_removal(co_await directory_.remove_entry(entry), progress_.file_count);
  }

  Task<Result<std::unique_ptr<DirectoryVisitor>>> enter_directory(const DirectoryEntry& entry) override {
    Result<Attributes> directory = co_await authorize_subdirectory(entry);
    std::unique_ptr<DirectoryVisitor> visitor;
    if (directory) {
      visitor = std::make_unique<RemovalVisitor>(*this, entry.name, *std::move(directory));
    } else if (directory.code() == ErrorCode::kAccessDenied || directory.code() == ErrorCode::kCorruption) {
      // The removal of an empty directory needs no permission on it, and succeeds if its inode is missing.
      const Status removed =
          count_removal(co_await directory_.remove_entry(entry), progress_.directory_count);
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
    if (!has_read_page_ || !directory_.get_last_ancestry_status()) {
      if (const Status status = co_await directory_.check_ancestry(); !status)
        co_return ignore_missing_entry(status);
    }
    const LatencyLimiter::Permit permit = co_await directory_.acquire_set_permit(directory_.get_id());
    if (progress_.is_stopping) co_return {};
    co_return count_removal(co_await directory_.remove_own_entry(), progress_.directory_count);
  }

 private:
  // A listing can be minutes old.
  Task<Result<Attributes>> authorize_subdirectory(const DirectoryEntry& entry) {
    SHOAL_CO_ASSIGN(Attributes directory, co_await directory_.resolve_subdirectory(entry));
    SHOAL_CO_TRY(check_access(root_.caller, directory, R_OK | X_OK));
    co_return std::move(directory);
  }

  // A chmod during the removal applies from the next page on.
  Task<Result<std::vector<DirectoryEntry>>> read_authorized_page() {
    SHOAL_CO_ASSIGN(std::vector<DirectoryEntry> page, co_await read_interleaved_pages(*stream_));
    if (!page.empty() && std::exchange(has_read_page_, true))
      SHOAL_CO_TRY(co_await directory_.refresh_permissions());
    if (!page.empty()) SHOAL_CO_TRY(directory_.authorize_removals());
    co_return std::move(page);
  }

  const VolumeLocation& root_;
  Progress& progress_;
  RemovalDirectory directory_;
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
  RemovalVisitor parent(location, progress);
  co_await walk_tree(loop, parent, std::move(root), std::move(path), progress);
  co_return {};
}

}  // namespace shoal::tree
