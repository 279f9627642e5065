// Unsaved writes below the end of a file. They are merged, so their order is lost.
#pragma once

#include <map>

#include "client/cache/page_lease.h"

namespace shoal {

class OverwriteBuffer {
 public:
  // By offset. They are disjoint, and each lies in one chunk.
  using RangeMap = std::map<std::uint64_t, std::string>;

  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] const RangeMap& get_ranges() const { return ranges_; }
  // It counts a byte again each time that it is overwritten.
  [[nodiscard]] std::size_t get_charged_bytes() const { return charged_bytes_; }
  [[nodiscard]] MonotonicTime get_start_time() const { return start_time_; }

  void add_write(std::uint64_t offset, std::string_view content, std::size_t charged_bytes, MonotonicTime now,
                 std::int64_t modification_time);
  // Requires that the file has every byte below them. After a failure, a repetition has the same effect.
  Task<Status> save_writes(Session& session, InodeId inode_id, PageLease& page_lease,
                           pb::TailChange tail_change) const;

 private:
  void add_range(std::uint64_t offset, std::string_view content);

  RangeMap ranges_;
  std::size_t charged_bytes_ = 0;
  MonotonicTime start_time_;
  std::int64_t modification_time_ = 0;
};

}  // namespace shoal
