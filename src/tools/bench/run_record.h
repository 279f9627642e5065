// The file that --record writes: the expected state after a run, as JSON, for a later verification.
#pragma once

#include <deque>
#include <filesystem>
#include <string>

#include "tools/bench/file_set.h"

namespace shoal::bench {

Status save_run_record(const std::filesystem::path& path, const std::string& run_directory_name,
                       const std::deque<FileSet>& file_sets);
// Appends to `file_sets` and returns the name of the run directory.
Result<std::string> load_run_record(const std::filesystem::path& path, std::deque<FileSet>& file_sets);

// Gives `file_sets` the recorded state, and returns the name of the run directory. Fails unless their options
// equal the recorded ones, apart from the temporary names.
Result<std::string> resume_run_record(const std::filesystem::path& path, std::deque<FileSet>& file_sets);

}  // namespace shoal::bench
