// The base of the mount tests: a new cluster and two mounts of it, each with its own process.
#pragma once

#include <gtest/gtest.h>

#include "cluster/local_cluster.h"
#include "mount/posix_calls.h"

namespace shoal::mount_test {

// Returns true if a file system is mounted on `directory`.
bool is_mounted(const path& directory);
// Detaches the mount at once. Its process ends when the last file is closed.
void unmount(const path& mount_point);

class MountTest : public testing::Test {
 protected:
  void SetUp() override;
  void TearDown() override;

  // Returns the mount point.
  path add_mount(std::vector<std::string> options = {});
  // Before Linux 6.6, gives first_, second_ and all later mounts the option page_cache.
  void enable_shared_mappings();
  [[nodiscard]] CommandResult run_mount(const path& mount_point, std::vector<std::string> options = {}) const;
  // For a ChildProcess. Runs the mount with the /proc of the present namespace, and returns its exit code.
  [[nodiscard]] int run_mount_in_pid_namespace(const path& mount_point,
                                               const std::vector<std::string>& options) const;
  [[nodiscard]] static pid_t get_mount_process(const path& mount_point);

  LocalCluster cluster_;
  TemporaryDirectory mount_directory_;
  path first_;
  path second_;

 private:
  std::vector<path> mount_points_;
  bool needs_page_cache_ = false;
};

}  // namespace shoal::mount_test
