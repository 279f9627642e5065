// Takes a mutation through the log: it runs the admission stages, defragments chunks, and proposes again when
// the state machine finds that the mutation is blocked after all.
//
// A refusal that tells the client that the mutation did not happen is logged too. Otherwise a delayed
// duplicate of the request could still take effect. kDirectoryIsWide is not, since a directory stays wide.
// Neither is a refusal for lack of space, if the RefusalFence can stop the duplicates.
#pragma once

#include "server/admission/admission_stages.h"
#include "server/admission/deferred_access_times.h"
#include "server/admission/writer_meter.h"
#include "server/data/chunk_rewriter.h"

namespace shoal {

class MutationProposer {
 public:
  MutationProposer(LeaderContext& context, RequestGate& gate, SpaceGate& space_gate, QuotaGate& quota_gate,
                   LeaseManager& leases, WriteLeaseRecaller& write_leases, ShortLeaseManager& short_leases,
                   OpenWriteDeadlines& open_writes, PagePermitManager& page_permits)
      : context_(context), admission_{context,      gate,         space_gate,  quota_gate,  leases,
                                      write_leases, short_leases, open_writes, page_permits} {}

  // Replaces `response`. Does not change `request`, which the command borrows. The command starts as
  // a copy of `plan`, which has no request.
  Task<> propose(pb::SetRequest& request, std::vector<Bytes> payloads, pb::SetResponse& response,
                 Urgency urgency = Urgency::kImmediate, const pb::SetCommand* plan = nullptr);
  [[nodiscard]] std::uint64_t get_leader_token() const { return admission_.refusals.get_token(); }

 private:
  // Returns false if `refusal` has to be logged. Otherwise replies with it, or redirects the request.
  bool try_refuse_unlogged(Mutation& mutation, const Status& refusal, pb::SetResponse& response);
  // As try_refuse_unlogged, for a refusal with `code` whose duplicates the RefusalFence may be able to stop.
  bool try_fence_refusal(const pb::SetRequest& request, ErrorCode code, pb::Outcome& outcome);
  // Fails with kNoSpace, kCorruption or kUnavailable.
  Task<Status> defragment_written_chunk(Mutation& mutation);

  LeaderContext& context_;
  AdmissionContext admission_;
  WriterMeter writers_;
  ChunkRewriter chunk_rewriter_{context_, admission_.space_gate};
  DeferredAccessTimes deferred_access_times_{context_, admission_.leases};
};

}  // namespace shoal
