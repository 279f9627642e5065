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

bool has_taken_effect(const pb::ConfigMembership& membership, const ConfigServerChange& change) {
  const auto is_member = [&](const Address& address) {
    return std::ranges::count(membership.addresses(), address) > 0;
  };
  return (!change.added_address || is_member(*change.added_address)) &&
         (!change.removed_address || !is_member(*change.removed_address));
}

Task<Result<pb::ConfigResponse>> fetch_status(AdminClient& client) {
  pb::ConfigRequest request;
  request.mutable_get_status();
  co_return co_await client.call(request);
}

// The request is its own poll, so a new leader whose log lacks the change starts it again. The leader refuses
// it once another command has changed the members, even if that command has built on this change.
Task<Result<pb::ConfigResponse>> poll_change(AdminClient& client, const pb::ConfigRequest& request,
                                             const ConfigServerChange& change) {
  Result<pb::ConfigResponse> response = co_await client.call(request);
  if (response.code() != ErrorCode::kBusy) co_return response;
  SHOAL_CO_ASSIGN(pb::ConfigResponse status, co_await fetch_status(client));
  if (has_taken_effect(status.config_membership(), change)) co_return status;
  co_return response;
}

}  // namespace

Task<Result<std::vector<Address>>> change_config_servers(AdminClient& client, ConfigServerChange change) {
  SHOAL_CO_ASSIGN(pb::ConfigResponse response, co_await fetch_status(client));
  SHOAL_CO_ASSIGN(std::vector<Address> addresses, plan_addresses(response.config_membership(), change));
  pb::ConfigRequest request;
  request.set_dry_run(change.is_dry_run);
  request.mutable_set_config_servers()->set_base_version(response.config_membership().version());
  request.mutable_set_config_servers()->mutable_addresses()->Assign(addresses.begin(), addresses.end());
  EventLoop& loop = client.get_transport().get_loop();
  const MonotonicTime deadline = loop.now() + change.timeout;
  SHOAL_CO_ASSIGN(response, co_await client.call(request));
  if (change.is_dry_run) co_return addresses;
  for (Backoff backoff(loop, 20ms, 200ms); !response.config_membership().is_converged();) {
    if (loop.now() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "the change to {} did not finish within {} ms. It continues, unless the opposite "
                           "command reverses it",
                           fmt::join(addresses, ", "), change.timeout / 1ms);
    }
    co_await backoff.wait();
    SHOAL_CO_ASSIGN(response, co_await poll_change(client, request, change));
  }
  const auto& members = response.config_membership().addresses();
  co_return std::vector<Address>(members.begin(), members.end());
}

}  // namespace shoal
