// A data directory on a local file system, locked against other processes for the life of the object.
// Threads: one for kLog, one for kBackground and up to read_thread_count for kRead. They start on demand.
// Lifetime: the destructor waits for running work and discards queued work. Destroy it before the loop.
#pragma once

#include <filesystem>
#include <memory>

#include "base/runtime/disk.h"
#include "base/runtime/epoll_event_loop.h"

namespace shoal {

struct LocalDiskOptions {
  // The reads in flight. More than 2 help only where a read waits for the device (journal/socket-threads.md).
  std::size_t read_thread_count = 16;
};

class LocalDisk final : public Disk {
 public:
  // Creates `directory` (mode 0700) if it is missing. Fails with kWouldBlock if it is already locked.
  static Result<std::unique_ptr<LocalDisk>> open(EpollEventLoop& loop, const std::filesystem::path& directory,
                                                 LocalDiskOptions options = {});
  ~LocalDisk() override;

  void submit(DiskQueue queue, Callback work, Callback on_complete) override;
  void submit_synced_write(SyncedWrite write, StatusCallback on_complete) override;
  Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) override;
  Status rename_file(const std::string& source, const std::string& destination) override;
  Status remove_file(const std::string& path) override;
  Status create_directory(const std::string& path) override;
  Result<std::vector<std::string>> list_directory(const std::string& path) override;
  Status sync_directory(const std::string& path) override;
  Result<DiskSpace> get_space() override;

 private:
  struct State;

  explicit LocalDisk(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace shoal
