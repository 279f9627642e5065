// The base of the C API tests: a new cluster and two clients of it.
#pragma once

#include <set>

#include "base/common/units.h"
#include "cluster/local_cluster.h"
#include "shoal/shoal.h"

namespace shoal {

class LibraryTest : public testing::Test {
 protected:
  void SetUp() override {
    ::umask(022);
    ASSERT_THAT(cluster_.start({"--servers", "6", "--widening-threshold", "64"}), Succeeds());
    client_ = connect_client();
    observer_ = connect_client();
    ASSERT_FALSE(HasFailure());
  }

  void TearDown() override {
    for (shoal_client* client : clients_) EXPECT_EQ(shoal_disconnect(client), 0) << shoal_get_last_error();
  }

  shoal_client* connect_client(const std::string& config_name = "client.toml") {
    shoal_client* client = nullptr;
    EXPECT_EQ(shoal_connect((cluster_.get_path() / config_name).c_str(), 60000, &client), 0)
        << shoal_get_last_error();
    return clients_.emplace_back(client);
  }

  int publish_file(const std::string& path, std::string_view content, mode_t mode = 0666,
                   unsigned flags = 0) {
    return shoal_publish(client_, path.c_str(), content.data(), content.size(), mode, flags);
  }

  // Returns the result of shoal_open, and closes the file.
  static int try_open(shoal_client* client, const char* path, int flags) {
    shoal_file* file = nullptr;
    const int result = shoal_open(client, path, flags, 0666, &file);
    return result == 0 ? shoal_close(file) : result;
  }

  // The following functions use the observer.

  std::string read_file(const std::string& path, std::size_t max_size = kKiB) {
    shoal_file* file = nullptr;
    if (shoal_open(observer_, path.c_str(), O_RDONLY, 0, &file) != 0) return shoal_get_last_error();
    std::string content(max_size, '\0');
    const ssize_t size = shoal_pread(file, content.data(), content.size(), 0);
    content = size < 0 ? shoal_get_last_error() : content.substr(0, size);
    EXPECT_EQ(shoal_close(file), 0);
    return content;
  }

  struct stat get_status(const char* path) {
    struct stat status = {};
    EXPECT_EQ(shoal_lstat(observer_, path, &status), 0) << path;
    return status;
  }

  std::multiset<std::string> list_names(const char* path) {
    shoal_directory* directory = nullptr;
    EXPECT_EQ(shoal_opendir(observer_, path, &directory), 0) << path;
    std::multiset<std::string> names;
    shoal_directory_entry entry{};
    while (shoal_readdir(directory, &entry) == 1) names.insert(entry.name);
    EXPECT_EQ(shoal_readdir(directory, &entry), 0);
    EXPECT_EQ(shoal_closedir(directory), 0);
    return names;
  }

  LocalCluster cluster_;
  shoal_client* client_ = nullptr;
  shoal_client* observer_ = nullptr;

 private:
  std::vector<shoal_client*> clients_;
};

}  // namespace shoal
