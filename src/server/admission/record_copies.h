// A change of an inode writes its whole record again, extended attributes included. The index keeps both
// copies until a compaction.
#pragma once

#include "state/namespace/set_state.h"

namespace shoal {

struct RecordCopies {
  std::int64_t byte_count = 0;
  bool drops_link = false;
  // False for a file that predates `unrepaired_revival`, because its copy stays until the repair.
  bool drops_last_link = false;
};

// Counts the inodes that `request` unlinks, renames, punches a hole in, or changes the attributes of. Omits a
// truncation or a hole that frees more than it copies, and a record that cannot be read.
RecordCopies estimate_record_copies(SetState& state, const pb::SetRequest& request,
                                    std::uint64_t unrepaired_revival);

}  // namespace shoal
