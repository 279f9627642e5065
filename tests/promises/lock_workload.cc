#include <thread>

#include "promises/workloads.h"

namespace shoal::promises {
namespace {

// The file holds a counter. Every thread locks it through a descriptor of its own and reads the counter; the
// holder of an exclusive lock also increments it. Version 1 publishes the file.
class LockObject final : public TestObject {
 public:
  LockObject(std::string directory, LockKind kind, std::uint64_t counter_offset)
      : TestObject(std::move(directory), 100),
        path_(get_directory() + "/counter"),
        kind_(kind),
        counter_offset_(counter_offset) {}

  Status update(const RecordingClient& client, Version version) override {
    if (version > 1) return run_critical_section(client, CallKind::kExclusiveLock);
    return publish_file(client, path_, 1, std::string(counter_offset_, '\0') + encode_counter(1));
  }

  void observe(const RecordingClient& client) override {
    if (get_recent_version() == 0) {
      return observe_status(client, {path_}, [](const FileStatus&) { return VersionSet{{1}}; });
    }
    static_cast<void>(run_critical_section(
        client, generate_random(3) == 0 ? CallKind::kSharedLock : CallKind::kExclusiveLock));
  }

  void verify(const RecordingClient& client) override {
    if (get_recent_version() > 0) static_cast<void>(run_critical_section(client, CallKind::kSharedLock));
  }

 private:
  static constexpr std::size_t kCounterSize = 64;

  [[nodiscard]] std::string encode_counter(Version value) const {
    return generate_content(value, kCounterSize);
  }

  // Only a successful unlock proves that the lock had not expired, so only then is the section recorded.
  Status run_critical_section(const RecordingClient& client, CallKind kind) {
    SHOAL_ASSIGN(const auto file, open_file(client, path_, O_RDWR));
    SHOAL_TRY(client.record_change(describe_call(CallKind::kStep, "lock", path_), [&](FileSystem&) {
      return file->set_lock(kind_, kind == CallKind::kExclusiveLock ? F_WRLCK : F_RDLCK);
    }));
    Call section = describe_call(kind, "hold-lock", path_);
    section.start_time = get_record_time();
    SHOAL_ASSIGN(section.versions, read_counter(client, *file));
    std::this_thread::sleep_for(1ms * generate_random(40));
    if (kind == CallKind::kExclusiveLock && !section.versions.empty()) {
      SHOAL_TRY(increment_counter(client, *file, section.versions[0].first));
    }
    section.end_time = get_record_time();
    SHOAL_TRY(client.record_change(describe_call(CallKind::kSync, "unlock", path_),
                                   [&](FileSystem&) { return file->set_lock(kind_, F_UNLCK); }));
    client.record_call(std::move(section));
    return {};
  }

  Result<VersionSet> read_counter(const RecordingClient& client, File& file) const {
    VersionSet value;
    SHOAL_TRY(client.record_change(
        describe_call(CallKind::kStep, "locked-read", path_), [&](FileSystem&) -> Status {
          SHOAL_ASSIGN(const std::string content, file.read(counter_offset_, kCounterSize));
          value = decode_content(content, kCounterSize);
          return {};
        }));
    return value;
  }

  Status increment_counter(const RecordingClient& client, File& file, Version old_value) const {
    return client.record_change(
        describe_call(CallKind::kStep, "locked-write", path_, old_value + 1),
        [&](FileSystem&) { return file.write(counter_offset_, encode_counter(old_value + 1)); });
  }

  std::string path_;
  LockKind kind_;
  std::uint64_t counter_offset_;
};

}  // namespace

ObjectPointer make_lock_object(std::string directory, LockKind kind, std::uint64_t counter_offset) {
  return std::make_unique<LockObject>(std::move(directory), kind, counter_offset);
}

}  // namespace shoal::promises
