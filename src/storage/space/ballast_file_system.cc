#include "storage/space/ballast_file_system.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>

#include "base/runtime/local_file.h"
#include "storage/space/emergency_ballast.h"

namespace shoal::storage {
namespace {

namespace fs = std::filesystem;

std::uint64_t measure_free_bytes(const fs::path& path) {
  std::error_code error;
  const fs::space_info space = fs::space(path, error);
  return error ? 0 : space.available;
}

// Like run_with_emergency_space, for the database file at `path`.
rocksdb::IOStatus write_database_file(const fs::path& path, absl::FunctionRef<rocksdb::IOStatus()> write) {
  rocksdb::IOStatus status = write();
  if (!status.IsNoSpace()) return status;
  const fs::path ballast_path = get_ballast_path(path.parent_path());
  FileDescriptor descriptor(::open(ballast_path.c_str(), O_WRONLY | O_CLOEXEC));
  if (!descriptor) return status;
  LocalFile ballast(std::move(descriptor), ballast_path);
  retry_with_ballast(
      ballast, [&] { return measure_free_bytes(ballast_path); },
      [&] {
        status = write();
        return !status.IsNoSpace();
      });
  return status;
}

class BallastWritableFile final : public rocksdb::FSWritableFileOwnerWrapper {
 public:
  BallastWritableFile(std::unique_ptr<rocksdb::FSWritableFile> file, fs::path path)
      : FSWritableFileOwnerWrapper(std::move(file)), path_(std::move(path)) {}

  // A failed write may be partial, so the next attempt names its offset.
  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           rocksdb::IODebugContext* debug) override {
    rocksdb::IOStatus status = target()->PositionedAppend(data, size_, options, debug);
    // A compaction has IO_LOW until it delays writes. It could use up the ballast and then fail.
    if (status.IsNoSpace() && GetIOPriority() != rocksdb::Env::IO_LOW)
      status = append_in_steps(data.ToStringView(), options, debug);
    if (status.ok()) size_ += data.size();
    return status;
  }

  rocksdb::IOStatus Append(const rocksdb::Slice& data, const rocksdb::IOOptions& options,
                           const rocksdb::DataVerificationInfo& /*verification_info*/,
                           rocksdb::IODebugContext* debug) override {
    return Append(data, options, debug);
  }

 private:
  rocksdb::IOStatus append_in_steps(std::string_view content, const rocksdb::IOOptions& options,
                                    rocksdb::IODebugContext* debug) {
    rocksdb::IOStatus status;
    for (std::size_t offset = 0; offset < content.size() && status.ok(); offset += kMinReleaseBytes) {
      status = write_database_file(path_, [&] {
        return target()->PositionedAppend(content.substr(offset, kMinReleaseBytes), size_ + offset, options,
                                          debug);
      });
    }
    return status;
  }

  fs::path path_;
  std::uint64_t size_ = 0;
};

class BallastFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  BallastFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  [[nodiscard]] const char* Name() const override { return "BallastFileSystem"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* debug) override {
    rocksdb::IOStatus status =
        write_database_file(path, [&] { return target()->NewWritableFile(path, options, file, debug); });
    if (status.ok()) *file = std::make_unique<BallastWritableFile>(std::move(*file), path);
    return status;
  }

  // A server that replaces a damaged index creates the directory and the lock file of a new one at its start.
  rocksdb::IOStatus CreateDirIfMissing(const std::string& path, const rocksdb::IOOptions& options,
                                       rocksdb::IODebugContext* debug) override {
    return write_database_file(fs::path(path) / ".",
                               [&] { return target()->CreateDirIfMissing(path, options, debug); });
  }

  rocksdb::IOStatus LockFile(const std::string& path, const rocksdb::IOOptions& options,
                             rocksdb::FileLock** lock, rocksdb::IODebugContext* debug) override {
    return write_database_file(path, [&] { return target()->LockFile(path, options, lock, debug); });
  }

  // RocksDB resumes after a full disk, and compactions start, only if this reports enough space.
  rocksdb::IOStatus GetFreeSpace(const std::string& path, const rocksdb::IOOptions& options,
                                 std::uint64_t* free_bytes, rocksdb::IODebugContext* debug) override {
    rocksdb::IOStatus status = target()->GetFreeSpace(path, options, free_bytes, debug);
    std::uint64_t ballast_bytes = 0;
    if (status.ok() && target()->GetFileSize(get_ballast_path(path), options, &ballast_bytes, debug).ok())
      *free_bytes += ballast_bytes;
    return status;
  }
};

}  // namespace

fs::path get_ballast_path(const fs::path& database_directory) {
  return database_directory.parent_path() / kEmergencyBallastPath;
}

std::shared_ptr<rocksdb::FileSystem> create_ballast_file_system() {
  return std::make_shared<BallastFileSystem>();
}

}  // namespace shoal::storage
