#include "tools/admin/config_server_change.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/common/escape.h"
#include "base/runtime/async.h"

namespace shoal {
namespace {

Result<std::vector<Address>> plan_addresses(const pb::ConfigMembership& membership,
                                            const ConfigServerChange& change) {
  std::vector<Address> addresses(membership.addresses().begin(), membership.addresses().end());
  if (change.removed_address && std::erase(addresses, *change.removed_address) == 0) {
    return make_error(ErrorCode::kNotFound, "{} is not one of the configuration servers: {}",
                      escape_name(*change.removed_address), fmt::join(addresses, ", "));
  }
  if (!change.added_address) return addresses;
  if (std::ranges::count(membership.addresses(), *change.added_address) > 0) {
    return make_error(ErrorCode::kExists, "{} is already one of the configuration servers: {}",
                      *change.added_address, fmt::join(membership.addresses(), ", "));
  }
  addresses.push_back(*change.added_address);
  return addresses;
}

}  // namespace

Task<Result<std::vector<Address>>> change_config_servers(AdminClient& client, ConfigServerChange change) {
  pb::ConfigRequest request;
  request.mutable_get_status();
  SHOAL_CO_ASSIGN(pb::ConfigResponse response, co_await client.call(request));
  SHOAL_CO_ASSIGN(std::vector<Address> addresses, plan_addresses(response.config_membership(), change));
  request.set_dry_run(change.is_dry_run);
  request.mutable_set_config_servers()->set_base_version(response.config_membership().version());
  request.mutable_set_config_servers()->mutable_addresses()->Assign(addresses.begin(), addresses.end());
  EventLoop& loop = client.get_transport().get_loop();
  const MonotonicTime deadline = loop.now() + change.timeout;
  // The request is its own poll, so a new leader whose log lacks the change starts it again.
  for (Backoff backoff(loop, 20ms, 200ms);; co_await backoff.wait()) {
    SHOAL_CO_ASSIGN(response, co_await client.call(request));
    if (change.is_dry_run || response.config_membership().is_converged()) co_return addresses;
    if (loop.now() < deadline) continue;
    co_return make_error(ErrorCode::kTimeout,
                         "the change to {} did not finish within {} ms. It continues, unless the opposite "
                         "command reverses it",
                         fmt::join(addresses, ", "), change.timeout / 1ms);
  }
}

}  // namespace shoal
