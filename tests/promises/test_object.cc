#include "promises/test_object.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <latch>
#include <random>
#include <thread>

namespace shoal::promises {
namespace {

std::string describe_result(const FileStatus& status) {
  return fmt::format("size={} permissions={:o} link_count={} inode_id={} modification_time_ns={}",
                     status.size, status.permissions, status.link_count, status.inode_id,
                     status.modification_time_ns);
}

std::string describe_result(const std::string& content) {
  return fmt::format("size={} leading_version={} zero_count={}", content.size(), get_leading_version(content),
                     std::ranges::count(content, '\0'));
}

std::string describe_result(const std::vector<std::string>& names) {
  return fmt::format("name_count={}", names.size());
}

// Only the open may report a missing file.
Result<std::string> read_file(FileSystem& file_system, const std::string& path, int flags,
                              std::uint64_t offset, std::uint64_t length) {
  SHOAL_ASSIGN(const auto file, file_system.open_file(path, flags, 0));
  Result<std::string> content = file->read(offset, length);
  if (content.code() == ErrorCode::kNotFound) return make_error(ErrorCode::kStaleHandle, "pread: ENOENT");
  return content;
}

}  // namespace

Version get_leading_version(const std::string& content) {
  Version version = 0;
  std::memcpy(&version, content.data(), std::min(content.size(), sizeof(version)));
  return version;
}

std::uint64_t generate_random(std::uint64_t limit) {
  thread_local std::mt19937_64 generator(std::random_device{}());
  return generator() % limit;
}

void run_concurrently(const ClientList& clients, std::size_t thread_count,
                      const std::function<void(const RecordingClient&, std::size_t)>& function) {
  const std::size_t first_client_index = generate_random(clients.size());
  std::latch start_latch(static_cast<std::ptrdiff_t>(thread_count));
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads.emplace_back([&, index] {
      start_latch.arrive_and_wait();
      function(clients[(first_client_index + index) % clients.size()], index);
    });
  }
}

void TestObject::raise_recent_version(Version version) {
  Version current_version = recent_version_;
  while (current_version < version && !recent_version_.compare_exchange_weak(current_version, version)) {
  }
}

void TestObject::pause_between_reads(Duration duration) const {
  if (has_pauses_) std::this_thread::sleep_for(duration);
}

std::string TestObject::get_name_prefix() const {
  std::string prefix = directory_ + '_';
  std::ranges::replace(prefix, '/', '_');
  return prefix;
}

Call TestObject::describe_call(CallKind kind, std::string operation, std::string path,
                               Version version) const {
  return {.kind = kind,
          .operation = std::move(operation),
          .object = directory_,
          .path = std::move(path),
          .version = version};
}

std::string TestObject::generate_content(Version version, std::size_t size) const {
  std::mt19937_64 generator(std::hash<std::string>()(directory_) + version);
  std::vector<std::uint64_t> words(size / sizeof(std::uint64_t) + 1);
  std::ranges::generate(words, std::ref(generator));
  words[0] = version;
  return {reinterpret_cast<const char*>(words.data()), size};
}

VersionSet TestObject::decode_content(const std::string& content, std::size_t size) const {
  const Version version = get_leading_version(content);
  return content == generate_content(version, size) ? VersionSet{{version}} : VersionSet();
}

Status TestObject::sync_file(const RecordingClient& client, File& file, const std::string& path,
                             Version version) const {
  if (generate_random(2) == 0) {
    SHOAL_TRY(client.record_change(describe_call(CallKind::kSync, "fsync", path, version),
                                   [&](FileSystem&) { return file.sync(); }));
  }
  return client.record_change(describe_call(CallKind::kSync, "close", path, version),
                              [&](FileSystem&) { return file.close(); });
}

Status TestObject::create_file(const RecordingClient& client, CallKind create_kind, const std::string& path,
                               Version version, const std::string& content) const {
  std::unique_ptr<File> file;
  SHOAL_TRY(client.record_change(
      describe_call(create_kind, "create", path, version), [&](FileSystem& file_system) -> Status {
        SHOAL_ASSIGN(file, file_system.open_file(path, kExclusiveCreateFlags, 0701));
        return {};
      }));
  if (!content.empty()) {
    SHOAL_TRY(client.record_change(describe_call(CallKind::kStep, "write", path, version),
                                   [&](FileSystem&) { return file->write(0, content); }));
  }
  return sync_file(client, *file, path, version);
}

Status TestObject::publish_file(const RecordingClient& client, const std::string& path, Version version,
                                const std::string& content) const {
  const std::string temporary_path = fmt::format("{}/.part{}", directory_, version);
  SHOAL_TRY(create_file(client, CallKind::kStep, temporary_path, version, content));
  return rename_file(client, temporary_path, path, version);
}

Status TestObject::write_file(const RecordingClient& client, const WriteOptions& options, Version version,
                              const std::string& content) {
  UnsyncedFile target = std::exchange(unsynced_file_, {});
  if (!target.file) {
    target = {.client = &client,
              .path = options.path,
              .is_mapped = options.access_method == AccessMethod::kMapping};
    SHOAL_ASSIGN(target.file,
                 open_file(client, options.path, options.open_flags, options.access_method, version));
  }
  const CallKind kind =
      target.is_mapped || target.client->buffers_writes() ? CallKind::kBufferedUpdate : CallKind::kUpdate;
  SHOAL_TRY(
      target.client->record_change(describe_call(kind, "write", options.path, version),
                                   [&](FileSystem&) { return target.file->write(options.offset, content); }));
  unsynced_file_ = std::move(target);
  unsynced_file_.version = version;
  if (++unsynced_file_.write_count < options.writes_per_sync) return {};
  std::this_thread::sleep_for(1ms * generate_random(40));
  return finish_updates();
}

Status TestObject::finish_updates() {
  const UnsyncedFile target = std::exchange(unsynced_file_, {});
  if (target.is_mapped) {
    return target.client->record_change(describe_call(CallKind::kSync, "msync", target.path, target.version),
                                        [&](FileSystem&) { return target.file->sync(); });
  }
  return target.file ? sync_file(*target.client, *target.file, target.path, target.version) : Status();
}

Status TestObject::rename_file(const RecordingClient& client, const std::string& source,
                               const std::string& destination, Version version) const {
  return client.record_change(
      describe_call(CallKind::kUpdate, "rename", destination, version),
      [&](FileSystem& file_system) { return file_system.rename(source, destination, RenameMode::kReplace); });
}

Result<std::unique_ptr<File>> TestObject::open_file(const RecordingClient& client, const std::string& path,
                                                    int flags, AccessMethod access_method,
                                                    Version version) const {
  std::unique_ptr<File> file;
  const char* const operation = (flags & O_ACCMODE) == O_RDWR ? "open-read-write" : "open";
  SHOAL_TRY(client.record_change(
      describe_call(CallKind::kStep, (flags & O_CREAT) != 0 ? "create" : operation, path, version),
      [&](FileSystem& file_system) -> Status {
        SHOAL_ASSIGN(file, file_system.open_file(path, flags, 0701));
        return file->set_access_method(access_method);
      }));
  return file;
}

template <typename T>
bool TestObject::observe_result(const RecordingClient& client, std::string operation, const Probe& probe,
                                const std::function<Result<T>(FileSystem&)>& function,
                                const Decoder<T>& decode) {
  const Result<Observation> observation =
      client.record_observation(describe_call(probe.kind, std::move(operation), probe.path),
                                [&](FileSystem& file_system) -> Result<Observation> {
                                  const Result<T> result = function(file_system);
                                  if (result.code() == ErrorCode::kNotFound)
                                    return Observation{probe.missing_versions, "ENOENT"};
                                  SHOAL_TRY(result);
                                  return Observation{decode(*result), describe_result(*result)};
                                });
  if (observation && probe.kind == CallKind::kObservation && !observation->versions.empty()) {
    raise_recent_version(observation->versions[0].first);
  }
  return static_cast<bool>(observation);
}

void TestObject::observe_status(const RecordingClient& client, const Probe& probe,
                                const Decoder<FileStatus>& decode) {
  observe_result<FileStatus>(
      client, "stat", probe, [&](FileSystem& file_system) { return file_system.get_status(probe.path); },
      decode);
}

void TestObject::observe_content(const RecordingClient& client, const Probe& probe, std::size_t max_size,
                                 const Decoder<std::string>& decode) {
  observe_result<std::string>(
      client, "open-read", probe,
      [&](FileSystem& file_system) {
        return read_file(file_system, probe.path, O_RDONLY, probe.offset, max_size + 1);
      },
      decode);
}

void TestObject::observe_open_file(const RecordingClient& client, const Probe& probe, std::size_t max_size,
                                   const Decoder<std::string>& decode, const ReadOptions& options) {
  // In the order of AccessMethod.
  constexpr std::array kOperationNames = {"read", "sendfile", "load"};
  const char* const operation = kOperationNames.at(static_cast<std::size_t>(options.access_method));
  const Result<std::unique_ptr<File>> file =
      open_file(client, probe.path, options.open_flags, options.access_method);
  const auto read_content = [&](FileSystem&) { return (*file)->read(probe.offset, max_size + 1); };
  for (std::size_t read_index = 0; file && read_index < options.read_count; ++read_index) {
    if (!observe_result<std::string>(client, operation, probe, read_content, decode)) return;
    pause_between_reads(options.read_interval);
  }
}

bool TestObject::observe_text(const RecordingClient& client, std::string operation, const Probe& probe,
                              const std::function<Result<std::string>(FileSystem&)>& function,
                              const Decoder<std::string>& decode) {
  return observe_result<std::string>(client, std::move(operation), probe, function, decode);
}

void TestObject::observe_listing(const RecordingClient& client, const Probe& probe,
                                 const Decoder<std::vector<std::string>>& decode) {
  using Names = std::vector<std::string>;
  observe_result<Names>(
      client, "list", probe, [&](FileSystem& file_system) { return file_system.list_directory(probe.path); },
      [&](Names names) {
        std::ranges::sort(names);
        return std::ranges::adjacent_find(names) == names.end() ? decode(names) : VersionSet();
      });
}

}  // namespace shoal::promises
