// The counts and errors of an operation on a directory tree.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/common/result.h"

namespace shoal::tree {

// True for an error that every other entry would get too.
inline bool stops_walk(const Error& error) {
  return error.code == ErrorCode::kTimeout || error.code == ErrorCode::kEvicted ||
         error.code == ErrorCode::kReadOnly;
}

struct Progress {
  void record_error(const std::string& path, const Error& error) {
    ++error_count;
    if (!is_stopping) report_error(path, error);
    is_stopping |= stops_walk(error);
  }

  // Fails if there was an error or a signal.
  [[nodiscard]] Status get_status() const {
    if (is_stopping) return Error{ErrorCode::kInterrupted, "stopped before the end of the tree"};
    if (error_count == 0) return {};
    return make_error(ErrorCode::kIo, "incomplete: error_count={}", error_count);
  }

  std::function<void(const std::string& path, const Error&)> report_error;
  bool is_stopping = false;  // The walk starts no further entry.

  std::uint64_t file_count = 0;  // Entries of any type but directories.
  std::uint64_t directory_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t skipped_file_count = 0;          // A copy found them at its destination.
  std::uint64_t omitted_attribute_count = 0;     // Extended attributes that a copy's destination refuses.
  std::uint64_t omitted_link_count = 0;          // Skipped files that lack a hard link of their source.
  std::uint64_t omitted_partial_file_count = 0;  // Files of an unfinished copy in the source.
};

}  // namespace shoal::tree
