#include "tools/bench/session_target.h"

#include <unistd.h>

#include <algorithm>

#include "base/settings/client_settings.h"
#include "client/client.h"
#include "rpc/tcp_transport.h"

namespace shoal::bench {
namespace {

constexpr Duration kDisconnectTimeout = 5s;

NewFile make_new_file(std::uint32_t mode, Bytes content = {}) {
  static const uid_t uid = getuid();
  static const gid_t gid = getgid();
  return {.mode = mode, .uid = uid, .gid = gid, .content = std::move(content)};
}

class SessionFile final : public File {
 public:
  SessionFile(Client& client, const Attributes& attributes)
      : file_(client.open_file(attributes.inode_id)), initial_size_(attributes.size) {}

  [[nodiscard]] std::uint64_t get_initial_size() const override { return initial_size_; }
  Task<Result<Bytes>> read(std::uint64_t offset, std::uint64_t length) override {
    return file_->read(offset, length);
  }
  Task<Status> write(std::uint64_t offset, Bytes content) override {
    return file_->write(offset, std::move(content));
  }
  Task<Status> sync_and_close() override {
    file_.reset();
    co_return {};
  }

 private:
  std::unique_ptr<OpenFile> file_;
  std::uint64_t initial_size_;
};

class SessionFileSystem final : public FileSystem {
 public:
  SessionFileSystem(std::shared_ptr<Transport> transport, const ClientSettings& settings,
                    bool create_with_content)
      : transport_(std::move(transport)),
        client_(*transport_,
                {.seed_addresses = settings.servers, .request_timeout = settings.request_timeout}),
        create_with_content_(create_with_content) {}

  Task<Status> connect() override {
    client_.describe_process();
    return client_.connect(kConnectTimeout);
  }

  Task<Status> disconnect() override {
    co_await client_.disconnect(kDisconnectTimeout);
    co_return {};
  }

  Task<Result<Directory>> make_directory(const Directory& parent, const std::string& name) override {
    SHOAL_CO_ASSIGN(const Attributes attributes,
                    co_await client_.create({parent.inode_id, name}, make_new_file(S_IFDIR | 0755)));
    co_return Directory{parent.get_entry_path(name), attributes.inode_id};
  }

  Task<Result<Directory>> find_directory(const Directory& parent, const std::string& name) override {
    SHOAL_CO_ASSIGN(const Attributes attributes, co_await client_.lookup({parent.inode_id, name}));
    if (!S_ISDIR(attributes.mode)) co_return ErrorCode::kNotDirectory;
    co_return Directory{parent.get_entry_path(name), attributes.inode_id};
  }

  Task<Status> remove_directory(const Directory& parent, const std::string& name) override {
    return client_.remove_directory({parent.inode_id, name});
  }

  Task<Status> list_directory(const Directory& directory, NameVisitor visit_name) override {
    const std::unique_ptr<DirectoryStream> stream = client_.open_directory(directory.inode_id);
    while (true) {
      SHOAL_CO_ASSIGN(const std::vector<DirectoryEntry> page, co_await stream->read_page());
      if (page.empty()) co_return {};
      for (const DirectoryEntry& entry : page) SHOAL_CO_TRY(visit_name(entry.name));
    }
  }

  Task<Result<std::unique_ptr<File>>> create_file(const Directory& directory,
                                                  const std::string& name) override {
    co_return open_inode(co_await client_.create({directory.inode_id, name}, make_new_file(S_IFREG | 0644)));
  }

  Task<Result<std::unique_ptr<File>>> open_file(const Directory& directory,
                                                const std::string& name) override {
    co_return open_inode(co_await client_.lookup({directory.inode_id, name}));
  }

  Task<Result<std::uint64_t>> get_size(const Directory& directory, const std::string& name) override {
    SHOAL_CO_ASSIGN(const Attributes attributes, co_await client_.lookup({directory.inode_id, name}));
    co_return attributes.size;
  }

  Task<Status> rename_file(const Directory& directory, const std::string& old_name,
                           const std::string& new_name) override {
    return client_.rename({directory.inode_id, old_name}, {directory.inode_id, new_name});
  }

  Task<Status> unlink_file(const Directory& directory, const std::string& name) override {
    return client_.unlink({directory.inode_id, name});
  }

  Task<Status> save_file(const Directory& directory, const std::string& name, Content content) override {
    if (!create_with_content_ || content.size > std::min(kChunkSize, kBlockSize)) {
      co_return co_await FileSystem::save_file(directory, name, content);
    }
    NewFile file = make_new_file(S_IFREG | 0644, content.generate_block(0));
    co_return to_status(co_await client_.create({directory.inode_id, name}, std::move(file)));
  }

 private:
  Result<std::unique_ptr<File>> open_inode(const Result<Attributes>& attributes) {
    SHOAL_TRY(attributes);
    return {std::make_unique<SessionFile>(client_, *attributes)};
  }

  std::shared_ptr<Transport> transport_;
  Client client_;
  bool create_with_content_;
};

class SessionTarget final : public Target {
 public:
  SessionTarget(ClusterOptions options, ClientSettings settings, TlsContext tls_context)
      : options_(std::move(options)), settings_(std::move(settings)), tls_context_(std::move(tls_context)) {}

  [[nodiscard]] std::string_view get_name() const override { return "internal sessions"; }
  [[nodiscard]] std::size_t get_default_client_count() const override { return kDefaultClusterClientCount; }

  [[nodiscard]] std::size_t get_thread_count(std::size_t client_count) const override {
    return std::min(client_count, options_.get_loop_thread_count());
  }

  std::vector<std::unique_ptr<FileSystem>> create_clients(EpollEventLoop& loop, std::size_t /*first_index*/,
                                                          std::size_t count) const override {
    TcpTransportOptions transport_options;
    // Thousands of transports in one process would each start a thread for every poll.
    if (options_.separate_connections) transport_options.credential_poll_interval = 0s;
    std::shared_ptr<Transport> transport;
    std::vector<std::unique_ptr<FileSystem>> clients(count);
    for (std::unique_ptr<FileSystem>& client : clients) {
      if (!transport || options_.separate_connections)
        transport = std::make_shared<TcpTransport>(loop, tls_context_, transport_options);
      client = std::make_unique<SessionFileSystem>(transport, settings_, options_.create_with_content);
    }
    return clients;
  }

 private:
  ClusterOptions options_;
  ClientSettings settings_;
  TlsContext tls_context_;
};

}  // namespace

Result<std::unique_ptr<Target>> create_session_target(const ClusterOptions& options) {
  SHOAL_ASSIGN(ClientSettings settings, load_client_settings(options.settings_path));
  SHOAL_ASSIGN(TlsContext tls_context, TlsContext::load_file(settings.credential));
  return {std::make_unique<SessionTarget>(options, std::move(settings), std::move(tls_context))};
}

}  // namespace shoal::bench
