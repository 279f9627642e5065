#include "promises/workloads.h"

namespace shoal::promises {
namespace {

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

ObjectPointer make_contended_append_object(std::string directory, const ClientList& clients,
                                           AppendOptions options) {
  return std::make_unique<ContendedAppendObject>(std::move(directory), clients, options);
}

}  // namespace shoal::promises
