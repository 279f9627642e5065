#include <absl/strings/numbers.h>

#include <algorithm>

#include "promises/workloads.h"

namespace shoal::promises {
namespace {

using Names = std::vector<std::string>;

// Returns N, in ascending order, for each name of the form PREFIX N SUFFIX.
std::vector<Version> find_numbers(const Names& names, const std::string& prefix,
                                  std::string_view suffix = "") {
  std::vector<Version> numbers;
  for (const std::string& name : names) {
    Version number = 0;
    if (name.starts_with(prefix) && name.ends_with(suffix) &&
        absl::SimpleAtoi(name.substr(prefix.size(), name.size() - prefix.size() - suffix.size()), &number)) {
      numbers.push_back(number);
    }
  }
  std::ranges::sort(numbers);
  return numbers;
}

VersionSet exclude_version(Version version) { return {{0, version - 1}, {version + 1, kMaxVersion}}; }

// Returns one of the positive numbers from `number` - 1 to `number` + 1.
Version choose_adjacent_number(Version number) {
  return std::max<Version>(number + generate_random(3), 2) - 1;
}

// Version 2N - 1 creates the temporary name of file N, and version 2N renames it.
class PublishObject final : public TestObject {
 public:
  PublishObject(std::string directory, std::string parent, Version file_count)
      : TestObject(std::move(directory), 2 * file_count),
        parent_(std::move(parent)),
        prefix_(get_name_prefix()) {}

  Status update(const RecordingClient& client, Version version) override {
    const Version number = (version + 1) / 2;
    if (version % 2 == 0) return rename_file(client, get_temporary_path(number), get_path(number), version);
    return create_file(client, CallKind::kUpdate, get_temporary_path(number), version,
                       generate_content(number, get_size(number)));
  }

  void observe(const RecordingClient& client) override {
    const Version number = choose_adjacent_number(get_recent_version() / 2 + 1);
    const std::uint64_t choice = generate_random(100);
    if (choice < 2) {
      observe_parent(client);
    } else if (choice < 30) {
      observe_status(client, {get_temporary_path(number), exclude_version(2 * number - 1)},
                     [&](const FileStatus&) { return VersionSet{{2 * number - 1}}; });
    } else {
      observe_file(client, choice < 50 ? 1 + generate_random(number) : number);
    }
  }

  void verify(const RecordingClient& client) override {
    observe_parent(client);
    const Version file_count = get_recent_version() / 2;
    for (Version number = 1; number <= file_count; ++number) observe_file(client, number);
  }

 private:
  static std::size_t get_size(Version number) { return 8 + number * 997 % 8000; }
  std::string get_path(Version number) const { return fmt::format("{}/{}{}", parent_, prefix_, number); }
  // A placement rule may treat some temporary names specially, so two patterns alternate.
  std::string get_temporary_path(Version number) const {
    return number % 2 == 0 ? get_path(number) + ".tmp" : fmt::format("{}/new_{}{}", parent_, prefix_, number);
  }

  void observe_file(const RecordingClient& client, Version number) {
    observe_content(
        client, {get_path(number), {{0, 2 * number - 1}}}, get_size(number), [&](const std::string& content) {
          return content == generate_content(number, get_size(number)) ? VersionSet{{2 * number, kMaxVersion}}
                                                                       : VersionSet();
        });
  }

  void observe_parent(const RecordingClient& client) {
    observe_listing(client, {parent_}, [&](const Names& names) -> VersionSet {
      const std::vector<Version> numbers = find_numbers(names, prefix_);
      if (!numbers.empty() && numbers.back() != numbers.size()) return {};
      std::vector<Version> temporary_numbers = find_numbers(names, prefix_, ".tmp");
      std::ranges::copy(find_numbers(names, "new_" + prefix_), std::back_inserter(temporary_numbers));
      if (temporary_numbers.empty()) return {{2 * numbers.size()}};
      if (temporary_numbers == std::vector<Version>{numbers.size() + 1}) return {{2 * numbers.size() + 1}};
      return {};
    });
  }

  std::string parent_;
  std::string prefix_;
};

Status make_directory(const RecordingClient& client, Call call) {
  const std::string path = call.path;
  return client.record_change(std::move(call),
                              [&](FileSystem& file_system) { return file_system.create_directory(path); });
}

// In version N, the only name is number N. A file must keep its inode number.
class RenameObject final : public TestObject {
 public:
  RenameObject(std::string directory, Names parents, bool is_directory, Version final_version)
      : TestObject(std::move(directory), final_version),
        parents_(std::move(parents)),
        prefix_(get_name_prefix()),
        is_directory_(is_directory) {}

  Status update(const RecordingClient& client, Version version) override {
    if (version > 1) return rename_file(client, get_path(version - 1), get_path(version), version);
    if (!is_directory_) return create_file(client, CallKind::kUpdate, get_path(1), 1, "");
    const std::string temporary_path = get_directory() + "/new";
    SHOAL_TRY(make_directory(client, describe_call(CallKind::kStep, "mkdir", temporary_path)));
    SHOAL_TRY(create_file(client, CallKind::kStep, temporary_path + "/child", 1, ""));
    return rename_file(client, temporary_path, get_path(1), 1);
  }

  void observe(const RecordingClient& client) override {
    if (generate_random(10) == 0) return observe_parent(client, generate_random(parents_.size()));
    // Consecutive lookups of the old and the new name, in either order, expose "both" and "neither".
    const Version version = std::max<Version>(get_recent_version(), 1);
    const Version first_offset = generate_random(2);
    observe_name(client, version + first_offset);
    observe_name(client, version + 1 - first_offset);
    observe_name(client, choose_adjacent_number(version));
  }

  void verify(const RecordingClient& client) override {
    for (std::size_t index = 0; index < parents_.size(); ++index) observe_parent(client, index);
    observe(client);
  }

 private:
  std::string get_path(Version version) const {
    return fmt::format("{}/{}{}", parents_[version % parents_.size()], prefix_, version);
  }

  void observe_name(const RecordingClient& client, Version version) {
    // A path through a directory uses the client's cache of ancestors.
    const std::string path = get_path(version) + (is_directory_ && generate_random(4) > 0 ? "/child" : "");
    observe_status(client, {path, exclude_version(version)}, [&](const FileStatus& status) {
      const std::uint64_t earlier_id = is_directory_ ? 0 : inode_id_.exchange(status.inode_id);
      return earlier_id == 0 || earlier_id == status.inode_id ? VersionSet{{version}} : VersionSet();
    });
  }

  void observe_parent(const RecordingClient& client, std::size_t parent_index) {
    observe_listing(client, {parents_[parent_index]}, [&](const Names& names) -> VersionSet {
      const std::vector<Version> numbers = find_numbers(names, prefix_);
      if (numbers.size() > 1) return {};
      if (numbers.size() == 1) return {{numbers[0]}};
      VersionSet versions = {{0}};
      for (std::size_t index = 0; index < parents_.size(); ++index) {
        if (index != parent_index) versions.push_back({index, kMaxVersion, parents_.size()});
      }
      return versions;
    });
  }

  Names parents_;
  std::string prefix_;
  bool is_directory_;
  std::atomic<std::uint64_t> inode_id_ = 0;
};

// The name exists in odd versions.
class HotNameObject final : public TestObject {
 public:
  HotNameObject(std::string directory, HotNameType type)
      : TestObject(std::move(directory), 1001), path_(get_directory() + "/name"), type_(type) {}

  Status update(const RecordingClient& client, Version version) override {
    if (version % 2 == 1) {
      if (is_directory(version))
        return make_directory(client, describe_call(CallKind::kUpdate, "mkdir", path_, version));
      return create_file(client, CallKind::kUpdate, path_, version, "");
    }
    return client.record_change(
        describe_call(CallKind::kUpdate, is_directory(version - 1) ? "rmdir" : "unlink", path_, version),
        [&](FileSystem& file_system) {
          return is_directory(version - 1) ? file_system.remove_directory(path_) : file_system.unlink(path_);
        });
  }

  void observe(const RecordingClient& client) override {
    VersionSet even_versions = {{0, kMaxVersion, 2}};
    VersionSet odd_versions = {{1, kMaxVersion, 2}};
    if (generate_random(10) > 0) {
      return observe_status(client, {path_, even_versions}, [&](const FileStatus& status) {
        if (type_ != HotNameType::kAlternating) return odd_versions;
        return VersionSet{{status.is_directory ? 3U : 1U, kMaxVersion, 4}};
      });
    }
    observe_listing(client, {get_directory()}, [&](const Names& names) {
      if (names.empty()) return even_versions;
      return names == Names{"name"} ? odd_versions : VersionSet();
    });
  }

 private:
  [[nodiscard]] bool is_directory(Version odd_version) const {
    return type_ == HotNameType::kAlternating ? odd_version % 4 == 3 : type_ == HotNameType::kDirectory;
  }

  std::string path_;
  HotNameType type_;
};

}  // namespace

ObjectPointer make_publish_object(std::string directory, std::string parent, Version file_count) {
  return std::make_unique<PublishObject>(std::move(directory), std::move(parent), file_count);
}

ObjectPointer make_rename_object(std::string directory, Names parents, bool is_directory,
                                 Version final_version) {
  return std::make_unique<RenameObject>(std::move(directory), std::move(parents), is_directory,
                                        final_version);
}

ObjectPointer make_hot_name_object(std::string directory, HotNameType type) {
  return std::make_unique<HotNameObject>(std::move(directory), type);
}

}  // namespace shoal::promises
