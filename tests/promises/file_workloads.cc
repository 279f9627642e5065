#include <absl/strings/numbers.h>

#include <array>
#include <map>
#include <mutex>
#include <thread>

#include "promises/workloads.h"

namespace shoal::promises {
namespace {

constexpr std::size_t kAtomicSize = 1 * kMiB;  // Reads and writes are atomic within each aligned chunk.

VersionSet parse_version(const std::string& text) {
  Version version = 0;
  return absl::SimpleAtoi(text, &version) ? VersionSet{{version}} : VersionSet();
}

// Version 1 publishes the file.
class FileObject : public TestObject {
 public:
  FileObject(std::string directory, Version final_version, std::size_t max_size)
      : TestObject(std::move(directory), final_version), max_size_(max_size) {}

  Status update(const RecordingClient& client, Version version) override {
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

  [[nodiscard]] Decoder<std::string> get_content_decoder() const {
    return [this](const std::string& content) { return find_versions(content); };
  }
  [[nodiscard]] std::size_t get_max_size() const { return max_size_; }

 private:
  std::size_t max_size_;
};

class ReplaceObject : public FileObject {
 public:
  ReplaceObject(std::string directory, std::size_t size) : FileObject(std::move(directory), 1000, size) {}

  void observe(const RecordingClient& client) override { verify(client); }

 protected:
  Status change_file(const RecordingClient& client, Version version) override {
    return publish_file(client, get_path(), version, get_content(version));
  }
  [[nodiscard]] bool is_atomic() const override { return true; }
};

class AtomicReplaceObject final : public ReplaceObject {
 public:
  using ReplaceObject::ReplaceObject;

 private:
  Status change_file(const RecordingClient& client, Version version) override {
    const std::string content = get_content(version);
    return client.record_change(
        describe_call(CallKind::kUpdate, "publish", get_path(), version),
        [&](FileSystem& file_system) { return file_system.publish_file(get_path(), content); });
  }
};

// In each update all clients change the file at once, each to a content of its own. Once all of those calls
// have returned, the observers must agree on one content.
class ContendedFileObject final : public FileObject {
 public:
  ContendedFileObject(std::string directory, const ClientList& clients, bool is_changed_in_place)
      : FileObject(std::move(directory), 1000, 10'000),
        clients_(clients),
        is_changed_in_place_(is_changed_in_place) {}

  void observe(const RecordingClient& client) override { verify(client); }

  void verify(const RecordingClient& client) override {
    const Version finished_version = finished_version_;
    observe_content(client, get_probe(), get_max_size(), [&](const std::string& content) {
      if (decode_content(content, get_max_size()).empty()) return VersionSet();
      const Version content_id = get_leading_version(content);
      const Version version = content_id / kMaxClientCount;
      const std::scoped_lock lock(mutex_);
      if (version <= finished_version &&
          final_content_ids_.try_emplace(version, content_id).first->second != content_id)
        return VersionSet();
      return VersionSet{{version}};
    });
  }

 private:
  Status change_file(const RecordingClient& first_client, Version version) override {
    const auto get_source_path = [&](std::size_t index) {
      return fmt::format("{}.{}-{}", get_path(), version, index);
    };
    for (std::size_t index = 0; !is_changed_in_place_ && index < clients_.size(); ++index) {
      SHOAL_TRY(create_file(first_client, CallKind::kStep, get_source_path(index), version,
                            get_client_content(version, index)));
    }
    std::vector<Status> statuses(clients_.size());
    run_concurrently(clients_, clients_.size(), [&](const RecordingClient& client, std::size_t index) {
      statuses[index] = is_changed_in_place_
                            ? overwrite_file(client, version, index)
                            : rename_file(client, get_source_path(index), get_path(), version);
    });
    for (const Status& status : statuses) SHOAL_TRY(status);
    finished_version_ = version;
    return {};
  }

  Status overwrite_file(const RecordingClient& client, Version version, std::size_t index) const {
    SHOAL_ASSIGN(const auto file, open_file(client, get_path(), O_WRONLY));
    return client.record_change(
        describe_call(CallKind::kUpdate, "write", get_path(), version),
        [&](FileSystem&) { return file->write(0, get_client_content(version, index)); });
  }

  [[nodiscard]] std::string get_client_content(Version version, std::size_t index) const {
    return generate_content(version * kMaxClientCount + index, get_max_size());
  }
  [[nodiscard]] std::string get_content(Version version) const override {
    return get_client_content(version, 0);
  }

  const ClientList& clients_;
  bool is_changed_in_place_;
  std::atomic<Version> finished_version_ = 0;
  std::mutex mutex_;
  std::map<Version, Version> final_content_ids_;
};

// Odd versions write the file, and even ones empty it with O_TRUNC.
class RewriteObject final : public FileObject {
 public:
  explicit RewriteObject(std::string directory) : FileObject(std::move(directory), 1000, 3000) {}

 private:
  Status change_file(const RecordingClient& client, Version version) override {
    if (version % 2 == 1) return write_file(client, {get_path()}, version, get_content(version));
    return client.record_change(
        describe_call(CallKind::kUpdate, "create", get_path(), version), [&](FileSystem& file_system) {
          return to_status(file_system.open_file(get_path(), O_WRONLY | O_CREAT | O_TRUNC, 0644));
        });
  }

  [[nodiscard]] VersionSet find_versions(const std::string& content) const override {
    return content.empty() ? VersionSet{{2, kMaxVersion, 2}} : FileObject::find_versions(content);
  }
};

// Odd versions write the file, and even ones punch a hole in its middle half.
class HoleObject final : public FileObject {
 public:
  HoleObject(std::string directory, std::size_t size)
      : FileObject(std::move(directory), 1000, size), size_(size) {}

 private:
  Status change_file(const RecordingClient& client, Version version) override {
    if (version % 2 == 1) return write_file(client, {get_path()}, version, get_content(version));
    SHOAL_ASSIGN(const auto file, open_file(client, get_path(), O_WRONLY));
    return client.record_change(describe_call(CallKind::kUpdate, "punch-hole", get_path(), version),
                                [&](FileSystem&) { return file->punch_hole(size_ / 4, size_ / 2); });
  }

  [[nodiscard]] std::string get_content(Version version) const override {
    if (version % 2 == 1) return FileObject::get_content(version);
    return FileObject::get_content(version - 1).replace(size_ / 4, size_ / 2, size_ / 2, '\0');
  }

  [[nodiscard]] VersionSet find_versions(const std::string& content) const override {
    const Version written_version = get_leading_version(content);
    for (const Version version : {written_version, written_version + 1}) {
      if (content == get_content(version)) return {{version}};
    }
    return {};
  }

  std::size_t size_;
};

class OverwriteObject : public FileObject {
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

// Each version has another size, so stat identifies it too. The modification time must never decrease.
class ResizingObject : public FileObject {
 public:
  using FileObject::FileObject;

  void observe(const RecordingClient& client) override {
    if (generate_random(2) == 0) return FileObject::observe(client);
    const std::int64_t earlier_time_ns = observed_time_ns_;
    observe_status(client, get_probe(), [&](const FileStatus& status) {
      observed_time_ns_ = status.modification_time_ns;
      return status.modification_time_ns < earlier_time_ns ? VersionSet()
                                                           : find_versions_of_size(status.size);
    });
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

  std::atomic<std::int64_t> observed_time_ns_ = 0;
};

class AppendObject : public ResizingObject {
 public:
  AppendObject(std::string directory, std::size_t writes_per_sync, std::size_t item_size = 100)
      : ResizingObject(std::move(directory), kItemCount, kItemCount * item_size),
        writes_per_sync_(writes_per_sync),
        item_size_(item_size) {}

 private:
  static constexpr Version kItemCount = 300;

  Status change_file(const RecordingClient& client, Version version) override {
    return write_file(client,
                      {.path = get_path(),
                       .open_flags = writes_per_sync_ > 1 ? O_WRONLY : O_WRONLY | O_APPEND,
                       .offset = get_size(version - 1),
                       .writes_per_sync = writes_per_sync_},
                      version, get_content(version).substr(get_size(version - 1)));
  }
  // The file starts empty, so that a default mount buffers the first descriptor's blocks.
  [[nodiscard]] std::size_t get_size(Version version) const override { return (version - 1) * item_size_; }
  [[nodiscard]] std::string get_content(Version version) const override {
    return generate_content(1, get_size(version));
  }

  std::size_t writes_per_sync_;
  std::size_t item_size_;
};

// Version 3N + 1 writes the whole file, 3N + 2 shrinks it, and 3N + 3 extends it with zeros.
class TruncateObject : public ResizingObject {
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

// Observers hold a descriptor for seconds. sendfile uses the page cache, and is not atomic.
template <typename Base>
class CachedObject final : public Base {
 public:
  using Base::Base;

  void observe(const RecordingClient& client) override {
    if (this->get_recent_version() == 0) return this->verify(client);
    ReadOptions options{.read_count = 1 + generate_random(200), .read_interval = 25ms};
    auto probe = this->get_probe();
    if (client.is_mount() && generate_random(3) == 0) {
      options.access_method = AccessMethod::kSendfile;
      // The kernel's pages are removed before a commit, but its size changes only afterwards.
      probe.kind = std::is_same_v<Base, OverwriteObject> ? CallKind::kCachedObservation
                                                         : CallKind::kNonAtomicObservation;
    }
    this->observe_open_file(client, probe, this->get_max_size(), this->get_content_decoder(), options);
  }
};

// With `holds_descriptor`, most changes find the file open. Otherwise they find it closed, with cached pages.
template <typename Base>
class QuietObject final : public Base {
 public:
  template <typename... Arguments>
  explicit QuietObject(bool holds_descriptor, Arguments... arguments)
      : Base(std::move(arguments)...), holds_descriptor_(holds_descriptor) {}

  void observe(const RecordingClient& client) override {
    if (!client.is_mount() || generate_random(10) == 0) return Base::observe(client);
    const typename Base::Probe probe = this->get_probe();
    if (!holds_descriptor_ || this->get_recent_version() == 0)
      return this->observe_content(client, probe, this->get_max_size(), this->get_content_decoder());
    this->observe_open_file(client, probe, this->get_max_size(), this->get_content_decoder(),
                            {.read_count = 1 + generate_random(100)});
  }

 private:
  bool holds_descriptor_;
};

// Records the modification time that each update gives the file.
class FileTimeObject final : public TruncateObject {
 public:
  explicit FileTimeObject(std::string directory) : TruncateObject(std::move(directory), 1) {}

  Status update(const RecordingClient& client, Version version) override {
    Call call = describe_call(CallKind::kFileTime, "change-stat", get_path());
    call.start_time = get_record_time();
    SHOAL_TRY(TruncateObject::update(client, version));
    SHOAL_TRY(client.record_change(
        describe_call(CallKind::kStep, "stat", get_path()), [&](FileSystem& file_system) -> Status {
          SHOAL_ASSIGN(const FileStatus status, file_system.get_status(get_path()));
          call.version = status.modification_time_ns;
          return {};
        }));
    call.end_time = get_record_time();
    client.record_call(std::move(call));
    return {};
  }
};

// Version 3N unlinks the file, and the others create or replace it. An observer first reads seconds after its
// open, and must get the content that the name had during the open.
class UnlinkedObject final : public ReplaceObject {
 public:
  using ReplaceObject::ReplaceObject;

  void observe(const RecordingClient& client) override {
    const Duration max_delay = generate_random(10) == 0 ? kMaxUnlinkedReadDelay : 4s;
    observe_after_delay(client, 1ms * generate_random(max_delay / 1ms));
  }
  void verify(const RecordingClient& client) override { observe_after_delay(client, {}); }

 private:
  Status change_file(const RecordingClient& client, Version version) override {
    if (version % 3 != 0) return ReplaceObject::change_file(client, version);
    return client.record_change(describe_call(CallKind::kUpdate, "unlink", get_path(), version),
                                [&](FileSystem& file_system) { return file_system.unlink(get_path()); });
  }

  void observe_after_delay(const RecordingClient& client, Duration delay) {
    const auto read_content = [&](FileSystem& file_system) -> Result<std::string> {
      Call open_call = describe_call(CallKind::kObservation, "open", get_path());
      open_call.start_time = get_record_time();
      SHOAL_ASSIGN(const auto file, file_system.open_file(get_path(), O_RDONLY, 0));
      open_call.end_time = get_record_time();
      std::this_thread::sleep_for(delay);
      Result<std::string> content = file->read(0, get_max_size() + 1);
      if (content.code() == ErrorCode::kNotFound) return make_error(ErrorCode::kStaleHandle, "pread: ENOENT");
      SHOAL_TRY(content);
      open_call.versions = find_versions(*content);
      client.record_call(std::move(open_call));
      return content;
    };
    observe_text(client, "open-read", {get_path(), {{0, kMaxVersion, 3}}}, read_content,
                 get_content_decoder());
  }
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

// The link count rises by one in each version up to kMaxLinkCount, and then falls to 1.
class HardLinkObject final : public FileObject {
 public:
  HardLinkObject(std::string directory, std::string parent)
      : FileObject(std::move(directory), 2 * kMaxLinkCount - 1, 8), parent_(std::move(parent)) {}

  void observe(const RecordingClient& client) override { verify(client); }
  void verify(const RecordingClient& client) override {
    observe_status(client, get_probe(), [](const FileStatus& status) {
      if (status.link_count == 0 || status.link_count > kMaxLinkCount) return VersionSet();
      return VersionSet{{status.link_count}, {2 * kMaxLinkCount - status.link_count}};
    });
  }

 private:
  static constexpr Version kMaxLinkCount = 30;

  // Removals alternate between an unlink and a replacing rename.
  Status change_file(const RecordingClient& client, Version version) override {
    const bool adds_link = version <= kMaxLinkCount;
    const std::string path =
        fmt::format("{}/{}{}", parent_, get_name_prefix(), adds_link ? version : version - kMaxLinkCount + 1);
    if (!adds_link && version % 2 == 0) return publish_file(client, path, version, "");
    return client.record_change(
        describe_call(CallKind::kUpdate, adds_link ? "link" : "unlink", path, version),
        [&](FileSystem& file_system) {
          return adds_link ? file_system.create_hard_link(get_path(), path) : file_system.unlink(path);
        });
  }

  std::string parent_;
};

// The value of an extended attribute is the version. Version 1 sets it before the file gets its name.
class ExtendedAttributeObject final : public TestObject {
 public:
  explicit ExtendedAttributeObject(std::string directory) : TestObject(std::move(directory), 1000) {}

  Status update(const RecordingClient& client, Version version) override {
    const auto set_attribute = [&](CallKind kind, const std::string& path) {
      return client.record_change(
          describe_call(kind, "setxattr", path, version), [&](FileSystem& file_system) {
            return file_system.set_extended_attribute(path, kExtendedAttributeName, std::to_string(version));
          });
    };
    if (version > 1) return set_attribute(CallKind::kUpdate, path_);
    const std::string temporary_path = path_ + ".tmp";
    SHOAL_TRY(create_file(client, CallKind::kStep, temporary_path, version, ""));
    SHOAL_TRY(set_attribute(CallKind::kStep, temporary_path));
    return rename_file(client, temporary_path, path_, version);
  }

  void observe(const RecordingClient& client) override {
    observe_text(
        client, "getxattr", {path_},
        [&](FileSystem& file_system) { return file_system.get_extended_attribute(path_); }, parse_version);
  }

 private:
  std::string path_ = get_directory() + "/file";
};

// The target of a symbolic link is the version.
class SymbolicLinkObject final : public TestObject {
 public:
  explicit SymbolicLinkObject(std::string directory) : TestObject(std::move(directory), 1000) {}

  Status update(const RecordingClient& client, Version version) override {
    const std::string temporary_path = path_ + ".tmp";
    SHOAL_TRY(client.record_change(
        describe_call(CallKind::kStep, "symlink", temporary_path), [&](FileSystem& file_system) {
          return file_system.create_symbolic_link(std::to_string(version), temporary_path);
        }));
    return rename_file(client, temporary_path, path_, version);
  }

  void observe(const RecordingClient& client) override {
    observe_text(
        client, "readlink", {path_},
        [&](FileSystem& file_system) { return file_system.read_symbolic_link(path_); }, parse_version);
  }

 private:
  std::string path_ = get_directory() + "/link";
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

ObjectPointer make_append_object(std::string directory, std::size_t writes_per_sync, std::size_t item_size) {
  return std::make_unique<AppendObject>(std::move(directory), writes_per_sync, item_size);
}

ObjectPointer make_truncate_object(std::string directory, std::size_t size_unit) {
  return std::make_unique<TruncateObject>(std::move(directory), size_unit);
}

ObjectPointer make_cached_overwrite_object(std::string directory) {
  return std::make_unique<CachedObject<OverwriteObject>>(std::move(directory), 20'000, 1);
}

ObjectPointer make_cached_append_object(std::string directory) {
  return std::make_unique<CachedObject<AppendObject>>(std::move(directory), 1);
}

ObjectPointer make_cached_truncate_object(std::string directory) {
  return std::make_unique<CachedObject<TruncateObject>>(std::move(directory), 5);
}

ObjectPointer make_quiet_file_object(std::string directory, ContentChange change, bool holds_descriptor) {
  if (change == ContentChange::kOverwrite)
    return std::make_unique<QuietObject<OverwriteObject>>(holds_descriptor, std::move(directory), 50'000U,
                                                          1U);
  if (change == ContentChange::kAppend)
    return std::make_unique<QuietObject<AppendObject>>(holds_descriptor, std::move(directory), 1U);
  return std::make_unique<QuietObject<TruncateObject>>(holds_descriptor, std::move(directory), 5U);
}

ObjectPointer make_file_time_object(std::string directory) {
  return std::make_unique<FileTimeObject>(std::move(directory));
}

ObjectPointer make_unlinked_object(std::string directory, std::size_t size) {
  return std::make_unique<UnlinkedObject>(std::move(directory), size);
}

ObjectPointer make_permissions_object(std::string directory) {
  return std::make_unique<PermissionsObject>(std::move(directory));
}

ObjectPointer make_atomic_replace_object(std::string directory, std::size_t size) {
  return std::make_unique<AtomicReplaceObject>(std::move(directory), size);
}

ObjectPointer make_contended_replace_object(std::string directory, const ClientList& clients) {
  return std::make_unique<ContendedFileObject>(std::move(directory), clients, /*is_changed_in_place=*/false);
}

ObjectPointer make_contended_overwrite_object(std::string directory, const ClientList& clients) {
  return std::make_unique<ContendedFileObject>(std::move(directory), clients, /*is_changed_in_place=*/true);
}

ObjectPointer make_rewrite_object(std::string directory) {
  return std::make_unique<RewriteObject>(std::move(directory));
}

ObjectPointer make_hole_object(std::string directory, std::size_t size) {
  return std::make_unique<HoleObject>(std::move(directory), size);
}

ObjectPointer make_hard_link_object(std::string directory, std::string parent) {
  return std::make_unique<HardLinkObject>(std::move(directory), std::move(parent));
}

ObjectPointer make_extended_attribute_object(std::string directory) {
  return std::make_unique<ExtendedAttributeObject>(std::move(directory));
}

ObjectPointer make_symbolic_link_object(std::string directory) {
  return std::make_unique<SymbolicLinkObject>(std::move(directory));
}

}  // namespace shoal::promises
