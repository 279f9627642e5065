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

// Absent for a day or a local time that does not exist.
std::optional<std::time_t> to_seconds(const std::tm& fields, bool has_zone) {
  std::tm normalized = fields;
  normalized.tm_isdst = -1;
  const std::time_t seconds = has_zone ? ::timegm(&normalized) - fields.tm_gmtoff : std::mktime(&normalized);
  if (normalized.tm_mday != fields.tm_mday || normalized.tm_hour != fields.tm_hour) return std::nullopt;
  return seconds;
}

std::optional<std::time_t> parse_seconds(const std::string& text, std::time_t now) {
  if (std::time_t seconds = 0; text.starts_with('@') && absl::SimpleAtoi(text.substr(1), &seconds))
    return seconds;
  for (const std::string time_format : {"%H:%M:%S", "%H:%M"}) {
    for (const std::time_t day : {now, now - 24h / 1s}) {
      std::tm fields = {};
      if (!parse_fields(text, time_format, *::localtime_r(&day, &fields))) break;
      if (const auto seconds = to_seconds(fields, /*has_zone=*/false); !seconds || *seconds <= now)
        return seconds;
    }
    for (const std::string date_format : {"%Y-%m-%d ", "%Y-%m-%dT"}) {
      std::tm fields = {};
      if (parse_fields(text, date_format + time_format, fields))
        return to_seconds(fields, /*has_zone=*/false);
      if (parse_fields(text, date_format + time_format + " %z", fields))
        return to_seconds(fields, /*has_zone=*/true);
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
