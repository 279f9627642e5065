// The host's file systems as the source or the destination of a copy. Their system calls run on a WorkerPool.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <set>

#include "tree/host_threads.h"
#include "tree/tree_copy.h"

namespace shoal::tree {

// A name in a directory of the host. The name is "." for the directory itself.
struct HostLocation {
  std::filesystem::path directory_path;
  std::string name;
};

// A subdirectory on one of `mount_devices` is an error, since the destination may be below it.
Result<CopySource> open_host_source(HostThreads& threads, const HostLocation& location,
                                    const std::set<dev_t>& mount_devices);
// `progress` gets the bytes of streamed files and the omitted attributes.
Result<CopyDestination> open_host_destination(HostThreads& threads, const HostLocation& location,
                                              Progress& progress);
// Blocks until the names and the directories of a finished copy are durable.
Status sync_host_destination(const HostLocation& location);

}  // namespace shoal::tree
