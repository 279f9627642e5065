#include "tools/bench/file_set_passes.h"

#include <absl/container/flat_hash_set.h>

#include <bit>

#include "base/common/escape.h"
#include "tools/bench/project_inputs.h"

namespace shoal::bench {
namespace {

// Calls `visit` for the worker's share of the indexes in [0, count), until it fails.
template <typename Visitor>
Task<Status> visit_share(Worker& worker, std::uint64_t count, Visitor visit) {
  for (std::uint64_t index = worker.get_index(); index < count; index += worker.get_worker_count()) {
    SHOAL_CO_TRY(co_await visit(index));
  }
  co_return {};
}

// As visit_share. The seed rotates the order, so that processes that share a tree seldom race for a name.
template <typename Visitor>
Task<Status> visit_directories(Worker& worker, const FileSet& files, Visitor visit) {
  const std::size_t count = files.get_options().directory_count;
  const std::size_t offset = files.get_options().seed % count;
  return visit_share(worker, count, [=](std::size_t index) { return visit((index + offset) % count); });
}

// Returns `run_directory`, followed by the directory of each component in `names`.
Task<Result<std::vector<Directory>>> load_path(FileSystem& client, const Directory& run_directory,
                                               std::vector<std::string> names, DirectoryMethod method) {
  std::vector<Directory> path = {run_directory};
  for (const std::string& name : names) {
    SHOAL_CO_ASSIGN(Directory directory,
                    add_context(co_await (client.*method)(path.back(), name), "prepare", path.back(), name));
    path.push_back(std::move(directory));
  }
  co_return path;
}

Task<Status> remove_directory(FileSystem& client, const Directory& parent, std::string name) {
  co_return add_context(co_await client.remove_directory(parent, name), "remove", parent, name);
}

// Calls `visit` for the acknowledged files of the worker's share of the writers, until it fails.
template <typename Visitor>
Task<Status> visit_files(Worker& worker, const FileSet& files, Visitor visit) {
  return visit_share(
      worker, files.get_options().writer_count, [&files, visit](std::uint32_t writer_index) -> Task<Status> {
        const SequenceRange range = files.get_range(writer_index);
        for (FileId file_id{writer_index, range.begin}; file_id.sequence < range.end; ++file_id.sequence) {
          if (files.get_expectation(file_id) != Expectation::kPresent) continue;
          SHOAL_CO_TRY(co_await visit(files.describe_file(file_id)));
        }
        co_return {};
      });
}

// After one timeout, every further check would probably take as long.
Status record_unless_timeout(Worker& worker, const Status& status) {
  if (status.code() == ErrorCode::kTimeout) return status;
  worker.record_status(status);
  return {};
}

// A file whose state is unknown may be listed under its temporary name.
absl::flat_hash_set<std::string> get_tolerated_names(const FileSet& files, std::size_t directory_index) {
  absl::flat_hash_set<std::string> names;
  for (const FileId file_id : files.get_unknown_file_ids()) {
    if (files.get_directory_index(file_id) != directory_index) continue;
    const GeneratedFile file = files.describe_file(file_id);
    names.insert({file.name, file.get_initial_name()});
  }
  return names;
}

}  // namespace

Task<Status> load_set_directories(Worker& worker, FileSet& files, const Directory& run_directory,
                                  DirectoryMethod method) {
  FileSystem& client = worker.get_client();
  co_return co_await visit_directories(worker, files, [&](std::size_t index) -> Task<Status> {
    SHOAL_CO_ASSIGN(std::vector<Directory> path,
                    co_await load_path(client, run_directory, files.get_directory_names(index), method));
    files.set_directory(index, path.back());
    if (!files.get_options().has_inputs) co_return {};
    path.pop_back();
    SHOAL_CO_ASSIGN(path,
                    co_await load_path(client, path.back(), {std::string(kInputDirectoryName)}, method));
    files.set_input_directory(index, path.back());
    co_return {};
  });
}

Task<Status> prepare_inputs(Worker& worker, const FileSet& files) {
  if (!files.get_options().has_inputs) co_return {};
  co_return co_await visit_directories(
      worker, files, [&](std::size_t index) { return prepare_input(worker.get_client(), files, index); });
}

Task<Status> create_initial_files(Worker& worker, FileSet& files) {
  co_return co_await visit_share(
      worker, files.get_options().initial_file_count, [&](std::uint64_t index) -> Task<Status> {
        if (worker.is_stop_requested())
          co_return make_error(ErrorCode::kInterrupted, "interrupted by a signal");
        const FileId file_id = files.get_initial_file_id(index);
        const Status status = co_await publish_file(worker.get_client(), files.describe_file(file_id));
        files.record_creation(file_id, status);
        co_return status;
      });
}

Task<Status> verify_files(Worker& worker, const FileSet& files) {
  const auto verify_file = [&](GeneratedFile file) -> Task<Status> {
    const Status status = co_await check_published(worker.get_peer(), file);
    if (status) worker.record_verified_file();
    co_return record_unless_timeout(worker, status);
  };
  const auto verify_listing = [&](std::size_t directory_index) -> Task<Status> {
    co_return record_unless_timeout(worker,
                                    co_await check_listing(worker.get_peer(), files, directory_index));
  };
  SHOAL_CO_TRY(co_await visit_files(worker, files, verify_file));
  if (files.get_options().is_shared) co_return {};
  co_return co_await visit_share(worker, files.get_options().directory_count, verify_listing);
}

Task<Status> remove_files(Worker& worker, const FileSet& files) {
  return visit_files(worker, files,
                     [&worker](const GeneratedFile& file) { return remove_file(worker.get_client(), file); });
}

Task<Status> remove_directories(Worker& worker, const FileSet& files, const Directory& run_directory) {
  FileSystem& client = worker.get_client();
  co_return co_await visit_directories(worker, files, [&](std::size_t index) -> Task<Status> {
    std::vector<std::string> names = files.get_directory_names(index);
    SHOAL_CO_ASSIGN(std::vector<Directory> parents,
                    co_await load_path(client, run_directory, {names.begin(), names.end() - 1},
                                       &FileSystem::find_directory));
    if (files.get_options().has_inputs) {
      SHOAL_CO_TRY(co_await remove_file(client, describe_input(files, index)));
      SHOAL_CO_TRY(co_await remove_directory(client, parents.back(), std::string(kInputDirectoryName)));
    }
    for (; !names.empty(); names.pop_back(), parents.pop_back()) {
      SHOAL_CO_TRY(co_await remove_directory(client, parents.back(), names.back()));
    }
    co_return {};
  });
}

Task<Status> check_listing(FileSystem& client, const FileSet& files, std::size_t directory_index) {
  const absl::flat_hash_set<std::string> tolerated_names = get_tolerated_names(files, directory_index);
  const std::uint64_t expected_count = files.get_file_count(directory_index);
  absl::flat_hash_set<std::uint64_t> listed_ids;
  listed_ids.reserve(expected_count);

  const auto check_name = [&](std::string_view name) -> Status {
    if (!tolerated_names.empty() && tolerated_names.contains(std::string(name))) return {};
    const std::optional<FileId> file_id = files.parse_name(name);
    if (!file_id || files.get_expectation(*file_id) != Expectation::kPresent ||
        files.get_directory_index(*file_id) != directory_index) {
      return make_wrong_answer("unexpected name={}", escape_name(name));
    }
    if (listed_ids.insert(std::bit_cast<std::uint64_t>(*file_id)).second) return {};
    return make_wrong_answer("duplicate name={}", name);
  };
  const Directory& directory = files.get_directory(directory_index);
  Status status = co_await client.list_directory(directory, check_name);
  if (status && listed_ids.size() != expected_count) {
    status = make_wrong_answer("entry_count={} expected_count={}", listed_ids.size(), expected_count);
  }
  co_return add_context(status, "list", directory, "");
}

}  // namespace shoal::bench
