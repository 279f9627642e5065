// How the mount's own threads (kernel_caller.h) reach a node through the kernel.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/runtime/file_descriptor.h"
#include "mount/dentries/node_table.h"
#include "mount/procfs/mount_point.h"

namespace shoal {

// The sentinels' directory, which only an own thread can look up. Every mount has it.
constexpr NodeId kPrivateDirectoryId = kSentinelBit;

// Returns a name that is too long for any entry. An own thread's lookup of it, in any directory, finds the
// node.
std::string make_private_name(NodeId node_id);
std::optional<NodeId> parse_private_name(std::string_view name);

// These block, open with O_PATH, never leave this mount, and set errno on failure.
// They fail with EXDEV after looking up a name that another mount covers.
FileDescriptor open_name(const FileDescriptor& directory, const std::string& name);
// Opens `names` below the root, whatever their total length. A process that may mount uses a detached copy of
// the mount, in which no name is covered and which does not make umount fail with EBUSY.
FileDescriptor open_names(const MountPoint& mount_point, const std::vector<std::string>& names);
// Opens a node by its private name. If the root has no path or may not be searched, this uses a directory
// that a process in /proc has reached, or a descriptor of `inode_id`, which can be of another node of that
// inode. Fails with ENODEV if there is neither. It skips the descriptors that `is_usable` rejects.
FileDescriptor open_private_name(const MountPoint& mount_point, NodeId node_id,
                                 std::optional<InodeId> inode_id = std::nullopt,
                                 const std::function<bool(const FileDescriptor&)>& is_usable = nullptr);
// Reopens the private directory that an armed sync barrier holds (mount/syncfs/sync_barrier.h). It needs no
// path to the mount, no privilege and no lock of the root.
FileDescriptor open_held_directory(const MountPoint& mount_point);
// Opens the root of a new, detached mount of the file system that `fuse_device` serves. It needs no path to
// an existing mount, but fails unless the process may mount.
FileDescriptor open_new_mount(int fuse_device, dev_t file_system_device);
// Opens a file through each of its descriptors in /proc, which needs the lock of no directory of this mount.
// Returns true as soon as `function` does.
bool visit_process_descriptors(const MountPoint& mount_point, InodeId inode_id,
                               const std::function<bool(const FileDescriptor&)>& function);

}  // namespace shoal
