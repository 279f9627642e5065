#include "promises/snapshot_check.h"

namespace shoal::promises {
namespace {

constexpr std::string_view kDirectory = "snapshot-check";
constexpr std::uint64_t kFileCount = 2;
constexpr std::size_t kKeptSnapshotCount = 2;
constexpr Duration kPublishPeriod = 20ms;
constexpr Duration kRetryDelay = 500ms;

// The content is the number of publishes up to this one. Every step can be repeated.
Status publish_version(FileSystem& client, std::uint64_t count) {
  const std::string directory = fmt::format("{}/{}", kDirectory, count % kFileCount);
  if (count <= kFileCount) {
    for (const std::string& path : {std::string(kDirectory), directory}) {
      if (Status status = client.create_directory(path); status.code() != ErrorCode::kExists)
        SHOAL_TRY(status);
    }
  }
  return client.publish_file(directory + "/count", std::to_string(count));
}

}  // namespace

SnapshotCheck::SnapshotCheck(TestCluster& cluster, const std::filesystem::path& directory)
    : cluster_(cluster),
      copy_path_(directory / "snapshot-copy"),
      publisher_([this](const std::stop_token& stop) { publish_versions(stop); }),
      administrator_([this](const std::stop_token& stop) { take_snapshots(stop); }) {}

void SnapshotCheck::publish_versions(const std::stop_token& stop) {
  // A recovery evicts the client.
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kRetryDelay)) {
    const auto client = connect_library_client(cluster_.get_client_config());
    while (client && !stop.stop_requested() && publish_version(**client, publish_count_ + 1)) {
      ++publish_count_;
      std::this_thread::sleep_for(kPublishPeriod);
    }
  }
}

void SnapshotCheck::take_snapshots(const std::stop_token& stop) {
  for (std::size_t index = 0; !stop.stop_requested(); ++index, std::this_thread::sleep_for(kRetryDelay)) {
    Snapshot snapshot{.name = fmt::format("check{}", index), .min_count = publish_count_};
    if (snapshot.min_count < kFileCount) continue;
    if (cluster_.run_admin_command({"snapshot", "create", "/", snapshot.name})) {
      snapshot.max_count = publish_count_ + 1;
      snapshots_.push_back(snapshot);
    } else {
      ++failed_command_count_;
      static_cast<void>(cluster_.run_admin_command({"snapshot", "remove", "/", snapshot.name}));
    }
    for (Snapshot& kept : snapshots_) failed_command_count_ += read_snapshot(kept) ? 0 : 1;
    if (snapshots_.size() <= kKeptSnapshotCount) continue;
    static_cast<void>(cluster_.run_admin_command({"snapshot", "remove", "/", snapshots_.front().name}));
    snapshots_.pop_front();
  }
}

Status SnapshotCheck::read_snapshot(Snapshot& snapshot) {
  std::filesystem::remove_all(copy_path_);
  SHOAL_TRY(cluster_.run_client_command(
      {"cp", "--snapshot", snapshot.name, fmt::format("shoal:/{}", kDirectory), copy_path_}));
  std::array<std::uint64_t, kFileCount> counts{};
  for (std::size_t index = 0; index < kFileCount; ++index)
    std::ifstream(copy_path_ / std::to_string(index) / "count") >> counts.at(index);
  const auto [previous_count, count] = std::ranges::minmax(counts);
  if (count != previous_count + 1 || count < snapshot.min_count || count > snapshot.max_count) {
    violation_ =
        make_error(ErrorCode::kIo, "snapshot {} has the publishes {} and {}: min_count={} max_count={}",
                   snapshot.name, previous_count, count, snapshot.min_count, snapshot.max_count);
  }
  snapshot.min_count = snapshot.max_count = count;
  ++read_count_;
  return {};
}

Status SnapshotCheck::finish_check() {
  for (std::jthread* thread : {&administrator_, &publisher_}) {
    thread->request_stop();
    thread->join();
  }
  if (snapshots_.empty()) return Error{ErrorCode::kIo, "the run has created no snapshot"};
  for (Snapshot& snapshot : snapshots_) SHOAL_TRY(read_snapshot(snapshot));
  fmt::print("Snapshots: read_count={} failed_command_count={}\n", read_count_, failed_command_count_);
  return violation_;
}

}  // namespace shoal::promises
