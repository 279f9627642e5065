#include "server/service/set_leader.h"

#include <absl/cleanup/cleanup.h>

#include "server/admission/conflicts.h"
#include "server/service/operation.h"
#include "state/namespace/file_locks.h"
#include "state/namespace/retry_records.h"

namespace shoal {

SetLeader::SetLeader(SetStateMachine& machine, ReplicatedLog& log, Transport& transport, VolumeLayout& layout,
                     HolderConnections& connections)
    : context(machine, log, transport, layout),
      holder_connections(connections),
      gate(context),
      overload(context, transport),
      file_uses(context, transport, overload),
      watches(context, lease_log, connections),
      write_leases(context, lease_log, connections, watches, overload),
      leases(context, file_uses),
      proxy(context, transport, lease_log, connections),
      short_leases(context, transport),
      move_announcer(transport),
      garbage_collector(context, overload),
      chunk_collector(context, open_writes, pending_appends),
      closed_files(context, transport, file_uses, garbage_collector, chunk_collector, quota_gate),
      file_watches(context, lease_log, connections, watches, write_leases),
      page_permits(context, connections, watches, open_writes),
      proposer(context, gate, space_gate, quota_gate, leases, write_leases, short_leases, open_writes,
               page_permits),
      page_leases(context, transport, proposer, overload),
      clients(context, transport, leases, proxy, page_leases),
      widener(context, leases, short_leases),
      directory_times(context),
      lock_queues(
          context.loop,
          [this](InodeId inode_id) {
            // After a failed read, the waiters wake and get kUnavailable.
            Result<LocksBySession> locks = list_held_locks(context.state, inode_id);
            return locks ? *std::move(locks) : LocksBySession();
          },
          [&transport](ConnectionId connection_id) {
            return transport.describe_connection(connection_id).has_value();
          }),
      lock_holders(context, connections),
      move_sender(context, watches, short_leases, file_uses, directory_times) {
  widener.start_pending_widenings();
  directory_times.start_pending_report();
}

void SetLeader::handle_applied_command() {
  context.publish_clock();
  context.command_applied.notify_all();
  file_uses.handle_applied_command();
  leases.handle_applied_command();
  watches.handle_applied_command();
  file_watches.handle_applied_command();
  if (clients.try_handle_recovery()) write_leases.revoke_all_leases();
  project_reporter.handle_applied_command();
  widener.start_pending_widenings();
  directory_times.start_pending_report();
}

void SetLeader::record_handle_renewal(const LeaderCall& call) {
  for (const InodeId inode_id : call.request.renew_handles().inode_ids())
    garbage_collector.renew_handle(inode_id);
  closed_files.renew_handles(call.request.renew_handles());
  file_uses.record_reply(call.connection_id, call.request, call.reply.response);
}

Task<> SetLeader::handle_request(LeaderCall& call) {
  // A renewal proves that its sender is alive even if it then waits, or is refused.
  if (call.request.has_renew_handles()) record_handle_renewal(call);
  std::optional<LockExpirer::Renewal> lock_renewal;
  if (call.request.set_file_locks().was_holding()) lock_renewal.emplace(lock_expirer, call.request);
  if (call.request.has_set_file_locks()) lock_holders.record_contact(call.request.retry_id().session_id());
  if (call.request.has_renew_page_lease()) page_leases.start_renewal(call.request.page_lease_id());
  const absl::Cleanup finish_page_renewal = [&] {
    if (call.request.has_renew_page_lease()) page_leases.finish_renewal(call.request.page_lease_id());
  };
  watches.apply_releases(get_sender_id(call.request), call.request.lease_releases(),
                         call.request.has_retry_id());

  if (const Status ownership = move_sender.check_ownership_is_known(call.request); !ownership)
    co_return set_status(*call.reply.response.mutable_outcome(), ownership);
  // The holder's writes must not find this mutation in one of the file's queues.
  if (const InodeId inode_id =
          call.request.has_retry_id() ? find_write_leased_inode(context.state, call.request) : 0;
      inode_id != 0 && !may_have_run(context.state, call.request)) {
    const Status recall = co_await write_leases.recall_lease(inode_id);
    if (!recall) co_return set_status(*call.reply.response.mutable_outcome(), recall);
  }
  ShareLeases::Update lease_guard;
  if (const InodeId directory_id = share_leases.find_ordered_directory(call.request); directory_id != 0) {
    const Status status = co_await share_leases.hold_lease(directory_id, call.request, lease_guard);
    if (!status) co_return set_status(*call.reply.response.mutable_outcome(), status);
  }
  while (!move_sender.try_reserve_write_budget(call.request, call.payloads))
    co_await move_sender.wait_for_write_budget();
  ShortLeaseManager::Change change(short_leases, call.request);
  if (change.has_conflicts()) co_await change.recall_conflicts();
  const Status status = co_await find_operation(call.request)->serve(*this, call);
  if (!status) co_return set_status(*call.reply.response.mutable_outcome(), status);
  if (!call.request.has_retry_id()) co_return;
  pb::Outcome& outcome = *call.reply.response.mutable_outcome();
  change.grant_leases(call.request, call.connection_id, outcome);
  if (outcome.renamed_directory_id() == 0) co_return;
  // The request may have raised its change time, and it may have got its name after `change` was created.
  const ShortLeaseKeys renamed_keys{outcome.renamed_directory_id()};
  co_await short_leases.recall_leases(renamed_keys, call.request.retry_id().session_id());
}

Task<Status> SetLeader::wait_until_readable(const pb::SetRequest& request) {
  while (true) {
    SHOAL_CO_TRY(co_await gate.wait_until_runnable(request, true));
    if (const InodeId inode_id = find_write_leased_inode(context.state, request); inode_id != 0) {
      SHOAL_CO_TRY(co_await write_leases.recall_lease(inode_id));
      continue;
    }
    const auto leased_keys = find_lease_conflicts(context.state, request);
    if (leased_keys.empty()) co_return {};
    SHOAL_CO_TRY(co_await leases.remove_marks({leased_keys.begin(), leased_keys.end()}));
  }
}

}  // namespace shoal
