#include <latch>
#include <thread>

#include "promises/workloads.h"

namespace shoal::promises {
namespace {

constexpr Version kRoundCount = 100;

// Calls `function` with each client and its index, all at the same moment.
void run_concurrently(const ClientList& clients,
                      const std::function<void(const RecordingClient&, std::size_t)>& function) {
  std::latch start_latch(std::ssize(clients));
  std::vector<std::jthread> threads;
  threads.reserve(clients.size());
  for (std::size_t index = 0; index < clients.size(); ++index) {
    threads.emplace_back([&, index] {
      start_latch.arrive_and_wait();
      function(clients[index], index);
    });
  }
}

// The permission bits of each file identify its creator.
class ExclusiveCreateObject final : public TestObject {
 public:
  ExclusiveCreateObject(std::string directory, const ClientList& clients)
      : TestObject(std::move(directory), kRoundCount), clients_(clients) {}

  Status update(const RecordingClient& /*client*/, Version version) override {
    const std::string path = get_path(version);
    run_concurrently(clients_, [&](const RecordingClient& client, std::size_t index) {
      static_cast<void>(client.record_change(
          describe_call(CallKind::kClaim, "create", path, index),
          [&](FileSystem& file_system) { return to_status(file_system.create_file(path, 0700 | index)); }));
      observe_file(client, version);
    });
    return {};
  }

  void observe(const RecordingClient& client) override {
    observe_file(client, get_recent_version() + generate_random(2));
  }

  void verify(const RecordingClient& client) override {
    for (Version version = 1; version <= get_recent_version(); ++version) observe_file(client, version);
  }

 private:
  std::string get_path(Version version) const { return fmt::format("{}/{}", get_directory(), version); }

  void observe_file(const RecordingClient& client, Version version) {
    observe_status(client, {get_path(version), {}, CallKind::kClaimObservation},
                   [](const FileStatus& status) { return VersionSet{{status.permissions % 64}}; });
  }

  const ClientList& clients_;
};

class ContendedAppendObject final : public TestObject {
 public:
  ContendedAppendObject(std::string directory, const ClientList& clients)
      : TestObject(std::move(directory), kRoundCount / 2),
        path_(get_directory() + "/log"),
        clients_(clients) {}

  Status update(const RecordingClient& creator, Version version) override {
    if (version == 1) return create_file(creator, CallKind::kStep, path_, version, "");
    run_concurrently(clients_, [&](const RecordingClient& client, std::size_t index) {
      const Version item = version * kMaxClientCount + index;
      static_cast<void>(client.record_change(
          describe_call(CallKind::kAppend, "append", path_, item), [&](FileSystem& file_system) -> Status {
            SHOAL_ASSIGN(const auto file, file_system.open_file(path_, OpenMode::kAppend));
            SHOAL_TRY(file->write(generate_content(item, kItemSize)));
            return file->close();
          }));
    });
    return {};
  }

  void observe(const RecordingClient& client) override {
    if (generate_random(4) == 0) verify(client);
  }

  void verify(const RecordingClient& client) override {
    const std::size_t max_size = get_final_version() * kMaxClientCount * kItemSize;
    observe_content(client, {path_, {}, CallKind::kAppendObservation}, max_size,
                    [&](const std::string& content) {
                      VersionSet items;
                      for (std::size_t offset = 0; offset < content.size(); offset += kItemSize) {
                        const VersionSet item = decode_content(content.substr(offset, kItemSize), kItemSize);
                        items.push_back(item.empty() ? VersionRange{0} : item[0]);
                      }
                      return items;
                    });
  }

 private:
  static constexpr std::size_t kItemSize = 72;

  std::string path_;
  const ClientList& clients_;
};

}  // namespace

ObjectPointer make_exclusive_create_object(std::string directory, const ClientList& clients) {
  return std::make_unique<ExclusiveCreateObject>(std::move(directory), clients);
}

ObjectPointer make_contended_append_object(std::string directory, const ClientList& clients) {
  return std::make_unique<ContendedAppendObject>(std::move(directory), clients);
}

}  // namespace shoal::promises
