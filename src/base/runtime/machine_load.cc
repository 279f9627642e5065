#include "base/runtime/machine_load.h"

#include <charconv>
#include <thread>

#include "base/runtime/whole_file.h"

namespace shoal {
namespace {

constexpr Duration kSamplePeriod = 10ms;
constexpr unsigned kMaxRunnablePercent = 75;
constexpr std::size_t kMaxLoadAverageSize = 256;

}  // namespace

// For example "0.52 0.58 0.59 3/467 12345".
std::optional<unsigned> parse_runnable_thread_count(std::string_view load_average) {
  const std::string_view prefix = load_average.substr(0, load_average.find('/'));
  const std::string_view field = prefix.substr(prefix.rfind(' ') + 1);
  unsigned count = 0;
  if (std::from_chars(field.data(), field.data() + field.size(), count).ec != std::errc())
    return std::nullopt;
  return count;
}

bool MachineLoad::has_spare_core(MonotonicTime time) {
  if (time < next_sample_time_) return has_spare_core_;
  next_sample_time_ = time + kSamplePeriod;
  static const unsigned kCpuCount = std::thread::hardware_concurrency();
  const Result<std::string> content = read_whole_file("/proc/loadavg", kMaxLoadAverageSize);
  const std::optional<unsigned> runnable_count =
      content ? parse_runnable_thread_count(*content) : std::nullopt;
  has_spare_core_ = runnable_count && 100 * *runnable_count <= kMaxRunnablePercent * kCpuCount;
  return has_spare_core_;
}

}  // namespace shoal
