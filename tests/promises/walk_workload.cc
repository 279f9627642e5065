#include <algorithm>

#include "promises/workload_runner.h"
#include "promises/workloads.h"

namespace shoal::promises {
namespace {

// Version 1 creates all files. Version N overwrites or replaces file N modulo kFileCount, and its size and
// content then identify N.
class WalkObject final : public TestObject {
 public:
  explicit WalkObject(std::string directory) : TestObject(std::move(directory), kFinalVersion) {}

  Status update(const RecordingClient& client, Version version) override {
    if (version == 1) return create_files(client);
    const std::string path = fmt::format("{}/{}", parent_, version % kFileCount);
    return generate_random(2) == 0 ? write_file(client, {path}, version, get_content(version))
                                   : publish_file(client, path, version, get_content(version));
  }

  // Only mounts prefetch, and they omit entries that many clients have read.
  void observe(const RecordingClient& client) override {
    if (client.is_mount()) walk_directory(client, /*reads_content=*/generate_random(2) == 0);
  }
  void verify(const RecordingClient& client) override { walk_directory(client, /*reads_content=*/true); }

 private:
  static constexpr Version kFileCount = 100;
  static constexpr Version kFinalVersion = 500;
  static constexpr std::size_t kBaseSize = 100;

  static std::vector<std::string> list_sorted_names() {
    std::vector<std::string> names(kFileCount);
    for (Version index = 0; index < kFileCount; ++index) names[index] = std::to_string(index);
    std::ranges::sort(names);
    return names;
  }

  // Returns the versions in which `written_version` is the last one that has written file `file_index`.
  static VersionSet find_versions(Version file_index, Version written_version) {
    if (written_version != 1 && written_version % kFileCount != file_index) return {};
    const Version distance = (file_index + kFileCount - 1 - written_version % kFileCount) % kFileCount;
    return {{written_version, written_version + distance}};
  }

  [[nodiscard]] std::string get_content(Version version) const {
    return generate_content(version, kBaseSize + version);
  }

  Status create_files(const RecordingClient& client) const {
    const std::string temporary_path = parent_ + ".tmp";
    SHOAL_TRY(create_directories(client, temporary_path));
    for (const std::string& name : names_) {
      SHOAL_TRY(create_file(client, CallKind::kStep, fmt::format("{}/{}", temporary_path, name), 1,
                            get_content(1)));
    }
    return rename_file(client, temporary_path, parent_, 1);
  }

  void walk_directory(const RecordingClient& client, bool reads_content) {
    bool is_complete = false;
    observe_listing(client, {parent_}, [&](const std::vector<std::string>& names) {
      is_complete = names == names_;
      return is_complete ? VersionSet{{1, kMaxVersion}} : VersionSet();
    });
    if (!is_complete) return;
    for (const std::string& name : names_) {
      const Probe probe{.path = fmt::format("{}/{}", parent_, name)};
      const Version file_index = std::stoull(name);
      observe_status(client, probe, [&](const FileStatus& status) {
        return status.size > kBaseSize ? find_versions(file_index, status.size - kBaseSize) : VersionSet();
      });
      if (!reads_content) continue;
      observe_content(client, probe, kBaseSize + kFinalVersion, [&](const std::string& content) {
        const Version version = get_leading_version(content);
        return version <= kFinalVersion && content == get_content(version)
                   ? find_versions(file_index, version)
                   : VersionSet();
      });
    }
  }

  std::string parent_ = get_directory() + "/files";
  std::vector<std::string> names_ = list_sorted_names();
};

}  // namespace

ObjectPointer make_walk_object(std::string directory) {
  return std::make_unique<WalkObject>(std::move(directory));
}

}  // namespace shoal::promises
