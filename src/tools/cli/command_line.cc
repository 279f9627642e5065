#include "tools/cli/command_line.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <regex>

#include "base/common/escape.h"
#include "base/settings/quantity.h"

namespace shoal {
namespace {

constexpr std::string_view kExamplesHeading = "Examples:";

template <typename T>
CLI::Option* add_quantity_option(CLI::App& command, const std::string& name, T& value,
                                 const std::string& description, Result<T> (*parse)(std::string_view),
                                 std::string (*format)(T)) {
  CLI::Option* option = add_parsed_option(command, name, value, description, parse);
  return value == T{} ? option : option->default_str(format(value));
}

// A CLI11 validator: returns the error message, or an empty string.
std::string normalize_integer(std::string& text, bool is_signed) {
  std::smatch match;
  if (!std::regex_match(text, match, std::regex("([+-]?)0*([0-9]+|0[xX][0-9a-fA-F]+)")) ||
      (!is_signed && match[1] == "-")) {
    return fmt::format("expected {} integer, got '{}'", is_signed ? "an" : "a non-negative", text);
  }
  text = match.str(1) + match.str(2);
  return {};
}

}  // namespace

void normalize_integer_options(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    const bool is_signed = type_name.starts_with("INT");
    if (!is_signed && !type_name.starts_with("UINT") && type_name != "UID:GID") continue;
    option->transform(
        CLI::Validator([is_signed](std::string& text) { return normalize_integer(text, is_signed); }, ""));
  }
  for (CLI::App* subcommand : command.get_subcommands({})) normalize_integer_options(*subcommand);
}

std::string get_command_path(const CLI::App& command) {
  const CLI::App* parent = command.get_parent();
  return parent == nullptr ? command.get_name() : get_command_path(*parent) + " " + command.get_name();
}

void set_examples(CLI::App& command, const std::vector<std::string>& examples) {
  command.footer(fmt::format("{}\n  {}", kExamplesHeading, fmt::join(examples, "\n  ")));
}

std::string get_examples(const CLI::App& command) {
  return absl::StrReplaceAll(command.get_footer().substr(kExamplesHeading.size()), {{"\n  ", "\n"}})
      .substr(1);
}

std::string check_volume_path(const std::string& path) {
  if (path.empty()) return "the path is empty";
  if ((path + '/').find("/../") != std::string::npos) {
    return fmt::format(
        R"("{}" has a ".." component: expected a path from the root of the volume without one)",
        escape_name(path));
  }
  if (path.starts_with('/')) return "";
  return fmt::format(
      "\"{}\" is relative: expected a path that starts with / at the root of the volume, without the mount "
      "point",
      escape_name(path));
}

void fail_command(const CLI::App& command, const Error& error, int exit_code) {
  std::fflush(stdout);
  fmt::print(stderr, "{}: {}\n", get_command_path(command), error.to_string());
  throw CLI::RuntimeError(exit_code);
}

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::vector<std::string>& examples, std::function<Status()> action,
                      int (*get_exit_code)(ErrorCode)) {
  CLI::App& command = *parent.add_subcommand(name, summary);
  set_examples(command, examples);
  command.callback([&command, get_exit_code, action = std::move(action)] {
    if (const Status status = action(); !status)
      fail_command(command, status.error(),
                   get_exit_code == nullptr ? kFailureExitCode : get_exit_code(status.code()));
  });
  return command;
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name, const std::string& summary,
                            const std::vector<std::string>& examples) {
  CLI::App& group = *parent.add_subcommand(name, summary)->require_subcommand(1);
  set_examples(group, examples);
  return group;
}

CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                             const std::string& description) {
  return add_quantity_option(command, name, value, description, parse_size, format_size)->type_name("SIZE");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description) {
  return add_quantity_option(command, name, value, description, parse_duration, format_duration)
      ->type_name("DURATION");
}

}  // namespace shoal
