// Measures the accounting behind `shoal clients` and `shoal top`, for 12,000 clients of 133 replica sets.
#include <chrono>
#include <random>

#include "server/service/activity_tracker.h"
#include "tools/admin/activity_survey.h"

namespace shoal {
namespace {

constexpr int kClientCount = 12000;
constexpr int kSetCount = 133;
constexpr int kRequestCount = 5000000;

Duration measure_duration(const auto& action) {
  const auto start_time = std::chrono::steady_clock::now();
  action();
  return std::chrono::steady_clock::now() - start_time;
}

void measure_accounting(std::uint64_t directory_count) {
  MonotonicTime now;
  ActivityTracker tracker(now);
  std::minstd_rand random(directory_count);
  pb::SetRequest request;
  const Duration recording = measure_duration([&] {
    for (int index = 0; index < kRequestCount; ++index) {
      request.set_caller_uid(random() % 500);
      request.mutable_lookup()->set_directory_id(1 + random() % directory_count);
      tracker.record_request(1 + random() % kClientCount, request, {}, now += 20us);
    }
  });
  std::string reply;
  const Duration reporting = measure_duration([&] { reply = tracker.make_report(now).SerializeAsString(); });
  VolumeActivity activity;
  const Duration merging = measure_duration([&] {
    for (SetId set_id = 1; set_id <= kSetCount; ++set_id) {
      pb::ActivityReport report;
      SHOAL_CHECK(report.ParseFromString(reply));
      activity.add_report(set_id, report);
    }
  });
  SHOAL_CHECK(activity.clients.size() == kClientCount);
  fmt::print("{} directories: {} ns a request; a report takes {} us and {} bytes; merging {} takes {} ms\n",
             directory_count, recording.count() / kRequestCount, reporting / 1us, reply.size(), kSetCount,
             merging / 1ms);
}

}  // namespace
}  // namespace shoal

int main() {
  for (const std::uint64_t directory_count : {100, 1000000}) shoal::measure_accounting(directory_count);
}
