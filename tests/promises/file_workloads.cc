#include <array>

#include "promises/workloads.h"

namespace shoal::promises {
namespace {

constexpr std::size_t kAtomicSize = 1 * kMiB;  // Reads and writes are atomic within each aligned chunk.

// Version 1 publishes the file.
class FileObject : public TestObject {
 public:
  FileObject(std::string directory, Version final_version, std::size_t max_size)
      : TestObject(std::move(directory), final_version), max_size_(max_size) {}

  Status update(const RecordingClient& client, Version version) final {
    return version == 1 ? publish_file(client, get_path(), 1, get_content(1)) : change_file(client, version);
  }

  void observe(const RecordingClient& client) override {
    if (get_recent_version() > 1 && generate_random(10) == 0) {
      observe_open_file(client, get_probe(), max_size_, get_content_decoder());
    } else {
      verify(client);
    }
  }

  void verify(const RecordingClient& client) override {
    observe_content(client, get_probe(), max_size_, get_content_decoder());
  }

 protected:
  virtual Status change_file(const RecordingClient& client, Version version) = 0;
  [[nodiscard]] virtual std::string get_content(Version version) const {
    return generate_content(version, max_size_);
  }
  [[nodiscard]] virtual VersionSet find_versions(const std::string& content) const {
    return decode_content(content, max_size_);
  }
  [[nodiscard]] virtual bool is_atomic() const { return max_size_ <= kAtomicSize; }

  [[nodiscard]] std::string get_path() const { return get_directory() + "/file"; }
  [[nodiscard]] Probe get_probe() const {
    return {.path = get_path(),
            .kind = is_atomic() ? CallKind::kObservation : CallKind::kNonAtomicObservation};
  }

 private:
  [[nodiscard]] Decoder<std::string> get_content_decoder() const {
    return [this](const std::string& content) { return find_versions(content); };
  }

  std::size_t max_size_;
};

class ReplaceObject final : public FileObject {
 public:
  ReplaceObject(std::string directory, std::size_t size) : FileObject(std::move(directory), 1000, size) {}

  void observe(const RecordingClient& client) override { verify(client); }

 private:
  Status change_file(const RecordingClient& client, Version version) override {
    return publish_file(client, get_path(), version, get_content(version));
  }
  [[nodiscard]] bool is_atomic() const override { return true; }
};

class OverwriteObject final : public FileObject {
 public:
  OverwriteObject(std::string directory, std::size_t size, std::size_t writes_per_sync)
      : FileObject(std::move(directory), 1000, size), writes_per_sync_(writes_per_sync) {}

 private:
  Status change_file(const RecordingClient& client, Version version) override {
    return write_file(client, {.path = get_path(), .writes_per_sync = writes_per_sync_}, version,
                      get_content(version));
  }

  std::size_t writes_per_sync_;
};

// Each version has another size, so stat identifies it too.
class ResizingObject : public FileObject {
 public:
  using FileObject::FileObject;

  void observe(const RecordingClient& client) final {
    if (generate_random(2) == 0) return FileObject::observe(client);
    observe_status(client, get_probe(),
                   [&](const FileStatus& status) { return find_versions_of_size(status.size); });
  }

 protected:
  [[nodiscard]] virtual std::size_t get_size(Version version) const = 0;

 private:
  [[nodiscard]] VersionSet find_versions_of_size(std::size_t size) const {
    for (Version version = 1; version <= get_final_version(); ++version) {
      if (get_size(version) == size) return {{version}};
    }
    return {};
  }

  [[nodiscard]] VersionSet find_versions(const std::string& content) const final {
    const VersionSet versions = find_versions_of_size(content.size());
    return !versions.empty() && content == get_content(versions[0].first) ? versions : VersionSet();
  }
};

class AppendObject final : public ResizingObject {
 public:
  AppendObject(std::string directory, std::size_t writes_per_sync)
      : ResizingObject(std::move(directory), kItemCount, kItemCount * kItemSize),
        writes_per_sync_(writes_per_sync) {}

 private:
  static constexpr Version kItemCount = 300;
  static constexpr std::size_t kItemSize = 100;

  Status change_file(const RecordingClient& client, Version version) override {
    return write_file(
        client, {.path = get_path(), .open_flags = O_WRONLY | O_APPEND, .writes_per_sync = writes_per_sync_},
        version, get_content(version).substr(get_size(version - 1)));
  }
  [[nodiscard]] std::size_t get_size(Version version) const override { return version * kItemSize; }
  [[nodiscard]] std::string get_content(Version version) const override {
    return generate_content(1, get_size(version));
  }

  std::size_t writes_per_sync_;
};

// Version 3N + 1 writes the whole file, 3N + 2 shrinks it, and 3N + 3 extends it with zeros.
class TruncateObject final : public ResizingObject {
 public:
  TruncateObject(std::string directory, std::size_t size_unit)
      : ResizingObject(std::move(directory), 900, 4000 * size_unit), size_unit_(size_unit) {}

 private:
  Status change_file(const RecordingClient& client, Version version) override {
    if (version % 3 == 1) return write_file(client, {get_path()}, version, get_content(version));
    return client.record_change(
        describe_call(CallKind::kUpdate, "truncate", get_path(), version),
        [&](FileSystem& file_system) { return file_system.truncate(get_path(), get_size(version)); });
  }

  [[nodiscard]] std::size_t get_size(Version version) const override {
    const std::array<std::size_t, 3> base_sizes = {2000, 3000, 10};
    return (base_sizes.at(version % 3) + version) * size_unit_;
  }

  [[nodiscard]] std::string get_content(Version version) const override {
    if (version % 3 == 1) return generate_content(version, get_size(version));
    std::string content = get_content(version - 1);
    content.resize(get_size(version));
    return content;
  }

  std::size_t size_unit_;
};

// The group and other permission bits hold the version, modulo 64.
class PermissionsObject final : public FileObject {
 public:
  explicit PermissionsObject(std::string directory) : FileObject(std::move(directory), 1000, 8) {}

  void observe(const RecordingClient& client) override { verify(client); }
  void verify(const RecordingClient& client) override {
    observe_status(client, get_probe(), [](const FileStatus& status) {
      return VersionSet{{status.permissions % 64, kMaxVersion, 64}};
    });
  }

 private:
  Status change_file(const RecordingClient& client, Version version) override {
    return client.record_change(describe_call(CallKind::kUpdate, "chmod", get_path(), version),
                                [&](FileSystem& file_system) {
                                  return file_system.set_permissions(get_path(), 0700 | (version % 64));
                                });
  }
};

// One region of a file whose other regions have other writers. Each writer creates the file if it is missing.
class RegionObject final : public TestObject {
 public:
  RegionObject(std::string directory, WriteOptions options)
      : TestObject(std::move(directory), 200), options_(std::move(options)) {}

  Status update(const RecordingClient& client, Version version) override {
    return write_file(client, options_, version, generate_content(version, kRegionSize));
  }

  void observe(const RecordingClient& client) override {
    const bool is_atomic = options_.offset % kAtomicSize + kRegionSize <= kAtomicSize;
    const Probe probe{.path = options_.path,
                      .kind = is_atomic ? CallKind::kObservation : CallKind::kNonAtomicObservation,
                      .offset = options_.offset};
    observe_content(client, probe, kRegionSize - 1, [&](const std::string& content) {
      return content.find_first_not_of('\0') == std::string::npos ? VersionSet{{0}}
                                                                  : decode_content(content, kRegionSize);
    });
  }

 private:
  WriteOptions options_;
};

}  // namespace

ObjectPointer make_region_object(std::string directory, std::string path, std::uint64_t offset,
                                 std::size_t writes_per_sync) {
  return std::make_unique<RegionObject>(
      std::move(directory), WriteOptions{std::move(path), O_WRONLY | O_CREAT, offset, writes_per_sync});
}

ObjectPointer make_replace_object(std::string directory, std::size_t size) {
  return std::make_unique<ReplaceObject>(std::move(directory), size);
}

ObjectPointer make_overwrite_object(std::string directory, std::size_t size, std::size_t writes_per_sync) {
  return std::make_unique<OverwriteObject>(std::move(directory), size, writes_per_sync);
}

ObjectPointer make_append_object(std::string directory, std::size_t writes_per_sync) {
  return std::make_unique<AppendObject>(std::move(directory), writes_per_sync);
}

ObjectPointer make_truncate_object(std::string directory, std::size_t size_unit) {
  return std::make_unique<TruncateObject>(std::move(directory), size_unit);
}

ObjectPointer make_permissions_object(std::string directory) {
  return std::make_unique<PermissionsObject>(std::move(directory));
}

}  // namespace shoal::promises
