// Tells whether the machine has cores to spare for busy waiting, from the kernel's count of runnable threads.
#pragma once

#include <optional>
#include <string_view>

#include "base/common/units.h"

namespace shoal {

// Returns the runnable threads of `load_average`, the content of /proc/loadavg.
std::optional<unsigned> parse_runnable_thread_count(std::string_view load_average);

class MachineLoad {
 public:
  // False if more than three quarters of the CPUs have a runnable thread (journal/commit.md).
  // Samples the kernel at most once in 10 ms.
  bool has_spare_core(MonotonicTime time);

 private:
  MonotonicTime next_sample_time_;
  bool has_spare_core_ = false;
};

}  // namespace shoal
