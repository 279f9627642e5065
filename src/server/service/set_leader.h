// Serves a replica set's requests for one term of leadership. Destroying it fails the requests in progress.
#pragma once

#include "server/admission/mutation_mix.h"
#include "server/admission/mutation_proposer.h"
#include "server/admission/request_gate.h"
#include "server/admission/space_gate.h"
#include "server/data/append_batcher.h"
#include "server/data/append_turns.h"
#include "server/directories/directory_time_collector.h"
#include "server/directories/directory_time_reporter.h"
#include "server/directories/directory_widener.h"
#include "server/directories/move_announcer.h"
#include "server/directories/replacement_batcher.h"
#include "server/directories/share_leases.h"
#include "server/directories/share_poller.h"
#include "server/gc/chunk_collector.h"
#include "server/gc/closed_file_collector.h"
#include "server/gc/garbage_collector.h"
#include "server/history/catalog_ticker.h"
#include "server/history/history_collector.h"
#include "server/leases/file_watch_manager.h"
#include "server/leases/heartbeat_relay.h"
#include "server/leases/lease_manager.h"
#include "server/leases/lease_proxy.h"
#include "server/leases/page_lease_manager.h"
#include "server/leases/page_permit_manager.h"
#include "server/leases/short_lease_manager.h"
#include "server/locks/lock_expirer.h"
#include "server/locks/lock_holder_poller.h"
#include "server/locks/lock_queues.h"
#include "server/migration/full_replication.h"
#include "server/migration/move_sender.h"
#include "server/projects/project_home.h"
#include "server/projects/project_reporter.h"
#include "server/service/client_manager.h"
#include "server/service/leader_context.h"
#include "server/service/usage_reporter.h"
#include "server/service/witness_lease.h"

namespace shoal {

// One validated request in progress. Everything that it refers to outlives the task that serves it.
struct LeaderCall {
  ConnectionId connection_id = 0;
  pb::SetRequest& request;
  std::vector<Bytes> payloads;
  SetReply& reply;            // Empty at first.
  std::uint64_t call_id = 0;  // As in Peer, or 0 for a call within the leader.
};

// The parts are public for the `serve` functions of the operations. A part gets the others that it needs from
// its constructor.
class SetLeader {
 public:
  SetLeader(SetStateMachine& machine, ReplicatedLog& log, Transport& transport, VolumeLayout& layout,
            HolderConnections& connections);

  Task<> handle_request(LeaderCall& call);
  // Waits until no transaction and no lease blocks the read `request`.
  Task<Status> wait_until_readable(const pb::SetRequest& request);
  void handle_applied_command();
  void record_handle_renewal(const LeaderCall& call);

  LeaderContext context;
  HolderConnections& holder_connections;
  WitnessLease witness_lease{context};
  SetId missing_set_id = 0;  // From the last SetIncarnation.
  RequestGate gate;
  ProjectHome project_home{context};
  ProjectReporter project_reporter{context};
  QuotaGate quota_gate{context, project_reporter};
  OverloadDetector overload;
  FileUseLog file_uses;
  LeaseLog lease_log{context};
  WatchTable watches;
  WriteLeaseRecaller write_leases;
  LeaseManager leases;
  LeaseProxy proxy;
  HeartbeatRelay heartbeats{context};
  ShortLeaseManager short_leases;
  MoveAnnouncer move_announcer;
  GarbageCollector garbage_collector;
  LockExpirer lock_expirer{context, overload};
  OpenWriteDeadlines open_writes{context};
  PendingAppends pending_appends{context};
  ChunkCollector chunk_collector;
  ClosedFileCollector closed_files;
  HistoryCollector history_collector{context};
  CatalogTicker catalog_ticker{context};
  UsageReporter usage_reporter{context, closed_files};
  SpaceGate space_gate{context, closed_files, usage_reporter};
  FileWatchManager file_watches;
  PagePermitManager page_permits;
  MutationProposer proposer;
  StripeGate stripe_gate{context, open_writes};
  AppendTurns append_turns{context.loop};
  AppendBatcher appends{context, proposer, stripe_gate, pending_appends};
  ReplacementBatcher replacements{context, proposer};
  RecordQueues access_time_updates{context.loop};
  PageLeaseManager page_leases;
  ClientManager clients;
  DirectoryWidener widener;
  DirectoryTimeReporter directory_times;
  ShareLeases share_leases{context, leases};
  SharePoller share_poller{context};
  DirectoryTimeCollector directory_time_collector{context, gate, share_leases};
  MutationMix mutation_mix;
  LockQueues lock_queues;
  LockHolderPoller lock_holders;
  ReplicationChecker replication_checker{context};
  MoveSender move_sender;
};

}  // namespace shoal
