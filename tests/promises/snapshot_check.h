// Takes snapshots of the volume during a run, and reads them with `shoal cp`.
//
// One client publishes version after version of two files in two directories, always in the same order. A
// snapshot must have a state of that sequence from the time of its command, and the same at each later read.
// During a fault a command may fail, but it must not give a wrong answer.
#pragma once

#include <thread>

#include "promises/file_system.h"
#include "promises/test_cluster.h"

namespace shoal::promises {

class SnapshotCheck {
 public:
  // The copies go to `directory`.
  SnapshotCheck(TestCluster& cluster, const std::filesystem::path& directory);

  // Requires a healthy cluster. Reads the remaining snapshots once more.
  Status finish_check();

 private:
  struct Snapshot {
    std::string name;
    // Inclusive bounds on the number of publishes in it. A read makes them equal.
    std::uint64_t min_count = 0;
    std::uint64_t max_count = 0;
  };

  void publish_versions(const std::stop_token& stop);
  void take_snapshots(const std::stop_token& stop);
  // A wrong answer goes to `violation_`.
  Status read_snapshot(Snapshot& snapshot);

  TestCluster& cluster_;
  std::filesystem::path copy_path_;
  std::atomic<std::uint64_t> publish_count_ = 0;
  std::list<Snapshot> snapshots_;
  std::size_t read_count_ = 0;
  std::size_t failed_command_count_ = 0;
  Status violation_;
  std::jthread publisher_;
  std::jthread administrator_;
};

}  // namespace shoal::promises
