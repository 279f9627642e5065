// Options of the targets that connect to a ShoalFS cluster without a mount.
#pragma once

#include <algorithm>
#include <filesystem>
#include <thread>

#include "base/common/units.h"

namespace shoal::bench {

constexpr Duration kConnectTimeout = 15s;
constexpr std::size_t kDefaultClusterClientCount = 256;

struct ClusterOptions {
  std::filesystem::path settings_path;
  std::size_t loop_thread_count = 0;  // 0: a quarter of the cores, at most 8.
  // Saves a file of up to one chunk in a single request. Off by default, because an application on a mount
  // cannot do that, so the figures would not be comparable. Turn it on to measure the library's limit.
  bool create_with_content = false;
  // Gives each internal session its own transport, as if it ran on its own host. Off by default, because the
  // connections then number the sessions times the sets. Turn it on to test a server with many connections
  // (journal/scale.md).
  bool separate_connections = false;

  [[nodiscard]] std::size_t get_loop_thread_count() const {
    if (loop_thread_count > 0) return loop_thread_count;
    return std::clamp<std::size_t>(std::thread::hardware_concurrency() / 4, 1, 8);
  }
};

}  // namespace shoal::bench
