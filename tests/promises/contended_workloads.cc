#include <latch>
#include <thread>

#include "promises/workloads.h"

namespace shoal::promises {
namespace {

constexpr Version kRoundCount = 100;

// Calls `function` with each index below `thread_count` and a client, all at the same moment.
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

// Each version is a round, in which the claimants compete for one name and then observe who won.
class ClaimObject : public TestObject {
 public:
  ClaimObject(std::string directory, const ClientList& clients, std::size_t threads_per_client = 1)
      : TestObject(std::move(directory), kRoundCount),
        clients_(clients),
        claimant_count_(std::min(threads_per_client * clients.size(), kMaxClientCount)) {}

  Status update(const RecordingClient& first_client, Version version) final {
    SHOAL_TRY(prepare_round(first_client, version));
    run_concurrently(clients_, claimant_count_, [&](const RecordingClient& client, std::size_t index) {
      claim_name(client, version, index);
      observe_winner(client, version);
    });
    return {};
  }

  void verify(const RecordingClient& client) final {
    for (Version version = 1; version <= get_recent_version(); ++version) observe_winner(client, version);
  }

 protected:
  virtual Status prepare_round(const RecordingClient& /*client*/, Version /*version*/) { return {}; }
  virtual void claim_name(const RecordingClient& client, Version version, std::size_t index) = 0;
  virtual void observe_winner(const RecordingClient& client, Version version) = 0;

  [[nodiscard]] std::size_t get_claimant_count() const { return claimant_count_; }

  // The permission bits of the file identify the claimant `index`.
  Status create_empty_file(const RecordingClient& client, CallKind kind, const std::string& path,
                           std::size_t index) const {
    return client.record_change(describe_call(kind, "create", path, index), [&](FileSystem& file_system) {
      return to_status(file_system.open_file(path, kExclusiveCreateFlags, 0700 | index));
    });
  }

 private:
  const ClientList& clients_;
  std::size_t claimant_count_;
};

class ExclusiveCreateObject : public ClaimObject {
 public:
  using ClaimObject::ClaimObject;

  void observe(const RecordingClient& client) final {
    observe_winner(client, get_recent_version() + generate_random(2));
  }

 private:
  [[nodiscard]] virtual std::string get_path(Version version) const {
    return fmt::format("{}/{}", get_directory(), version);
  }

  void claim_name(const RecordingClient& client, Version version, std::size_t index) override {
    static_cast<void>(create_empty_file(client, CallKind::kClaim, get_path(version), index));
  }

  void observe_winner(const RecordingClient& client, Version version) final {
    observe_status(client, {get_path(version), {}, CallKind::kClaimObservation},
                   [](const FileStatus& status) { return VersionSet{{status.permissions % 64}}; });
  }
};

class ExclusiveRenameObject final : public ExclusiveCreateObject {
 public:
  ExclusiveRenameObject(std::string directory, const ClientList& clients, std::string parent)
      : ExclusiveCreateObject(std::move(directory), clients), parent_(std::move(parent)) {}

 private:
  [[nodiscard]] std::string get_path(Version version) const override {
    return fmt::format("{}/{}{}", parent_, get_name_prefix(), version);
  }
  [[nodiscard]] std::string get_source_path(Version version, std::size_t index) const {
    return fmt::format("{}/{}-{}", get_directory(), version, index);
  }

  Status prepare_round(const RecordingClient& client, Version version) override {
    for (std::size_t index = 0; index < get_claimant_count(); ++index) {
      SHOAL_TRY(create_empty_file(client, CallKind::kStep, get_source_path(version, index), index));
    }
    return {};
  }

  // A loser's file must still have its name, so the unlink must succeed.
  void claim_name(const RecordingClient& client, Version version, std::size_t index) override {
    const std::string source = get_source_path(version, index);
    const Status status = client.record_change(
        describe_call(CallKind::kClaim, "rename", get_path(version), index), [&](FileSystem& file_system) {
          return file_system.rename(source, get_path(version), RenameMode::kNoReplace);
        });
    if (status.code() != ErrorCode::kExists) return;
    static_cast<void>(
        client.record_change(describe_call(CallKind::kStep, "unlink", source),
                             [&](FileSystem& file_system) { return file_system.unlink(source); }));
  }

  std::string parent_;
};

// Claimant 0 unlinks the file, and each other one renames it.
class ContendedRemovalObject final : public ClaimObject {
 public:
  ContendedRemovalObject(std::string directory, const ClientList& clients, std::string parent)
      : ClaimObject(std::move(directory), clients), parent_(std::move(parent)) {}

  void observe(const RecordingClient& client) override {
    if (const Version version = get_recent_version()) observe_winner(client, version);
  }

 private:
  [[nodiscard]] std::string get_source_path(Version version) const {
    return fmt::format("{}/{}", get_directory(), version);
  }
  [[nodiscard]] std::string get_destination_path(Version version, std::size_t index) const {
    return fmt::format("{}/{}{}-{}", parent_, get_name_prefix(), version, index);
  }

  // The rename separates the name from the inode, so that the unlink can span two sets as well.
  Status prepare_round(const RecordingClient& client, Version version) override {
    const std::string path = get_destination_path(version, 0);
    SHOAL_TRY(create_empty_file(client, CallKind::kStep, path, 0));
    return client.record_change(describe_call(CallKind::kStep, "rename", path), [&](FileSystem& file_system) {
      return file_system.rename(path, get_source_path(version), RenameMode::kReplace);
    });
  }

  void claim_name(const RecordingClient& client, Version version, std::size_t index) override {
    const std::string source = get_source_path(version);
    static_cast<void>(client.record_change(
        describe_call(CallKind::kRemovalClaim, index == 0 ? "unlink" : "rename", source, index),
        [&](FileSystem& file_system) {
          return index == 0
                     ? file_system.unlink(source)
                     : file_system.rename(source, get_destination_path(version, index), RenameMode::kReplace);
        }));
  }

  void observe_winner(const RecordingClient& client, Version version) override {
    static_cast<void>(client.record_observation(
        describe_call(CallKind::kClaimObservation, "stat", get_source_path(version)),
        [&](FileSystem& file_system) { return find_winners(file_system, version); }));
  }

  Result<Observation> find_winners(FileSystem& file_system, Version version) const {
    SHOAL_ASSIGN(const bool has_source, check_existence(file_system, get_source_path(version)));
    if (has_source) return Observation();
    Observation observation;
    for (std::size_t index = 1; index < get_claimant_count(); ++index) {
      SHOAL_ASSIGN(const bool has_destination,
                   check_existence(file_system, get_destination_path(version, index)));
      if (has_destination) observation.versions.push_back({index});
    }
    if (observation.versions.empty()) observation.versions.push_back({0});
    return observation;
  }

  static Result<bool> check_existence(FileSystem& file_system, const std::string& path) {
    const Status status = to_status(file_system.get_status(path));
    if (status.code() == ErrorCode::kNotFound) return false;
    SHOAL_TRY(status);
    return true;
  }

  std::string parent_;
};

class ContendedAppendObject final : public TestObject {
 public:
  ContendedAppendObject(std::string directory, const ClientList& clients, AppendOptions options)
      : TestObject(std::move(directory), options.round_count),
        path_(get_directory() + "/log"),
        clients_(clients),
        options_(options) {}

  Status update(const RecordingClient& /*client*/, Version version) override {
    const int flags = O_WRONLY | O_APPEND | (version == 1 ? O_CREAT : 0);
    std::atomic<bool> file_exists = version > 1;
    const std::size_t appender_count = std::min(clients_.size(), options_.max_appender_count);
    run_concurrently(clients_, appender_count, [&](const RecordingClient& client, std::size_t index) {
      const Version item = version * kMaxClientCount + index;
      static_cast<void>(client.record_change(
          describe_call(CallKind::kAppend, "append", path_, item), [&](FileSystem& file_system) -> Status {
            SHOAL_ASSIGN(const auto file, file_system.open_file(path_, flags, 0701));
            file_exists = true;
            SHOAL_TRY(file->write(0, generate_content(item, options_.item_size)));
            return file->close();
          }));
    });
    return file_exists ? Status() : Status(ErrorCode::kNotFound);
  }

  void observe(const RecordingClient& client) override {
    if (generate_random(4) == 0) verify(client);
  }

  void verify(const RecordingClient& client) override {
    const std::size_t item_size = options_.item_size;
    const std::size_t max_size = options_.round_count * options_.max_appender_count * item_size;
    observe_content(client, {path_, {}, CallKind::kAppendObservation}, max_size,
                    [&](const std::string& content) {
                      VersionSet items;
                      for (std::size_t offset = 0; offset < content.size(); offset += item_size) {
                        const VersionSet item = decode_content(content.substr(offset, item_size), item_size);
                        items.push_back(item.empty() ? VersionRange{0} : item[0]);
                      }
                      return items;
                    });
  }

 private:
  std::string path_;
  const ClientList& clients_;
  AppendOptions options_;
};

}  // namespace

ObjectPointer make_exclusive_create_object(std::string directory, const ClientList& clients,
                                           std::size_t threads_per_client) {
  return std::make_unique<ExclusiveCreateObject>(std::move(directory), clients, threads_per_client);
}

ObjectPointer make_exclusive_rename_object(std::string directory, const ClientList& clients,
                                           std::string parent) {
  return std::make_unique<ExclusiveRenameObject>(std::move(directory), clients, std::move(parent));
}

ObjectPointer make_contended_removal_object(std::string directory, const ClientList& clients,
                                            std::string parent) {
  return std::make_unique<ContendedRemovalObject>(std::move(directory), clients, std::move(parent));
}

ObjectPointer make_contended_append_object(std::string directory, const ClientList& clients,
                                           AppendOptions options) {
  return std::make_unique<ContendedAppendObject>(std::move(directory), clients, options);
}

}  // namespace shoal::promises
