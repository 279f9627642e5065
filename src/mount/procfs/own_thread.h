// Reads the state of a thread of this process, also if /proc belongs to an outer PID namespace.
#pragma once

#include <string>

namespace shoal {

// Returns the directory of the calling thread in /proc, as any thread can use it.
std::string get_own_thread_directory();
// Returns false if the thread is runnable, or if `thread_directory` does not show its state.
bool is_thread_sleeping(const std::string& thread_directory);
// As is_thread_sleeping, but false while the thread creates or releases a detached mount. That waits for an
// RCU grace period, and for no caller of this mount.
bool may_wait_for_caller(const std::string& thread_directory);

}  // namespace shoal
