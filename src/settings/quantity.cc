#include "settings/quantity.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <span>

#include "common/escape.h"

namespace shoal {
namespace {

struct Unit {
  std::string_view suffix;
  std::uint64_t factor;
};

// Each table is in descending order and has a unit of factor 1.
constexpr auto kSizeUnits = std::to_array<Unit>(
    {{"TiB", 1024 * kGiB}, {"GiB", kGiB}, {"MiB", kMiB}, {"KiB", kKiB}, {"B", 1}, {"", 1}});
constexpr auto kDurationUnits = std::to_array<Unit>({{"d", 24h / 1ns},
                                                     {"h", 1h / 1ns},
                                                     {"m", 1min / 1ns},
                                                     {"s", 1s / 1ns},
                                                     {"ms", 1ms / 1ns},
                                                     {"us", 1us / 1ns},
                                                     {"ns", 1}});

// Leaves room to add a duration to a time, or to multiply a size by a small factor.
constexpr std::uint64_t kMaxQuantity = std::uint64_t{1} << 60;

std::optional<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  std::uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  const auto unit = std::ranges::find(units, std::string_view(end, text.end()), &Unit::suffix);
  if (error != std::errc() || unit == units.end() || count > kMaxQuantity / unit->factor) return std::nullopt;
  return count * unit->factor;
}

std::string format_quantity(std::uint64_t value, std::span<const Unit> units) {
  const Unit& unit =
      *std::ranges::find_if(units, [value](const Unit& entry) { return value % entry.factor == 0; });
  return fmt::format("{}{}", value / unit.factor, unit.suffix);
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  if (const auto size = parse_quantity(text, kSizeUnits)) return *size;
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid size \"{}\": expected an integer and B, KiB, MiB, GiB or TiB, up to 1048576TiB",
                    escape_name(text));
}

Result<Duration> parse_duration(std::string_view text) {
  if (const auto count = parse_quantity(text, kDurationUnits)) return Duration(*count);
  return make_error(
      ErrorCode::kInvalidArgument,
      "invalid duration \"{}\": expected an integer and ns, us, ms, s, m, h or d, up to 36 years",
      escape_name(text));
}

std::string format_size(std::uint64_t size) { return size == 0 ? "0B" : format_quantity(size, kSizeUnits); }

std::string format_duration(Duration duration) {
  return duration == 0s ? "0s" : format_quantity(duration.count(), kDurationUnits);
}

}  // namespace shoal
