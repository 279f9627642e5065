#include "rpc/host_resolver.h"

#include <condition_variable>
#include <system_error>

#include "base/common/thread.h"

namespace shoal {
namespace {

using LookupResult = Result<HostResolver::SocketAddresses>;

struct Lookup {
  std::mutex mutex;
  std::condition_variable_any finished;
  std::optional<LookupResult> result;
};

// getaddrinfo cannot be interrupted, so it runs on a thread for which no destructor waits. Returns nothing if
// `stop_token` is stopped first.
std::optional<LookupResult> run_detached_lookup(const HostResolver::LookupFunction& look_up,
                                                const HostAndPort& address,
                                                const std::stop_token& stop_token) {
  const auto lookup = std::make_shared<Lookup>();
  try {
    std::thread([lookup, look_up, address] {
      LookupResult result = ErrorCode::kUnavailable;
      try {
        result = look_up(address);
      } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the lookup has failed.
      }
      const std::scoped_lock lock(lookup->mutex);
      lookup->result = std::move(result);
      lookup->finished.notify_all();
    }).detach();
  } catch (const std::system_error&) {
    return look_up(address);  // As WorkerPool does without a thread.
  }
  std::unique_lock lock(lookup->mutex);
  lookup->finished.wait(lock, stop_token, [&] { return lookup->result.has_value(); });
  return std::move(lookup->result);
}

}  // namespace

Result<HostResolver::SocketAddresses> HostResolver::resolve_host(const HostAndPort& address,
                                                                 spdlog::logger& logger,
                                                                 const std::stop_token& stop_token) {
  const std::optional<LookupResult> finished_result = run_detached_lookup(look_up_, address, stop_token);
  if (!finished_result) return Error{ErrorCode::kUnavailable, "the lookup was abandoned"};
  const LookupResult& result = *finished_result;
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
