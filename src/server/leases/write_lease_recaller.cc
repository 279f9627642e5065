#include "server/leases/write_lease_recaller.h"

#include "server/admission/record_queues.h"
#include "server/service/clock_error.h"
#include "state/namespace/silences.h"

namespace shoal {
namespace {

constexpr Duration kCheckPeriod = 1s;
// A holder whose long pause or partition has just ended gets this long to reconnect and renew.
constexpr Duration kMinRecallDuration = 2 * kLongWatchTerm;
// The renewals of a running holder keep its silence below this.
constexpr Duration kSilenceLogPeriod = 3 * kLeaseRenewalPeriod / 2;

pb::Recall make_recall(const pb::LeaseRecord& record) {
  pb::Recall message;
  message.set_session_id(record.holder_id());
  message.set_inode_id(record.inode_id());
  message.set_write_lease_id(record.write_lease_id());
  return message;
}

pb::LeaseRelease make_revocation(const pb::LeaseRecord& record) {
  return make_release({record.inode_id(), record.holder_id()}, record.write_sequence(), /*keeps_watch=*/true);
}

}  // namespace

WriteLeaseRecaller::WriteLeaseRecaller(LeaderContext& context, LeaseLog& log, HolderConnections& connections,
                                       WatchTable& watches, const OverloadDetector& overload)
    : context_(context), log_(log), connections_(connections), watches_(watches), overload_(overload) {
  tasks_.spawn(recall_unwatched_leases());
}

void WriteLeaseRecaller::start_recall(InodeId inode_id) {
  if (recalls_.try_emplace(inode_id).second) tasks_.spawn(run_recall(inode_id));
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

Task<Status> WriteLeaseRecaller::recall_client_leases(std::uint64_t holder_id) {
  std::vector<InodeId> inode_ids;
  for (const auto& [id, record] : context_.state.lease_records.get_records()) {
    if (id.second == holder_id && record.write_lease_id() != 0) inode_ids.push_back(id.first);
  }
  for (const InodeId inode_id : inode_ids) start_recall(inode_id);
  for (const InodeId inode_id : inode_ids) SHOAL_CO_TRY(co_await recall_lease(inode_id));
  co_return {};
}

void WriteLeaseRecaller::revoke_all_leases() {
  std::vector<pb::LeaseRelease> revocations;
  for (const auto& [id, record] : context_.state.lease_records.get_records()) {
    if (record.write_lease_id() != 0) revocations.push_back(make_revocation(record));
  }
  log_.start_releases(revocations, Urgency::kImmediate);
}

void WriteLeaseRecaller::Period::extend_to(MonotonicTime now) {
  if (!is_current(now)) start_time = now;
  end_time = now;
}

Duration WriteLeaseRecaller::Recall::measure_partition(MonotonicTime now) const {
  if (!partition.is_current(now)) return {};
  const Duration duration = partition.end_time - partition.start_time;
  // A failover itself can make a set unreachable for a moment.
  const bool is_continuation =
      partition.start_time <= start_time + kMinRecallDuration && duration >= Period::kMaxGap;
  return is_continuation ? inherited_duration + duration : duration;
}

void WriteLeaseRecaller::record_stalled_writes(const pb::SetRequest& request) {
  const InodeId inode_id = request.acknowledge_recall().stalled_inode_id();
  const auto recall = recalls_.find(inode_id);
  const pb::LeaseRecord* record = context_.state.lease_records.find_write_lease(inode_id);
  if (recall == recalls_.end() || record == nullptr || record->holder_id() != request.session_id()) return;
  // While a set is down for everybody, a revocation would lose writes that can still be saved.
  if (prober_.is_sender_partitioned(request)) recall->second.partition.extend_to(context_.loop.now());
}

Duration WriteLeaseRecaller::measure_silence(std::uint64_t holder_id, const Recall& recall) const {
  const MonotonicTime contact_time = watches_.get_contact_time(holder_id);
  const MonotonicTime start_time = contact_time == MonotonicTime::min()
                                       ? recall.start_time - recall.inherited_duration
                                       : std::max(recall.start_time, contact_time);
  return context_.loop.now() - start_time;
}

Task<> WriteLeaseRecaller::log_silence(pb::LeaseRecord record, Duration silence) {
  pb::SetCommand command;
  add_silence(command, make_key(Table::kLeaseRecord, record.inode_id(), record.holder_id()),
              record.write_lease_id(), silence);
  co_await context_.propose(command);
  if (const auto recall = recalls_.find(record.inode_id()); recall != recalls_.end())
    recall->second.is_logging_silence = false;
}

Task<> WriteLeaseRecaller::run_recall(InodeId inode_id) {
  Recall& recall = recalls_.at(inode_id);
  MonotonicTime push_time = recall.start_time = context_.loop.now();
  if (const pb::LeaseRecord* record = context_.state.lease_records.find_write_lease(inode_id))
    recall.inherited_duration = record->silence_ms() * 1ms;
  while (const pb::LeaseRecord* record = context_.state.lease_records.find_write_lease(inode_id)) {
    const MonotonicTime now = context_.loop.now();
    const std::uint64_t holder_id = record->holder_id();
    if (now >= push_time) {
      push_time = now + watches_.get_push_period();
      connections_.push_recall(make_recall(*record));
      const Duration silence = measure_silence(holder_id, recall);
      const MonotonicTime renewal_time = watches_.get_renewal_time(holder_id);
      recall.max_live_silence = std::max(recall.max_live_silence, overload_.get_max_live_silence());
      const Duration partition_duration = recall.measure_partition(now);
      // A successor would compare a logged silence with kWriteLeaseTimeout before it has found the overload.
      const Duration logged_silence =
          recall.max_live_silence > kWriteLeaseTimeout ? 0s : std::max(silence, partition_duration);
      // A logged silence precedes the takeover, after which a holder gets one term to find this leader.
      const bool is_silent =
          (silence >= kMinRecallDuration && now >= renewal_time + kWriteLeaseTimeout) ||
          (silence >= kWriteLeaseTimeout && now >= renewal_time + add_clock_error(kLongWatchTerm));
      if ((is_silent && silence >= recall.max_live_silence) || partition_duration >= kWriteLeaseTimeout ||
          context_.state.evicted_clients.get_ids().contains(holder_id)) {
        const pb::LeaseRelease revocation = make_revocation(*record);
        log_.start_releases({&revocation, 1}, Urgency::kImmediate);
      } else if (std::chrono::abs(logged_silence - record->silence_ms() * 1ms) >= kSilenceLogPeriod &&
                 !std::exchange(recall.is_logging_silence, true)) {
        tasks_.spawn(log_silence(*record, logged_silence));
      }
    }
    co_await context_.command_applied.wait_for(push_time - now);
  }
  recalls_.erase(inode_id);
}

// The holder of such a lease is silent, or has missed its grant. Its recall needs no conflict, so the leases
// of a dead host end on all sets at about the same time.
Task<> WriteLeaseRecaller::recall_unwatched_leases() {
  while (true) {
    co_await sleep_for(context_.loop, kCheckPeriod);
    for (const auto& [inode_id, holder_id] : context_.state.lease_records.get_write_lease_holders()) {
      if (context_.loop.now() >= watches_.get_expiry_time({inode_id, holder_id})) start_recall(inode_id);
    }
  }
}

}  // namespace shoal
