// Resolves host names and keeps each one's last addresses, with which connections are made while the name
// service fails. Thread-safe.
#pragma once

#include <spdlog/logger.h>

#include <functional>
#include <map>
#include <mutex>
#include <stop_token>
#include <vector>

#include "rpc/socket.h"

namespace shoal {

class HostResolver {
 public:
  using SocketAddresses = std::vector<SocketAddress>;
  using LookupFunction = std::function<Result<SocketAddresses>(const HostAndPort&)>;

  explicit HostResolver(LookupFunction look_up = resolve_address) : look_up_(std::move(look_up)) {}

  // Returns the last addresses if the lookup fails, and logs the first of consecutive failures. Blocks
  // until the lookup ends or `stop_token` is stopped. The lookup then continues with a copy of the
  // LookupFunction.
  Result<SocketAddresses> resolve_host(const HostAndPort& address, spdlog::logger& logger,
                                       const std::stop_token& stop_token = {});
  // Empty if no lookup has succeeded.
  SocketAddresses get_last_addresses(const HostAndPort& address);

 private:
  struct Entry {
    SocketAddresses addresses;
    bool is_failing = false;
  };

  const LookupFunction look_up_;
  std::mutex mutex_;
  std::map<Address, Entry> entries_;
};

}  // namespace shoal
