#include "tools/tree/host_threads.h"

namespace shoal::tree {
namespace {

// Enough to hide the round trips of a network file system, and to share the syncs of a local one.
constexpr std::size_t kThreadCount = 32;
constexpr std::size_t kMaxGroupSize = 16;

}  // namespace

HostThreads::HostThreads(EpollEventLoop& loop) : loop_(loop), pool_(loop, "shoal-copy", kThreadCount) {}

Future<bool> HostThreads::submit_call(Callback call, CallLength length) {
  CallGroup own_group;
  CallGroup& group = length == CallLength::kShort ? short_calls_ : own_group;
  group.calls.push_back(std::move(call));
  Future<bool> completion = group.completions.emplace_back(loop_).get_future();
  if (length == CallLength::kLong || group.calls.size() == kMaxGroupSize) {
    submit_group(std::exchange(group, {}));
  } else if (group.calls.size() == 1) {
    flush_timer_.start(0s, [this] { submit_group(std::exchange(short_calls_, {})); });
  }
  return completion;
}

void HostThreads::submit_group(CallGroup group) {
  if (group.calls.empty()) return;
  pool_.submit(
      [calls = std::move(group.calls)]() mutable {
        for (Callback& call : calls) call();
      },
      [completions = std::move(group.completions)] {
        for (const Promise<bool>& completion : completions) completion.set_value(true);
      });
}

}  // namespace shoal::tree
