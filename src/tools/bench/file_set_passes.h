// Passes over a whole FileSet. Every worker runs a pass, and each does its own share of it.
#pragma once

#include "tools/bench/file_set.h"
#include "tools/bench/worker.h"

namespace shoal::bench {

// FileSystem::make_directory, find_directory or find_or_make_directory.
using DirectoryMethod = Task<Result<Directory>> (FileSystem::*)(const Directory&, const std::string&);

Task<Status> load_set_directories(Worker& worker, FileSet& files, const Directory& run_directory,
                                  DirectoryMethod method);
Task<Status> prepare_inputs(Worker& worker, const FileSet& files);
Task<Status> create_initial_files(Worker& worker, FileSet& files);

// Checks every acknowledged file and lists every unshared directory, through the worker's peer.
// Records each failure and continues; it fails only on a timeout. Requires FileSet::count_files.
Task<Status> verify_files(Worker& worker, const FileSet& files);

Task<Status> remove_files(Worker& worker, const FileSet& files);
// Also removes the inputs. Requires that the directories are not shared.
Task<Status> remove_directories(Worker& worker, const FileSet& files, const Directory& run_directory);

// Checks that a listing has each expected name once, and no other. Requires FileSet::count_files.
Task<Status> check_listing(FileSystem& client, const FileSet& files, std::size_t directory_index);

}  // namespace shoal::bench
