// Serves a replica set's requests for one term of leadership. Destroying it fails the requests in progress.
#pragma once

#include "server/append_batcher.h"
#include "server/chunk_collector.h"
#include "server/closed_file_collector.h"
#include "server/directory_time_reporter.h"
#include "server/directory_widener.h"
#include "server/file_watch_manager.h"
#include "server/garbage_collector.h"
#include "server/leader_context.h"
#include "server/lease_manager.h"
#include "server/lock_expirer.h"
#include "server/lock_queues.h"
#include "server/move_announcer.h"
#include "server/move_sender.h"
#include "server/mutation_mix.h"
#include "server/mutation_proposer.h"
#include "server/page_lease_manager.h"
#include "server/replacement_batcher.h"
#include "server/request_gate.h"
#include "server/space_gate.h"
#include "server/usage_reporter.h"

namespace shoal {

class SetLeader {
 public:
  SetLeader(SetStateMachine& machine, ReplicatedLog& log, Transport& transport, VolumeLayout& layout);

  // Requires a validated `request` and an empty `reply`, which outlive the task.
  Task<> handle_request(ConnectionId connection_id, pb::SetRequest& request, std::vector<Bytes> payloads,
                        SetReply& reply);
  // Waits until no transaction and no lease blocks the read `request`.
  Task<Status> wait_until_readable(const pb::SetRequest& request);
  void handle_applied_command();
  Task<bool> drain_leases() { return leases_.drain(kAllSlots); }
  void resume_lease_grants() { leases_.resume_grants(); }
  [[nodiscard]] const PageLeaseManager& get_page_leases() const { return page_leases_; }
  FileUseLog& get_file_uses() { return file_uses_; }

  [[nodiscard]] std::uint64_t get_leader_token() const { return proposer_.get_leader_token(); }
  [[nodiscard]] const RequestDeadlines& get_deadlines() const { return context_.deadlines; }
  [[nodiscard]] std::uint64_t get_exported_bytes() const { return move_sender_.get_exported_bytes(); }

 private:
  Task<> dispatch_request(ConnectionId connection_id, pb::SetRequest& request, std::vector<Bytes> payloads,
                          SetReply& reply);
  Task<> handle_delayed_request(ConnectionId connection_id, pb::SetRequest& request,
                                std::vector<Bytes> payloads, SetReply& reply);
  Task<> handle_mutation(ConnectionId connection_id, pb::SetRequest& request, std::vector<Bytes> payloads,
                         SetReply& reply);
  Task<> handle_page_lease_change(ConnectionId connection_id, pb::SetRequest& request, SetReply& reply);
  Task<> handle_chunk_change(pb::SetRequest& request, std::vector<Bytes> payloads, SetReply& reply);
  Task<Status> handle_run_move(const pb::SetRequest& request, SetReply& reply);
  Task<> handle_import(pb::SetRequest& request, std::vector<Bytes> payloads, SetReply& reply);
  Task<> handle_touch(pb::SetRequest& request, SetReply& reply);
  Task<> handle_pin(pb::SetRequest& request, SetReply& reply);
  Task<Status> handle_pull_entries(const pb::SetRequest& request, SetReply& reply);
  Task<Status> handle_read(ConnectionId connection_id, const pb::SetRequest& request, SetReply& reply);
  Task<> wait_for_announced_releases(InodeId inode_id, std::uint64_t session_id, const pb::FileLock& lock);
  void update_lock_queue(const pb::FindLockConflict& query);
  Task<Status> handle_resolve(pb::SetRequest& request);
  Task<Status> raise_clock(Timestamp timestamp);

  LeaderContext context_;
  RequestGate gate_;
  LeaseManager leases_;
  MoveAnnouncer move_announcer_;
  GarbageCollector garbage_collector_;
  LockExpirer lock_expirer_{context_};
  ChunkCollector chunk_collector_;
  FileUseLog file_uses_;
  ClosedFileCollector closed_files_;
  UsageReporter usage_reporter_{context_, closed_files_};
  SpaceGate space_gate_{context_, closed_files_, usage_reporter_};
  MutationProposer proposer_;
  StripeGate stripe_gate_{context_};
  AppendBatcher appends_{context_, proposer_, stripe_gate_};
  ReplacementBatcher replacements_{context_, proposer_};
  FileWatchManager file_watches_;
  PageLeaseManager page_leases_;
  DirectoryWidener widener_;
  DirectoryTimeReporter directory_times_;
  MutationMix mutation_mix_;
  LockQueues lock_queues_;
  MoveSender move_sender_;
};

}  // namespace shoal
