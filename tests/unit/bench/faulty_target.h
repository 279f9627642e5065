// A local directory that gives one kind of wrong answer or error.
#pragma once

#include <filesystem>
#include <fstream>
#include <set>

#include "tools/bench/mount_target.h"

namespace shoal::bench {

enum class Fault : std::uint8_t {
  kNone,
  kLostFile,           // A rename is acknowledged, but deletes the file.
  kKeptTemporaryName,  // A rename leaves both names.
  kWrongContent,       // A saved file has other bytes.
  kWrongSize,          // A saved file has one more byte.
  kCachedMissingName,  // A client caches that a name is missing.
  kPhantomName,        // Every name exists.
  kOmittedEntry,       // A listing omits its first entry.
  kDuplicateEntry,     // A listing has each entry twice.
  kUnexpectedEntry,    // A listing has an entry that nobody created.
  kIgnoredRemoval,     // unlink and rmdir are acknowledged without effect.
  kErrorAfterRename,   // A rename takes effect, but reports an I/O error.
  kErrorBeforeRename,  // A rename has no effect and reports an I/O error.
};

class FaultyFileSystem final : public MountFileSystem {
 public:
  FaultyFileSystem(const std::string& path, Fault fault)
      : MountFileSystem(path), path_(path), fault_(fault) {}

  Task<Status> save_file(const Directory& directory, const std::string& name, Content content) override {
    if (fault_ == Fault::kWrongContent) ++content.key;
    if (fault_ == Fault::kWrongSize) ++content.size;
    return MountFileSystem::save_file(directory, name, content);
  }

  Task<Status> rename_file(const Directory& directory, const std::string& old_name,
                           const std::string& new_name) override {
    if (fault_ == Fault::kLostFile) co_return co_await MountFileSystem::unlink_file(directory, old_name);
    if (fault_ == Fault::kErrorBeforeRename) co_return ErrorCode::kIo;
    SHOAL_CO_TRY(co_await MountFileSystem::rename_file(directory, old_name, new_name));
    if (fault_ == Fault::kErrorAfterRename) co_return ErrorCode::kIo;
    if (fault_ == Fault::kKeptTemporaryName)
      std::ofstream(path_ + directory.get_entry_path(old_name)) << "old";
    co_return {};
  }

  Task<Result<std::uint64_t>> get_size(const Directory& directory, const std::string& name) override {
    const Result<std::uint64_t> size = co_await MountFileSystem::get_size(directory, name);
    if (size) co_return size;
    missing_paths_.insert(directory.get_entry_path(name));
    co_return fault_ == Fault::kPhantomName ? Result<std::uint64_t>(0) : size;
  }

  Task<Result<std::unique_ptr<File>>> open_file(const Directory& directory,
                                                const std::string& name) override {
    // The entry expires after one use, so only a check that follows the publication at once sees it.
    if (fault_ == Fault::kCachedMissingName && missing_paths_.erase(directory.get_entry_path(name)) > 0) {
      co_return ErrorCode::kNotFound;
    }
    co_return co_await MountFileSystem::open_file(directory, name);
  }

  Task<Status> list_directory(const Directory& directory, NameVisitor visit_name) override {
    if (fault_ == Fault::kUnexpectedEntry) SHOAL_CO_TRY(visit_name("unexpected\xff"));
    bool is_first = true;
    co_return co_await MountFileSystem::list_directory(directory, [&](std::string_view name) -> Status {
      if (std::exchange(is_first, false) && fault_ == Fault::kOmittedEntry) return {};
      if (fault_ == Fault::kDuplicateEntry) SHOAL_TRY(visit_name(name));
      return visit_name(name);
    });
  }

  Task<Status> unlink_file(const Directory& directory, const std::string& name) override {
    if (fault_ == Fault::kIgnoredRemoval) co_return {};
    co_return co_await MountFileSystem::unlink_file(directory, name);
  }

  Task<Status> remove_directory(const Directory& parent, const std::string& name) override {
    if (fault_ == Fault::kIgnoredRemoval) co_return {};
    co_return co_await MountFileSystem::remove_directory(parent, name);
  }

 private:
  std::string path_;
  Fault fault_;
  std::set<std::string> missing_paths_;
};

// Has two threads, so that clients both share a thread and run in parallel.
class FaultyTarget final : public Target {
 public:
  FaultyTarget(std::string path, Fault fault) : path_(std::move(path)), fault_(fault) {}

  [[nodiscard]] std::string_view get_name() const override { return "faulty mounts"; }
  [[nodiscard]] std::size_t get_default_client_count() const override { return 1; }
  [[nodiscard]] std::size_t get_thread_count(std::size_t client_count) const override {
    return std::min<std::size_t>(client_count, 2);
  }
  std::vector<std::unique_ptr<FileSystem>> create_clients(EpollEventLoop& /*loop*/,
                                                          std::size_t /*first_index*/,
                                                          std::size_t count) const override {
    std::vector<std::unique_ptr<FileSystem>> clients(count);
    for (std::unique_ptr<FileSystem>& client : clients)
      client = std::make_unique<FaultyFileSystem>(path_, fault_);
    return clients;
  }

 private:
  std::string path_;
  Fault fault_;
};

}  // namespace shoal::bench
