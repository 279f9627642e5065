// The exported functions that check or change an inode's mode, owner, size and times.
#include "c_api/inode_target.h"
#include "client/file_status.h"

namespace shoal::c_api {
namespace {

int change_attributes(const auto& target, auto make_changes, auto... arguments) {
  return run_call([&]() -> Status {
    SHOAL_TRY(target.check_arguments());
    SHOAL_ASSIGN(const AttributeChanges changes, make_changes(arguments...));
    return target.run_task(
        [&](Volume& volume, Attributes& inode) { return volume.change_attributes(inode, changes); });
  });
}

Result<AttributeChanges> make_mode_change(mode_t mode) {
  return AttributeChanges{.permissions = mode & ALLPERMS};
}

Result<AttributeChanges> make_owner_change(uid_t uid, gid_t gid) {
  AttributeChanges changes{.is_chown = true};
  if (uid != static_cast<uid_t>(-1)) changes.uid = uid;
  if (gid != static_cast<gid_t>(-1)) changes.gid = gid;
  return changes;
}

Result<AttributeChanges> make_size_change(off_t length) {
  SHOAL_TRY(check_not_negative("length", length));
  return AttributeChanges{.size = length};
}

Result<std::optional<std::int64_t>> parse_time(const timespec& time) {
  if (time.tv_nsec == UTIME_OMIT) return std::optional<std::int64_t>();
  if (time.tv_nsec == UTIME_NOW) return std::optional(kCurrentTime);
  if (time.tv_nsec >= 0 && time.tv_nsec < std::nano::den) return std::optional(to_nanoseconds(time));
  return make_error(ErrorCode::kInvalidArgument,
                    "tv_nsec={} is not from 0 to 999999999, UTIME_NOW or UTIME_OMIT", time.tv_nsec);
}

Result<AttributeChanges> make_time_change(const timespec* times) {
  if (times == nullptr)
    return AttributeChanges{.access_time = kCurrentTime, .modification_time = kCurrentTime};
  AttributeChanges changes;
  SHOAL_ASSIGN(changes.access_time, parse_time(times[0]));
  SHOAL_ASSIGN(changes.modification_time, parse_time(times[1]));
  return changes;
}

}  // namespace

extern "C" int shoal_chmod(shoal_client* client, const char* path, mode_t mode) {
  return change_attributes(PathTarget{client, path}, make_mode_change, mode);
}

extern "C" int shoal_fchmod(shoal_file* file, mode_t mode) {
  return change_attributes(HandleTarget{file}, make_mode_change, mode);
}

extern "C" int shoal_chown(shoal_client* client, const char* path, uid_t uid, gid_t gid) {
  return change_attributes(PathTarget{client, path}, make_owner_change, uid, gid);
}

extern "C" int shoal_lchown(shoal_client* client, const char* path, uid_t uid, gid_t gid) {
  return change_attributes(PathTarget{client, path, LastSymlink::kNoFollow}, make_owner_change, uid, gid);
}

extern "C" int shoal_fchown(shoal_file* file, uid_t uid, gid_t gid) {
  return change_attributes(HandleTarget{file}, make_owner_change, uid, gid);
}

extern "C" int shoal_utimens(shoal_client* client, const char* path, const timespec* times) {
  return change_attributes(PathTarget{client, path}, make_time_change, times);
}

extern "C" int shoal_lutimens(shoal_client* client, const char* path, const timespec* times) {
  return change_attributes(PathTarget{client, path, LastSymlink::kNoFollow}, make_time_change, times);
}

extern "C" int shoal_futimens(shoal_file* file, const timespec* times) {
  return change_attributes(HandleTarget{file}, make_time_change, times);
}

extern "C" int shoal_truncate(shoal_client* client, const char* path, off_t length) {
  return change_attributes(PathTarget{client, path}, make_size_change, length);
}

extern "C" int shoal_access(shoal_client* client, const char* path, int access_mask) {
  return run_call([&]() -> Status {
    const PathTarget target{client, path};
    SHOAL_TRY(target.check_arguments());
    if ((access_mask & ~(R_OK | W_OK | X_OK)) != 0) {
      return make_error(ErrorCode::kInvalidArgument, "access_mask={:#o} has bits besides R_OK, W_OK and X_OK",
                        access_mask);
    }
    return target.run_task([&](Volume& volume, Attributes& inode) -> Task<Status> {
      co_return volume.check_access(inode, access_mask);
    });
  });
}

}  // namespace shoal::c_api
