#include <absl/strings/numbers.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <array>

#include "promises/workload_runner.h"
#include "promises/workloads.h"

namespace shoal::promises {
namespace {

constexpr const char* kSubdirectories = "/1/2/3";

// The mode is the same for all `user_permissions`, so only the ACL decides.
std::string encode_acl(std::uint16_t user_permissions) {
  constexpr auto kNoId = static_cast<std::uint32_t>(ACL_UNDEFINED_ID);
  const struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, 5> entries;
  } acl = {{POSIX_ACL_XATTR_VERSION},
           {{{ACL_USER_OBJ, 7, kNoId},
             {ACL_USER, user_permissions, kUnprivilegedUserId},
             {ACL_GROUP_OBJ, 0, kNoId},
             {ACL_MASK, 7, kNoId},
             {ACL_OTHER, 0, kNoId}}}};
  return {reinterpret_cast<const char*>(&acl), sizeof(acl)};
}

// An unprivileged user can open the file in even versions, and gets EACCES in odd ones.
class AccessObject final : public TestObject {
 public:
  AccessObject(std::string directory, AccessOptions options)
      : TestObject(std::move(directory), 1000), options_(options) {}

  Status update(const RecordingClient& client, Version version) override {
    if (version > 1) return set_access(client, CallKind::kUpdate, parent_, version);
    const std::string temporary_path = parent_ + ".tmp";
    const std::filesystem::path file_path = get_file_path(temporary_path);
    SHOAL_TRY(create_directories(client, file_path.parent_path()));
    SHOAL_TRY(client.record_change(
        describe_call(CallKind::kStep, "publish", file_path),
        [&](FileSystem& file_system) { return file_system.publish_file(file_path, "content"); }));
    SHOAL_TRY(set_access(client, CallKind::kStep, temporary_path, version));
    return rename_file(client, temporary_path, parent_, version);
  }

  void observe(const RecordingClient& client) override {
    const std::string path = get_file_path(parent_);
    observe_text(
        client, "unprivileged-open", {path},
        [&](FileSystem& file_system) -> Result<std::string> {
          const Status status = file_system.open_unprivileged(path);
          if (status.code() == ErrorCode::kAccessDenied) return std::string("EACCES");
          SHOAL_TRY(status);
          return std::string();
        },
        [](const std::string& error_name) {
          return VersionSet{{error_name.empty() ? 2U : 1U, kMaxVersion, 2}};
        });
  }

 private:
  [[nodiscard]] std::string get_file_path(const std::string& parent) const {
    return parent + (options_.is_deep ? kSubdirectories : "") + "/file";
  }

  Status set_access(const RecordingClient& client, CallKind kind, const std::string& parent,
                    Version version) const {
    const std::string path = options_.changes_directory ? parent : get_file_path(parent);
    const bool is_allowed = version % 2 == 0;
    return client.record_change(describe_call(kind, options_.uses_acl ? "setxattr" : "chmod", path, version),
                                [&](FileSystem& file_system) {
                                  if (!options_.uses_acl)
                                    return file_system.set_permissions(path, is_allowed ? 0755 : 0700);
                                  return file_system.set_extended_attribute(
                                      path, "system.posix_acl_access",
                                      encode_acl(is_allowed ? ACL_READ | ACL_EXECUTE : 0));
                                });
  }

  std::string parent_ = get_directory() + "/parent";
  AccessOptions options_;
};

// Returns version 0 and all versions that differ from `version` modulo `period`.
VersionSet list_other_versions(Version version, Version period) {
  VersionSet versions = {{0}};
  for (Version distance = 1; distance < period; ++distance)
    versions.push_back({(version + distance) % period, kMaxVersion, period});
  return versions;
}

// In version N, the directory is in parent N modulo kParentCount. A symbolic link in each parent holds its
// index.
class MovedDirectoryObject final : public TestObject {
 public:
  explicit MovedDirectoryObject(std::string directory) : TestObject(std::move(directory), 1000) {}

  Status update(const RecordingClient& client, Version version) override {
    if (version == 1) SHOAL_TRY(create_parents(client));
    return rename_file(client, version == 1 ? get_temporary_path() : get_path(version - 1), get_path(version),
                       version);
  }

  void observe(const RecordingClient& client) override {
    const Version version = generate_random(2) == 0 ? get_recent_version() : generate_random(kParentCount);
    if (!client.is_mount()) return observe_name(client, version);
    std::unique_ptr<File> directory;
    static_cast<void>(client.record_change(
        describe_call(CallKind::kStep, "open", get_path(version)), [&](FileSystem& file_system) {
          Result<std::unique_ptr<File>> result =
              file_system.open_file(get_path(version), O_RDONLY | O_DIRECTORY, 0);
          if (!result) return result.code() == ErrorCode::kNotFound ? Status() : to_status(result);
          directory = *std::move(result);
          return Status();
        }));
    for (std::uint64_t remaining_count = generate_random(100); directory && remaining_count > 0;
         --remaining_count) {
      if (!observe_text(
              client, "readlink-in-parent", {get_directory(), {}},
              [&](FileSystem&) { return directory->read_symbolic_link("../index"); }, decode_index))
        return;
      pause_between_reads(50ms);
    }
  }

  void verify(const RecordingClient& client) override {
    for (Version index = 0; index < kParentCount; ++index) observe_name(client, index);
  }

 private:
  static constexpr Version kParentCount = 5;

  static VersionSet decode_index(const std::string& text) {
    Version index = 0;
    return absl::SimpleAtoi(text, &index) ? VersionSet{{index, kMaxVersion, kParentCount}} : VersionSet();
  }

  [[nodiscard]] std::string get_parent(Version version) const {
    return fmt::format("{}/parent-{}", get_directory(), version % kParentCount);
  }
  [[nodiscard]] std::string get_path(Version version) const { return get_parent(version) + "/directory"; }
  [[nodiscard]] std::string get_temporary_path() const { return get_directory() + "/new"; }

  Status create_parents(const RecordingClient& client) const {
    for (Version index = 0; index < kParentCount; ++index) {
      SHOAL_TRY(create_directories(client, get_parent(index)));
      const std::string path = get_parent(index) + "/index";
      SHOAL_TRY(
          client.record_change(describe_call(CallKind::kStep, "symlink", path), [&](FileSystem& file_system) {
            return file_system.create_symbolic_link(std::to_string(index), path);
          }));
    }
    return create_directories(client, get_temporary_path());
  }

  void observe_name(const RecordingClient& client, Version version) {
    observe_status(
        client, {get_path(version), list_other_versions(version, kParentCount)},
        [&](const FileStatus&) { return VersionSet{{version % kParentCount, kMaxVersion, kParentCount}}; });
  }
};

// In version N, the ancestor has name N modulo 3. Two of the names are in the same directory.
class RenamedAncestorObject final : public TestObject {
 public:
  explicit RenamedAncestorObject(std::string directory) : TestObject(std::move(directory), 1000) {}

  Status update(const RecordingClient& client, Version version) override {
    if (version > 1) return rename_file(client, get_path(version - 1), get_path(version), version);
    const std::string temporary_path = get_directory() + "/right/new";
    SHOAL_TRY(create_directories(client, get_directory() + "/left"));
    SHOAL_TRY(create_directories(client, temporary_path + kSubdirectories));
    SHOAL_TRY(create_file(client, CallKind::kStep, temporary_path + kSubdirectories + "/file", version, ""));
    return rename_file(client, temporary_path, get_path(version), version);
  }

  void observe(const RecordingClient& client) override {
    const Version first_index = generate_random(kNames.size());
    for (Version index = first_index; index < first_index + kNames.size(); ++index) {
      const Probe probe{get_path(index) + kSubdirectories + "/file",
                        list_other_versions(index, kNames.size())};
      observe_status(client, probe, [&](const FileStatus&) {
        return VersionSet{{index % kNames.size(), kMaxVersion, kNames.size()}};
      });
    }
  }

 private:
  static constexpr std::array kNames = {"/right/third", "/left/first", "/left/second"};

  [[nodiscard]] std::string get_path(Version version) const {
    return get_directory() + kNames.at(version % kNames.size());
  }
};

}  // namespace

ObjectPointer make_renamed_ancestor_object(std::string directory) {
  return std::make_unique<RenamedAncestorObject>(std::move(directory));
}

ObjectPointer make_access_object(std::string directory, AccessOptions options) {
  return std::make_unique<AccessObject>(std::move(directory), options);
}

ObjectPointer make_moved_directory_object(std::string directory) {
  return std::make_unique<MovedDirectoryObject>(std::move(directory));
}

}  // namespace shoal::promises
