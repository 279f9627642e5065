// Tells whether a thread can be waiting for a request that it has sent.
#pragma once

#include <sys/types.h>

#include <optional>

#include "mount/procfs/system_call.h"

namespace shoal {

// For a request that fails, or is not atomic, unless its call is identified.
constexpr Duration kRequiredCallTimeout = 1s;
// For find_call_unless_busy. It expires only if the caller gets almost no CPU time.
constexpr Duration kPreemptedCallerTimeout = 30s;

// A thread that waits for a request sleeps within this CPU time. An asynchronous submitter may never sleep.
constexpr Duration kMaxCpuTimeBeforeSleep = 10ms;

// These two need no permission to trace the thread.
bool has_thread_ended(pid_t thread_id);
// No value if the thread is not visible.
std::optional<Duration> read_cpu_time(pid_t thread_id);
// True if the thread is runnable or untraceable, or waits for FUSE or for the direct I/O of a known file
// system.
bool may_be_in_direct_io(pid_t thread_id);
// True if the thread has ended, or sleeps in a kernel function that does not belong to FUSE. Its unanswered
// requests are then asynchronous. False if that is unknown.
bool is_idle_outside_fuse(pid_t thread_id);

// For a request whose caller may not wait for it. As find_system_call, but a thread that was preempted does
// not count as a busy submitter.
Task<std::optional<SystemCall>> find_call_unless_busy(EventLoop& loop, pid_t thread_id, Duration timeout);

enum class SubmissionState : std::uint8_t {
  kUnknown,     // The mount may not trace the thread, or it sends one request at a time.
  kInProgress,  // It can queue further requests of its call.
  kComplete,    // It has queued all of them, and waits for the replies.
};

// For the caller of an unanswered WRITE that extends a file.
SubmissionState read_submission_state(pid_t thread_id);

}  // namespace shoal
