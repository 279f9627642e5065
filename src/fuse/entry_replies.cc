#include "fuse/entry_replies.h"

#include <algorithm>
#include <ctime>
#include <fstream>

#include "fuse/thread_status.h"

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

Duration get_timeout_rounding() {
  static const Duration kJiffy = [] {
    timespec resolution = {};
    ::clock_getres(CLOCK_MONOTONIC_COARSE, &resolution);
    return std::chrono::ceil<Duration>(std::chrono::nanoseconds(resolution.tv_nsec));
  }();
  return 2 * kJiffy;
}

std::shared_ptr<EntryReply> EntryReplies::add_reply(pid_t thread_id, Duration timeout) {
  confirm_reply(thread_id);
  auto reply = std::make_shared<EntryReply>(
      EntryReply{.thread_id = thread_id, .timeout = timeout, .sent_at = loop_.now()});
  if (thread_id != 0) unconfirmed_replies_[thread_id] = reply;
  return reply;
}

std::shared_ptr<EntryReply> EntryReplies::add_rename_reply(pid_t thread_id, Duration remaining_timeout) {
  std::shared_ptr<EntryReply> reply = add_reply(thread_id, remaining_timeout);
  reply->expiry_time = reply->sent_at + remaining_timeout + get_timeout_rounding();
  return reply;
}

void EntryReplies::confirm_reply(pid_t thread_id) {
  const auto item = unconfirmed_replies_.extract(thread_id);
  if (item.empty()) return;
  EntryReply& reply = *item.mapped();
  reply.is_applied = true;
  reply.expiry_time = std::min(reply.expiry_time, loop_.now() + reply.timeout + get_timeout_rounding());
}

void EntryReplies::remove_expired(ReplyList& replies) {
  std::erase_if(replies, [this, now = loop_.now()](const std::shared_ptr<EntryReply>& reply) {
    if (reply->expiry_time > now) return false;
    if (!reply->is_applied) confirm_reply(reply->thread_id);
    return true;
  });
}

bool EntryReplies::has_resumed(EntryReply& reply) const {
  if (has_applied_reply(reply.thread_id)) return true;
  const std::optional<Duration> cpu_time = find_cpu_time(reply.thread_id);
  if (!cpu_time) return loop_.now() - reply.sent_at >= kResumeTimeout;
  if (!reply.first_cpu_time) reply.first_cpu_time = cpu_time;
  return !is_runnable(reply.thread_id) || *cpu_time - *reply.first_cpu_time >= kResumedCpuTime;
}

bool EntryReplies::poll_replies(ReplyList& replies) {
  remove_expired(replies);
  for (const std::shared_ptr<EntryReply>& reply : replies) {
    if (!reply->is_applied && has_resumed(*reply)) confirm_reply(reply->thread_id);
  }
  return std::ranges::all_of(replies, &EntryReply::is_applied);
}

}  // namespace shoal
