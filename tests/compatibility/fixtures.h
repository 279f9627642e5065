// A fixture holds cluster/, whose nodes listen on the loopback address that it records, and expected/.
#pragma once

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cerrno>
#include <thread>

#include "base/common/check.h"
#include "base/runtime/file_descriptor.h"
#include "cluster/local_cluster.h"

namespace shoal {

// Excludes the other processes that use the fixtures' addresses, such as the tests of another build
// directory. An abstract socket name has the scope of those addresses, the network namespace.
class FixtureAddressLock {
 public:
  FixtureAddressLock() {
    const sockaddr_un address{AF_UNIX, "\0shoal-fixture-addresses"};
    while (::bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      SHOAL_CHECK(errno == EADDRINUSE, "cannot bind the lock's socket: errno={}", errno);
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
  }

 private:
  FileDescriptor socket_{::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)};
};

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
