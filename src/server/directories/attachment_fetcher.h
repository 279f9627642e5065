// Asks the homes of wide directories whether this set may attach to them (see
// state/namespace/wide_directories.h). Concurrent calls for one directory share a request, so a burst of
// first changes does not load its home.
#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "server/service/leader_context.h"

namespace shoal {

class AttachmentFetcher {
 public:
  explicit AttachmentFetcher(LeaderContext& context) : context_(context) {}

  // Fails with the home's error, and with kInvalidArgument if the directory is not wide.
  Task<Result<pb::Attachment>> fetch_attachment(InodeId directory_id, std::uint64_t session_id);

 private:
  Task<Result<pb::Attachment>> call_home(InodeId directory_id, std::uint64_t session_id);
  Task<> answer_waiters(InodeId directory_id, std::uint64_t session_id);

  LeaderContext& context_;
  absl::btree_map<InodeId, std::vector<Promise<Result<pb::Attachment>>>> waiters_;
  TaskScope tasks_;
};

}  // namespace shoal
