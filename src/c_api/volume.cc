#include "c_api/volume.h"

#include <fcntl.h>

namespace shoal::c_api {
namespace {

// Only a directory can be created at a path that ends in a slash.
Status check_new_name(const PathWalker& walker, std::uint32_t mode) {
  if (!walker.has_name()) return ErrorCode::kExists;
  if (!walker.has_trailing_slash() || S_ISDIR(mode)) return {};
  return Error{ErrorCode::kIsDirectory, "the path of a new file ends in '/'"};
}

}  // namespace

Status Volume::check_access(const Attributes& inode, int access_mask) const {
  if (identity_.is_read_only && (access_mask & W_OK) != 0) return ErrorCode::kReadOnly;
  return shoal::check_access(identity_.caller, inode, access_mask);
}

// EEXIST takes precedence, which programs that create a path's missing directories rely on.
Task<Status> Volume::check_creation(const Attributes& directory, const std::string& name) {
  const Status access = check_access(directory, W_OK);
  if (!access && co_await client_.resolve({directory.inode_id, name})) co_return ErrorCode::kExists;
  co_return access;
}

Task<Status> Volume::check_removal(const PathWalker& walker) {
  SHOAL_CO_TRY(check_access(walker.get_directory(), W_OK));
  if (!is_restricted_by_sticky_bit(identity_.caller, walker.get_directory())) co_return {};
  const Result<Resolved> target = co_await client_.resolve(walker.get_location());
  if (target.code() == ErrorCode::kNotFound) co_return {};
  SHOAL_CO_TRY(target);
  co_return identity_.caller.is_owner_or_root(target->attributes) ? Status() : ErrorCode::kNotPermitted;
}

Task<Result<PathWalker>> Volume::walk_to_parent(std::string_view path) {
  return PathWalker::walk_to_parent(client_, identity_.caller, path);
}

Task<Result<Attributes>> Volume::get_attributes(std::string_view path, LastSymlink last_symlink) {
  SHOAL_CO_ASSIGN(PathWalker walker, co_await walk_to_parent(path));
  co_return co_await walker.get_inode(last_symlink);
}

Task<Result<std::string>> Volume::read_symlink(std::string_view path) {
  SHOAL_CO_ASSIGN(const Attributes inode, co_await get_attributes(path, LastSymlink::kNoFollow));
  co_return map_missing_inode(co_await client_.read_symlink(inode.inode_id));
}

Task<Result<std::unique_ptr<DirectoryStream>>> Volume::open_directory(std::string_view path) {
  SHOAL_CO_ASSIGN(const Attributes inode, co_await get_attributes(path, LastSymlink::kFollow));
  if (!S_ISDIR(inode.mode)) co_return ErrorCode::kNotDirectory;
  SHOAL_CO_TRY(check_access(inode, R_OK));
  co_return client_.open_directory(inode.inode_id);
}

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
    const Result<Attributes> created =
        co_await create_inode(walker.get_directory(), walker.get_location().name, new_file);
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
  SHOAL_CO_TRY(co_await clear_privilege_bits(inode));
  SHOAL_CO_ASSIGN(inode, co_await client_.set_attributes(inode.inode_id, {.size = size}));
  co_return {};
}

Task<Status> Volume::clear_privilege_bits(Attributes& inode) {
  if (get_bits_cleared_by_write(identity_.caller, inode) == 0) co_return {};
  SHOAL_CO_ASSIGN(const Attributes current, co_await client_.get_attributes(inode.inode_id));
  const std::uint32_t permissions =
      current.mode & ALLPERMS & ~get_bits_cleared_by_write(identity_.caller, current);
  SHOAL_CO_ASSIGN(inode, co_await client_.set_attributes(inode.inode_id, {.permissions = permissions}));
  co_return {};
}

Task<Status> Volume::change_attributes(Attributes& inode, AttributeChanges changes) {
  if (is_empty(changes)) co_return {};
  if (identity_.is_read_only) co_return ErrorCode::kReadOnly;
  if (changes.size && !S_ISREG(inode.mode)) {
    co_return S_ISDIR(inode.mode) ? ErrorCode::kIsDirectory : ErrorCode::kInvalidArgument;
  }
  SHOAL_CO_ASSIGN(changes,
                  authorize_changes(identity_.caller, inode, changes, /*is_open_for_writing=*/false));
  SHOAL_CO_ASSIGN(inode, co_await client_.set_attributes(inode.inode_id, changes));
  co_return {};
}

Task<Status> Volume::set_extended_attribute(Attributes inode, std::string name,
                                            std::optional<std::string> value, ExtendedAttributeMode mode) {
  if (identity_.is_read_only) co_return ErrorCode::kReadOnly;
  if (!S_ISREG(inode.mode) && !S_ISDIR(inode.mode)) {
    co_return Error{ErrorCode::kNotPermitted, "only regular files and directories have extended attributes"};
  }
  SHOAL_CO_TRY(check_extended_attribute_change(identity_.caller, inode));
  co_return co_await client_.set_extended_attribute(inode.inode_id, std::move(name), std::move(value), mode);
}

Task<Result<Attributes>> Volume::create_inode(std::string_view path, NewFile file) {
  SHOAL_CO_ASSIGN(const PathWalker walker, co_await walk_to_parent(path));
  SHOAL_CO_TRY(check_new_name(walker, file.mode));
  co_return co_await create_inode(walker.get_directory(), walker.get_location().name, std::move(file));
}

Task<Result<Attributes>> Volume::create_inode(const Attributes& directory, std::string name, NewFile file) {
  SHOAL_CO_TRY(co_await check_creation(directory, name));
  if (!S_ISLNK(file.mode)) file.mode &= ~identity_.umask;
  set_owner(identity_.caller, directory, file);
  co_return co_await client_.create({directory.inode_id, std::move(name)}, std::move(file));
}

Task<Status> Volume::create_link(std::string_view old_path, std::string_view new_path) {
  SHOAL_CO_ASSIGN(const Attributes inode, co_await get_attributes(old_path, LastSymlink::kNoFollow));
  if (S_ISDIR(inode.mode)) co_return ErrorCode::kNotPermitted;
  SHOAL_CO_ASSIGN(const PathWalker walker, co_await walk_to_parent(new_path));
  SHOAL_CO_TRY(check_new_name(walker, inode.mode));
  SHOAL_CO_TRY(check_link_source(identity_.caller, inode));
  const Location location = walker.get_location();
  SHOAL_CO_TRY(co_await check_creation(walker.get_directory(), location.name));
  co_return to_status(co_await client_.link(inode.inode_id, location));
}

Task<Status> Volume::remove_file(std::string_view path) {
  SHOAL_CO_ASSIGN(PathWalker walker, co_await walk_to_parent(path));
  if (!walker.has_name() || walker.has_trailing_slash()) {
    SHOAL_CO_TRY(co_await walker.get_inode(LastSymlink::kNoFollow));
    co_return ErrorCode::kIsDirectory;
  }
  SHOAL_CO_TRY(co_await check_removal(walker));
  co_return co_await client_.unlink(walker.get_location());
}

Task<Status> Volume::remove_directory(std::string_view path) {
  SHOAL_CO_ASSIGN(const PathWalker walker, co_await walk_to_parent(path));
  if (!walker.has_name()) co_return Error{ErrorCode::kInvalidArgument, R"(cannot remove "/", "." or "..")"};
  SHOAL_CO_TRY(co_await check_removal(walker));
  co_return co_await client_.remove_directory(walker.get_location());
}

// A trailing slash requires a directory, and a directory that changes its parent must be writable.
Task<Status> Volume::check_moved_inode(const PathWalker& source, const PathWalker& destination) {
  const bool needs_directory = source.has_trailing_slash() || destination.has_trailing_slash();
  const bool needs_write_access =
      !identity_.caller.is_root() && source.get_directory().inode_id != destination.get_directory().inode_id;
  if (!needs_directory && !needs_write_access) co_return {};
  SHOAL_CO_ASSIGN(const Resolved moved, co_await client_.resolve(source.get_location()));
  if (!S_ISDIR(moved.attributes.mode)) co_return needs_directory ? ErrorCode::kNotDirectory : Status();
  co_return needs_write_access ? check_access(moved.attributes, W_OK) : Status();
}

Task<Status> Volume::rename_entry(std::string_view old_path, std::string_view new_path, RenameMode mode) {
  SHOAL_CO_ASSIGN(const PathWalker source, co_await walk_to_parent(old_path));
  SHOAL_CO_ASSIGN(const PathWalker destination, co_await walk_to_parent(new_path));
  if (!source.has_name() || !destination.has_name()) {
    co_return Error{ErrorCode::kBusy, R"(cannot rename or replace "/", "." or "..")"};
  }
  SHOAL_CO_TRY(co_await check_removal(source));
  SHOAL_CO_TRY(co_await check_removal(destination));
  SHOAL_CO_TRY(co_await check_moved_inode(source, destination));
  co_return co_await client_.rename(source.get_location(), destination.get_location(), mode);
}

}  // namespace shoal::c_api
