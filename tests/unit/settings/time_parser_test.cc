#include "base/settings/time_parser.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <ctime>

namespace shoal {
namespace {

// 2027-01-09 20:00:00 UTC, which is 21:00:00 in the test's zone.
constexpr Duration kNow = 1799524800s;

class TimeParserTest : public testing::Test {
 protected:
  void SetUp() override {
    ::setenv("TZ", "CET-1CEST,M3.5.0,M10.5.0/3",
             1);  // NOLINT(concurrency-mt-unsafe): the test has one thread.
    ::tzset();
  }
};

TEST_F(TimeParserTest, ParsesEachForm) {
  const std::vector<std::pair<std::string, Duration>> ages{{"20:59:30", 30s},
                                                           {"21:00", 0s},
                                                           {"21:01", 24h - 1min},
                                                           {"2027-01-09 20:00:00", 1h},
                                                           {"2027-01-09T20:00", 1h},
                                                           {"2027-01-09T20:00:00Z", 0s},
                                                           {"2027-01-09 20:00:00 +0230", 150min},
                                                           {"2026-07-09 22:00", 184 * 24h},
                                                           {"1h30m ago", 90min},
                                                           {"@1799524790", 10s}};
  for (const auto& [text, expected_age] : ages) {
    const Result<Duration> time = parse_time(text, kNow);
    ASSERT_TRUE(time) << text;
    EXPECT_EQ((kNow - *time) / 1s, expected_age / 1s) << text;
  }
}

TEST_F(TimeParserTest, SelectsTheLastOccurrenceWhenDaylightSavingTimeEnds) {
  // 2026-10-25 01:00:00 UTC, when the local time goes back from 03:00 to 02:00.
  constexpr Duration kChange = 1792890000s;
  EXPECT_EQ(*parse_time("02:30", kChange + 10min), kChange - 30min);
  EXPECT_EQ(*parse_time("02:30", kChange + 40min), kChange + 30min);
  EXPECT_EQ(*parse_time("2026-10-25 02:30", kNow), kChange + 30min);
  EXPECT_EQ(*parse_time("23:45", kChange + 21h + 30min), kChange - 3h - 15min);
}

TEST_F(TimeParserTest, RefusesInvalidTimes) {
  for (const char* text : {"", "10", "25:00", "10:61", "10:00 tomorrow", "2027-01-09", "2027-02-30 10:00",
                           "2027-03-28 02:30", "9999-01-01 00:00", "@-1", "@", "ago", "soon ago"})
    EXPECT_EQ(parse_time(text, kNow).code(), ErrorCode::kInvalidArgument) << text;
}

}  // namespace
}  // namespace shoal
