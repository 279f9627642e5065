// The units of work that workloads repeat. Each stops at its first failure and returns it.
#pragma once

#include "tools/bench/file_set.h"
#include "tools/bench/worker.h"

namespace shoal::bench {

// small_files.cc

// Publishes the worker's next file. With `check_probability`, the peer checks that the name is missing just
// before, which fills any cache of missing names, and checks the whole file just after. If `files` has
// inputs, the timed operation is a task, which first looks up the input of the file's project.
Task<Status> publish_next_file(Worker& worker, FileSet& files, double check_probability);
// `popularity` ranks the initial files.
Task<Status> look_up_popular_file(Worker& worker, const FileSet& files, const ZipfDistribution& popularity);
Task<Status> look_up_missing_file(Worker& worker, const FileSet& files, const ZipfDistribution& popularity);
// Looks up a random missing name, which no cache can know.
Task<Status> look_up_new_name(Worker& worker, const FileSet& files);
Task<Status> read_popular_file(Worker& worker, const FileSet& files, const ZipfDistribution& popularity);
// Reads the newest file of a random writer, if it has one. Requires that no file is removed.
Task<Status> read_newest_file(Worker& worker, const FileSet& files);
// Requires that no file is created or removed.
Task<Status> list_popular_directory(Worker& worker, const FileSet& files);

// own_files.cc: each works on one existing file that the worker wrote, and ends the worker's iterations when
// there is none left. With `check_probability`, the peer checks the result at once.

// These visit each file once, through the peer, so no client cache has the answer.
Task<Status> look_up_next_file(Worker& worker, const FileSet& files);
Task<Status> read_next_file(Worker& worker, const FileSet& files);
// Renames a random file to its temporary name and back, as two operations.
Task<Status> rename_random_file(Worker& worker, FileSet& files, double check_probability);
Task<Status> remove_oldest_file(Worker& worker, FileSet& files, double check_probability);

// pipeline.cc

// Makes a task directory, publishes `output_count` files in it, and removes it all. The peer polls for the
// outputs, reads them and lists them. Each file of `tasks` stands for one task directory.
Task<Status> run_pipeline_task(Worker& worker, FileSet& tasks, std::size_t output_count);

// stream.cc: every block is one operation.

// Publishes the worker's next file.
Task<Status> write_large_file(Worker& worker, FileSet& files);
// Reads the worker's newest file through the peer.
Task<Status> read_large_file(Worker& worker, const FileSet& files);
// Removes the worker's oldest files until at most `retained_count` remain.
Task<Status> remove_old_files(Worker& worker, FileSet& files, std::size_t retained_count);

}  // namespace shoal::bench
