// Conventions that every command follows: help with examples, error messages and exit codes.
//
//   void add_example_command(CLI::App& parent) {
//     const auto options = std::make_shared<ExampleOptions>();
//     CLI::App& command = add_command(parent, "example", "Summary", {"shoal example --size 4KiB"},
//                                     [options] { return run_example(*options); });
//     add_size_option(command, "--size", options->size, "Description");
//   }
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/common/result.h"
#include "base/common/units.h"

namespace shoal {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

// Prints "shoal NAME: MESSAGE" to stderr, and ends the command with `exit_code`.
[[noreturn]] void fail_command(const CLI::App& command, const Error& error, int exit_code);

// An error from `action` is printed to stderr as "shoal NAME: MESSAGE" and exits with kFailureExitCode, or
// with the result of `get_exit_code`.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& summary,
                      const std::vector<std::string>& examples, std::function<Status()> action,
                      int (*get_exit_code)(ErrorCode) = nullptr);
// Adds a command that only groups subcommands.
CLI::App& add_command_group(CLI::App& parent, const std::string& name, const std::string& summary,
                            const std::vector<std::string>& examples);

// Returns "shoal cluster up".
std::string get_command_path(const CLI::App& command);
// The examples are the footer of the help. get_examples returns one per line.
void set_examples(CLI::App& command, const std::vector<std::string>& examples);
std::string get_examples(const CLI::App& command);

// Makes the integer options of `command` and its subcommands read "010" as 10 and refuse "". CLI11 reads 8
// and 0.
void normalize_integer_options(CLI::App& command);

// For CLI::Option::check. Refuses a relative `path`, which the caller may mean from the working directory.
// Also refuses "..", whose removal as text would change the target after a missing name or a symbolic link.
std::string check_volume_path(const std::string& path);

// An error of `parse` is a usage error. `value` is a T, or an optional one.
template <typename T>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, auto& value,
                               const std::string& description, Result<T> (*parse)(std::string_view)) {
  const auto assign = [name, parse, &value](const std::string& text) {
    const Result<T> parsed = parse(text);
    if (!parsed) throw CLI::ValidationError(name, parsed.error().to_string());
    value = *parsed;
  };
  return command.add_option_function<std::string>(name, assign, description);
}

// Values are written as in settings files: "64MiB", "30s". The help shows a nonzero `value` as the default.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& value,
                             const std::string& description);
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Duration& value,
                                 const std::string& description);

}  // namespace shoal
