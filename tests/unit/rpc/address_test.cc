#include "rpc/address.h"

#include "support/result_matchers.h"

namespace shoal {
namespace {

TEST(AddressTest, RoundTripsNamesAndBothIpVersions) {
  for (const char* address : {"host-1.example:65535", "127.0.0.1:0", "[::1]:7000"}) {
    EXPECT_EQ(format_address(*parse_address(address)), address);
  }
  EXPECT_EQ(parse_address("[::1]:7000")->host, "::1");
}

TEST(AddressTest, RejectsMalformedAddresses) {
  for (const char* address : {"", "host", "host:", ":1", "[]:1", "[:1", "::1:1", "host:65536", "host:-1",
                              "host:1x", "a b:1", "a\n:1", "tcp://host:1"}) {
    EXPECT_THAT(parse_address(address), IsError(ErrorCode::kInvalidArgument, "invalid address")) << address;
  }
}

}  // namespace
}  // namespace shoal
