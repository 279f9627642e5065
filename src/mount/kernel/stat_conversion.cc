#include "mount/kernel/stat_conversion.h"

#include "client/file_status.h"
#include "mount/kernel/libfuse.h"

namespace shoal {

AttributeChanges to_attribute_changes(const struct stat& values, int field_mask) {
  const auto has_field = [field_mask](int field) { return (field_mask & field) != 0; };
  AttributeChanges changes;
  if (has_field(FUSE_SET_ATTR_MODE)) changes.permissions = values.st_mode & ALLPERMS;
  if (has_field(FUSE_SET_ATTR_UID)) changes.uid = values.st_uid;
  if (has_field(FUSE_SET_ATTR_GID)) changes.gid = values.st_gid;
  if (has_field(FUSE_SET_ATTR_SIZE)) changes.size = values.st_size;
  if (has_field(FUSE_SET_ATTR_ATIME)) {
    changes.access_time = has_field(FUSE_SET_ATTR_ATIME_NOW) ? kCurrentTime : to_nanoseconds(values.st_atim);
  }
  if (has_field(FUSE_SET_ATTR_MTIME)) {
    changes.modification_time =
        has_field(FUSE_SET_ATTR_MTIME_NOW) ? kCurrentTime : to_nanoseconds(values.st_mtim);
  }
  return changes;
}

}  // namespace shoal
