#include "base/settings/settings_writer.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/runtime/whole_file.h"
#include "base/settings/quantity.h"

namespace shoal {
namespace {

std::string quote_string(std::string_view text) {
  const toml::value<std::string> value{std::string(text)};
  std::ostringstream stream;
  stream << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return stream.str();
}

}  // namespace

void SettingsWriter::write_string(std::string_view key, std::string_view value) {
  write_line(key, quote_string(value));
}

void SettingsWriter::write_strings(std::string_view key, const std::vector<std::string>& values) {
  std::vector<std::string> quoted_values;
  std::ranges::transform(values, std::back_inserter(quoted_values), quote_string);
  write_line(key, fmt::format("[{}]", fmt::join(quoted_values, ", ")));
}

void SettingsWriter::write_boolean(std::string_view key, bool value) {
  write_line(key, fmt::to_string(value));
}

void SettingsWriter::write_integer(std::string_view key, std::uint64_t value) {
  write_line(key, fmt::to_string(value));
}

void SettingsWriter::write_path(std::string_view key, const std::filesystem::path& value) {
  const std::filesystem::path absolute_path = std::filesystem::current_path() / value;
  const std::filesystem::path relative_path =
      absolute_path.lexically_relative(std::filesystem::absolute(path_).parent_path());
  const bool is_inside = !relative_path.empty() && *relative_path.begin() != "..";
  write_string(key, (is_inside ? relative_path : absolute_path).native());
}

void SettingsWriter::write_size(std::string_view key, std::uint64_t value) {
  write_string(key, format_size(value));
}

void SettingsWriter::write_duration(std::string_view key, Duration value) {
  write_string(key, format_duration(value));
}

Status SettingsWriter::save() const { return write_whole_file(path_, content_); }

void SettingsWriter::write_line(std::string_view key, std::string_view value) {
  content_ += fmt::format("{} = {}\n", key, value);
}

}  // namespace shoal
