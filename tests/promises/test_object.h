// Files that one thread updates, version by version, while other threads observe them on every client.
#pragma once

#include <atomic>
#include <functional>
#include <string>

#include "promises/recording_client.h"

namespace shoal::promises {

// Returns the version that generated content begins with.
Version get_leading_version(const std::string& content);

// Returns a uniformly distributed value in [0, limit). Thread-safe.
std::uint64_t generate_random(std::uint64_t limit);

// Calls `function` with each index below `thread_count` and a client, all at the same moment.
void run_concurrently(const ClientList& clients, std::size_t thread_count,
                      const std::function<void(const RecordingClient&, std::size_t)>& function);

struct WriteOptions {
  std::string path;
  int open_flags = O_WRONLY;
  std::uint64_t offset = 0;
  std::size_t writes_per_sync = 1;
  AccessMethod access_method = AccessMethod::kSystemCall;
};

struct ReadOptions {
  int open_flags = O_RDONLY;
  AccessMethod access_method = AccessMethod::kSystemCall;
  std::size_t read_count = 5;
  Duration read_interval = 10ms;
};

class TestObject {
 public:
  // `directory` belongs to this object alone, and is its name in the record.
  TestObject(std::string directory, Version final_version)
      : directory_(std::move(directory)), final_version_(final_version) {}
  virtual ~TestObject() = default;

  // Called for versions 1, 2, ... in turn, and never again after a failure.
  virtual Status update(const RecordingClient& client, Version version) = 0;
  // Syncs and closes the file that write_file left open, if any.
  Status finish_updates();
  // Thread-safe.
  virtual void observe(const RecordingClient& client) = 0;
  // Observes everything that the updates have left.
  virtual void verify(const RecordingClient& client) { observe(client); }

  // For tests: observers then read through a held descriptor without pauses.
  void disable_pauses() { has_pauses_ = false; }

  [[nodiscard]] const std::string& get_directory() const { return directory_; }
  [[nodiscard]] Version get_final_version() const { return final_version_; }
  // Only selects the names that observers look up.
  [[nodiscard]] Version get_recent_version() const { return recent_version_; }
  void raise_recent_version(Version version);

 protected:
  // Maps the result of a call to the versions that would produce it.
  template <typename T>
  using Decoder = std::function<VersionSet(const T&)>;
  struct Probe {
    std::string path;
    VersionSet missing_versions = {{0}};  // The versions in which `path` does not exist.
    CallKind kind = CallKind::kObservation;
    std::uint64_t offset = 0;  // Of a read.
  };

  void pause_between_reads(Duration duration) const;

  // Begins this object's names in a directory that it shares.
  [[nodiscard]] std::string get_name_prefix() const;
  [[nodiscard]] Call describe_call(CallKind kind, std::string operation, std::string path,
                                   Version version = 0) const;

  // Pseudorandom bytes that depend on the object and on `version`, and that begin with `version`.
  [[nodiscard]] std::string generate_content(Version version, std::size_t size) const;
  // Returns the version whose content of `size` bytes is `content`, or no version.
  [[nodiscard]] VersionSet decode_content(const std::string& content, std::size_t size) const;

  // The create has `create_kind`; the write and the fsync or close are recorded as steps.
  Status create_file(const RecordingClient& client, CallKind create_kind, const std::string& path,
                     Version version, const std::string& content) const;
  // Writes a temporary file, and renames it to `path` as the update.
  Status publish_file(const RecordingClient& client, const std::string& path, Version version,
                      const std::string& content) const;
  // The write is the update. One descriptor, of the first `client`, takes `writes_per_sync` writes, and stays
  // unsynced for a random time after the last.
  Status write_file(const RecordingClient& client, const WriteOptions& options, Version version,
                    const std::string& content);
  Status rename_file(const RecordingClient& client, const std::string& source, const std::string& destination,
                     Version version) const;
  // `version` is that of the first write, and 0 for an observer.
  Result<std::unique_ptr<File>> open_file(const RecordingClient& client, const std::string& path, int flags,
                                          AccessMethod access_method = AccessMethod::kSystemCall,
                                          Version version = 0) const;

  // The observe functions read at most `max_size` + 1 bytes, with one call.
  void observe_status(const RecordingClient& client, const Probe& probe, const Decoder<FileStatus>& decode);
  void observe_content(const RecordingClient& client, const Probe& probe, std::size_t max_size,
                       const Decoder<std::string>& decode);
  // Reads repeatedly through one descriptor. The file must exist and must never be replaced.
  void observe_open_file(const RecordingClient& client, const Probe& probe, std::size_t max_size,
                         const Decoder<std::string>& decode, const ReadOptions& options = {});
  // Returns false if the call failed.
  bool observe_text(const RecordingClient& client, std::string operation, const Probe& probe,
                    const std::function<Result<std::string>(FileSystem&)>& function,
                    const Decoder<std::string>& decode);
  // A listing that repeats a name matches no version.
  void observe_listing(const RecordingClient& client, const Probe& probe,
                       const Decoder<std::vector<std::string>>& decode);

 private:
  struct UnsyncedFile {
    const RecordingClient* client = nullptr;
    std::unique_ptr<File> file;
    std::string path;
    Version version = 0;
    std::size_t write_count = 0;
    bool is_mapped = false;
  };

  template <typename T>
  bool observe_result(const RecordingClient& client, std::string operation, const Probe& probe,
                      const std::function<Result<T>(FileSystem&)>& function, const Decoder<T>& decode);
  Status sync_file(const RecordingClient& client, File& file, const std::string& path, Version version) const;

  std::string directory_;
  Version final_version_;
  bool has_pauses_ = true;
  std::atomic<Version> recent_version_ = 0;
  UnsyncedFile unsynced_file_;
};

}  // namespace shoal::promises
