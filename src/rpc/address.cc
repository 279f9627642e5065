#include "rpc/address.h"

#include <algorithm>
#include <charconv>

#include "base/common/escape.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxHostSize = 255;

Error make_address_error(std::string_view address, std::string_view reason) {
  return make_error(ErrorCode::kInvalidArgument, "invalid address \"{}\": {}",
                    escape_name(address.substr(0, kMaxHostSize)), reason);
}

bool is_host_character(char character) {
  return character > ' ' && character <= '~' && character != '/' && character != '[' && character != ']';
}

}  // namespace

Result<HostAndPort> parse_address(std::string_view address) {
  const std::size_t colon_index = address.rfind(':');
  if (colon_index == std::string_view::npos) return make_address_error(address, "expected HOST:PORT");
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(address.begin() + colon_index + 1, address.end(), port);
  if (error != std::errc() || end != address.end()) {
    return make_address_error(address, "the port must be an integer from 0 to 65535");
  }
  std::string_view host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  } else if (host.find(':') != std::string_view::npos) {
    return make_address_error(address, "expected HOST:PORT, with an IPv6 host in brackets");
  }
  if (host.empty() || host.size() > kMaxHostSize || !std::ranges::all_of(host, is_host_character)) {
    return make_address_error(address, "the host must be a host name or an IP address");
  }
  return HostAndPort{std::string(host), port};
}

Address format_address(const HostAndPort& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

}  // namespace shoal
