// What a session knows of the files that may lack acknowledged writes; see state/namespace/open_tail.h.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/common/result.h"
#include "proto/namespace.pb.h"
#include "protocol/placement.h"

namespace shoal {

// Reading it succeeds only for an incomplete file, and removing it accepts the saved bytes. It is not listed.
constexpr std::string_view kIncompleteAttributeName = "system.shoal.incomplete";

// Names the cause and the remedy.
Error make_incomplete_error(InodeId inode_id);

class IncompleteFiles {
 public:
  explicit IncompleteFiles(std::uint64_t session_id) : session_id_(session_id) {}

  // Returns true for an incomplete file. A tail of this session counts only once it has discarded writes,
  // because the session saves its buffered writes before it reads.
  bool record_attributes(const pb::Attributes& attributes);
  void record_lost_tail(InodeId inode_id, std::uint64_t sequence);
  // False if no attributes and no loss have shown the file as incomplete since remove_file.
  [[nodiscard]] bool contains(InodeId inode_id) const { return inode_ids_.contains(inode_id); }
  void remove_file(InodeId inode_id) { inode_ids_.erase(inode_id); }

 private:
  std::uint64_t session_id_;
  absl::flat_hash_set<std::uint64_t> lost_sequences_;
  absl::flat_hash_set<InodeId> inode_ids_;
};

}  // namespace shoal
