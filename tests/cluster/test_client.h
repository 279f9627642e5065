// A library client of a LocalCluster. The content of each file is a function of its name and size.
#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "client/client.h"
#include "cluster/local_cluster.h"
#include "rpc/tcp_transport.h"

namespace shoal {

// The sizes of files in one directory, by name.
using FileSizes = std::map<std::string, std::size_t>;

// Returns `count` small files and one that is striped.
FileSizes make_file_sizes(const std::string& prefix, int count);

class TestClient {
 public:
  // Aborts if it cannot connect.
  explicit TestClient(const LocalCluster& cluster, Duration request_timeout = 2min);

  // Creates, writes, syncs and renames each file, in a child of the root that it creates if necessary.
  Status publish_files(const std::string& directory_name, const FileSizes& files);
  // Reads every file back, and checks that a listing shows it.
  Status verify_files(const std::string& directory_name, const FileSizes& files);

  Client& get_client() { return *client_; }
  EpollEventLoop& get_loop() { return loop_; }

 private:
  Task<Status> publish_file(InodeId directory_id, std::string name, std::size_t size);
  Task<Status> verify_file(InodeId directory_id, std::string name, std::size_t size);
  Status run_all(std::vector<Task<Status>> tasks);

  EpollEventLoop loop_;
  std::unique_ptr<TcpTransport> transport_;
  std::unique_ptr<Client> client_;
};

// Publishes batches of files on its own thread until it is stopped.
class BackgroundPublisher {
 public:
  BackgroundPublisher(const LocalCluster& cluster, std::string directory_name);

  // Returns once one more batch has been acknowledged, or publishing has failed.
  void wait_for_progress() const;
  // Returns the acknowledged files, or the first error.
  Result<FileSizes> stop();

 private:
  void publish_batches(const LocalCluster& cluster, const std::string& directory_name,
                       const std::stop_token& stop_token);

  FileSizes files_;
  Status status_;
  std::atomic<int> batch_count_ = 0;  // Negative after a failure.
  std::jthread thread_;
};

}  // namespace shoal
