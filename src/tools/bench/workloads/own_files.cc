#include "tools/bench/workloads/iterations.h"

namespace shoal::bench {
namespace {

using enum OperationKind;

// Returns the worker's file at `offset` from its oldest one, unless the file's state is unknown. Ends the
// worker's iterations if the offset is beyond its newest file.
std::optional<FileId> select_own_file(Worker& worker, const FileSet& files, std::uint64_t offset) {
  const SequenceRange range = files.get_range(worker.get_index());
  if (offset >= range.end - range.begin) {
    worker.end_iterations();
    return std::nullopt;
  }
  const FileId file_id{static_cast<std::uint32_t>(worker.get_index()),
                       static_cast<std::uint32_t>(range.begin + offset)};
  return files.get_expectation(file_id) == Expectation::kPresent ? std::optional(file_id) : std::nullopt;
}

Task<Status> rename_and_check(Worker& worker, const GeneratedFile& file, bool is_checked) {
  SHOAL_CO_TRY(co_await worker.measure(kRename, rename_to_final_name(worker.get_client(), file)));
  if (!is_checked) co_return {};
  co_return co_await check_published(worker.get_peer(), file);
}

}  // namespace

Task<Status> look_up_next_file(Worker& worker, const FileSet& files) {
  const std::optional<FileId> file_id = select_own_file(worker, files, worker.get_iteration_index());
  if (!file_id) co_return {};
  const GeneratedFile file = files.describe_file(*file_id);
  co_return co_await worker.measure(kLookupHit, check_size(worker.get_peer(), file));
}

Task<Status> read_next_file(Worker& worker, const FileSet& files) {
  const std::optional<FileId> file_id = select_own_file(worker, files, worker.get_iteration_index());
  if (!file_id) co_return {};
  const GeneratedFile file = files.describe_file(*file_id);
  co_return co_await worker.measure(kRead, check_content(worker.get_peer(), file), file.content.size);
}

Task<Status> rename_random_file(Worker& worker, FileSet& files, double check_probability) {
  const SequenceRange range = files.get_range(worker.get_index());
  const std::uint64_t offset = worker.generate_random() % std::max(range.end - range.begin, 1U);
  const std::optional<FileId> file_id = select_own_file(worker, files, offset);
  if (!file_id) co_return {};
  const GeneratedFile file = files.describe_file(*file_id);
  GeneratedFile reversed_file = file;
  std::swap(reversed_file.name, reversed_file.temporary_name);

  const bool is_checked = worker.generate_bool(check_probability);
  Status status = co_await rename_and_check(worker, reversed_file, is_checked);
  if (status) status = co_await rename_and_check(worker, file, is_checked);
  if (!status) files.mark_unknown(*file_id);
  co_return status;
}

Task<Status> remove_oldest_file(Worker& worker, FileSet& files, double check_probability) {
  const SequenceRange range = files.get_range(worker.get_index());
  const std::optional<FileId> file_id = select_own_file(worker, files, 0);
  if (!file_id) {
    files.set_range(worker.get_index(), {std::min(range.begin + 1, range.end), range.end});
    co_return {};
  }
  const GeneratedFile file = files.describe_file(*file_id);
  const bool is_checked = worker.generate_bool(check_probability);
  if (is_checked) worker.record_status(co_await check_size(worker.get_peer(), file));  // Fills its caches.
  const Status status = co_await worker.measure(kUnlink, remove_file(worker.get_client(), file));
  files.record_removal(*file_id, status);
  if (!status || !is_checked) co_return status;
  co_return co_await check_missing(worker.get_peer(), *file.directory, file.name);
}

}  // namespace shoal::bench
