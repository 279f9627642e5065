#include <thread>

#include "promises/workloads.h"

namespace shoal::promises {
namespace {

// One word of a file whose other words have other writers. Its value is the version.
class MappedWordObject final : public TestObject {
 public:
  MappedWordObject(std::string directory, WriteOptions options)
      : TestObject(std::move(directory), 400), options_(std::move(options)) {}

  // A store cannot extend the file, so version 1 is a write.
  Status update(const RecordingClient& client, Version version) override {
    const WriteOptions create_options{options_.path, O_WRONLY | O_CREAT, options_.offset};
    return write_file(client, version == 1 ? create_options : options_, version,
                      generate_content(version, sizeof(Word)));
  }

  void observe(const RecordingClient& client) override {
    if (get_recent_version() < 2) return verify(client);
    // Only a descriptor with O_RDWR makes its mount take page leases.
    const bool is_writable = options_.access_method == AccessMethod::kMapping && generate_random(2) == 0;
    const AccessMethod method = generate_random(4) == 0 ? AccessMethod::kSystemCall : AccessMethod::kMapping;
    observe_open_file(client, get_probe(), sizeof(Word) - 1, decode_word,
                      {.open_flags = is_writable ? O_RDWR : O_RDONLY,
                       .access_method = method,
                       .read_count = 1 + generate_random(50),
                       .read_interval = 100ms});
  }

  void verify(const RecordingClient& client) override {
    observe_content(client, get_probe(), sizeof(Word) - 1, decode_word);
  }

 private:
  static VersionSet decode_word(const std::string& content) { return {{get_leading_version(content)}}; }
  [[nodiscard]] Probe get_probe() const { return {.path = options_.path, .offset = options_.offset}; }

  WriteOptions options_;
};

// The only update creates the file. Observers on mounts increment the counter, and the others read it.
class MappedCounterObject final : public TestObject {
 public:
  MappedCounterObject(std::string directory, std::uint64_t offset)
      : TestObject(std::move(directory), 1000), offset_(offset) {}

  Status update(const RecordingClient& client, Version version) override {
    if (version > 1) return {};
    return publish_file(client, path_, 1, std::string(offset_ + sizeof(Word), '\0'));
  }

  void observe(const RecordingClient& client) override {
    verify(client);
    if (get_recent_version() == 0 || !client.is_mount()) return;
    const Result<std::unique_ptr<File>> file = open_file(client, path_, O_RDWR, AccessMethod::kMapping);
    for (std::uint64_t remaining_count = generate_random(30); file && remaining_count > 0;
         --remaining_count) {
      if (!increment_counter(client, **file)) return;
    }
  }

  void verify(const RecordingClient& client) override {
    observe_status(client, {path_}, [](const FileStatus&) { return VersionSet{{1}}; });
    observe_content(client, {.path = path_, .kind = CallKind::kIncrementObservation, .offset = offset_},
                    sizeof(Word) - 1,
                    [](const std::string& content) { return VersionSet{{get_leading_version(content)}}; });
  }

 private:
  Result<Observation> increment_counter(const RecordingClient& client, File& file) const {
    return client.record_observation(describe_call(CallKind::kIncrement, "increment", path_),
                                     [&](FileSystem&) -> Result<Observation> {
                                       SHOAL_ASSIGN(const Word value, file.increment_word(offset_));
                                       std::this_thread::sleep_for(1ms * generate_random(40));
                                       SHOAL_TRY(file.sync());
                                       return Observation{{{value}}, ""};
                                     });
  }

  std::string path_ = get_directory() + "/file";
  std::uint64_t offset_;
};

}  // namespace

ObjectPointer make_mapped_word_object(std::string directory, WriteOptions options) {
  return std::make_unique<MappedWordObject>(std::move(directory), std::move(options));
}

ObjectPointer make_mapped_counter_object(std::string directory, std::uint64_t offset) {
  return std::make_unique<MappedCounterObject>(std::move(directory), offset);
}

}  // namespace shoal::promises
