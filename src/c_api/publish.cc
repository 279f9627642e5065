#include "c_api/publish.h"

#include "c_api/buffer_transfer.h"

namespace shoal::c_api {
namespace {

Task<Status> save_content(Client& client, InodeId inode_id, std::string_view content) {
  const std::unique_ptr<OpenFile> file = client.open_file(inode_id);
  co_return co_await write_from_buffer(*file, 0, content, client.get_router().get_loop().now());
}

}  // namespace

Task<Status> publish_file(EventLoop& loop, posix::Volume& volume, PublishRequest request) {
  SHOAL_CO_ASSIGN(const posix::PathWalker walker, co_await volume.walk_to_parent(request.path));
  if (!walker.has_name() || walker.has_trailing_slash()) co_return ErrorCode::kIsDirectory;
  Client& client = volume.get_client();
  const Caller& caller = volume.get_caller();
  const posix::Name destination = walker.get_name();
  const bool is_small = request.content.size() <= kChunkSize;
  NewFile file{.mode = S_IFREG | request.permissions};
  if (is_small) {
    file.content = Bytes(std::string(request.content));
    file.is_left_closed = true;
    const Status created = to_status(co_await posix::create_inode(client, caller, destination, file));
    if (created.code() != ErrorCode::kExists || request.rename_mode == RenameMode::kNoReplace) {
      co_return created;
    }
  }

  const posix::Name temporary{.directory = destination.directory,
                              .name = fmt::format(".shoal-publish-{:016x}", loop.generate_random())};
  SHOAL_CO_ASSIGN(const Attributes inode,
                  co_await posix::create_inode(client, caller, temporary, std::move(file)));
  Status status;
  if (!is_small) status = co_await save_content(client, inode.inode_id, request.content);
  if (status)
    status = co_await posix::rename_entry(client, caller, temporary, destination, request.rename_mode);
  if (!status && status.code() != ErrorCode::kTimeout)
    static_cast<void>(co_await client.unlink(temporary.get_location()));
  co_return status;
}

}  // namespace shoal::c_api
