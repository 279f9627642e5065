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
  NewFile file{.mode = operation.file_type | kInitialPermissions, .uid = operation.id};
  if (S_ISLNK(operation.file_type)) file.symlink_target = operation.content;
  if (S_ISREG(operation.file_type)) file.content = Bytes(operation.content);
  return file;
}

Task<Status> access_file(OpenFile& file, Operation& operation) {
  if (operation.type == kWrite) co_return co_await file.write(operation.offset, Bytes(operation.content));
  if (operation.type == kPunchHole)
    co_return co_await file.punch_hole(operation.offset, operation.content.size());
  if (operation.type == kAppend)
    co_return store_result(co_await file.append(Bytes(operation.content)), operation.offset);
  SHOAL_CO_ASSIGN(const Bytes content, co_await file.read(operation.offset, operation.length));
  operation.content = content.view();
  co_return {};
}

Task<Result<Attributes>> look_up(Client& client, const Operation& operation) {
  if (!operation.is_path_step) co_return co_await client.lookup(operation.location);
  SHOAL_CO_ASSIGN(const Resolved resolved, co_await client.resolve(operation.location));
  co_return resolved.attributes;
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
  co_return co_await file->write(offset, Bytes(std::move(content)));
}

Task<Status> OperationExecutor::call_client(Operation& operation) {
  const InodeId inode_id = operation.inode_id;
  switch (operation.type) {
    case kCreate:
      co_return store_result(co_await client_.create(operation.location, make_new_file(operation)),
                             operation.attributes);
    case kLink:
      co_return to_status(co_await client_.link(inode_id, operation.location));
    case kUnlink:
      co_return co_await client_.unlink(operation.location);
    case kRemoveDirectory:
      co_return co_await client_.remove_directory(operation.location);
    case kChangeMode:
      co_return to_status(co_await client_.set_attributes(inode_id, {.permissions = operation.permissions}));
    case kSetExtendedAttribute:
      co_return co_await client_.set_extended_attribute(inode_id, operation.attribute_name,
                                                        operation.attribute_value, operation.attribute_mode);
    case kGetExtendedAttributes: {
      SHOAL_CO_ASSIGN(const auto attributes, co_await client_.get_extended_attributes(inode_id));
      operation.extended_attributes.insert(attributes.begin(), attributes.end());
      co_return {};
    }
    case kRename:
      co_return co_await client_.rename(operation.location, operation.destination, operation.rename_mode);
    case kLookup:
      co_return store_result(co_await look_up(client_, operation), operation.attributes);
    case kGetAttributes:
      co_return store_result(co_await (operation.is_path_step ? client_.get_permissions(inode_id)
                                                              : client_.get_attributes(inode_id)),
                             operation.attributes);
    case kReadSymlink:
      co_return store_result(co_await client_.read_symlink(inode_id), operation.content);
    case kList:
      co_return store_result(co_await list_directory(client_, inode_id), operation.entries);
    case kTruncate:
      co_return to_status(co_await client_.set_attributes(inode_id, {.size = operation.offset}));
    default:
      co_return co_await call_file(operation);
  }
}

Task<Status> OperationExecutor::call_file(Operation& operation) {
  if (!operation.keeps_file_open) {
    const std::unique_ptr<OpenFile> file = client_.open_file(operation.inode_id);
    co_return co_await access_file(*file, operation);
  }
  if (!file_) file_ = client_.open_file(open_inode_id_ = operation.inode_id);
  SHOAL_CHECK(open_inode_id_ == operation.inode_id);
  const Status status = co_await access_file(*file_, operation);
  if (!status) {
    close_file();
  } else if (operation.is_mutation() && operation.type != kPunchHole) {
    ++write_count_;
  }
  co_return status;
}

bool is_recovery_eviction(const Status& status) {
  return !status && status.error().message == make_recovery_eviction().message;
}

Task<const Operation*> OperationExecutor::execute(Operation operation) {
  operation.client_index = client_index_;
  Operation& record = history_.record_call(std::move(operation), scheduler_.now());
  const Status status = co_await call_client(record);
  // An earlier attempt may have taken effect, as if the client had crashed.
  if (!is_recovery_eviction(status)) history_.record_return(record, status.code(), scheduler_.now());
  spdlog::logger& logger = client_.get_router().get_loop().get_logger();
  if (logger.should_log(spdlog::level::info)) logger.info("{}", record.describe());
  co_return &record;
}

void OperationExecutor::close_file() {
  write_count_ = 0;
  file_ = nullptr;
}

}  // namespace shoal::simulation
