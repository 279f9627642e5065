// The home's answers to a stat of a wide directory whose share lease would not last. The exact time is the
// latest change of any share. One poll of the share holders serves all calls that arrived before it, and the
// polls are paced, so no set's load grows with the callers.
//
// Invariant: before a time is returned, every share holder's clock has reached it. The next change therefore
// advances it, on whichever set.
#pragma once

#include <map>

#include "server/admission/request_gate.h"
#include "server/directories/share_leases.h"

namespace shoal {

class DirectoryTimeCollector {
 public:
  DirectoryTimeCollector(LeaderContext& context, RequestGate& gate, ShareLeases& share_leases)
      : context_(context), gate_(gate), share_leases_(share_leases) {}

  // The outcome has the attributes, and as its decision the last change. Without is_shared, the caller
  // may omit its proxy.
  Task<Result<pb::SetResponse>> collect_times(InodeId directory_id);

 private:
  struct Batch {
    void answer_calls(const Result<pb::SetResponse>& result);

    std::vector<Promise<Result<pb::SetResponse>>> calls;
    pb::SetResponse response;
    Timestamp timestamp = 0;  // Of `response`.
  };

  Task<> serve_directory(InodeId directory_id);
  // Answers `polled`, whose timestamp the clocks must reach, and gives `arrived` its response.
  Task<Status> run_poll(InodeId directory_id, Batch& polled, Batch& arrived);
  Task<Result<pb::Attributes>> read_attributes(InodeId directory_id);

  LeaderContext& context_;
  RequestGate& gate_;
  ShareLeases& share_leases_;
  std::map<InodeId, Batch> next_batches_;  // Has a directory while its serve_directory runs.
  TaskScope tasks_;
};

}  // namespace shoal
