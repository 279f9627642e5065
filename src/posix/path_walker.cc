#include "posix/path_walker.h"

#include <absl/strings/str_split.h>

#include <climits>

#include "posix/access_time.h"

namespace shoal::posix {
namespace {

constexpr int kMaxFollowedLinkCount = 40;  // As on Linux.

}  // namespace

Task<Result<PathWalker>> PathWalker::walk_to_parent(Client& client, const Caller& caller,
                                                    std::string_view path, LeasedDirectories* cache) {
  SHOAL_CO_ASSIGN(const Attributes root, co_await client.get_permissions(client.get_root_id()));
  PathWalker walker(client, caller, root, cache);
  SHOAL_CO_TRY(walker.push_components(path));
  SHOAL_CO_TRY(co_await walker.resolve_components());
  co_return std::move(walker);
}

Status PathWalker::push_components(std::string_view path) {
  if (path.empty()) return Error{ErrorCode::kNotFound, "the path is empty"};
  if (path.size() >= PATH_MAX) {
    return make_error(ErrorCode::kNameTooLong, "the path has {} bytes; the limit is {}", path.size(),
                      PATH_MAX - 1);
  }
  if (path.starts_with('/')) directories_.resize(1);
  if (pending_components_.empty() && path.ends_with('/')) has_trailing_slash_ = true;
  const std::vector<std::string> names = absl::StrSplit(std::string(path), '/', absl::SkipEmpty());
  pending_components_.insert(pending_components_.end(), names.rbegin(), names.rend());
  directories_.reserve(directories_.size() + names.size());
  return {};
}

Task<Status> PathWalker::push_link_target(const Attributes& link) {
  if (++followed_link_count_ > kMaxFollowedLinkCount) co_return ErrorCode::kSymlinkLoop;
  SHOAL_CO_ASSIGN(const std::string target, map_missing_inode(co_await client_.read_symlink(link.inode_id)));
  record_read(client_, caller_, link);
  co_return push_components(target);
}

Task<Status> PathWalker::resolve_components() {
  name_.clear();
  while (!pending_components_.empty()) {
    SHOAL_CO_TRY(check_access(caller_, get_directory(), X_OK));
    std::string name = std::move(pending_components_.back());
    pending_components_.pop_back();
    if (name == ".") continue;
    if (name == "..") {
      if (directories_.size() > 1) directories_.pop_back();
    } else if (pending_components_.empty()) {
      name_ = std::move(name);
    } else {
      Location location{get_directory().inode_id, std::move(name)};
      if (const Attributes* leased = cache_ != nullptr ? cache_->find_directory(location) : nullptr) {
        directories_.push_back(*leased);
      } else {
        SHOAL_CO_TRY(co_await enter_directory(std::move(location)));
      }
    }
  }
  co_return {};
}

Task<Status> PathWalker::enter_directory(Location location) {
  SHOAL_CO_ASSIGN(const Resolved resolved, co_await client_.resolve(location));
  if (S_ISLNK(resolved.attributes.mode)) co_return co_await push_link_target(resolved.attributes);
  if (!S_ISDIR(resolved.attributes.mode)) co_return ErrorCode::kNotDirectory;
  if (cache_ != nullptr) cache_->add_directory(location, resolved.attributes);
  directories_.push_back(resolved.attributes);
  co_return {};
}

Task<Result<std::optional<Attributes>>> PathWalker::find_inode(LastSymlink last_symlink) {
  while (has_name()) {
    const Result<Attributes> inode = co_await client_.lookup(get_location());
    if (inode.code() == ErrorCode::kNotFound) co_return std::optional<Attributes>();
    SHOAL_CO_TRY(inode);
    if (!S_ISLNK(inode->mode) || (last_symlink == LastSymlink::kNoFollow && !has_trailing_slash_)) {
      if (has_trailing_slash_ && !S_ISDIR(inode->mode)) co_return ErrorCode::kNotDirectory;
      co_return std::optional(*inode);
    }
    SHOAL_CO_TRY(co_await push_link_target(*inode));
    SHOAL_CO_TRY(co_await resolve_components());
  }
  SHOAL_CO_ASSIGN(const Attributes directory,
                  map_missing_inode(co_await client_.get_attributes(get_directory().inode_id)));
  co_return std::optional(directory);
}

Task<Result<Attributes>> PathWalker::get_inode(LastSymlink last_symlink) {
  SHOAL_CO_ASSIGN(const std::optional<Attributes> inode, co_await find_inode(last_symlink));
  if (!inode) co_return ErrorCode::kNotFound;
  co_return *inode;
}

}  // namespace shoal::posix
