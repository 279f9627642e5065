#include "mount/dentries/entry_replies.h"

#include <fstream>

#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

// Applying a reply takes microseconds.
constexpr Duration kResumedCpuTime = 10ms;
// For a thread whose state or CPU time /proc does not show.
constexpr Duration kResumeTimeout = 5s;

// Reading /proc/ID/stat instead would wait for an execve, which can be waiting for this mount.
std::optional<Duration> find_cpu_time(pid_t thread_id) {
  std::ifstream file(make_thread_file_path(thread_id, "schedstat"));
  std::int64_t time_ns = 0;
  return file >> time_ns ? std::optional<Duration>(time_ns * 1ns) : std::nullopt;
}

}  // namespace

std::shared_ptr<EntryReply> EntryReplies::add_reply(pid_t thread_id) {
  confirm_reply(thread_id);
  auto reply = std::make_shared<EntryReply>(EntryReply{.thread_id = thread_id, .sent_at = loop_.now()});
  if (thread_id != 0) unconfirmed_replies_[thread_id] = reply;
  return reply;
}

void EntryReplies::confirm_reply(pid_t thread_id) {
  const auto item = unconfirmed_replies_.extract(thread_id);
  if (!item.empty()) item.mapped()->is_applied = true;
}

bool EntryReplies::has_resumed(EntryReply& reply) const {
  if (has_applied_reply(reply.thread_id)) return true;
  const std::optional<Duration> cpu_time = find_cpu_time(reply.thread_id);
  if (!cpu_time) return loop_.now() - reply.sent_at >= kResumeTimeout;
  if (!reply.first_cpu_time) reply.first_cpu_time = cpu_time;
  return (!reply.is_rename && !is_runnable(reply.thread_id)) ||
         *cpu_time - *reply.first_cpu_time >= kResumedCpuTime;
}

bool EntryReplies::poll_reply(EntryReply& reply) {
  if (!reply.is_applied && has_resumed(reply)) {
    confirm_reply(reply.thread_id);
    reply.is_applied = true;  // confirm_reply ignores thread id 0.
  }
  return reply.is_applied;
}

}  // namespace shoal
