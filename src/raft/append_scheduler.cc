#include "raft/append_scheduler.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

#include "raft/node.h"
#include "base/common/prototype_option.h"
#include "base/common/prototype_trace.h"

namespace shoal::raft {
namespace {

// While the majority keeps up, the minority's batch waits for this many entries or ticks of minority_delay.
constexpr LogIndex kMinorityBatchEntryCount = 192;
const bool kSendsToAll = get_prototype_option("ALL") != 0;
constexpr int kMaxTickCount = 5;

}  // namespace

AppendScheduler::AppendScheduler(Node& node, Quorum& quorum)
    : node_(node), quorum_(quorum), timer_(node.loop), send_call_(node.loop, [this] {
        send_time_ = node_.loop.now();
        // The followers' path is the longer one, so their messages leave before the local write starts.
        send_to_majority();
        if (last_index_ > node_.engine.get_durable_index())
          quorum_.get_own_write_latency().record_request(last_index_, node_.loop.now());
        node_.engine.request_sync();
      }) {}

void AppendScheduler::release(LogIndex last_index, bool needs_all_members) {
  last_index_ = last_index;
  needs_all_members_ |= needs_all_members;
  send_call_.schedule();
}

void AppendScheduler::send_to_majority() {
  absl::InlinedVector<RemoteMember*, 4> voters;
  std::size_t voter_count = 1;
  for (auto& [id, member] : quorum_.get_members()) {
    if (member.is_voter) ++voter_count;
    if (member.is_voter && member.is_available()) voters.push_back(&member);
  }
  const std::size_t needed_count = voter_count / 2;
  if (std::exchange(needs_all_members_, false) || voters.size() <= needed_count ||
      kSendsToAll) {
    return send_to_all();
  }
  std::ranges::sort(voters, std::greater(), [](const RemoteMember* voter) {
    return std::tuple(!voter->is_slow(), voter->replicator.get_match_index(),
                      voter->replicator.get_member().id());
  });
  for (std::size_t index = 0; index < needed_count; ++index)
    voters[index]->replicator.send_entries(last_index_);
  if (tick_count_ == 0) start_tick();
}

void AppendScheduler::start_tick() {
  ++tick_count_;
  timer_.start(node_.options.minority_delay, [this, index = last_index_] {
    const bool is_majority_late = node_.applier.get_commit_index() < index;
    if (is_majority_late || tick_count_ == kMaxTickCount ||
        last_index_ - last_index_sent_to_all_ >= kMinorityBatchEntryCount)
      return send_to_all();
    start_tick();
  });
}

void AppendScheduler::send_to_all() {
  timer_.cancel();
  tick_count_ = 0;
  last_index_sent_to_all_ = last_index_;
  for (auto& [id, member] : quorum_.get_members()) member.replicator.send_entries(last_index_);
}

}  // namespace shoal::raft
