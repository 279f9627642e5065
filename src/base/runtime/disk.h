// One server's data directory, real or simulated. Paths are relative to it.
// Every call blocks and is thread-safe. After startup, call them only inside Disk::submit.
// Content is durable after File::sync. A creation, rename or removal is durable after sync_directory.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/bytes.h"
#include "base/common/result.h"
#include "base/runtime/event_loop.h"

namespace shoal {

// Alignment of offsets, lengths and buffers for direct I/O.
constexpr std::size_t kDiskBlockSize = 4096;

class File {
 public:
  virtual ~File() = default;

  // Returns the number of bytes read, which is short only at the end of the file.
  virtual Result<std::size_t> read(std::uint64_t offset, std::span<char> output) = 0;
  // Starts reading exactly this range into the page cache. A hint; requires a file that is not direct.
  virtual void prefetch(std::uint64_t offset, std::uint64_t length) = 0;
  virtual Status write(std::uint64_t offset, std::string_view content) = 0;
  virtual Status sync() = 0;
  virtual Status truncate(std::uint64_t size) = 0;
  // Reserves space for [0, size), so that writes in that range do not fail with kNoSpace.
  virtual Status allocate(std::uint64_t size) = 0;
  virtual Status punch_hole(std::uint64_t offset, std::uint64_t length) = 0;
  virtual Result<std::uint64_t> get_size() = 0;
  // Constant for the life of the file, and different in a copy of it (inode number and birth time).
  virtual Result<std::uint64_t> get_identity() = 0;
};

struct OpenOptions {
  bool create = false;
  bool direct = false;  // Bypasses the page cache; requires kDiskBlockSize alignment.
};

struct DiskSpace {
  std::uint64_t total_bytes = 0;
  std::uint64_t available_bytes = 0;
};

enum class DiskQueue : std::uint8_t {
  kLog,         // Serial. Synced writes that replies wait for.
  kRead,        // Concurrent. Reads that replies wait for.
  kBackground,  // Serial. Flushes, compaction, scrubbing and rebuilds.
};

// A write of whole blocks within the allocated size of a direct file, and its sync.
struct SyncedWrite {
  std::shared_ptr<File> file;
  std::uint64_t offset = 0;
  Bytes content;           // Must not change until the write has completed.
  bool is_serial = false;  // It serves a single caller, so the event loop may spin for its completion.
};

using StatusCallback = absl::AnyInvocable<void(Status)>;

// Writes and syncs. A failed sync is reported as kIo, since repeating it proves nothing. Blocks.
inline Status write_and_sync(const SyncedWrite& write) {
  SHOAL_TRY(write.file->write(write.offset, write.content.view()));
  const Status status = write.file->sync();
  return status ? status : make_error(ErrorCode::kIo, "sync failed: {}", status.error().to_string());
}

class Disk {
 public:
  virtual ~Disk() = default;

  // Runs `work` off the event loop, then `on_complete` on it. Both may run after the submitter is
  // destroyed, so they share ownership of what they use. Both are destroyed on the event loop.
  virtual void submit(DiskQueue queue, Callback work, Callback on_complete) = 0;
  // Like a job of kLog that calls write_and_sync, without the latency of a thread. Call it on the event loop.
  virtual void submit_synced_write(SyncedWrite write, StatusCallback on_complete) = 0;

  virtual Result<std::shared_ptr<File>> open_file(const std::string& path, OpenOptions options) = 0;
  virtual Status rename_file(const std::string& source, const std::string& destination) = 0;
  virtual Status remove_file(const std::string& path) = 0;
  // Succeeds if the directory exists.
  virtual Status create_directory(const std::string& path) = 0;
  // Returns sorted names.
  virtual Result<std::vector<std::string>> list_directory(const std::string& path) = 0;
  virtual Status sync_directory(const std::string& path) = 0;
  virtual Result<DiskSpace> get_space() = 0;

  // A job keeps the result in its `on_complete`, so that others can wait for it after its submitter is gone.
  [[nodiscard]] std::shared_ptr<void> register_job() const { return registration_; }
  [[nodiscard]] bool has_registered_jobs() const { return registration_.use_count() > 1; }

 private:
  std::shared_ptr<void> registration_ = std::make_shared<int>();
};

}  // namespace shoal
