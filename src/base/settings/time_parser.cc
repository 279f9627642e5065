#include "base/settings/time_parser.h"

#include <absl/strings/numbers.h>

#include <ctime>
#include <optional>

#include "base/common/escape.h"
#include "base/settings/quantity.h"

namespace shoal {
namespace {

constexpr std::string_view kRelativeSuffix = " ago";

// `fields` has the values that `format` lacks.
bool parse_fields(const std::string& text, const std::string& format, std::tm& fields) {
  std::tm parsed = fields;
  parsed.tm_sec = 0;
  const char* end = ::strptime(text.c_str(), format.c_str(), &parsed);
  if (end == nullptr || *end != '\0') return false;
  fields = parsed;
  return true;
}

// `normalized` is the result of mktime or timegm, which change a day or a time that does not exist.
bool has_same_time(const std::tm& normalized, const std::tm& fields) {
  return normalized.tm_mday == fields.tm_mday && normalized.tm_hour == fields.tm_hour &&
         normalized.tm_min == fields.tm_min && normalized.tm_sec == fields.tm_sec;
}

std::optional<std::time_t> convert_zoned_time(const std::tm& fields) {
  std::tm normalized = fields;
  const std::time_t seconds = ::timegm(&normalized) - fields.tm_gmtoff;
  return has_same_time(normalized, fields) ? std::optional(seconds) : std::nullopt;
}

// A time occurs twice when daylight saving time ends. Prefers the last occurrence until `now`.
std::optional<std::time_t> convert_local_time(const std::tm& fields, std::time_t now) {
  std::optional<std::time_t> result;
  for (const int is_daylight_saving_time : {1, 0}) {
    std::tm normalized = fields;
    normalized.tm_isdst = is_daylight_saving_time;
    const std::time_t seconds = std::mktime(&normalized);
    if (has_same_time(normalized, fields) &&
        (!result || std::pair(seconds <= now, seconds) > std::pair(*result <= now, *result)))
      result = seconds;
  }
  return result;
}

// A day can have 23 or 25 hours, so this counts in the calendar.
std::tm get_local_day(std::time_t now, int days_ago) {
  std::tm fields = {};
  ::localtime_r(&now, &fields);
  fields.tm_mday -= days_ago;
  ::timegm(&fields);
  return fields;
}

std::optional<std::time_t> parse_seconds(const std::string& text, std::time_t now) {
  if (std::time_t seconds = 0; text.starts_with('@') && absl::SimpleAtoi(text.substr(1), &seconds))
    return seconds;
  for (const std::string time_format : {"%H:%M:%S", "%H:%M"}) {
    for (const int days_ago : {0, 1}) {
      std::tm fields = get_local_day(now, days_ago);
      if (!parse_fields(text, time_format, fields)) break;
      if (const auto seconds = convert_local_time(fields, now); !seconds || *seconds <= now) return seconds;
    }
    for (const std::string date_format : {"%Y-%m-%d ", "%Y-%m-%dT"}) {
      std::tm fields = {};
      if (parse_fields(text, date_format + time_format, fields)) return convert_local_time(fields, now);
      if (parse_fields(text, date_format + time_format + " %z", fields)) return convert_zoned_time(fields);
    }
  }
  return std::nullopt;
}

}  // namespace

Result<Duration> parse_time(const std::string& text, Duration now) {
  if (text.ends_with(kRelativeSuffix)) {
    SHOAL_ASSIGN(const Duration age, parse_duration(text.substr(0, text.size() - kRelativeSuffix.size())));
    return now - age;
  }
  if (const auto seconds = parse_seconds(text, now / 1s);
      seconds && *seconds >= 0 && *seconds < Duration::max() / 1s)
    return Duration(std::chrono::seconds(*seconds));
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid time \"{}\": expected 10:41:30, \"2027-01-09 10:41:30\", \"15m ago\" or @SECONDS",
      escape_name(text));
}

}  // namespace shoal
