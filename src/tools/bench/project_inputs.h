// The shared input file of each project. A project is one directory of a FileSet with its ancestors, and its
// input is in a sibling of that directory. Every process that shares the tree computes the same content.
#pragma once

#include "tools/bench/file_set.h"

namespace shoal::bench {

constexpr std::string_view kInputDirectoryName = "inputs";

GeneratedFile describe_input(const FileSet& files, std::size_t directory_index);

// Checks the input, or publishes it if it is missing. Other processes may do so concurrently.
Task<Status> prepare_input(FileSystem& client, const FileSet& files, std::size_t directory_index);

}  // namespace shoal::bench
