// CPU time that was consumed since an arbitrary origin.
#pragma once

#include "base/common/units.h"

namespace shoal::bench {

struct CpuUsage {
  Duration machine_time{0};  // All processes and the kernel.
  Duration process_time{0};  // This process, which includes the client library.

  CpuUsage operator-(const CpuUsage& other) const {
    return {machine_time - other.machine_time, process_time - other.process_time};
  }
};

CpuUsage read_cpu_usage();

}  // namespace shoal::bench
