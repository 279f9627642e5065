#include "base/runtime/local_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <cerrno>

#include "base/common/escape.h"
#include "base/runtime/local_file.h"
#include "base/runtime/log_queue.h"
#include "base/runtime/worker_pool.h"

namespace shoal {
namespace {

namespace fs = std::filesystem;

Status create_private_directory(const fs::path& path) {
  if (::mkdir(path.c_str(), 0700) == 0) return {};
  const Error error = make_file_error("create directory", path);
  std::error_code ignored;
  return fs::is_directory(path, ignored) ? Status() : Status(error);
}

// Creates `directory` and its missing ancestors, and makes their names durable.
Status create_data_directory(const fs::path& directory) {
  if (::access(directory.c_str(), F_OK) == 0) return {};
  const fs::path parent = directory.has_parent_path() ? directory.parent_path() : ".";
  if (parent != directory) SHOAL_TRY(create_data_directory(parent));
  SHOAL_TRY(create_private_directory(directory));
  return sync_local_directory(parent);
}

Result<FileDescriptor> lock_directory(const fs::path& directory) {
  FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor) return make_file_error("open data directory", directory);
  if (::flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) return descriptor;
  if (errno != EWOULDBLOCK) return make_file_error("lock data directory", directory);
  return make_error(ErrorCode::kWouldBlock, "data directory {} is in use by another process",
                    escape_name(directory.native()));
}

}  // namespace

struct LocalDisk::State {
  State(EpollEventLoop& loop, fs::path path, FileDescriptor lock, std::unique_ptr<SyncedWriter> writer,
        const LocalDiskOptions& options)
      : directory(std::move(path)),
        directory_lock(std::move(lock)),
        log_queue(loop, std::move(writer)),
        read_pool(loop, "disk-read", options.read_thread_count),
        background_pool(loop, "disk-background", 1) {}

  const fs::path directory;
  const FileDescriptor directory_lock;
  LogQueue log_queue;
  WorkerPool read_pool;
  WorkerPool background_pool;
};

Result<std::unique_ptr<LocalDisk>> LocalDisk::open(EpollEventLoop& loop, const fs::path& directory,
                                                   LocalDiskOptions options) {
  SHOAL_TRY(create_data_directory(directory));
  SHOAL_ASSIGN(FileDescriptor lock, lock_directory(directory));
  SHOAL_ASSIGN(std::unique_ptr<SyncedWriter> writer, SyncedWriter::create(loop));
  auto state =
      std::make_unique<State>(loop, fs::absolute(directory), std::move(lock), std::move(writer), options);
  return std::unique_ptr<LocalDisk>(new LocalDisk(std::move(state)));
}

LocalDisk::LocalDisk(std::unique_ptr<State> state) : state_(std::move(state)) {}

LocalDisk::~LocalDisk() = default;

void LocalDisk::submit(DiskQueue queue, Callback work, Callback on_complete) {
  if (queue == DiskQueue::kLog) return state_->log_queue.submit(std::move(work), std::move(on_complete));
  WorkerPool& pool = queue == DiskQueue::kRead ? state_->read_pool : state_->background_pool;
  pool.submit(std::move(work), std::move(on_complete));
}

void LocalDisk::submit_synced_write(SyncedWrite write, StatusCallback on_complete) {
  state_->log_queue.submit_synced_write(std::move(write), std::move(on_complete));
}

Result<std::shared_ptr<File>> LocalDisk::open_file(const std::string& path, OpenOptions options) {
  fs::path full_path = state_->directory / path;
  const int flags = O_RDWR | O_CLOEXEC | (options.create ? O_CREAT : 0) | (options.direct ? O_DIRECT : 0);
  FileDescriptor descriptor(::open(full_path.c_str(), flags, 0600));
  if (!descriptor) return make_file_error(options.direct ? "open with O_DIRECT" : "open", full_path);
  return std::shared_ptr<File>(std::make_shared<LocalFile>(std::move(descriptor), std::move(full_path)));
}

Status LocalDisk::rename_file(const std::string& source, const std::string& destination) {
  const fs::path source_path = state_->directory / source;
  const fs::path destination_path = state_->directory / destination;
  if (::rename(source_path.c_str(), destination_path.c_str()) < 0)
    return make_file_error("rename", source_path);
  return {};
}

Status LocalDisk::remove_file(const std::string& path) {
  const fs::path full_path = state_->directory / path;
  if (::unlink(full_path.c_str()) < 0) return make_file_error("remove", full_path);
  return {};
}

Status LocalDisk::create_directory(const std::string& path) {
  return create_private_directory(state_->directory / path);
}

Result<std::vector<std::string>> LocalDisk::list_directory(const std::string& path) {
  const fs::path full_path = state_->directory / path;
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(full_path, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_system_error(error.value(), "list " + escape_name(full_path.native()));
  std::ranges::sort(names);
  return names;
}

Status LocalDisk::sync_directory(const std::string& path) {
  return sync_local_directory(state_->directory / path);
}

Result<DiskSpace> LocalDisk::get_space() {
  struct statvfs statistics{};
  if (::fstatvfs(state_->directory_lock.get(), &statistics) < 0) {
    return make_file_error("statvfs", state_->directory);
  }
  return DiskSpace{.total_bytes = statistics.f_blocks * statistics.f_frsize,
                   .available_bytes = statistics.f_bavail * statistics.f_frsize};
}

}  // namespace shoal
