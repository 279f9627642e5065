#include "server/leases/write_lease_recaller.h"

#include "server/admission/record_queues.h"

namespace shoal {
namespace {

// A holder that is silent for less than this keeps the write leases that no other client needs.
constexpr Duration kUncontendedTimeout = 5min;
constexpr Duration kCheckPeriod = 5s;

pb::Recall make_recall(const pb::LeaseRecord& record, bool is_uncontended) {
  pb::Recall message;
  message.set_session_id(record.holder_id());
  message.set_inode_id(record.inode_id());
  message.set_write_lease_id(record.write_lease_id());
  message.set_is_uncontended(is_uncontended);
  return message;
}

}  // namespace

WriteLeaseRecaller::WriteLeaseRecaller(LeaderContext& context, LeaseLog& log, HolderConnections& connections,
                                       WatchTable& watches)
    : context_(context), log_(log), connections_(connections), watches_(watches) {
  tasks_.spawn(recall_unwatched_leases());
}

void WriteLeaseRecaller::start_recall(InodeId inode_id) {
  if (recalled_inode_ids_.insert(inode_id).second) tasks_.spawn(run_recall(inode_id));
}

Task<Status> WriteLeaseRecaller::recall_lease(InodeId inode_id) {
  const MonotonicTime deadline = context_.loop.now() + kMaxQueueWait;
  while (context_.state.lease_records.find_write_lease(inode_id) != nullptr) {
    if (context_.loop.now() >= deadline)
      co_return make_error(ErrorCode::kUnavailable, "another client has the write lease of inode {}",
                           inode_id);
    start_recall(inode_id);
    co_await context_.command_applied.wait_for(deadline - context_.loop.now());
  }
  co_return {};
}

Task<> WriteLeaseRecaller::run_recall(InodeId inode_id) {
  MonotonicTime push_time = context_.loop.now();
  while (const pb::LeaseRecord* record = context_.state.lease_records.find_write_lease(inode_id)) {
    const MonotonicTime now = context_.loop.now();
    const std::uint64_t holder_id = record->holder_id();
    if (now >= push_time) {
      push_time = now + watches_.get_push_period();
      connections_.push_recall(make_recall(*record, /*is_uncontended=*/false));
      if (now >= watches_.get_renewal_time(holder_id) + kWriteLeaseTimeout ||
          context_.state.evicted_clients.get_ids().contains(holder_id)) {
        const pb::LeaseRelease revocation =
            make_release({inode_id, holder_id}, record->write_sequence(), /*keeps_watch=*/true);
        log_.start_releases({&revocation, 1}, Urgency::kImmediate);
      }
    }
    co_await context_.command_applied.wait_for(push_time - now);
  }
  recalled_inode_ids_.erase(inode_id);
}

// Such a lease belongs to a holder that has ended, or that missed its grant.
Task<> WriteLeaseRecaller::recall_unwatched_leases() {
  while (true) {
    co_await sleep_for(context_.loop, kCheckPeriod);
    const MonotonicTime now = context_.loop.now();
    for (const auto& [id, record] : context_.state.lease_records.get_records()) {
      if (record.write_lease_id() == 0 || now < watches_.get_expiry_time(id)) continue;
      const MonotonicTime renewal_time = watches_.get_renewal_time(id.second);
      if (now >= renewal_time + kUncontendedTimeout) {
        start_recall(id.first);
      } else if (now < renewal_time + kLongWatchTerm) {
        // start_recall would revoke it after kWriteLeaseTimeout, although no request waits for it.
        connections_.push_recall(make_recall(record, /*is_uncontended=*/true));
      }
    }
  }
}

}  // namespace shoal
