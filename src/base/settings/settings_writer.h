// Builds a flat TOML file that SettingsReader reads. Keys appear in the order in which they are written.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/result.h"
#include "base/common/units.h"

namespace shoal {

class SettingsWriter {
 public:
  explicit SettingsWriter(std::filesystem::path path) : path_(std::move(path)) {}

  void write_string(std::string_view key, std::string_view value);
  void write_strings(std::string_view key, const std::vector<std::string>& values);
  void write_boolean(std::string_view key, bool value);
  void write_integer(std::string_view key, std::uint64_t value);
  // `value` is absolute or relative to the working directory. If it lies under the directory of the file,
  // it is written relative to that directory, so that the directory can be moved.
  void write_path(std::string_view key, const std::filesystem::path& value);
  void write_size(std::string_view key, std::uint64_t value);
  void write_duration(std::string_view key, Duration value);

  // Replaces the file atomically.
  Status save() const;

 private:
  void write_line(std::string_view key, std::string_view value);

  std::filesystem::path path_;
  std::string content_;
};

}  // namespace shoal
