// The exported functions on regular files.
#include "c_api/buffer_transfer.h"
#include "c_api/file_handle.h"
#include "client/data/append_limit.h"
#include "client/data/write_budget.h"
#include "client/data/writeback_errors.h"
#include "client/file_status.h"
#include "client/locks/lock_conversion.h"

namespace shoal::c_api {
namespace {

constexpr int kSupportedOpenFlags = O_ACCMODE | O_CREAT | O_EXCL | O_TRUNC | O_NOFOLLOW | O_SYNC | O_CLOEXEC |
                                    O_NOATIME | SHOAL_O_WRITE_BEHIND;

Task<Status> prepare_write(Volume& volume, shoal_file& handle) {
  SHOAL_CO_TRY(co_await volume.get_lock_table().check_locks(handle.inode.inode_id));
  if ((handle.flags & O_DSYNC) != 0)
    SHOAL_CO_TRY(co_await volume.get_client().check_complete(handle.inode.inode_id));
  co_return co_await volume.clear_privilege_bits(handle.inode);
}

bool uses_write_behind(int flags) {
  return (flags & (SHOAL_O_WRITE_BEHIND | O_DSYNC)) == SHOAL_O_WRITE_BEHIND;
}

ssize_t write_file(shoal_file* file, const void* content, size_t length, off_t offset, bool may_be_short) {
  return run_call([&]() -> Result<std::size_t> {
    SHOAL_TRY(check_writable(file));
    SHOAL_TRY(check_buffer({"content", content}, length));
    SHOAL_TRY(check_not_negative("offset", offset));
    return file->client.run_task([&](Volume& volume) -> Task<Result<std::size_t>> {
      SHOAL_CO_TRY(co_await prepare_write(volume, *file));
      const std::string_view buffer(static_cast<const char*>(content), length);
      const MonotonicTime start_time = volume.get_client().get_router().get_loop().now();
      // The call is buffered whole or not at all, so that the file holds a prefix of whole calls.
      if (uses_write_behind(file->flags) && length != 0 && length <= WriteBudget::kMaxWriteLength) {
        SHOAL_CO_ASSIGN(const std::optional<std::uint64_t> buffered_offset,
                        co_await file->file->try_buffer_write(offset, Bytes(std::string(buffer))));
        if (buffered_offset) co_return length;
      }
      if (may_be_short) co_return co_await write_prefix_from_buffer(*file->file, offset, buffer, start_time);
      SHOAL_CO_TRY(co_await write_from_buffer(*file->file, offset, buffer, start_time));
      co_return length;
    });
  });
}

}  // namespace

extern "C" int shoal_open(shoal_client* client, const char* path, int flags, mode_t mode, shoal_file** file) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"client", client}, {"path", path}, {"file", static_cast<void*>(file)}}));
    if ((flags & ~kSupportedOpenFlags) != 0 || (flags & O_ACCMODE) == O_ACCMODE) {
      return make_error(ErrorCode::kInvalidArgument, "flags={:#o} includes an unsupported flag", flags);
    }
    return client->run_path_task([&](Volume& volume) -> Task<Status> {
      SHOAL_CO_ASSIGN(const Attributes inode, co_await volume.prepare_open(path, flags, mode));
      if ((flags & (O_ACCMODE | O_TRUNC)) == O_RDONLY)
        SHOAL_CO_TRY(map_missing_inode(co_await volume.get_client().check_complete(inode.inode_id)));
      std::unique_ptr<OpenFile> handle;
      if (uses_write_behind(flags)) {
        client->may_buffer_writes = true;
        SHOAL_CO_ASSIGN(handle,
                        map_missing_inode(co_await volume.get_client().open_buffered_file(inode.inode_id)));
      } else {
        handle = volume.get_client().open_file(inode.inode_id);
      }
      *file = new shoal_file{*client, flags, inode, std::move(handle), {}};
      ++client->open_handle_count;
      co_return {};
    });
  });
}

extern "C" ssize_t shoal_pread(shoal_file* file, void* buffer, size_t length, off_t offset) {
  return run_call([&]() -> Result<std::size_t> {
    SHOAL_TRY(check_readable(file));
    SHOAL_TRY(check_buffer({"buffer", buffer}, length));
    SHOAL_TRY(check_not_negative("offset", offset));
    return file->client.run_task([&](Volume& volume) -> Task<Result<std::size_t>> {
      SHOAL_CO_ASSIGN(const std::size_t size,
                      co_await read_into_buffer(*file->file, offset, {static_cast<char*>(buffer), length}));
      SHOAL_CO_TRY(co_await volume.get_lock_table().check_locks(file->inode.inode_id));
      if ((file->flags & O_NOATIME) == 0) volume.record_read(file->inode);
      co_await volume.get_client().wait_until_access_time_sent(file->inode.inode_id);
      co_return size;
    });
  });
}

extern "C" ssize_t shoal_pwrite(shoal_file* file, const void* content, size_t length, off_t offset) {
  return write_file(file, content, length, offset, /*may_be_short=*/false);
}

extern "C" ssize_t shoal_pwrite_ordered(shoal_file* file, const void* content, size_t length, off_t offset) {
  return write_file(file, content, length, offset, /*may_be_short=*/true);
}

extern "C" ssize_t shoal_append(shoal_file* file, const void* content, size_t length, off_t* offset) {
  return run_call([&]() -> Result<std::size_t> {
    SHOAL_TRY(check_writable(file));
    SHOAL_TRY(check_not_null({{"content", content}}));
    if (length == 0 || length > kMaxAppendSize) {
      return make_error(ErrorCode::kInvalidArgument, "length={} is not from 1 to {}", length, kMaxAppendSize);
    }
    const Bytes bytes(std::string(static_cast<const char*>(content), length));
    return file->client.run_task([&](Volume& volume) -> Task<Result<std::size_t>> {
      SHOAL_CO_TRY(co_await prepare_write(volume, *file));
      SHOAL_CO_ASSIGN(const std::uint64_t start, co_await file->file->append(bytes));
      if (offset != nullptr) *offset = static_cast<off_t>(start);
      co_return length;
    });
  });
}

extern "C" int shoal_ftruncate(shoal_file* file, off_t length) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_writable(file));
    SHOAL_TRY(check_not_negative("length", length));
    return file->client.run_task([&](Volume& volume) -> Task<Status> {
      // An extension would put zeros in the place of lost writes.
      if (length != 0) SHOAL_CO_TRY(co_await file->file->sync_writes());
      co_return co_await volume.truncate_file(file->inode, length);
    });
  });
}

extern "C" int shoal_punch_hole(shoal_file* file, off_t offset, off_t length) {
  return shoal_fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length);
}

extern "C" int shoal_fallocate(shoal_file* file, int mode, off_t offset, off_t length) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_writable(file));
    SHOAL_TRY(check_offset_and_length(offset, length));
    if (length == 0) return Error{ErrorCode::kInvalidArgument, "length must be greater than 0"};
    SHOAL_ASSIGN(const AllocationMode allocation_mode, parse_allocation_mode(mode));
    return file->client.run_task([&](Volume& volume) -> Task<Status> {
      // FALLOC_FL_KEEP_SIZE sends no mutation with which a server would clear setuid and setgid.
      SHOAL_CO_ASSIGN(file->inode, co_await volume.get_client().get_permissions(file->inode.inode_id));
      SHOAL_CO_TRY(co_await prepare_write(volume, *file));
      co_return co_await file->file->allocate_range(offset, length, allocation_mode);
    });
  });
}

extern "C" off_t shoal_seek(shoal_file* file, off_t offset, int whence) {
  return run_call([&]() -> Result<std::uint64_t> {
    SHOAL_TRY(check_not_null({{"file", file}}));
    SHOAL_TRY(check_not_negative("offset", offset));
    if (whence != SEEK_DATA && whence != SEEK_HOLE) {
      return make_error(ErrorCode::kInvalidArgument, "whence={} is neither SEEK_DATA nor SEEK_HOLE", whence);
    }
    const SeekTarget target = whence == SEEK_DATA ? SeekTarget::kData : SeekTarget::kHole;
    return file->client.run_task([&](Volume& volume) -> Task<Result<std::uint64_t>> {
      co_return co_await volume.get_client().seek_file(file->inode.inode_id, offset, target);
    });
  });
}

extern "C" int shoal_fstat(shoal_file* file, struct stat* status) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"file", file}, {"status", status}}));
    SHOAL_ASSIGN(const Attributes inode, file->client.run_task([&](Volume& volume) {
      return volume.get_client().get_attributes(file->inode.inode_id);
    }));
    *status = to_stat(inode);
    return {};
  });
}

extern "C" int shoal_fsync(shoal_file* file) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"file", file}}));
    return file->client.run_task([&](Volume& volume) -> Task<Status> {
      const Status synced = co_await file->file->sync_writes();
      // `synced` has the losses since the open. An earlier one matters only while the file is incomplete.
      WritebackErrors& errors = volume.get_client().get_writeback_errors();
      WritebackErrors::Cursor cursor;
      static_cast<void>(errors.take_error(file->inode.inode_id, cursor));
      errors.remove_reported_error(file->inode.inode_id);
      SHOAL_CO_TRY(synced);
      SHOAL_CO_TRY(co_await volume.get_client().check_complete(file->inode.inode_id));
      const std::shared_ptr<FileLocks> locks = volume.get_lock_table().open_locks(file->inode.inode_id);
      co_return co_await locks->confirm_locks();
    });
  });
}

extern "C" int shoal_close(shoal_file* file) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"file", file}}));
    shoal_client& client = file->client;
    // With nothing to save or release, the caller need not wait for the loop.
    if (!file->locks && !(file->is_writable() && client.may_buffer_writes)) {
      SHOAL_TRY(client.thread.post_callback([file] { delete file; }));
      --client.open_handle_count;
      return {};
    }
    return client.thread.run_task([&]() -> Task<Status> {
      const std::unique_ptr<shoal_file> handle(file);
      const Status synced = handle->is_writable() ? co_await handle->file->sync_writes() : Status();
      const Status released =
          handle->locks ? co_await handle->locks->release_handle(handle->get_lock_owner_id()) : Status();
      --handle->client.open_handle_count;
      co_return synced ? released : synced;
    });
  });
}

}  // namespace shoal::c_api
