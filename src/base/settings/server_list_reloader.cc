#include "base/settings/server_list_reloader.h"

#include "base/runtime/reload_check.h"

namespace shoal {

ServerListReloader::ServerListReloader(EpollEventLoop& loop, std::filesystem::path path,
                                       std::vector<Address> servers)
    : path_(std::move(path)),
      state_(std::make_shared<State>(State{.servers = std::move(servers)})),
      reader_pool_(loop, "server-list", /*max_thread_count=*/1, /*idle_timeout=*/0s) {}

std::vector<Address> ServerListReloader::poll_servers() {
  if (std::exchange(state_->is_reading, true)) return state_->servers;
  const auto servers = std::make_shared<std::vector<Address>>(state_->servers);
  reader_pool_.submit(
      [servers, path = path_] {
        if (!check_reloadable_path(path)) return;
        if (Result<ClientSettings> settings = load_client_settings(path))
          *servers = std::move(settings->servers);
      },
      [servers, state = state_] { *state = State{.servers = std::move(*servers)}; });
  return state_->servers;
}

}  // namespace shoal
