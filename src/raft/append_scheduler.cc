#include "raft/append_scheduler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "raft/node.h"

namespace shoal::raft {

AppendScheduler::AppendScheduler(Node& node, Quorum& quorum)
    : node_(node), quorum_(quorum), timer_(node.loop), send_call_(node.loop, [this] {
        // The followers' path is the longer one, so their messages leave before the local write starts.
        send_to_majority();
        node_.engine.request_sync();
      }) {}

void AppendScheduler::release(LogIndex last_index, bool is_bulk) {
  last_index_ = last_index;
  has_bulk_ |= is_bulk;
  send_call_.schedule();
}

void AppendScheduler::send_to_majority() {
  absl::InlinedVector<Replicator*, 4> voters;
  std::size_t voter_count = 1;
  for (auto& [id, member] : quorum_.get_members()) {
    if (member.is_voter) ++voter_count;
    if (member.is_voter && member.is_available()) voters.push_back(&member.replicator);
  }
  const std::size_t needed_count = voter_count / 2;
  if (std::exchange(has_bulk_, false) || voters.size() <= needed_count ||
      node_.options.minority_delay == 0s) {
    return send_to_all();
  }
  std::ranges::sort(voters, std::greater(), [](const Replicator* voter) {
    return std::pair(voter->get_match_index(), voter->get_member().id());
  });
  for (std::size_t index = 0; index < needed_count; ++index) voters[index]->send_entries(last_index_);
  if (std::exchange(is_timer_running_, true)) return;
  timer_.start(node_.options.minority_delay, [this] {
    is_timer_running_ = false;
    send_to_all();
  });
}

void AppendScheduler::send_to_all() {
  for (auto& [id, member] : quorum_.get_members()) member.replicator.send_entries(last_index_);
}

}  // namespace shoal::raft
