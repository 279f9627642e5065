// Serves a replica set's requests for one term of leadership. Destroying it fails the requests in progress.
#pragma once

#include "server/append_batcher.h"
#include "server/chunk_collector.h"
#include "server/client_manager.h"
#include "server/closed_file_collector.h"
#include "server/directory_time_poller.h"
#include "server/directory_time_reporter.h"
#include "server/directory_widener.h"
#include "server/file_watch_manager.h"
#include "server/garbage_collector.h"
#include "server/leader_context.h"
#include "server/lease_manager.h"
#include "server/lease_proxy.h"
#include "server/lock_expirer.h"
#include "server/lock_holder_poller.h"
#include "server/lock_queues.h"
#include "server/move_announcer.h"
#include "server/move_sender.h"
#include "server/mutation_mix.h"
#include "server/mutation_proposer.h"
#include "server/page_lease_manager.h"
#include "server/replacement_batcher.h"
#include "server/request_gate.h"
#include "server/restoration_gate.h"
#include "server/short_lease_manager.h"
#include "server/space_gate.h"
#include "server/usage_reporter.h"

namespace shoal {

// One validated request in progress. Everything that it refers to outlives the task that serves it.
struct LeaderCall {
  ConnectionId connection_id = 0;
  pb::SetRequest& request;
  std::vector<Bytes> payloads;
  SetReply& reply;  // Empty at first.
};

// The parts are public for the `serve` functions of the operations. A part gets the others that it needs from
// its constructor.
class SetLeader {
 public:
  SetLeader(SetStateMachine& machine, ReplicatedLog& log, Transport& transport, VolumeLayout& layout);

  Task<> handle_request(LeaderCall& call);
  // Waits until no transaction and no lease blocks the read `request`, and its entries are restored.
  Task<Status> wait_until_readable(const pb::SetRequest& request);
  void handle_applied_command();
  void record_handle_renewal(const LeaderCall& call);

  LeaderContext context;
  RequestGate gate;
  RestorationGate restoration_gate{context};
  FileUseLog file_uses;
  LeaseManager leases;
  LeaseProxy proxy;
  ShortLeaseManager short_leases;
  MoveAnnouncer move_announcer;
  GarbageCollector garbage_collector;
  LockExpirer lock_expirer{context};
  OpenWriteDeadlines open_writes{context};
  PendingAppends pending_appends{context};
  ChunkCollector chunk_collector;
  ClosedFileCollector closed_files;
  UsageReporter usage_reporter{context, closed_files};
  SpaceGate space_gate{context, closed_files, usage_reporter};
  MutationProposer proposer;
  StripeGate stripe_gate{context, open_writes};
  AppendBatcher appends{context, proposer, stripe_gate, pending_appends};
  ReplacementBatcher replacements{context, proposer};
  FileWatchManager file_watches;
  PageLeaseManager page_leases;
  ClientManager clients;
  DirectoryWidener widener;
  DirectoryTimeReporter directory_times;
  DirectoryTimePoller directory_time_poller{context, leases};
  MutationMix mutation_mix;
  LockQueues lock_queues;
  LockHolderPoller lock_holders;
  MoveSender move_sender;
};

}  // namespace shoal
