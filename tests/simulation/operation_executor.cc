#include "simulation/operation_executor.h"

#include "simulation/failure.h"

namespace shoal::simulation {
namespace {

using enum OperationType;

template <typename T>
Status store_result(Result<T> result, T& output) {
  SHOAL_ASSIGN(output, std::move(result));
  return {};
}

NewFile make_new_file(const Operation& operation) {
  NewFile file{.mode = operation.file_type | 0755, .uid = operation.id};
  if (S_ISLNK(operation.file_type)) file.symlink_target = operation.content;
  if (S_ISREG(operation.file_type)) file.content = Bytes(operation.content);
  return file;
}

Task<Status> call_open_file(Client& client, Operation& operation) {
  const std::unique_ptr<OpenFile> file = client.open_file(operation.inode_id);
  if (operation.type == kAppend) {
    SHOAL_CO_ASSIGN(operation.offset, co_await file->append(Bytes(operation.content)));
    co_return co_await file->sync();
  }
  SHOAL_CO_ASSIGN(const Bytes content, co_await file->read(operation.offset, operation.length));
  operation.content = content.view();
  co_return {};
}

Task<Status> call_client(Client& client, Operation& operation) {
  const InodeId inode_id = operation.inode_id;
  switch (operation.type) {
    case kCreate:
      co_return store_result(co_await client.create(operation.location, make_new_file(operation)),
                             operation.attributes);
    case kLink:
      co_return to_status(co_await client.link(inode_id, operation.location));
    case kUnlink:
      co_return co_await client.unlink(operation.location);
    case kRemoveDirectory:
      co_return co_await client.remove_directory(operation.location);
    case kRename:
      co_return co_await client.rename(operation.location, operation.destination, operation.rename_mode);
    case kLookup:
      co_return store_result(co_await client.lookup(operation.location), operation.attributes);
    case kGetAttributes:
      co_return store_result(co_await client.get_attributes(inode_id), operation.attributes);
    case kReadSymlink:
      co_return store_result(co_await client.read_symlink(inode_id), operation.content);
    case kList:
      co_return store_result(co_await list_directory(client, inode_id), operation.entries);
    case kWrite:
      co_return co_await write_and_sync(client, inode_id, operation.offset, operation.content);
    case kTruncate:
      co_return to_status(co_await client.set_attributes(inode_id, {.size = operation.offset}));
    default:
      co_return co_await call_open_file(client, operation);
  }
}

}  // namespace

Task<Result<std::map<std::string, InodeId>>> list_directory(Client& client, InodeId directory_id) {
  const std::unique_ptr<DirectoryStream> stream = client.open_directory(directory_id);
  std::map<std::string, InodeId> entries;
  while (true) {
    SHOAL_CO_ASSIGN(const std::vector<DirectoryEntry> page, co_await stream->read_page());
    if (page.empty()) co_return entries;
    for (const DirectoryEntry& entry : page) {
      expect_true(entries.emplace(entry.name, entry.inode_id).second, "the listing of {:x} has {} twice",
                  directory_id, entry.name);
    }
  }
}

Task<Status> write_and_sync(Client& client, InodeId inode_id, std::uint64_t offset, std::string content) {
  const std::unique_ptr<OpenFile> file = client.open_file(inode_id);
  SHOAL_CO_TRY(co_await file->write(offset, Bytes(std::move(content))));
  co_return co_await file->sync();
}

Task<const Operation*> execute_operation(Client& client, Operation operation, History& history,
                                         const simulator::Scheduler& scheduler) {
  Operation& record = history.record_call(std::move(operation), scheduler.now());
  const ErrorCode code = (co_await call_client(client, record)).code();
  history.record_return(record, code, scheduler.now());
  spdlog::logger& logger = client.get_router().get_loop().get_logger();
  if (logger.should_log(spdlog::level::info)) logger.info("{}", record.describe());
  co_return &record;
}

}  // namespace shoal::simulation
