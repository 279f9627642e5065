#include "tools/bench/library_target.h"

#include "shoal/shoal.h"

namespace shoal::bench {
namespace {

using ClientHandle = std::unique_ptr<shoal_client, decltype(&shoal_disconnect)>;
using FileHandle = std::unique_ptr<shoal_file, decltype(&shoal_close)>;
using DirectoryHandle = std::unique_ptr<shoal_directory, decltype(&shoal_closedir)>;

// Converts the return value of a libshoal call.
Status check_call(std::int64_t return_value) {
  if (return_value >= 0) return {};
  return make_system_error(static_cast<int>(-return_value), shoal_get_last_error());
}

class LibraryFile final : public File {
 public:
  LibraryFile(FileHandle file, std::uint64_t initial_size)
      : file_(std::move(file)), initial_size_(initial_size) {}

  [[nodiscard]] std::uint64_t get_initial_size() const override { return initial_size_; }

  Task<Result<Bytes>> read(std::uint64_t offset, std::uint64_t length) override {
    auto buffer = std::make_shared_for_overwrite<char[]>(length);
    const ssize_t read_size = shoal_pread(file_.get(), buffer.get(), length, static_cast<off_t>(offset));
    SHOAL_CO_TRY(check_call(read_size));
    const std::string_view view(buffer.get(), read_size);
    co_return Bytes(std::move(buffer), view);
  }

  Task<Status> write(std::uint64_t offset, Bytes content) override {
    co_return check_call(
        shoal_pwrite(file_.get(), content.data(), content.size(), static_cast<off_t>(offset)));
  }

  // shoal_close syncs.
  Task<Status> sync_and_close() override { co_return check_call(shoal_close(file_.release())); }

 private:
  FileHandle file_;
  std::uint64_t initial_size_;
};

class LibraryFileSystem final : public FileSystem {
 public:
  LibraryFileSystem(shoal_client* client, bool create_with_content)
      : client_(client), create_with_content_(create_with_content) {}

  Task<Status> connect() override { co_return {}; }
  Task<Status> disconnect() override { co_return {}; }

  Task<Result<Directory>> make_directory(const Directory& parent, const std::string& name) override {
    Directory directory{parent.get_entry_path(name)};
    SHOAL_CO_TRY(check_call(shoal_mkdir(client_, directory.path.c_str(), 0755)));
    co_return directory;
  }

  Task<Result<Directory>> find_directory(const Directory& parent, const std::string& name) override {
    Directory directory{parent.get_entry_path(name)};
    struct stat attributes{};
    SHOAL_CO_TRY(check_call(shoal_stat(client_, directory.path.c_str(), &attributes)));
    if (!S_ISDIR(attributes.st_mode)) co_return ErrorCode::kNotDirectory;
    co_return directory;
  }

  Task<Status> remove_directory(const Directory& parent, const std::string& name) override {
    co_return check_call(shoal_rmdir(client_, parent.get_entry_path(name).c_str()));
  }

  Task<Status> list_directory(const Directory& directory, NameVisitor visit_name) override {
    shoal_directory* stream = nullptr;
    SHOAL_CO_TRY(check_call(shoal_opendir(client_, directory.path.c_str(), &stream)));
    const DirectoryHandle handle(stream, shoal_closedir);
    while (true) {
      shoal_directory_entry entry;
      const int entry_count = shoal_readdir(stream, &entry);
      if (entry_count <= 0) co_return check_call(entry_count);
      SHOAL_CO_TRY(visit_name(entry.name));
    }
  }

  Task<Result<std::unique_ptr<File>>> create_file(const Directory& directory,
                                                  const std::string& name) override {
    SHOAL_CO_ASSIGN(FileHandle file, open_path(directory.get_entry_path(name), O_WRONLY | O_CREAT | O_EXCL));
    co_return {std::make_unique<LibraryFile>(std::move(file), 0)};
  }

  Task<Result<std::unique_ptr<File>>> open_file(const Directory& directory,
                                                const std::string& name) override {
    SHOAL_CO_ASSIGN(FileHandle file, open_path(directory.get_entry_path(name), O_RDONLY));
    struct stat attributes{};
    SHOAL_CO_TRY(check_call(shoal_fstat(file.get(), &attributes)));
    co_return {std::make_unique<LibraryFile>(std::move(file), attributes.st_size)};
  }

  Task<Result<std::uint64_t>> get_size(const Directory& directory, const std::string& name) override {
    struct stat attributes{};
    SHOAL_CO_TRY(check_call(shoal_stat(client_, directory.get_entry_path(name).c_str(), &attributes)));
    co_return attributes.st_size;
  }

  Task<Status> rename_file(const Directory& directory, const std::string& old_name,
                           const std::string& new_name) override {
    const std::string old_path = directory.get_entry_path(old_name);
    const std::string new_path = directory.get_entry_path(new_name);
    co_return check_call(shoal_rename(client_, old_path.c_str(), new_path.c_str(), 0));
  }

  Task<Status> unlink_file(const Directory& directory, const std::string& name) override {
    co_return check_call(shoal_unlink(client_, directory.get_entry_path(name).c_str()));
  }

  Task<Status> save_file(const Directory& directory, const std::string& name, Content content) override {
    if (!create_with_content_ || content.size > kBlockSize) {
      co_return co_await FileSystem::save_file(directory, name, content);
    }
    const Bytes block = content.generate_block(0);
    co_return check_call(shoal_publish(client_, directory.get_entry_path(name).c_str(), block.data(),
                                       block.size(), 0644, SHOAL_NOREPLACE));
  }

 private:
  Result<FileHandle> open_path(const std::string& path, int flags) {
    shoal_file* file = nullptr;
    SHOAL_TRY(check_call(shoal_open(client_, path.c_str(), flags, 0644, &file)));
    return FileHandle(file, shoal_close);
  }

  shoal_client* client_;
  bool create_with_content_;
};

class LibraryTarget final : public Target {
 public:
  LibraryTarget(std::vector<ClientHandle> handles, bool create_with_content)
      : handles_(std::move(handles)), create_with_content_(create_with_content) {}

  [[nodiscard]] std::string_view get_name() const override { return "libshoal"; }
  [[nodiscard]] std::size_t get_default_client_count() const override { return kDefaultClusterClientCount; }
  [[nodiscard]] std::size_t get_thread_count(std::size_t client_count) const override { return client_count; }

  std::vector<std::unique_ptr<FileSystem>> create_clients(EpollEventLoop& /*loop*/, std::size_t first_index,
                                                          std::size_t count) const override {
    std::vector<std::unique_ptr<FileSystem>> clients;
    for (std::size_t index = first_index; index < first_index + count; ++index) {
      clients.push_back(
          std::make_unique<LibraryFileSystem>(handles_[index % handles_.size()].get(), create_with_content_));
    }
    return clients;
  }

 private:
  std::vector<ClientHandle> handles_;
  bool create_with_content_;
};

}  // namespace

Result<std::unique_ptr<Target>> create_library_target(const ClusterOptions& options) {
  std::vector<ClientHandle> handles;
  while (handles.size() < std::max<std::size_t>(options.get_loop_thread_count(), 2)) {
    shoal_client* client = nullptr;
    SHOAL_TRY(check_call(shoal_connect(options.settings_path.c_str(), kConnectTimeout / 1ms, &client)));
    handles.emplace_back(client, shoal_disconnect);
  }
  return {std::make_unique<LibraryTarget>(std::move(handles), options.create_with_content)};
}

}  // namespace shoal::bench
