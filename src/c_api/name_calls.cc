// The exported functions that take paths and return no handle.
#include "c_api/call.h"
#include "c_api/publish.h"
#include "client/file_status.h"

namespace shoal::c_api {
namespace {

Status get_file_status(shoal_client* client, const char* path, LastSymlink last_symlink,
                       struct stat* status) {
  SHOAL_TRY(check_not_null({{"client", client}, {"path", path}, {"status", status}}));
  SHOAL_ASSIGN(const Attributes inode,
               client->run_path_task([&](Volume& volume) { return volume.get_status(path, last_symlink); }));
  *status = to_stat(inode);
  return {};
}

Status create_inode(shoal_client* client, const char* path, const NewFile& file) {
  SHOAL_TRY(check_not_null({{"client", client}, {"path", path}}));
  return to_status(client->run_path_task([&](Volume& volume) { return volume.create_inode(path, file); }));
}

}  // namespace

extern "C" int shoal_publish(shoal_client* client, const char* path, const void* content, size_t length,
                             mode_t mode, unsigned flags) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"client", client}, {"path", path}}));
    SHOAL_TRY(check_buffer({"content", content}, length));
    SHOAL_ASSIGN(const RenameMode rename_mode, parse_rename_flags(flags));
    const PublishRequest request{
        path, {static_cast<const char*>(content), length}, mode & ALLPERMS, rename_mode};
    return client->run_path_task(
        [&](Volume& volume) { return publish_file(client->thread.get_loop(), volume, request); });
  });
}

extern "C" int shoal_stat(shoal_client* client, const char* path, struct stat* status) {
  return run_call([&] { return get_file_status(client, path, LastSymlink::kFollow, status); });
}

extern "C" int shoal_lstat(shoal_client* client, const char* path, struct stat* status) {
  return run_call([&] { return get_file_status(client, path, LastSymlink::kNoFollow, status); });
}

extern "C" int shoal_mkdir(shoal_client* client, const char* path, mode_t mode) {
  return run_call(
      [&] { return create_inode(client, path, {.mode = S_IFDIR | (mode & (ACCESSPERMS | S_ISVTX))}); });
}

extern "C" int shoal_symlink(shoal_client* client, const char* target, const char* path) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"target", target}}));
    const std::string_view target_path(target);
    if (target_path.empty()) return Error{ErrorCode::kNotFound, "target is empty"};
    if (target_path.size() > kMaxSymlinkLength) {
      return make_error(ErrorCode::kNameTooLong, "target has {} bytes; the limit is {}", target_path.size(),
                        kMaxSymlinkLength);
    }
    return create_inode(client, path, {.mode = S_IFLNK | ACCESSPERMS, .symlink_target = target});
  });
}

extern "C" int shoal_rmdir(shoal_client* client, const char* path) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"client", client}, {"path", path}}));
    return client->run_path_task([&](Volume& volume) { return volume.remove_directory(path); });
  });
}

extern "C" int shoal_unlink(shoal_client* client, const char* path) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"client", client}, {"path", path}}));
    return client->run_path_task([&](Volume& volume) { return volume.remove_file(path); });
  });
}

extern "C" int shoal_rename(shoal_client* client, const char* old_path, const char* new_path,
                            unsigned flags) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"client", client}, {"old_path", old_path}, {"new_path", new_path}}));
    SHOAL_ASSIGN(const RenameMode mode, parse_rename_flags(flags));
    return client->run_path_task(
        [&](Volume& volume) { return volume.rename_entry(old_path, new_path, mode); });
  });
}

extern "C" int shoal_link(shoal_client* client, const char* old_path, const char* new_path) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"client", client}, {"old_path", old_path}, {"new_path", new_path}}));
    return client->run_path_task([&](Volume& volume) { return volume.create_link(old_path, new_path); });
  });
}

extern "C" ssize_t shoal_readlink(shoal_client* client, const char* path, char* buffer, size_t size) {
  return run_call([&]() -> Result<std::size_t> {
    SHOAL_TRY(check_not_null({{"client", client}, {"path", path}, {"buffer", buffer}}));
    if (size == 0) return Error{ErrorCode::kInvalidArgument, "size must be greater than 0"};
    SHOAL_ASSIGN(const std::string target,
                 client->run_path_task([&](Volume& volume) { return volume.read_symlink(path); }));
    return target.copy(buffer, size);
  });
}

}  // namespace shoal::c_api
