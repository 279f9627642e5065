#include "tools/cli/output.h"

#include <fmt/ranges.h>

#include <array>

namespace shoal {

std::string format_json(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

void print_json(const Json& value) {
  fmt::print("{}\n", format_json(value));
  std::fflush(stdout);
}

void print_table(const std::vector<TableRow>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const TableRow& row : rows) {
    for (std::size_t index = 0; index < row.size(); ++index)
      widths[index] = std::max(widths[index], row[index].size());
  }
  for (const TableRow& row : rows) {
    for (std::size_t index = 0; index + 1 < row.size(); ++index)
      fmt::print("{:<{}}  ", row[index], widths[index]);
    fmt::print("{}\n", row.back());
  }
}

std::string format_rounded_size(std::uint64_t size) {
  constexpr std::array kUnits = {"KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  if (size < kKiB) return fmt::format("{} B", size);
  std::size_t unit_index = 0;
  double value = static_cast<double>(size) / kKiB;
  for (; value >= kKiB; value /= kKiB) ++unit_index;
  return fmt::format("{:.1f} {}", value, kUnits[unit_index]);
}

std::string format_rounded_duration(Duration duration) {
  if (duration < 1min) return fmt::format("{}s", duration / 1s);
  if (duration < 1h) return fmt::format("{}m{:02}s", duration / 1min, duration % 1min / 1s);
  return fmt::format("{}h{:02}m", duration / 1h, duration % 1h / 1min);
}

std::string format_short_list(const std::vector<std::string>& items, std::size_t max_count) {
  if (items.size() <= max_count) return fmt::format("{}", fmt::join(items, ", "));
  return fmt::format("{} and {} more", fmt::join(items.begin(), items.begin() + max_count, ", "),
                     items.size() - max_count);
}

}  // namespace shoal
