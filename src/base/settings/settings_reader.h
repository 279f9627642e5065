// A strict reader of a flat TOML file. Read every key, then call finish(), which reports the first problem:
//
//   SHOAL_ASSIGN(SettingsReader reader, SettingsReader::open(path));
//   reader.read_path("data_directory", settings.data_directory, Presence::kRequired);
//   reader.read_size("memory_limit", settings.memory_limit);
//   SHOAL_TRY(reader.finish());
//
// An absent optional key leaves `value` unchanged. Errors name the file, the line and the key.
#pragma once

#include <concepts>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/common/result.h"
#include "base/common/units.h"
#include "rpc/transport.h"

namespace shoal {

enum class Presence : std::uint8_t { kOptional, kRequired };

class SettingsReader {
 public:
  static Result<SettingsReader> open(const std::filesystem::path& path);
  SettingsReader(SettingsReader&&) noexcept;
  ~SettingsReader();

  void read_string(std::string_view key, std::string& value, Presence presence = Presence::kOptional);
  void read_boolean(std::string_view key, bool& value, Presence presence = Presence::kOptional);
  // A relative path is resolved against the directory of the file. The result is absolute.
  void read_path(std::string_view key, std::filesystem::path& value, Presence presence = Presence::kOptional);
  // A byte count, or a string such as "64MiB".
  void read_size(std::string_view key, std::uint64_t& value, Presence presence = Presence::kOptional);
  // A string such as "30s".
  void read_duration(std::string_view key, Duration& value, Presence presence = Presence::kOptional);
  void read_address(std::string_view key, Address& value, Presence presence = Presence::kOptional);
  // A required list must not be empty.
  void read_addresses(std::string_view key, std::vector<Address>& values,
                      Presence presence = Presence::kOptional);

  template <std::unsigned_integral T>
  void read_integer(std::string_view key, T& value, Presence presence = Presence::kOptional) {
    std::uint64_t wide_value = value;
    read_bounded_integer(key, wide_value, std::numeric_limits<T>::max(), presence);
    value = static_cast<T>(wide_value);
  }

  // Records that the value of `key` fails a check of the caller's, such as "must be at least 16MiB".
  void reject_value(std::string_view key, std::string_view reason);

  // Fails if the file has a key that was not read, or if a read failed.
  Status finish();

 private:
  struct State;

  explicit SettingsReader(std::unique_ptr<State> state);
  void read_bounded_integer(std::string_view key, std::uint64_t& value, std::uint64_t max_value,
                            Presence presence);

  std::unique_ptr<State> state_;
};

}  // namespace shoal
