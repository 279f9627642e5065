#include "base/settings/settings_reader.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <optional>
#include <set>

#include "base/common/escape.h"
#include "base/runtime/whole_file.h"
#include "base/settings/quantity.h"
#include "rpc/address.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxSettingsFileSize = 256 * kKiB;
// toml++ recurses once for each part of a dotted key, without a limit, and would overflow the stack.
constexpr std::ptrdiff_t kMaxDotCount = 8192;

Error make_type_error(std::string_view expected) {
  return make_error(ErrorCode::kInvalidArgument, "expected {}", expected);
}

template <typename T>
Result<T> get_exact_value(const toml::node& node, std::string_view expected) {
  if (std::optional<T> value = node.value_exact<T>()) return *std::move(value);
  return make_type_error(expected);
}

Result<std::uint64_t> convert_integer(const toml::node& node, std::uint64_t max_value) {
  const std::optional<std::int64_t> value = node.value_exact<std::int64_t>();
  if (value && *value >= 0 && std::cmp_less_equal(*value, max_value))
    return static_cast<std::uint64_t>(*value);
  return make_type_error(fmt::format("an integer from 0 to {}", max_value));
}

Result<std::uint64_t> convert_size(const toml::node& node) {
  if (const auto count = node.value_exact<std::int64_t>()) return parse_size(std::to_string(*count));
  SHOAL_ASSIGN(const std::string text, get_exact_value<std::string>(node, "a size such as \"64MiB\""));
  return parse_size(text);
}

Result<Duration> convert_duration(const toml::node& node) {
  SHOAL_ASSIGN(const std::string text, get_exact_value<std::string>(node, "a duration such as \"30s\""));
  return parse_duration(text);
}

Result<Address> convert_address(const toml::node& node) {
  SHOAL_ASSIGN(Address address, get_exact_value<std::string>(node, "a \"HOST:PORT\" string"));
  SHOAL_TRY(parse_address(address));
  return address;
}

Result<std::vector<Address>> convert_addresses(const toml::node& node, Presence presence) {
  if (!node.is_array()) return make_type_error("an array of \"HOST:PORT\" strings");
  std::vector<Address> addresses;
  for (const toml::node& element : *node.as_array()) {
    SHOAL_ASSIGN(addresses.emplace_back(), convert_address(element));
  }
  if (addresses.empty() && presence == Presence::kRequired) return make_type_error("at least one address");
  return addresses;
}

Result<fs::path> convert_path(const toml::node& node, const fs::path& file_path) {
  SHOAL_ASSIGN(const std::string text, get_exact_value<std::string>(node, "a path string"));
  if (text.empty() || text.find('\0') != std::string::npos)
    return make_type_error("a non-empty path without NUL");
  return fs::absolute(file_path).parent_path() / text;
}

}  // namespace

struct SettingsReader::State {
  // `convert` maps a toml::node to a Result<T>.
  template <typename T>
  void read_value(std::string_view key, T& value, Presence presence, const auto& convert) {
    known_keys.emplace(key);
    const toml::node* node = table.get(key);
    if (node == nullptr) {
      if (presence == Presence::kRequired) record_error(key, "required key is missing");
    } else if (Result<T> result = convert(*node)) {
      value = *std::move(result);
    } else {
      record_error(key, result.error().message);
    }
  }

  void record_error(std::string_view key, std::string_view reason) {
    if (status) status = make_key_error(key, reason);
  }

  [[nodiscard]] Error make_key_error(std::string_view key, std::string_view reason) const {
    const toml::node* node = table.get(key);
    return make_error(ErrorCode::kInvalidArgument, "{}{}: {}: {}", escape_name(path.native()),
                      node != nullptr ? fmt::format(":{}", node->source().begin.line) : "", escape_name(key),
                      reason);
  }

  fs::path path;
  toml::table table;
  std::set<std::string, std::less<>> known_keys;
  Status status;
};

Result<SettingsReader> SettingsReader::open(const fs::path& path) {
  SHOAL_ASSIGN(const std::string content, read_whole_file(path, kMaxSettingsFileSize));
  if (std::ranges::count(content, '.') > kMaxDotCount) {
    return make_error(ErrorCode::kFileTooLarge, "{} has more than {} '.' characters",
                      escape_name(path.native()), kMaxDotCount);
  }
  try {
    return SettingsReader(std::make_unique<State>(State{.path = path, .table = toml::parse(content)}));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", escape_name(path.native()),
                      error.source().begin.line, error.description());
  }
}

SettingsReader::SettingsReader(std::unique_ptr<State> state) : state_(std::move(state)) {}
SettingsReader::SettingsReader(SettingsReader&&) noexcept = default;
SettingsReader::~SettingsReader() = default;

void SettingsReader::read_string(std::string_view key, std::string& value, Presence presence) {
  state_->read_value(key, value, presence,
                     [](const toml::node& node) { return get_exact_value<std::string>(node, "a string"); });
}

void SettingsReader::read_boolean(std::string_view key, bool& value, Presence presence) {
  state_->read_value(key, value, presence,
                     [](const toml::node& node) { return get_exact_value<bool>(node, "true or false"); });
}

void SettingsReader::read_path(std::string_view key, fs::path& value, Presence presence) {
  state_->read_value(key, value, presence,
                     [this](const toml::node& node) { return convert_path(node, state_->path); });
}

void SettingsReader::read_size(std::string_view key, std::uint64_t& value, Presence presence) {
  state_->read_value(key, value, presence, convert_size);
}

void SettingsReader::read_duration(std::string_view key, Duration& value, Presence presence) {
  state_->read_value(key, value, presence, convert_duration);
}

void SettingsReader::read_address(std::string_view key, Address& value, Presence presence) {
  state_->read_value(key, value, presence, convert_address);
}

void SettingsReader::read_addresses(std::string_view key, std::vector<Address>& values, Presence presence) {
  state_->read_value(key, values, presence,
                     [presence](const toml::node& node) { return convert_addresses(node, presence); });
}

void SettingsReader::read_bounded_integer(std::string_view key, std::uint64_t& value, std::uint64_t max_value,
                                          Presence presence) {
  state_->read_value(key, value, presence,
                     [max_value](const toml::node& node) { return convert_integer(node, max_value); });
}

void SettingsReader::reject_value(std::string_view key, std::string_view reason) {
  state_->record_error(key, reason);
}

// An unknown key is reported first, because a misspelled key also makes the intended one missing.
Status SettingsReader::finish() {
  for (const auto& [key, node] : state_->table) {
    if (state_->known_keys.contains(key.str())) continue;
    return state_->make_key_error(
        key.str(), fmt::format("unknown key; expected one of {}", fmt::join(state_->known_keys, ", ")));
  }
  return state_->status;
}

}  // namespace shoal
