// The syntax of an Address: "host:port", "192.0.2.1:port" or "[2001:db8::1]:port".
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/common/result.h"
#include "rpc/transport.h"

namespace shoal {

struct HostAndPort {
  std::string host;  // Without brackets.
  std::uint16_t port = 0;
};

Result<HostAndPort> parse_address(std::string_view address);
Address format_address(const HostAndPort& address);

}  // namespace shoal
