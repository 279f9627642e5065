#include "posix/volume.h"

#include <fcntl.h>

#include "client/data/write_queue.h"
#include "posix/access_time.h"
#include "posix/attribute_changes.h"

namespace shoal::posix {
namespace {

// Only a directory can be created at a path that ends in a slash.
Status check_new_name(const PathWalker& walker, std::uint32_t mode) {
  if (!walker.has_name()) return ErrorCode::kExists;
  if (!walker.has_trailing_slash() || S_ISDIR(mode)) return {};
  return Error{ErrorCode::kIsDirectory, "the path of a new file ends in '/'"};
}

}  // namespace

Status Volume::check_access(const Attributes& inode, int access_mask) const {
  return shoal::check_access(caller_, inode, access_mask);
}

Task<Result<PathWalker>> Volume::walk_to_parent(std::string_view path) {
  return PathWalker::walk_to_parent(client_, caller_, path, &directories_);
}

Task<Result<Attributes>> Volume::get_attributes(std::string_view path, LastSymlink last_symlink) {
  SHOAL_CO_ASSIGN(PathWalker walker, co_await walk_to_parent(path));
  co_return co_await walker.get_inode(last_symlink);
}

Task<Result<Attributes>> Volume::get_status(std::string_view path, LastSymlink last_symlink) {
  bool may_lack_writes = client_.has_buffered_writes();
  SHOAL_CO_ASSIGN(Attributes inode, co_await get_attributes(path, last_symlink));
  while (may_lack_writes && S_ISREG(inode.mode)) {
    const Result<Attributes> drained = co_await client_.get_attributes(inode.inode_id);
    if (drained ? drained->link_count != 0 : drained.code() != ErrorCode::kNotFound) co_return drained;
    // The name was removed or replaced since its lookup.
    SHOAL_CO_ASSIGN(inode, co_await get_attributes(path, last_symlink));
    may_lack_writes = client_.get_write_queue(inode.inode_id)->has_writes();
  }
  co_return map_missing_inode(co_await client_.complete_times(std::move(inode)));
}

Task<Result<std::string>> Volume::read_symlink(std::string_view path) {
  SHOAL_CO_ASSIGN(const Attributes inode, co_await get_attributes(path, LastSymlink::kNoFollow));
  if (S_ISLNK(inode.mode)) record_read(inode);
  co_return map_missing_inode(co_await client_.read_symlink(inode.inode_id));
}

Task<Result<std::unique_ptr<DirectoryStream>>> Volume::open_directory(std::string_view path) {
  SHOAL_CO_ASSIGN(const Attributes inode, co_await get_attributes(path, LastSymlink::kFollow));
  if (!S_ISDIR(inode.mode)) co_return ErrorCode::kNotDirectory;
  SHOAL_CO_TRY(check_access(inode, R_OK));
  record_read(inode);
  co_return client_.open_directory(inode.inode_id);
}

void Volume::record_read(const Attributes& inode) { posix::record_read(client_, caller_, inode); }

Task<Result<Attributes>> Volume::prepare_open(std::string_view path, int flags, std::uint32_t mode) {
  const NewFile new_file{.mode = S_IFREG | (mode & ALLPERMS)};
  if ((flags & O_CREAT) != 0 && (flags & O_EXCL) != 0) co_return co_await create_inode(path, new_file);
  SHOAL_CO_ASSIGN(PathWalker walker, co_await walk_to_parent(path));
  const LastSymlink last_symlink = (flags & O_NOFOLLOW) != 0 ? LastSymlink::kNoFollow : LastSymlink::kFollow;
  // Repeats when another client creates the name between the lookup and the create.
  while (true) {
    SHOAL_CO_ASSIGN(const std::optional<Attributes> inode, co_await walker.find_inode(last_symlink));
    if (inode) co_return map_missing_inode(co_await open_existing_file(*inode, flags));
    if ((flags & O_CREAT) == 0) co_return ErrorCode::kNotFound;
    SHOAL_CO_TRY(check_new_name(walker, new_file.mode));
    const Name name = walker.get_name();
    const Result<Attributes> created = co_await posix::create_inode(client_, caller_, name, new_file);
    if (created.code() != ErrorCode::kExists) co_return created;
  }
}

Task<Result<Attributes>> Volume::open_existing_file(Attributes inode, int flags) {
  if (S_ISDIR(inode.mode)) co_return ErrorCode::kIsDirectory;
  if (S_ISLNK(inode.mode)) co_return ErrorCode::kSymlinkLoop;
  if (!S_ISREG(inode.mode)) co_return Error{ErrorCode::kUnsupported, "only regular files can be opened"};
  const bool reads = (flags & O_ACCMODE) != O_WRONLY;
  const bool writes = (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0;
  SHOAL_CO_TRY(check_access(inode, (reads ? R_OK : 0) | (writes ? W_OK : 0)));
  if ((flags & O_TRUNC) != 0) SHOAL_CO_TRY(co_await truncate_file(inode, 0));
  co_return inode;
}

Task<Status> Volume::truncate_file(Attributes& inode, std::uint64_t size) {
  const ChangedInode changed{.inode_id = inode.inode_id, .is_open_for_writing = true};
  const AttributeChanges changes{.size = size};
  SHOAL_CO_ASSIGN(inode, co_await posix::change_attributes(client_, caller_, changed, changes));
  co_return {};
}

Task<Status> Volume::clear_privilege_bits(Attributes& inode) {
  return posix::clear_privilege_bits(client_, caller_, inode);
}

Task<Status> Volume::change_attributes(Attributes& inode, AttributeChanges changes) {
  if (is_empty(changes)) co_return {};
  if (changes.size && !S_ISREG(inode.mode)) {
    co_return S_ISDIR(inode.mode) ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument;
  }
  ChangedInode changed{.inode_id = inode.inode_id, .permissions = inode};
  SHOAL_CO_ASSIGN(
      inode, co_await posix::change_attributes(client_, caller_, std::move(changed), std::move(changes)));
  co_return {};
}

Task<Result<Attributes>> Volume::create_inode(std::string_view path, NewFile file) {
  SHOAL_CO_ASSIGN(const PathWalker walker, co_await walk_to_parent(path));
  SHOAL_CO_TRY(check_new_name(walker, file.mode));
  const Name name = walker.get_name();
  co_return co_await posix::create_inode(client_, caller_, name, std::move(file));
}

Task<Status> Volume::create_link(std::string_view old_path, std::string_view new_path) {
  SHOAL_CO_ASSIGN(const Attributes inode, co_await get_attributes(old_path, LastSymlink::kNoFollow));
  SHOAL_CO_ASSIGN(const PathWalker walker, co_await walk_to_parent(new_path));
  SHOAL_CO_TRY(check_new_name(walker, inode.mode));
  const Name name = walker.get_name();
  co_return to_status(co_await posix::create_link(client_, caller_, inode, name));
}

Task<Status> Volume::remove_file(std::string_view path) {
  SHOAL_CO_ASSIGN(PathWalker walker, co_await walk_to_parent(path));
  if (!walker.has_name() || walker.has_trailing_slash()) {
    SHOAL_CO_TRY(co_await walker.get_inode(LastSymlink::kNoFollow));
    co_return ErrorCode::kIsDirectory;
  }
  const Name name = walker.get_name();
  co_return co_await posix::remove_file(client_, caller_, name);
}

Task<Status> Volume::remove_directory(std::string_view path) {
  SHOAL_CO_ASSIGN(const PathWalker walker, co_await walk_to_parent(path));
  if (!walker.has_name()) co_return Error{ErrorCode::kInvalidArgument, R"(cannot remove "/", "." or "..")"};
  const Name name = walker.get_name();
  co_return co_await posix::remove_directory(client_, caller_, name);
}

Task<Status> Volume::rename_entry(std::string_view old_path, std::string_view new_path, RenameMode mode) {
  SHOAL_CO_ASSIGN(const PathWalker source, co_await walk_to_parent(old_path));
  SHOAL_CO_ASSIGN(const PathWalker destination, co_await walk_to_parent(new_path));
  if (!source.has_name() || !destination.has_name()) {
    co_return Error{ErrorCode::kBusy, R"(cannot rename or replace "/", "." or "..")"};
  }
  if (source.has_trailing_slash() || destination.has_trailing_slash()) {
    SHOAL_CO_ASSIGN(const Resolved moved, co_await client_.resolve(source.get_location()));
    if (!S_ISDIR(moved.attributes.mode)) co_return ErrorCode::kNotDirectory;
  }
  if (client_.has_buffered_writes()) {
    // A file does not know its parents, so any buffered file can be below a renamed directory.
    const Result<Resolved> moved = co_await client_.resolve(source.get_location());
    if (moved ? S_ISDIR(moved->attributes.mode) : moved.code() != ErrorCode::kNotFound)
      SHOAL_CO_TRY(co_await client_.drain_writes());
  }
  const Name old_name = source.get_name();
  const Name new_name = destination.get_name();
  co_return co_await posix::rename_entry(client_, caller_, old_name, new_name, mode);
}

}  // namespace shoal::posix
