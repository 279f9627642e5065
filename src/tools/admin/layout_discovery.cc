#include "tools/admin/layout_discovery.h"

#include "base/runtime/async.h"
#include "routing/router.h"

namespace shoal {
namespace {

Task<Result<VolumeLayout>> fetch_server_layout(Transport& transport, Address address, Duration timeout) {
  VolumeLayout layout;
  Router router(transport, layout, {.seed_addresses = {std::move(address)}});
  SHOAL_CO_TRY(co_await router.fetch_layout(timeout));
  co_return layout;
}

}  // namespace

Task<Result<VolumeLayout>> discover_layout(AdminClient& client, std::vector<Address> seed_addresses,
                                           Duration timeout) {
  const Promise<Result<VolumeLayout>> result(client.get_transport().get_loop());
  std::size_t pending_count = seed_addresses.size() + 1;
  Error store_error;
  Error server_error{ErrorCode::kNotFound, "admin.toml lists no `servers`"};
  const auto await_source = [&](Task<Result<VolumeLayout>> fetch, Error& error) -> Task<> {
    Result<VolumeLayout> layout = co_await fetch;
    if (layout) co_return result.set_value(std::move(layout));
    error = layout.error();
    if (--pending_count == 0)
      result.set_value(
          make_error(store_error.code, "{}; {}", store_error.to_string(), server_error.to_string()));
  };
  TaskScope fetches;
  fetches.spawn(await_source(client.fetch_layout(), store_error));
  for (const Address& address : seed_addresses)
    fetches.spawn(await_source(fetch_server_layout(client.get_transport(), address, timeout), server_error));
  co_return co_await result.get_future();
}

}  // namespace shoal
