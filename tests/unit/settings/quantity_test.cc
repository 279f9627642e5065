#include "settings/quantity.h"

#include "support/result_matchers.h"

namespace shoal {
namespace {

TEST(QuantityTest, ParsesAndFormatsSizes) {
  EXPECT_EQ(*parse_size("64MiB"), 64 * kMiB);
  EXPECT_EQ(*parse_size("4096"), 4096);
  for (const char* text : {"0B", "1025B", "3KiB", "1536MiB", "2GiB", "15TiB"})
    EXPECT_EQ(format_size(*parse_size(text)), text);
}

TEST(QuantityTest, ParsesAndFormatsDurations) {
  EXPECT_EQ(*parse_duration("5m"), 300s);
  EXPECT_EQ(*parse_duration("5ms"), 5000us);
  for (const char* text : {"0s", "7ns", "7us", "1500ms", "90s", "5m", "25h", "7d"}) {
    EXPECT_EQ(format_duration(*parse_duration(text)), text);
  }
}

TEST(QuantityTest, RejectsMalformedAndOverflowingValues) {
  for (const char* text :
       {"", "MiB", "-1", "+1", "1.5GiB", "1MB", "1 MiB", "16777216TiB", "99999999999999999999"}) {
    EXPECT_THAT(parse_size(text), IsError(ErrorCode::kInvalidArgument, "invalid size")) << text;
  }
  for (const char* text : {"", "30", "s", "-1s", "1e3s", "1m30s", "106752d"}) {
    EXPECT_THAT(parse_duration(text), IsError(ErrorCode::kInvalidArgument, "invalid duration")) << text;
  }
}

}  // namespace
}  // namespace shoal
