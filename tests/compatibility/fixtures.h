// A fixture holds cluster/, whose nodes listen on the loopback address that it records, and expected/.
#pragma once

#include <fmt/format.h>

#include <algorithm>

#include "cluster/local_cluster.h"

namespace shoal {

inline std::vector<std::filesystem::path> list_fixtures() {
  std::vector<std::filesystem::path> fixtures(std::filesystem::directory_iterator(SHOAL_FIXTURE_DIRECTORY),
                                              {});
  std::ranges::sort(fixtures);
  return fixtures;
}

inline void extract_fixture(const std::filesystem::path& fixture, const LocalCluster& cluster) {
  const std::string command = fmt::format("tar --extract --preserve-permissions --file '{}' --directory '{}'",
                                          fixture.string(), cluster.get_path().parent_path().string());
  ASSERT_EQ(std::system(command.c_str()), 0) << command;
}

}  // namespace shoal
