// Bounds the reads of /proc that need a process's exec_update_lock, such as its files syscall and io.
//
// execve can hold that lock while it waits for this mount: for writeback, a FLUSH or an asynchronous request.
// It first waits for the process's other threads to end. So the lock is free of such a holder while a thread
// waits for any other request. Every other thread is read on a worker thread, which is abandoned if it
// blocks.
//
// Thread safety: an inspector serves the thread that has created it, which may have only one. A thread
// without an inspector reads /proc directly.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <functional>
#include <memory>
#include <type_traits>

namespace shoal {

class ThreadInspector {
 public:
  ThreadInspector();
  ThreadInspector(const ThreadInspector&) = delete;
  ThreadInspector& operator=(const ThreadInspector&) = delete;
  ~ThreadInspector();

  // Returns the result of `read_thread`, or a value-initialized one if it blocks. It must own its data.
  template <typename Function>
  static std::invoke_result_t<Function> inspect_thread(pid_t thread_id, Function read_thread) {
    ThreadInspector* const inspector = find_required_inspector(thread_id);
    if (inspector == nullptr) return read_thread();
    const auto result = std::make_shared<std::invoke_result_t<Function>>();
    if (!inspector->try_run(thread_id, [result, read_thread] { *result = read_thread(); })) return {};
    return std::move(*result);
  }

 private:
  friend class WaitingThread;
  struct Worker;

  // Returns null if the calling thread may read the files of `thread_id` itself.
  static ThreadInspector* find_required_inspector(pid_t thread_id);
  // Returns false if `job` has blocked, or an earlier one for `thread_id` still is.
  bool try_run(pid_t thread_id, std::function<void()> job);

  std::shared_ptr<Worker> worker_;
  absl::flat_hash_map<pid_t, std::shared_ptr<Worker>> blocked_workers_;  // By the inspected thread.
  absl::flat_hash_map<pid_t, int> request_counts_;                       // Of the waiting threads.
};

// Exists only while the thread cannot return from an unanswered request other than FLUSH.
class WaitingThread {
 public:
  explicit WaitingThread(pid_t thread_id);
  WaitingThread(const WaitingThread&) = delete;
  WaitingThread& operator=(const WaitingThread&) = delete;
  ~WaitingThread();

 private:
  pid_t thread_id_;
};

}  // namespace shoal
