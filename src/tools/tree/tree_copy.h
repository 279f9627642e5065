// Copies a directory tree with its metadata, holes and hard links. Repeating a copy continues it: a file that
// has its name at the destination is complete, and is skipped if it still matches its source.
#pragma once

#include "base/runtime/event_loop.h"
#include "tools/tree/copy_endpoint.h"
#include "tools/tree/progress.h"

namespace shoal::tree {

// A file matches if it has the metadata and the content of its source; see tools/tree/file_comparison.h.
enum class ExistingFilePolicy : std::uint8_t {
  kRefuse,     // The destination must be missing or an empty directory.
  kResume,     // A file that does not match is an error, and stays.
  kOverwrite,  // It is replaced.
};

struct CopySource {
  std::unique_ptr<SourceDirectory> parent;
  DirectoryEntry entry;
};

struct CopyDestination {
  std::unique_ptr<DestinationDirectory> parent;
  std::string name;  // Of the copy itself.
};

// Errors go to `progress`, with paths that start with `source_path`.
Task<> copy_tree(EventLoop& loop, CopySource source, CopyDestination destination, std::string source_path,
                 ExistingFilePolicy policy, Progress& progress);

}  // namespace shoal::tree
