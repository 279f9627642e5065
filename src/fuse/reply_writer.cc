#include "fuse/reply_writer.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <memory>

#include "fuse/thread_status.h"

namespace shoal {
namespace {

// A larger reply costs more to copy than its wakeup does.
constexpr std::size_t kMaxSubmittedSize = 17 * kKiB;
constexpr Duration kFlushTimeout = 30us;
constexpr int kRepliesPerMigration = 32;

void write_content(int descriptor, const std::string& content) {
  std::ignore = ::write(descriptor, content.data(), content.size());
}

void migrate_to_caller(pid_t caller_id) {
  const std::optional<unsigned> cpu_index = find_last_cpu(caller_id);
  cpu_set_t allowed_cpus = {};
  if (!cpu_index || std::cmp_equal(*cpu_index, ::sched_getcpu()) ||
      ::sched_getaffinity(0, sizeof(allowed_cpus), &allowed_cpus) != 0 ||
      !CPU_ISSET(*cpu_index, &allowed_cpus))
    return;
  cpu_set_t cpus = {};
  CPU_SET(*cpu_index, &cpus);
  ::sched_setaffinity(0, sizeof(cpus), &cpus);
  ::sched_setaffinity(0, sizeof(allowed_cpus), &allowed_cpus);
}

}  // namespace

ReplyWriter::ReplyWriter(AsioEventLoop& loop, int descriptor)
    : loop_(loop), descriptor_(descriptor), flush_timer_(loop), thread_([this] { run_thread(); }) {}

ReplyWriter::~ReplyWriter() {
  flush_reply();
  is_stopping_ = true;
  notify_thread();
  thread_.join();
}

void ReplyWriter::record_request(std::uint64_t request_id, pid_t caller_id) {
  flush_reply();
  // Requests that need no reply have no caller.
  if (caller_id != 0) caller_ids_[request_id] = caller_id;
}

ssize_t ReplyWriter::write_reply(std::uint64_t request_id, std::span<const iovec> parts) {
  flush_reply();
  const auto caller = caller_ids_.extract(request_id);
  std::size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  const bool is_eligible = caller && size <= kMaxSubmittedSize && loop_.get_spin_duration() > 0s;
  const ThreadState state = thread_state_;
  // A caller that preempted the thread is about to block, since it has sent this request.
  if (is_eligible && (state == ThreadState::kSpinning ||
                      (state == ThreadState::kBusy && caller.mapped() == last_submitted_reply_.caller_id))) {
    last_submitted_reply_.caller_id = caller.mapped();
    for (const iovec& part : parts)
      last_submitted_reply_.content.append(static_cast<const char*>(part.iov_base), part.iov_len);
    thread_state_ = ThreadState::kBusy;
    submitted_reply_ = new Reply(last_submitted_reply_);
    notify_thread();
    flush_timer_.start(kFlushTimeout, [this] { flush_reply(); });
    return static_cast<ssize_t>(size);
  }
  const ssize_t written_size = ::writev(descriptor_, parts.data(), static_cast<int>(parts.size()));
  if (is_eligible && written_size > 0) notify_thread();
  return written_size;
}

void ReplyWriter::flush_reply() {
  if (last_submitted_reply_.content.empty()) return;
  flush_timer_.cancel();
  delete submitted_reply_.exchange(nullptr);
  write_content(descriptor_, last_submitted_reply_.content);
  last_submitted_reply_.content.clear();
}

void ReplyWriter::notify_thread() {
  if (!has_work_.exchange(true)) has_work_.notify_one();
}

void ReplyWriter::run_thread() {
  pthread_setname_np(pthread_self(), "shoal-reply");
  const sched_param parameters = {};
  if (::sched_setscheduler(0, SCHED_IDLE, &parameters) != 0) return;
  pid_t caller_id = 0;
  int reply_count = 0;
  while (!is_stopping_) {
    wait_for_work();
    const std::unique_ptr<Reply> reply(submitted_reply_.exchange(nullptr));
    if (!reply) continue;
    write_content(descriptor_, reply->content);
    reply_count = std::exchange(caller_id, reply->caller_id) == reply->caller_id ? reply_count + 1 : 1;
    if (reply_count % kRepliesPerMigration == 8) migrate_to_caller(caller_id);
  }
}

void ReplyWriter::wait_for_work() {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + 1600us;
  // The first yield lets a caller run that the scheduler did not prefer at once.
  for (std::this_thread::yield(); !has_work_; std::this_thread::yield()) {
    const bool is_expired = std::chrono::steady_clock::now() >= deadline;
    thread_state_ = is_expired ? ThreadState::kBlocked : ThreadState::kSpinning;
    if (is_expired) has_work_.wait(false);
  }
  has_work_ = false;
}

}  // namespace shoal
