#include "rpc/host_resolver.h"

#include "base/common/thread.h"

namespace shoal {

Result<HostResolver::SocketAddresses> HostResolver::resolve_host(const HostAndPort& address,
                                                                 spdlog::logger& logger) {
  Result<SocketAddresses> result = look_up_(address);
  const UnwindingScope scope;
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[format_address(address)];
  const bool was_failing = std::exchange(entry.is_failing, !result);
  if (result) {
    entry.addresses = *result;
    if (was_failing) logger.info("{}: the host name resolves again", format_address(address));
  } else if (!was_failing) {
    logger.warn("{}: {}; {}", format_address(address), result.error().message,
                entry.addresses.empty() ? "no earlier address is known" : "using its last address");
  }
  if (entry.addresses.empty()) return result;
  return entry.addresses;
}

HostResolver::SocketAddresses HostResolver::get_last_addresses(const HostAndPort& address) {
  const UnwindingScope scope;
  const std::scoped_lock lock(mutex_);
  return entries_[format_address(address)].addresses;
}

}  // namespace shoal
