// The ordered stages that a mutation passes before each of its proposals. admit_mutation lists them.
#pragma once

#include <variant>

#include "server/admission/member_backlog.h"
#include "server/admission/refusal_fence.h"
#include "server/admission/request_gate.h"
#include "server/admission/space_gate.h"
#include "server/data/open_write_deadlines.h"
#include "server/directories/attachment_fetcher.h"
#include "server/leases/lease_manager.h"
#include "server/leases/page_permit_manager.h"
#include "server/leases/short_lease_manager.h"
#include "server/leases/write_lease_recaller.h"
#include "server/projects/quota_gate.h"

namespace shoal {

// A smaller mutation does not wait for the proposals of bulk writes.
constexpr std::int64_t kMinLimitedBytes = kKiB;

// The parts of a leader that the stages use.
struct AdmissionContext {
  LeaderContext& leader;
  RequestGate& gate;
  SpaceGate& space_gate;
  QuotaGate& quota_gate;
  LeaseManager& leases;
  WriteLeaseRecaller& write_leases;
  ShortLeaseManager& short_leases;
  OpenWriteDeadlines& open_writes;
  PagePermitManager& page_permits;
  AttachmentFetcher attachments{leader};
  RefusalFence refusals{leader};
  RecordQueues fragmented_chunks{leader.loop};  // The writers of a chunk, since one found it fragmented.
  MemberBacklog member_backlog{};
  Notifier proposal_finished{leader.loop};
  std::int64_t proposed_bytes = 0;  // The reservations of the commands that are in the log and not applied.
};

// One mutation from its arrival to its reply, with the resources that the stages have acquired for it.
struct Mutation {
  Mutation(AdmissionContext& context, pb::SetRequest& borrowed_request, std::vector<Bytes> request_payloads,
           const pb::SetCommand* plan);
  Mutation(const Mutation&) = delete;
  Mutation& operator=(const Mutation&) = delete;
  ~Mutation() { command.unsafe_arena_release_request(); }
  [[nodiscard]] std::int64_t get_reserved_bytes() const { return space ? space->get_byte_count() : 0; }

  pb::SetRequest& request;
  std::vector<Bytes> payloads;
  pb::SetCommand command;  // Borrows `request`.
  bool is_batched = false;
  bool is_chunk_fragmented = false;  // A proposal has failed with kFragmented.
  MonotonicTime call_start_time;

  // Kept between proposals.
  std::optional<ShortLeaseManager::Change> short_lease_change;
  std::optional<SpaceGate::Reservation> space;
  std::optional<QuotaGate::Reservation> quota;
  std::optional<RefusalFence::Proposal> fenced_proposal;
  RecordQueues::Ticket lock_ticket;
  RecordQueues::Ticket chunk_ticket;
  std::optional<PagePermitManager::Change> content_change;

  // Valid for one proposal.
  LeaseManager::RevocationList revocations;
  pb::Outcome layout_refusal;  // The details of kDirectoryIsWide.
  MonotonicTime deadline;      // The command must enter the log before it.
};

// A stage returns its result, or a task for it if it has to wait. Success continues with the next stage, and
// kBlocked starts again at the first. Any other error refuses the mutation.
using StageResult = std::variant<Status, Task<Status>>;
using AdmissionStage = StageResult (*)(AdmissionContext&, Mutation&);

bool is_space_refusal(ErrorCode code);
// True if `code` tells the client that the mutation has not happened and never will.
bool is_final_refusal(ErrorCode code);

// Runs the stages in order. After success, the caller must propose mutation.command before it suspends.
Task<Status> admit_mutation(AdmissionContext& context, Mutation& mutation);

// Queues a write behind the other writers of its chunk, if one of them has found it fragmented.
void join_chunk_queue(AdmissionContext& context, Mutation& mutation);

}  // namespace shoal
