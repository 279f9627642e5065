#include "tools/cli/local_cluster/address_allocation.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <random>

#include "rpc/address.h"

namespace shoal {
namespace {

constexpr std::uint16_t kFirstPort = 20000;
constexpr std::uint16_t kFirstEphemeralPort = 32768;

// Avoids 127.0.x.x and 127.1.x.x, where local services listen.
std::string generate_loopback_host() {
  std::random_device random;
  std::uniform_int_distribution<int> octet(2, 254);
  return fmt::format("127.{}.{}.{}", octet(random), octet(random), octet(random));
}

Result<bool> is_free(boost::asio::io_context& context, const HostAndPort& address) {
  namespace ip = boost::asio::ip;
  boost::system::error_code error;
  const ip::tcp::endpoint endpoint(ip::make_address(address.host, error), address.port);
  // NOLINTNEXTLINE(bugprone-unused-return-value): it is a copy of `error`.
  if (!error) ip::tcp::socket(context, endpoint.protocol()).bind(endpoint, error);
  if (!error || error == boost::asio::error::address_in_use) return !error;
  return make_system_error(error.value(), fmt::format("cannot bind to {}", format_address(address)));
}

}  // namespace

Result<std::vector<Address>> allocate_addresses(const Address& last_address, std::size_t count) {
  HostAndPort candidate{generate_loopback_host(), kFirstPort};
  if (!last_address.empty()) {
    SHOAL_ASSIGN(candidate, parse_address(last_address));
    ++candidate.port;
  }
  boost::asio::io_context context;
  std::vector<Address> addresses;
  for (; addresses.size() < count; ++candidate.port) {
    if (candidate.port >= kFirstEphemeralPort) {
      return make_error(ErrorCode::kOutOfRange, "{} has fewer than {} free ports below {}", candidate.host,
                        count, kFirstEphemeralPort);
    }
    SHOAL_ASSIGN(const bool is_available, is_free(context, candidate));
    if (is_available) addresses.push_back(format_address(candidate));
  }
  return addresses;
}

}  // namespace shoal
