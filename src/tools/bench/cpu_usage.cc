#include "tools/bench/cpu_usage.h"

#include <unistd.h>

#include <ctime>
#include <fstream>
#include <string>

namespace shoal::bench {
namespace {

Duration read_machine_time() {
  std::string label;
  std::int64_t user = 0, nice = 0, system = 0, idle = 0, io_wait = 0, interrupt = 0, soft_interrupt = 0;
  std::ifstream("/proc/stat") >> label >> user >> nice >> system >> idle >> io_wait >> interrupt >>
      soft_interrupt;
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  return (user + nice + system + interrupt + soft_interrupt) * tick;
}

Duration read_process_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

CpuUsage read_cpu_usage() { return {read_machine_time(), read_process_time()}; }

}  // namespace shoal::bench
