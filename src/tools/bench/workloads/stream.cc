#include "tools/bench/workloads/iterations.h"

namespace shoal::bench {
namespace {

using enum OperationKind;

Task<Status> save_blocks(Worker& worker, const GeneratedFile& file) {
  SHOAL_CO_ASSIGN(const std::unique_ptr<File> handle,
                  co_await worker.measure(
                      kOpen, worker.get_client().create_file(*file.directory, file.get_initial_name())));
  for (std::uint64_t block_index = 0; block_index < file.content.get_block_count(); ++block_index) {
    const Bytes block = file.content.generate_block(block_index);
    SHOAL_CO_TRY(
        co_await worker.measure(kWriteBlock, handle->write(block_index * kBlockSize, block), block.size()));
  }
  co_return co_await worker.measure(kSync, handle->sync_and_close());
}

}  // namespace

Task<Status> write_large_file(Worker& worker, FileSet& files) {
  const FileId file_id = files.get_next_file_id(worker.get_index());
  const GeneratedFile file = files.describe_file(file_id);
  Status status =
      add_context(co_await save_blocks(worker, file), "save", *file.directory, file.get_initial_name());
  if (status && !file.temporary_name.empty())
    status = co_await worker.measure(kRename, rename_to_final_name(worker.get_client(), file));
  files.record_creation(file_id, status);
  co_return status;
}

Task<Status> read_large_file(Worker& worker, const FileSet& files) {
  FileId file_id = files.get_next_file_id(worker.get_index());
  --file_id.sequence;
  const GeneratedFile file = files.describe_file(file_id);
  SHOAL_CO_ASSIGN(const std::unique_ptr<File> handle,
                  co_await worker.measure(kOpen, open_checked_file(worker.get_peer(), file)));
  for (std::uint64_t block_index = 0; block_index < file.content.get_block_count(); ++block_index) {
    SHOAL_CO_TRY(co_await worker.measure(kReadBlock, check_block(*handle, file, block_index),
                                         file.content.get_block_size(block_index)));
  }
  co_return {};
}

Task<Status> remove_old_files(Worker& worker, FileSet& files, std::size_t retained_count) {
  const SequenceRange range = files.get_range(worker.get_index());
  FileId file_id{static_cast<std::uint32_t>(worker.get_index()), range.begin};
  for (; file_id.sequence + retained_count < range.end; ++file_id.sequence) {
    Status status;
    if (files.get_expectation(file_id) == Expectation::kPresent) {
      status =
          co_await worker.measure(kUnlink, remove_file(worker.get_client(), files.describe_file(file_id)));
    }
    files.record_removal(file_id, status);
    SHOAL_CO_TRY(status);
  }
  co_return {};
}

}  // namespace shoal::bench
