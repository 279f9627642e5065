#include "tools/bench/file_operations.h"

#include <algorithm>

namespace shoal::bench {
namespace {

Status compare_size(const Result<std::uint64_t>& size, const GeneratedFile& file) {
  SHOAL_TRY(size);
  if (*size == file.content.size) return {};
  return make_wrong_answer("size={} expected_size={}", *size, file.content.size);
}

Status compare_block(const Result<Bytes>& block, const GeneratedFile& file, std::uint64_t block_index) {
  SHOAL_TRY(block);
  const Bytes expected_block = file.content.generate_block(block_index);
  if (*block == expected_block) return {};
  const std::string_view view = block->view();
  const auto equal_size = std::ranges::mismatch(view, expected_block.view()).in1 - view.begin();
  return make_wrong_answer("content differs at offset={}: block_size={} expected_block_size={}",
                           block_index * kBlockSize + equal_size, view.size(), expected_block.size());
}

}  // namespace

bool is_wrong_answer(ErrorCode code) {
  return code == ErrorCode::kCorruption || code == ErrorCode::kNotFound || code == ErrorCode::kExists ||
         code == ErrorCode::kNotDirectory || code == ErrorCode::kIsDirectory || code == ErrorCode::kNotEmpty;
}

void log_failure(const Error& error) {
  fmt::print(stderr, "{}: {}\n", is_wrong_answer(error.code) ? "wrong answer" : "error", error.to_string());
}

Task<Status> publish_file(FileSystem& client, const GeneratedFile& file) {
  const std::string& name = file.get_initial_name();
  if (file.is_directory) {
    co_return add_context(to_status(co_await client.make_directory(*file.directory, name)), "create",
                          *file.directory, name);
  }
  SHOAL_CO_TRY(add_context(co_await client.save_file(*file.directory, name, file.content), "save",
                           *file.directory, name));
  co_return co_await rename_to_final_name(client, file);
}

Task<Status> rename_to_final_name(FileSystem& client, const GeneratedFile& file) {
  if (file.temporary_name.empty()) co_return {};
  co_return add_context(co_await client.rename_file(*file.directory, file.temporary_name, file.name),
                        "rename", *file.directory, file.temporary_name);
}

Task<Status> remove_file(FileSystem& client, const GeneratedFile& file) {
  const auto remove = file.is_directory ? &FileSystem::remove_directory : &FileSystem::unlink_file;
  co_return add_context(co_await (client.*remove)(*file.directory, file.name), "remove", *file.directory,
                        file.name);
}

Task<Status> check_missing(FileSystem& client, const Directory& directory, const std::string& name) {
  const Result<std::uint64_t> size = co_await client.get_size(directory, name);
  if (size.code() == ErrorCode::kNotFound) co_return {};
  const Status failure =
      size ? make_wrong_answer("the name exists, expected it to be missing") : size.error();
  co_return add_context(failure, "look up", directory, name);
}

Task<Status> check_size(FileSystem& client, const GeneratedFile& file) {
  const Result<std::uint64_t> size = co_await client.get_size(*file.directory, file.name);
  co_return add_context(compare_size(size, file), "look up", *file.directory, file.name);
}

Task<Result<std::unique_ptr<File>>> open_checked_file(FileSystem& client, const GeneratedFile& file) {
  Result<std::unique_ptr<File>> handle = co_await client.open_file(*file.directory, file.name);
  const Status status = handle ? compare_size((*handle)->get_initial_size(), file) : handle.error();
  SHOAL_CO_TRY(add_context(status, "open", *file.directory, file.name));
  co_return handle;
}

Task<Status> check_block(File& handle, const GeneratedFile& file, std::uint64_t block_index) {
  const bool is_last_block = block_index + 1 == file.content.get_block_count();
  const std::uint64_t length = file.content.get_block_size(block_index) + (is_last_block ? 1 : 0);
  const Result<Bytes> block = co_await handle.read(block_index * kBlockSize, length);
  co_return add_context(compare_block(block, file, block_index), "read", *file.directory, file.name);
}

Task<Status> check_content(FileSystem& client, const GeneratedFile& file) {
  SHOAL_CO_ASSIGN(const std::unique_ptr<File> handle, co_await open_checked_file(client, file));
  for (std::uint64_t block_index = 0; block_index < file.content.get_block_count(); ++block_index) {
    SHOAL_CO_TRY(co_await check_block(*handle, file, block_index));
  }
  co_return {};
}

Task<Status> check_published(FileSystem& client, const GeneratedFile& file) {
  if (file.is_directory) {
    co_return add_context(to_status(co_await client.find_directory(*file.directory, file.name)), "look up",
                          *file.directory, file.name);
  }
  SHOAL_CO_TRY(co_await check_content(client, file));
  if (file.temporary_name.empty()) co_return {};
  co_return co_await check_missing(client, *file.directory, file.temporary_name);
}

}  // namespace shoal::bench
