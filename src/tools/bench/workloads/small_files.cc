#include "tools/bench/file_set_passes.h"
#include "tools/bench/project_inputs.h"
#include "tools/bench/workloads/iterations.h"

namespace shoal::bench {
namespace {

// Returns a client other than the one that wrote the file.
FileSystem& get_reader(const Worker& worker, FileId file_id) {
  return file_id.writer_index == worker.get_index() ? worker.get_peer() : worker.get_client();
}

FileId choose_initial_file(Worker& worker, const FileSet& files, const ZipfDistribution& popularity) {
  return files.get_initial_file_id(popularity.get_rank(worker.generate_random()));
}

Task<Status> read_file(Worker& worker, const FileSet& files, FileId file_id) {
  const GeneratedFile file = files.describe_file(file_id);
  co_return co_await worker.measure(OperationKind::kRead, check_content(get_reader(worker, file_id), file),
                                    file.content.size);
}

OperationKind get_creation_kind(const GeneratedFile& file) {
  if (file.is_directory) return OperationKind::kMkdir;
  return file.temporary_name.empty() ? OperationKind::kCreate : OperationKind::kPublish;
}

Task<Status> run_project_task(FileSystem& client, GeneratedFile input, const GeneratedFile& output) {
  SHOAL_CO_TRY(co_await check_size(client, input));
  co_return co_await publish_file(client, output);
}

Task<Status> measure_creation(Worker& worker, const FileSet& files, FileId file_id,
                              const GeneratedFile& file) {
  FileSystem& client = worker.get_client();
  if (!files.get_options().has_inputs) {
    return worker.measure(get_creation_kind(file), publish_file(client, file), file.content.size);
  }
  GeneratedFile input = describe_input(files, files.get_directory_index(file_id));
  return worker.measure(OperationKind::kTask, run_project_task(client, std::move(input), file),
                        file.content.size);
}

}  // namespace

Task<Status> publish_next_file(Worker& worker, FileSet& files, double check_probability) {
  const FileId file_id = files.get_next_file_id(worker.get_index());
  const GeneratedFile file = files.describe_file(file_id);
  const bool is_checked = worker.generate_bool(check_probability);
  if (is_checked) SHOAL_CO_TRY(co_await check_missing(worker.get_peer(), *file.directory, file.name));

  const Status status = co_await measure_creation(worker, files, file_id, file);
  files.record_creation(file_id, status);
  if (!status || !is_checked) co_return status;
  co_return co_await check_published(worker.get_peer(), file);
}

Task<Status> look_up_popular_file(Worker& worker, const FileSet& files, const ZipfDistribution& popularity) {
  const FileId file_id = choose_initial_file(worker, files, popularity);
  const GeneratedFile file = files.describe_file(file_id);
  co_return co_await worker.measure(OperationKind::kLookupHit, check_size(get_reader(worker, file_id), file));
}

Task<Status> look_up_missing_file(Worker& worker, const FileSet& files, const ZipfDistribution& popularity) {
  FileId file_id = choose_initial_file(worker, files, popularity);
  file_id.writer_index += files.get_options().writer_count;  // No such writer exists.
  const GeneratedFile file = files.describe_file(file_id);
  co_return co_await worker.measure(OperationKind::kLookupMiss,
                                    check_missing(worker.get_client(), *file.directory, file.name));
}

Task<Status> look_up_new_name(Worker& worker, const FileSet& files) {
  const Directory& directory = files.get_directory(files.choose_directory(worker.generate_random()));
  const std::string name = fmt::format("missing-{:016x}", worker.generate_random());
  co_return co_await worker.measure(OperationKind::kLookupMiss,
                                    check_missing(worker.get_client(), directory, name));
}

Task<Status> read_popular_file(Worker& worker, const FileSet& files, const ZipfDistribution& popularity) {
  return read_file(worker, files, choose_initial_file(worker, files, popularity));
}

Task<Status> read_newest_file(Worker& worker, const FileSet& files) {
  FileId file_id = files.get_next_file_id(worker.generate_random() % files.get_options().writer_count);
  if (file_id.sequence == 0) co_return {};
  --file_id.sequence;
  if (files.get_expectation(file_id) != Expectation::kPresent) co_return {};
  co_return co_await read_file(worker, files, file_id);
}

Task<Status> list_popular_directory(Worker& worker, const FileSet& files) {
  const std::size_t directory_index = files.choose_directory(worker.generate_random());
  return worker.measure(OperationKind::kList, check_listing(worker.get_peer(), files, directory_index));
}

}  // namespace shoal::bench
