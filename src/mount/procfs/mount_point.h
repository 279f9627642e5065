// Finds this mount in the host's mount table. Its path can be moved, covered or unmounted, so its device
// identifies it.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <filesystem>
#include <iosfwd>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/runtime/file_descriptor.h"

namespace shoal {

struct MountPoint {
  std::filesystem::path initial_path;
  dev_t device = 0;
  ino_t root_inode_number = 1;
  // In /proc, for the descriptor that the sync barrier has held last. See open_held_directory.
  std::filesystem::path held_directory_path = {};
};

struct MountRecord {
  int parent_id = 0;
  dev_t device = 0;
  std::string root;
  std::string mount_point;
  bool is_read_only = false;
  bool has_noatime = false;
  std::string type;
  std::string source;
};

// A device, and an inode number after decode_inode_number: on this file system, the inode's id.
using FileId = std::pair<dev_t, ino_t>;

// Sends no request to the file's file system. Returns a device of 0 on failure.
FileId get_file_id(int directory_descriptor, const std::filesystem::path& file_path);
// Sends no request either. Returns the inode number and the mount id, or zeros on failure.
struct statx read_cached_status(const std::filesystem::path& file_path);
// `text` is the content of /proc/ID/mountinfo. The keys are mount ids.
std::map<int, MountRecord> parse_mount_records(std::istream& text);
// Returns the mounts of this process.
std::map<int, MountRecord> read_mount_table();
// Returns a descriptor on which poll reports each change of them.
FileDescriptor open_mount_table();
// Blocks. Opens the mount's root with O_PATH. Fails with ENODEV if no path leads to it.
FileDescriptor open_mount_root(const MountPoint& mount_point);

// Returns a descriptor of the process's mount namespace. The first call opens it, and it is never closed.
// Every descriptor table with the FUSE device must inherit it. Otherwise the last thread of a namespace, when
// it is killed, unmounts before it closes the device, and waits forever for the reply to the DESTROY of
// fuseblk.
int hold_mount_namespace();

class MountTableMonitor {
 public:
  // Returns the mounts of `device`, or none if the mount table is unchanged since the previous call.
  std::vector<MountRecord> list_mounts_if_changed(dev_t device);

 private:
  FileDescriptor mount_table_;
};

}  // namespace shoal
