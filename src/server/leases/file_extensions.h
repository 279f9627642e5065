// The ranges by which watched files have grown without an append. A mount may put a write that could be an
// append into a hole there, but never over the zeros of another append (journal/kernel-limits.md).
//
// Invariant: a recorded range was not appended. A range that this leader has not seen, or has dropped, counts
// as appended.
#pragma once

#include <functional>
#include <map>

#include "protocol/page_ranges.h"

namespace shoal {

class FileExtensions {
 public:
  [[nodiscard]] bool has_file(InodeId inode_id) const { return files_.contains(inode_id); }
  void add_file(InodeId inode_id, std::uint64_t size) { files_[inode_id].size = size; }
  void remove_files_if(const std::function<bool(InodeId)>& predicate);

  // Call it for every successful mutation.
  void record_change(const pb::SetRequest& request, const pb::Outcome& outcome);
  // True if the file has grown past the range that `append` expected, and no append has taken a part of it.
  [[nodiscard]] bool is_range_skipped(const pb::Append& append) const;

 private:
  struct File {
    std::uint64_t size = 0;
    PageRanges ranges;  // Exact to the byte.
  };

  std::map<InodeId, File> files_;
};

}  // namespace shoal
