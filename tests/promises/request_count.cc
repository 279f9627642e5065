#include "promises/request_count.h"

#include <thread>

#include "promises/test_object.h"

namespace shoal::promises {
namespace {

using RequestCounts = std::map<std::string, std::int64_t>;

constexpr std::size_t kThreadCount = 8;
constexpr std::size_t kLookupsPerThread = 500;

// By operation. The refusals are one more entry, with a negative count.
Result<RequestCounts> get_request_counts(TestCluster& cluster) {
  SHOAL_ASSIGN(const std::string output, cluster.run_admin_command({"counters", "--json"}));
  const nlohmann::json counters = nlohmann::json::parse(output);
  auto counts = counters.at("request_counts").get<RequestCounts>();
  // Only servers send these, to find and free the chunks of deleted files.
  for (const char* operation : {"get_stripes", "confirm_missing_inode", "trim_chunks"})
    counts.erase(operation);
  for (const nlohmann::json& server : counters.at("servers")) {
    counts["refusals"] -= server.at("stale_layout_count").get<std::int64_t>();
  }
  return counts;
}

// The checker reports any result other than ENOENT.
void look_up_missing_names(const RecordingClient& client, const std::string& directory) {
  for (std::size_t index = 0; index < kLookupsPerThread; ++index) {
    const std::string path = fmt::format("{}/missing-{}", directory, generate_random(kMaxVersion));
    static_cast<void>(client.record_change({.operation = "stat", .path = path}, [&](FileSystem& file_system) {
      const Status status = to_status(file_system.get_status(path));
      if (status) return Status(ErrorCode::kExists);
      return status.code() == ErrorCode::kNotFound ? Status() : status;
    }));
  }
}

Result<Call> count_requests(TestCluster& cluster, const RecordingClient& client,
                            const std::string& directory) {
  look_up_missing_names(client, directory);  // Finds the leaders, and obtains the path leases.
  Call call{.kind = CallKind::kRequestCount,
            .start_time = get_record_time(),
            .operation = "counters",
            .path = directory,
            .version = kThreadCount * kLookupsPerThread};
  SHOAL_ASSIGN(RequestCounts initial_counts, get_request_counts(cluster));
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads)
    thread = std::jthread([&] { look_up_missing_names(client, directory); });
  threads.clear();
  SHOAL_ASSIGN(const RequestCounts final_counts, get_request_counts(cluster));

  std::int64_t request_count = 0;
  for (const auto& [operation, final_count] : final_counts) {
    const std::int64_t count = final_count - initial_counts[operation];
    request_count += count;
    if (count != 0) call.result += fmt::format("{}={} ", operation, count);
  }
  call.end_time = get_record_time();
  call.versions = {{static_cast<Version>(request_count)}};
  return call;
}

}  // namespace

// The counters include the requests of moves, which the controller can start at any time to even out bytes.
// The start of a move raises config_version.
Status record_request_count(TestCluster& cluster, const RecordingClient& client,
                            const std::string& directory) {
  const Duration deadline = get_record_time() + kCommandTimeout;
  while (get_record_time() < deadline) {
    SHOAL_TRY(cluster.run_admin_command({"rebalance", "wait"}));
    SHOAL_ASSIGN(const nlohmann::json initial_status, cluster.get_status());
    SHOAL_ASSIGN(Call call, count_requests(cluster, client, directory));
    SHOAL_ASSIGN(const nlohmann::json final_status, cluster.get_status());
    if (!initial_status.at("balanced") ||
        initial_status.at("config_version") != final_status.at("config_version"))
      continue;
    client.record_call(std::move(call));
    return {};
  }
  return make_error(ErrorCode::kTimeout, "a move overlapped every request count: directory={}", directory);
}

}  // namespace shoal::promises
