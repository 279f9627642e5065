#include "base/settings/quantity.h"

#include <map>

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

TEST(QuantityTest, ParsesBinaryAndDecimalUnitsAndFractions) {
  const std::map<std::string, std::uint64_t> expected_sizes{
      {"1G", kGiB},
      {"1g", kGiB},
      {"2Gi", 2 * kGiB},
      {"512k", 512 * kKiB},
      {"16TB", 16'000'000'000'000},
      {"1kb", 1000},
      {"1.5TiB", 1536 * kGiB},
      {" 1.5 GiB ", 1536 * kMiB},
      {".5M", 512 * kKiB},
      {"7.68TB", 7'680'000'000'000},
      {"0.1KiB", 102},
      {"2.0", 2},
      {"0", 0},
      {"0.0G", 0},
      {"1EiB", kGiB * kGiB},
      {"0.999999999999999999999999EiB", kGiB * kGiB - 1}};
  for (const auto& [text, expected_size] : expected_sizes) {
    const Result<std::uint64_t> size = parse_size(text);
    ASSERT_THAT(size, IsOk());
    EXPECT_EQ(*size, expected_size) << text;
    EXPECT_EQ(*parse_size(format_size(*size)), expected_size) << text;
  }
}

TEST(QuantityTest, ParsesCompoundAndFractionalDurations) {
  const std::map<std::string, Duration> expected_durations{
      {"1h30m", 90min}, {"1h 30min", 90min}, {"1.5h", 90min},     {"3m05s", 185s},       {"0.25s", 250ms},
      {"2 days", 48h},  {"1w1d", 192h},      {"1s500ms", 1500ms}, {"800\u00b5s", 800us}, {"0", 0s}};
  for (const auto& [text, expected_duration] : expected_durations) {
    const Result<Duration> duration = parse_duration(text);
    ASSERT_THAT(duration, IsOk());
    EXPECT_EQ(*duration, expected_duration) << text;
  }
}

TEST(QuantityTest, RejectsMalformedValues) {
  for (const char* text : {"", " ", "MiB", "-1", "+1", ".", "1.G", "1.2.3G", "1,5G", "1 000", "1e3", "0x10",
                           "1G1M", "1Gbit", "1iB", "nan", "inf", "10%"}) {
    EXPECT_THAT(parse_size(text), IsError(ErrorCode::kInvalidArgument, "expected a byte count")) << text;
  }
  for (const char* text : {"", "30", "1h30", "s", "-1s", "1h-5m", "1e3s", "1M", "1y", "1:30", "inf"})
    EXPECT_THAT(parse_duration(text), IsError(ErrorCode::kInvalidArgument, "expected numbers")) << text;
  for (const char* text : {"30m1h", "1s1s"})
    EXPECT_THAT(parse_duration(text), IsError(ErrorCode::kInvalidArgument, "smaller")) << text;
}

TEST(QuantityTest, RejectsOverflowAndFractionsOfTheSmallestUnit) {
  for (const char* text :
       {"16777216TiB", "18446744073709551616", "99999999999999999999", "1.01E", "16E", "99.9E"})
    EXPECT_THAT(parse_size(text), IsError(ErrorCode::kInvalidArgument, "maximum of 1EiB")) << text;
  for (const char* text : {"106752d", "13000d9000h", "18446744073709551617ns"})
    EXPECT_THAT(parse_duration(text), IsError(ErrorCode::kInvalidArgument, "maximum of 36 years")) << text;
  for (const char* text : {"1.5", "0.5B", "0.0001K"})
    EXPECT_THAT(parse_size(text), IsError(ErrorCode::kInvalidArgument, "fraction")) << text;
  EXPECT_THAT(parse_duration("0.5ns"), IsError(ErrorCode::kInvalidArgument, "fraction"));
}

}  // namespace
}  // namespace shoal
