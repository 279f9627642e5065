// Decides when each member is sent the released entries.
//
// A commit needs only a majority, so the fastest members that form one with the leader get small entries at
// once, and the others a few milliseconds later, as one batch. Under light load that saves a third of the
// syncs and messages of a group of three. If a fast member stalls, the others get the entries within two
// minority_delay, and the one that overtakes it replaces it.
#pragma once

#include "raft/quorum.h"
#include "raft/scheduled_call.h"

namespace shoal::raft {

class AppendScheduler {
 public:
  AppendScheduler(Node& node, Quorum& quorum);

  // With `needs_all_members`, no member waits.
  void release(LogIndex last_index, bool needs_all_members);
  // When released entries were last sent to a majority and to the disk.
  [[nodiscard]] MonotonicTime get_send_time() const { return send_time_; }

 private:
  void send_to_majority();
  void start_tick();
  void send_to_all();

  Node& node_;
  Quorum& quorum_;
  LogIndex last_index_ = 0;
  LogIndex last_index_sent_to_all_ = 0;
  MonotonicTime send_time_ = MonotonicTime::min();
  bool needs_all_members_ = false;
  int tick_count_ = 0;  // 0 while no entry is withheld.
  Timer timer_;
  ScheduledCall send_call_;
};

}  // namespace shoal::raft
