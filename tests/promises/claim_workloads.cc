#include "promises/workloads.h"

namespace shoal::promises {
namespace {

constexpr Version kRoundCount = 100;

// Each version is a round, in which the claimants compete for one name and then observe who won.
class ClaimObject : public TestObject {
 public:
  ClaimObject(std::string directory, const ClientList& clients, std::size_t claimant_count)
      : TestObject(std::move(directory), kRoundCount),
        clients_(clients),
        claimant_count_(std::min(claimant_count, kMaxClientCount)) {}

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

  [[nodiscard]] const ClientList& get_clients() const { return clients_; }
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
      : ExclusiveCreateObject(std::move(directory), clients, clients.size()), parent_(std::move(parent)) {}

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

Result<bool> check_existence(FileSystem& file_system, const std::string& path) {
  const Status status = to_status(file_system.get_status(path));
  if (status.code() == ErrorCode::kNotFound) return false;
  SHOAL_TRY(status);
  return true;
}

// Each round first creates the name that the claimants compete for.
class RemovalObject : public ClaimObject {
 public:
  using ClaimObject::ClaimObject;

  void observe(const RecordingClient& client) final {
    if (const Version version = get_recent_version()) observe_winner(client, version);
  }

 protected:
  [[nodiscard]] std::string get_source_path(Version version) const {
    return fmt::format("{}/{}", get_directory(), version);
  }

 private:
  virtual Result<Observation> find_winners(FileSystem& file_system, Version version) const = 0;

  void observe_winner(const RecordingClient& client, Version version) final {
    static_cast<void>(client.record_observation(
        describe_call(CallKind::kClaimObservation, "stat", get_source_path(version)),
        [&](FileSystem& file_system) { return find_winners(file_system, version); }));
  }
};

// Claimant 0 unlinks the file, and each other one renames it.
class ContendedRemovalObject final : public RemovalObject {
 public:
  ContendedRemovalObject(std::string directory, const ClientList& clients, std::string parent)
      : RemovalObject(std::move(directory), clients, clients.size()), parent_(std::move(parent)) {}

 private:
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

  Result<Observation> find_winners(FileSystem& file_system, Version version) const override {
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

  std::string parent_;
};

// All claimants rename the file N to N + kFileCount. A kernel that finds one inode under both names reports
// success without a request. Most attempts only look up both names, which fills the caches.
class ContendedRenameObject final : public TestObject {
 public:
  ContendedRenameObject(std::string directory, const ClientList& clients)
      : TestObject(std::move(directory), kRoundCount), clients_(clients) {}

  Status update(const RecordingClient& first_client, Version version) override {
    for (Version number = 0; version == 1 && number < kFileCount; ++number)
      SHOAL_TRY(create_file(first_client, CallKind::kStep, get_path(number), 0, "job"));
    run_concurrently(clients_, 3 * clients_.size(),
                     [&](const RecordingClient& client, std::size_t /*index*/) {
                       for (int attempt = 0; attempt < kAttemptsPerRound; ++attempt)
                         claim_listed_file(client);
                     });
    return {};
  }

  void observe(const RecordingClient& client) override {
    const Version number = last_destination_;
    if (number == 0) return;
    const std::string source = get_path(number - kFileCount);
    static_cast<void>(
        client.record_observation(describe_call(CallKind::kClaimObservation, "stat", source),
                                  [&](FileSystem& file_system) -> Result<Observation> {
                                    SHOAL_ASSIGN(const bool has_source, check_existence(file_system, source));
                                    return has_source ? Observation() : Observation{.versions = {{0}}};
                                  }));
  }

 private:
  static constexpr Version kFileCount = 4;
  static constexpr int kAttemptsPerRound = 20;

  [[nodiscard]] std::string get_path(Version number) const {
    return fmt::format("{}/{}", get_directory(), number);
  }

  void claim_listed_file(const RecordingClient& client) {
    std::optional<Version> number;
    const auto find_file = [&](FileSystem& file_system) -> Status {
      SHOAL_ASSIGN(const std::vector<std::string> names, file_system.list_directory(get_directory()));
      if (names.empty()) return {};
      const Version listed_number = std::stoull(names[generate_random(names.size())]);
      if (generate_random(5) < 2) {
        number = listed_number;
        return {};
      }
      SHOAL_TRY(check_existence(file_system, get_path(listed_number)));
      return to_status(check_existence(file_system, get_path(listed_number + kFileCount)));
    };
    if (!client.record_change(describe_call(CallKind::kStep, "list", get_directory()), find_file) || !number)
      return;
    const Version source = *number;
    const Status status = client.record_change(
        describe_call(CallKind::kRemovalClaim, "rename", get_path(source)), [&](FileSystem& file_system) {
          return file_system.rename(get_path(source), get_path(source + kFileCount), RenameMode::kReplace);
        });
    if (status) last_destination_ = source + kFileCount;
    // Servers lease the names only while the directory is quiet.
    pause_between_reads(generate_random(20) * 1ms);
  }

  const ClientList& clients_;
  std::atomic<Version> last_destination_ = 0;
};

// Claimant 0 removes an empty directory while claimant 1 creates a file in it.
class ContendedRmdirObject final : public RemovalObject {
 public:
  ContendedRmdirObject(std::string directory, const ClientList& clients)
      : RemovalObject(std::move(directory), clients, 2) {}

 private:
  [[nodiscard]] std::string get_child_path(Version version) const {
    return get_source_path(version) + "/child";
  }

  Status prepare_round(const RecordingClient& client, Version version) override {
    const std::string path = get_source_path(version);
    return client.record_change(describe_call(CallKind::kStep, "mkdir", path),
                                [&](FileSystem& file_system) { return file_system.create_directory(path); });
  }

  // The clients are random, so that both calls sometimes go through one mount.
  void claim_name(const RecordingClient& /*client*/, Version version, std::size_t index) override {
    const RecordingClient& client = get_clients()[generate_random(get_clients().size())];
    const std::string path = get_source_path(version);
    static_cast<void>(client.record_change(
        describe_call(CallKind::kRemovalClaim, index == 0 ? "rmdir" : "create", path, index),
        [&](FileSystem& file_system) {
          return index == 0
                     ? file_system.remove_directory(path)
                     : to_status(file_system.open_file(get_child_path(version), kExclusiveCreateFlags, 0700));
        }));
  }

  Result<Observation> find_winners(FileSystem& file_system, Version version) const override {
    SHOAL_ASSIGN(const bool has_child, check_existence(file_system, get_child_path(version)));
    if (has_child) return Observation{.versions = {{1}}};
    SHOAL_ASSIGN(const bool has_directory, check_existence(file_system, get_source_path(version)));
    return has_directory ? Observation() : Observation{.versions = {{0}}};
  }
};

}  // namespace

ObjectPointer make_exclusive_create_object(std::string directory, const ClientList& clients,
                                           std::size_t threads_per_client) {
  return std::make_unique<ExclusiveCreateObject>(std::move(directory), clients,
                                                 threads_per_client * clients.size());
}

ObjectPointer make_exclusive_rename_object(std::string directory, const ClientList& clients,
                                           std::string parent) {
  return std::make_unique<ExclusiveRenameObject>(std::move(directory), clients, std::move(parent));
}

ObjectPointer make_contended_removal_object(std::string directory, const ClientList& clients,
                                            std::string parent) {
  return std::make_unique<ContendedRemovalObject>(std::move(directory), clients, std::move(parent));
}

ObjectPointer make_contended_rename_object(std::string directory, const ClientList& clients) {
  return std::make_unique<ContendedRenameObject>(std::move(directory), clients);
}

ObjectPointer make_contended_rmdir_object(std::string directory, const ClientList& clients) {
  return std::make_unique<ContendedRmdirObject>(std::move(directory), clients);
}

}  // namespace shoal::promises
