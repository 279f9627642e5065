// Rereads `servers` of a client.toml, for a client whose known servers have all been replaced.
// The file is read on another thread, because its file system may block, or depend on this client.
#pragma once

#include "base/runtime/worker_pool.h"
#include "base/settings/client_settings.h"

namespace shoal {

class ServerListReloader {
 public:
  // `path` is absolute, and `servers` is its present list.
  ServerListReloader(EpollEventLoop& loop, std::filesystem::path path, std::vector<Address> servers);

  // Starts a read unless one is pending. Returns the list of the last read that found a valid file.
  std::vector<Address> poll_servers();

 private:
  struct State {
    std::vector<Address> servers;
    bool is_reading = false;
  };

  std::filesystem::path path_;
  std::shared_ptr<State> state_;  // The completion of a read can outlive this object.
  WorkerPool reader_pool_;
};

}  // namespace shoal
