#include <future>
#include <thread>

#include "client/client.h"
#include "promises/file_system.h"
#include "rpc/tcp_transport.h"
#include "settings/client_settings.h"

namespace shoal::promises {
namespace {

// Runs a Client on its own thread.
class ClientThread {
 public:
  ClientThread(const ClientSettings& settings, TlsContext tls_context)
      : transport_(loop_, std::move(tls_context)),
        client_(transport_,
                {.seed_addresses = settings.servers, .request_timeout = settings.request_timeout}),
        thread_([this] { loop_.run(); }) {}

  ~ClientThread() {
    static_cast<void>(run_task([](Client& client) -> Task<Status> {
      co_await client.disconnect(10s);
      co_return Status();
    }));
    loop_.stop();
  }

  // Blocks until the task has finished, so `start_task` may capture by reference.
  template <typename Function>
  auto run_task(const Function& start_task) -> decltype(start_task(std::declval<Client&>()).await_resume()) {
    std::promise<decltype(start_task(client_).await_resume())> promise;
    auto future = promise.get_future();
    loop_.post_from_other_thread(
        [&] { scope_.spawn(fulfill_promise(start_task(client_), std::move(promise))); });
    return future.get();
  }

 private:
  template <typename T>
  static Task<> fulfill_promise(Task<T> task, std::promise<T> promise) {
    T result = co_await task;
    promise.set_value(std::move(result));
  }

  AsioEventLoop loop_;
  TcpTransport transport_;
  Client client_;
  TaskScope scope_;
  std::jthread thread_;
};

class LibraryFile final : public File {
 public:
  LibraryFile(ClientThread& thread, std::unique_ptr<OpenFile> file, OpenMode mode)
      : thread_(thread), file_(std::move(file)), mode_(mode) {}
  ~LibraryFile() override {
    if (file_) static_cast<void>(close());
  }

  Result<std::string> read(std::uint64_t length) override {
    SHOAL_ASSIGN(const Bytes content, thread_.run_task([&](Client&) { return file_->read(0, length); }));
    return std::string(content.view());
  }

  Status write(const std::string& content) override {
    const Bytes bytes(content);
    if (mode_ == OpenMode::kAppend)
      return to_status(thread_.run_task([&](Client&) { return file_->append(bytes); }));
    return thread_.run_task([&](Client&) { return file_->write(0, bytes); });
  }

  Status sync() override {
    return thread_.run_task([&](Client&) { return file_->sync(); });
  }

  Status close() override {
    return thread_.run_task([&](Client&) -> Task<Status> {
      const std::unique_ptr<OpenFile> file = std::move(file_);
      co_return co_await file->sync();
    });
  }

 private:
  ClientThread& thread_;
  std::unique_ptr<OpenFile> file_;
  OpenMode mode_;
};

Task<Result<Location>> resolve_location(Client& client, std::filesystem::path path) {
  SHOAL_CO_ASSIGN(const Attributes parent, co_await client.lookup_path(("/" / path).parent_path()));
  co_return Location{parent.inode_id, path.filename()};
}

class LibraryFileSystem final : public FileSystem {
 public:
  LibraryFileSystem(const ClientSettings& settings, TlsContext tls_context)
      : thread_(settings, std::move(tls_context)) {}

  Status connect(Duration timeout) {
    return thread_.run_task([&](Client& client) { return client.connect(timeout); });
  }

  Result<std::unique_ptr<File>> create_file(const std::string& path, std::uint32_t permissions) override {
    SHOAL_ASSIGN(const Attributes attributes, create_inode(path, S_IFREG | permissions));
    return open_inode(attributes.inode_id, OpenMode::kWrite);
  }

  Result<std::unique_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    SHOAL_ASSIGN(const Attributes attributes, lookup_path(path));
    return open_inode(attributes.inode_id, mode);
  }

  // Client::open_file sends no request, so the file can be replaced before the first read pins it.
  Result<std::string> read_file(const std::string& path, std::uint64_t length) override {
    for (InodeId removed_id = 0;;) {
      SHOAL_ASSIGN(const Attributes attributes, lookup_path(path));
      if (attributes.inode_id == removed_id) {
        return make_error(ErrorCode::kStaleHandle, "the name refers to a missing inode: inode_id={}",
                          removed_id);
      }
      SHOAL_ASSIGN(const auto file, open_inode(attributes.inode_id, OpenMode::kRead));
      Result<std::string> content = file->read(length);
      if (content.code() != ErrorCode::kNotFound && content.code() != ErrorCode::kStaleHandle) return content;
      removed_id = attributes.inode_id;
    }
  }

  Result<FileStatus> get_status(const std::string& path) override {
    SHOAL_ASSIGN(const Attributes attributes, lookup_path(path));
    return FileStatus{attributes.mode & 07777, attributes.size};
  }

  Result<std::vector<std::string>> list_directory(const std::string& path) override {
    SHOAL_ASSIGN(const Attributes attributes, lookup_path(path));
    return thread_.run_task([&](Client& client) -> Task<Result<std::vector<std::string>>> {
      const std::unique_ptr<DirectoryStream> stream = client.open_directory(attributes.inode_id);
      std::vector<std::string> names;
      while (true) {
        SHOAL_CO_ASSIGN(std::vector<DirectoryEntry> page, co_await stream->read_page());
        if (page.empty()) co_return names;
        for (DirectoryEntry& entry : page) names.push_back(std::move(entry.name));
      }
    });
  }

  Status create_directory(const std::string& path) override {
    return to_status(create_inode(path, S_IFDIR | 0755));
  }

  Status remove_directory(const std::string& path) override {
    SHOAL_ASSIGN(const Location location, resolve_path(path));
    return thread_.run_task([&](Client& client) { return client.remove_directory(location); });
  }

  Status unlink(const std::string& path) override {
    SHOAL_ASSIGN(const Location location, resolve_path(path));
    return thread_.run_task([&](Client& client) { return client.unlink(location); });
  }

  Status rename(const std::string& source, const std::string& destination) override {
    SHOAL_ASSIGN(const Location source_location, resolve_path(source));
    SHOAL_ASSIGN(const Location destination_location, resolve_path(destination));
    return thread_.run_task(
        [&](Client& client) { return client.rename(source_location, destination_location); });
  }

  Status set_permissions(const std::string& path, std::uint32_t permissions) override {
    return set_attributes(path, {.permissions = permissions});
  }

  Status truncate(const std::string& path, std::uint64_t size) override {
    return set_attributes(path, {.size = size});
  }

 private:
  Result<Attributes> lookup_path(const std::string& path) {
    return thread_.run_task([&](Client& client) { return client.lookup_path("/" + path); });
  }

  Result<Location> resolve_path(const std::string& path) {
    return thread_.run_task([&](Client& client) { return resolve_location(client, path); });
  }

  Result<Attributes> create_inode(const std::string& path, std::uint32_t mode) {
    SHOAL_ASSIGN(const Location location, resolve_path(path));
    return thread_.run_task([&](Client& client) { return client.create(location, {.mode = mode}); });
  }

  Result<std::unique_ptr<File>> open_inode(InodeId inode_id, OpenMode mode) {
    return thread_.run_task([&](Client& client) -> Task<Result<std::unique_ptr<File>>> {
      co_return std::unique_ptr<File>(
          std::make_unique<LibraryFile>(thread_, client.open_file(inode_id), mode));
    });
  }

  Status set_attributes(const std::string& path, const AttributeChanges& changes) {
    SHOAL_ASSIGN(const Attributes attributes, lookup_path(path));
    return to_status(thread_.run_task(
        [&](Client& client) { return client.set_attributes(attributes.inode_id, changes); }));
  }

  ClientThread thread_;
};

}  // namespace

Result<std::unique_ptr<FileSystem>> connect_library_client(const std::filesystem::path& config_path) {
  SHOAL_ASSIGN(const ClientSettings settings, load_client_settings(config_path));
  SHOAL_ASSIGN(TlsContext tls_context, TlsContext::load_file(settings.credential));
  auto file_system = std::make_unique<LibraryFileSystem>(settings, std::move(tls_context));
  SHOAL_TRY(file_system->connect(1min));
  return std::unique_ptr<FileSystem>(std::move(file_system));
}

}  // namespace shoal::promises
