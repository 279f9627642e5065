// The host's file systems as the source or the destination of a copy. Their system calls run on a WorkerPool.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>

#include "base/runtime/file_descriptor.h"
#include "tools/tree/host_threads.h"
#include "tools/tree/tree_copy.h"

namespace shoal::tree {

// A name in a directory of the host. The name is "." for the directory itself.
struct HostLocation {
  FileDescriptor directory;  // Has O_PATH.
  std::string name;
};

// A subdirectory on one of `mount_devices` is an error, since the destination may be below it.
Result<CopySource> open_host_source(HostThreads& threads, const HostLocation& location,
                                    const std::set<dev_t>& mount_devices);
// Blocks. `flags` are added to those of open(2).
Result<SourceFile> open_host_file(HostThreads& threads, const FileDescriptor& directory,
                                  const std::string& name, const Attributes& attributes, int flags = 0);
// A subdirectory on one of `mount_devices` is an error, since the source may be below it.
// `progress` gets the bytes of streamed files and the omitted attributes.
Result<CopyDestination> open_host_destination(HostThreads& threads, const HostLocation& location,
                                              const std::set<dev_t>& mount_devices, Progress& progress);
// Blocks until the names and the directories of a finished copy are durable.
Status sync_host_destination(const HostLocation& location);

}  // namespace shoal::tree
