// Operations on generated files that check their own answers. Errors name the path.
// Reference parameters must outlive the returned Task.
#pragma once

#include <string>

#include "tools/bench/file_system.h"

namespace shoal::bench {

struct GeneratedFile {
  const Directory* directory = nullptr;
  std::string name;
  std::string temporary_name;  // Empty if the file is created under its final name.
  Content content;
  bool is_directory = false;  // An empty directory, which has no temporary name and no content.

  [[nodiscard]] const std::string& get_initial_name() const {
    return temporary_name.empty() ? name : temporary_name;
  }
};

// Workloads make only calls that must succeed. So a definite statement about the namespace or the content,
// such as kNotFound, is a wrong answer, and any other failure is an error.
bool is_wrong_answer(ErrorCode code);
void log_failure(const Error& error);

template <typename... Arguments>
Error make_wrong_answer(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::kCorruption, format, std::forward<Arguments>(arguments)...);
}

// Prefixes an error's message with "ACTION PATH: ".
template <typename T>
Result<T> add_context(Result<T> result, std::string_view action, const Directory& directory,
                      std::string_view name) {
  if (result) return result;
  return make_error(result.code(), "{} {}: {}", action, directory.get_entry_path(name),
                    result.error().to_string());
}

// Saves the file under its initial name, and then gives it its final name.
Task<Status> publish_file(FileSystem& client, const GeneratedFile& file);
// Does nothing if the file has no temporary name.
Task<Status> rename_to_final_name(FileSystem& client, const GeneratedFile& file);
Task<Status> remove_file(FileSystem& client, const GeneratedFile& file);

Task<Status> check_missing(FileSystem& client, const Directory& directory, const std::string& name);
Task<Status> check_size(FileSystem& client, const GeneratedFile& file);
// Opens the file and checks its size.
Task<Result<std::unique_ptr<File>>> open_checked_file(FileSystem& client, const GeneratedFile& file);
// For the last block, also checks that the file ends there.
Task<Status> check_block(File& handle, const GeneratedFile& file, std::uint64_t block_index);
// Checks the size and every byte.
Task<Status> check_content(FileSystem& client, const GeneratedFile& file);
// Checks the content or that it is a directory, and that the temporary name is missing.
Task<Status> check_published(FileSystem& client, const GeneratedFile& file);

}  // namespace shoal::bench
