#include <fmt/ranges.h>

#include <algorithm>

#include "base/common/escape.h"
#include "tools/bench/workloads/iterations.h"

namespace shoal::bench {
namespace {

using enum OperationKind;
using Outputs = std::vector<GeneratedFile>;

Outputs describe_outputs(const Directory& directory, Content task_content, TemporaryNamePattern pattern,
                         std::size_t output_count) {
  Outputs outputs;
  for (std::size_t index = 0; index < output_count; ++index) {
    const Content content{derive_key(task_content.key, index), task_content.size};
    const std::string name = fmt::format("output-{}.dat", index);
    outputs.push_back({&directory, name, make_temporary_name(pattern, name, content.key), content});
  }
  return outputs;
}

Task<Status> check_output_listing(FileSystem& client, const Directory& directory, const Outputs& outputs) {
  std::vector<std::string> names;
  const auto add_name = [&names](std::string_view name) {
    names.push_back(escape_name(name));
    return Status();
  };
  Status status = co_await client.list_directory(directory, add_name);
  if (status && !std::ranges::is_permutation(names, outputs, {}, {}, &GeneratedFile::name)) {
    status = make_wrong_answer("names={} expected_count={}", names, outputs.size());
  }
  co_return add_context(status, "list", directory, "");
}

Task<Status> produce_outputs(Worker& worker, const Outputs& outputs) {
  FileSystem& peer = worker.get_peer();
  for (const GeneratedFile& output : outputs) {
    const std::uint64_t size = output.content.size;
    SHOAL_CO_TRY(co_await worker.measure(kLookupMiss, check_missing(peer, *output.directory, output.name)));
    SHOAL_CO_TRY(co_await worker.measure(kPublish, publish_file(worker.get_client(), output), size));
    SHOAL_CO_TRY(co_await worker.measure(kRead, check_content(peer, output), size));
  }
  co_return {};
}

Task<Status> run_task(Worker& worker, const GeneratedFile& task, TemporaryNamePattern pattern,
                      std::size_t output_count) {
  FileSystem& client = worker.get_client();
  FileSystem& peer = worker.get_peer();
  const Directory& parent = *task.directory;

  SHOAL_CO_ASSIGN(const Directory directory,
                  add_context(co_await worker.measure(kMkdir, client.make_directory(parent, task.name)),
                              "create", parent, task.name));
  SHOAL_CO_TRY(add_context(co_await worker.measure(kLookupHit, peer.find_directory(parent, task.name)),
                           "look up", parent, task.name));
  const Outputs outputs = describe_outputs(directory, task.content, pattern, output_count);
  SHOAL_CO_TRY(co_await produce_outputs(worker, outputs));
  SHOAL_CO_TRY(co_await worker.measure(kList, check_output_listing(peer, directory, outputs)));

  for (const GeneratedFile& output : outputs) {
    SHOAL_CO_TRY(co_await worker.measure(kUnlink, remove_file(client, output)));
  }
  SHOAL_CO_TRY(add_context(co_await worker.measure(kRmdir, client.remove_directory(parent, task.name)),
                           "remove", parent, task.name));
  co_return co_await worker.measure(kLookupMiss, check_missing(peer, parent, task.name));
}

}  // namespace

Task<Status> run_pipeline_task(Worker& worker, FileSet& tasks, std::size_t output_count) {
  const FileId task_id = tasks.get_next_file_id(worker.get_index());
  const Status status = co_await run_task(worker, tasks.describe_file(task_id),
                                          tasks.get_options().temporary_name_pattern, output_count);
  tasks.record_creation(task_id, status);
  tasks.record_removal(task_id, status);
  co_return status;
}

}  // namespace shoal::bench
