// Finds the files of a tree that meet given criteria, and optionally removes them. A file is any entry but a
// directory.
#pragma once

#include "tools/tree/progress.h"
#include "tools/tree/snapshot_source.h"

namespace shoal::tree {

struct FileSearch {
  pb::InodeFilter filter;
  std::optional<std::string> name_pattern;  // As in fnmatch.
  // If set, it must succeed for an inode before `filter` is applied to that.
  std::function<Task<Status>(std::vector<InodeId>)> check_clocks;
  // Gets each match, or in a purge each removed file.
  std::function<void(std::string_view path, const Attributes& file)> report_file;
  // Follows some calls of report_file. The walk waits for it.
  std::function<Task<>()> flush_reports;
};

// Errors below `location` go to `progress`, under `path`. Progress::file_count counts the examined files.
Task<Status> search_tree(VolumeLocation location, std::string path, const FileSearch& search,
                         Progress& progress);
Task<> search_snapshot(SnapshotLocation location, std::string path, const FileSearch& search,
                       Progress& progress);

// As search_tree, and removes each match unless it has been replaced, changed or moved out of the tree since
// it matched, or no longer matches. Returns the number of such spared files.
Task<Result<std::uint64_t>> purge_tree(VolumeLocation location, std::string path, const FileSearch& search,
                                       Progress& progress);

}  // namespace shoal::tree
