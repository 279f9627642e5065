// Ends the write leases that other sessions' requests conflict with, and those of silent holders. A holder
// answers a recall by saving its buffered writes and closing its tail. It loses the lease otherwise, which
// leaves the file incomplete until it does that, only if it is evicted, or if for kWriteLeaseTimeout it
// - is silent, and no overload explains it.
// - cannot reach a set that has some of its chunks and that answers this leader.
// That duration is logged, so the next leader or owner continues it.
#pragma once

#include "server/leases/set_prober.h"
#include "server/leases/watch_table.h"
#include "server/service/overload_detector.h"

namespace shoal {

class WriteLeaseRecaller {
 public:
  WriteLeaseRecaller(LeaderContext& context, LeaseLog& log, HolderConnections& connections,
                     WatchTable& watches, const OverloadDetector& overload);

  void start_recall(InodeId inode_id);
  // Returns once the file's present write lease has ended. Fails with kUnavailable after kMaxQueueWait.
  Task<Status> recall_lease(InodeId inode_id);
  [[nodiscard]] bool is_recalling(InodeId inode_id) const { return recalls_.contains(inode_id); }
  // Returns once the present write leases of an evicted client have ended.
  Task<Status> recall_client_leases(std::uint64_t holder_id);
  // For a recovery, which evicts every client.
  void revoke_all_leases();
  // For an acknowledge_recall.
  void record_stalled_writes(const pb::SetRequest& request);

 private:
  // A condition that has been observed from `start_time` to `end_time`, at intervals of at most kMaxGap.
  struct Period {
    static constexpr Duration kMaxGap = 2s;

    [[nodiscard]] bool is_current(MonotonicTime now) const { return now <= end_time + kMaxGap; }
    void extend_to(MonotonicTime now);

    MonotonicTime start_time = MonotonicTime::min();
    MonotonicTime end_time = MonotonicTime::min();
  };

  struct Recall {
    // Returns for how long the holder has been unable to reach a set, or 0 if it reaches all.
    [[nodiscard]] Duration measure_partition(MonotonicTime now) const;

    MonotonicTime start_time;
    Duration inherited_duration{};  // Logged before start_time.
    Period partition;
    Duration max_live_silence{};  // The greatest of OverloadDetector during the recall.
    bool is_logging_silence = false;
  };

  Task<> run_recall(InodeId inode_id);
  // Returns for how long the holder has been both recalled and silent.
  [[nodiscard]] Duration measure_silence(std::uint64_t holder_id, const Recall& recall) const;
  Task<> log_silence(pb::LeaseRecord record, Duration silence);
  Task<> recall_unwatched_leases();

  LeaderContext& context_;
  LeaseLog& log_;
  HolderConnections& connections_;
  WatchTable& watches_;
  const OverloadDetector& overload_;
  SetProber prober_{context_};
  std::map<InodeId, Recall> recalls_;
  TaskScope tasks_;
};

}  // namespace shoal
