// Lowers the kernel's size of an open file. Only a reply can do that, so an own thread causes a GETATTR.
//
// That thread sets the size, and then zeroes and removes the pages beyond it, without the inode's lock. It
// can wait for a page's lock in between. So the file must not grow in the kernel until the thread's call
// returns.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "mount/kernel/node_opener.h"

namespace shoal {

enum class LoweringResult : std::uint8_t {
  kConfirmed,
  kUnreachable,  // No thread has read the kernel's size.
  kNotApplied,
};

class SizeLowerer {
 public:
  // Calls `handle_late_return` when a thread returns whose LOOKUP has outlasted lower_size.
  SizeLowerer(EventLoop& loop, NodeOpener& opener, Semaphore& permits,
              std::function<void()> handle_late_return)
      : loop_(loop), opener_(opener), permits_(permits), handle_late_return_(std::move(handle_late_return)) {}

  // Returns once the kernel has at most `size`, or `is_cancelled` returns true, or after a timeout. It waits
  // for no page. The GETATTR can still arrive afterwards.
  Task<LoweringResult> lower_size(std::uint64_t size, std::function<bool()> is_cancelled);
  // The GETATTR of such a thread must wait for no other request of the file.
  [[nodiscard]] bool is_lowering_thread(pid_t thread_id) const;
  // Call it before a reply to such a thread that the kernel may apply.
  void record_reply(pid_t thread_id);
  // True from such a reply until the thread's call has returned.
  [[nodiscard]] bool is_applying_reply() const { return !list_applying_threads().empty(); }
  [[nodiscard]] std::vector<pid_t> list_applying_threads() const;

 private:
  struct Lowering;

  Task<> run_lowering(std::uint64_t size, std::shared_ptr<Lowering> lowering);

  EventLoop& loop_;
  NodeOpener& opener_;
  Semaphore& permits_;
  std::function<void()> handle_late_return_;
  std::vector<std::shared_ptr<Lowering>> lowerings_;
  TaskScope tasks_;
};

}  // namespace shoal
