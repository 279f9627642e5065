#include "cluster/test_client.h"

#include <random>
#include <set>

#include "base/common/hash.h"
#include "base/runtime/async.h"
#include "base/settings/client_settings.h"

namespace shoal {
namespace {

constexpr std::size_t kMaxConcurrentFileCount = 32;

std::string generate_content(const std::string& name, std::size_t size) {
  std::minstd_rand random(hash_bytes(name));
  std::string content(size, '\0');
  for (char& byte : content) byte = static_cast<char>(random());
  return content;
}

}  // namespace

FileSizes make_file_sizes(const std::string& prefix, int count) {
  FileSizes files{{prefix + "-striped", 3 * kChunkSize + 17}};
  for (int index = 0; index < count; ++index) files[fmt::format("{}-{}", prefix, index)] = index * 97 % 9000;
  return files;
}

TestClient::TestClient(const LocalCluster& cluster, Duration request_timeout) {
  const ClientSettings settings = *load_client_settings(cluster.get_path() / "client.toml");
  transport_ = std::make_unique<TcpTransport>(loop_, *TlsContext::load_file(settings.credential));
  client_ = std::make_unique<Client>(*transport_, RouterOptions{settings.servers, request_timeout});
  const Status status = loop_.run_until_complete(client_->connect(1min));
  SHOAL_CHECK(status, "{}", status.error().to_string());
}

Status TestClient::run_all(std::vector<Task<Status>> tasks) {
  for (const Status& status :
       loop_.run_until_complete(await_all(loop_, std::move(tasks), kMaxConcurrentFileCount)))
    SHOAL_TRY(status);
  return {};
}

Task<Status> TestClient::publish_file(InodeId directory_id, std::string name, std::size_t size) {
  const Location temporary{directory_id, name + ".tmp"};
  SHOAL_CO_ASSIGN(const Attributes attributes, co_await client_->create(temporary, {}));
  const std::unique_ptr<OpenFile> file = client_->open_file(attributes.inode_id);
  SHOAL_CO_TRY(co_await file->write(0, Bytes(generate_content(name, size))));
  co_return co_await client_->rename(temporary, {directory_id, name});
}

Status TestClient::publish_files(const std::string& directory_name, const FileSizes& files) {
  const Location location{kRootInodeId, directory_name};
  Result<Attributes> directory = loop_.run_until_complete(client_->lookup(location));
  if (directory.code() == ErrorCode::kNotFound)
    directory = loop_.run_until_complete(client_->create(location, {.mode = S_IFDIR | 0755}));
  SHOAL_TRY(directory);
  std::vector<Task<Status>> tasks;
  for (const auto& [name, size] : files) tasks.push_back(publish_file(directory->inode_id, name, size));
  return run_all(std::move(tasks));
}

Task<Status> TestClient::verify_file(InodeId directory_id, std::string name, std::size_t size) {
  const Result<Attributes> attributes = co_await client_->lookup({directory_id, name});
  if (!attributes)
    co_return make_error(attributes.code(), "lookup of {}: {}", name, attributes.error().to_string());
  const std::unique_ptr<OpenFile> file = client_->open_file(attributes->inode_id);
  SHOAL_CO_ASSIGN(const Bytes content, co_await file->read(0, size + 1));
  if (content.view() == generate_content(name, size)) co_return {};
  co_return make_error(ErrorCode::kCorruption, "wrong content: name={} size={} expected_size={}", name,
                       content.size(), size);
}

Status TestClient::verify_files(const std::string& directory_name, const FileSizes& files) {
  SHOAL_ASSIGN(const Attributes directory,
               loop_.run_until_complete(client_->lookup({kRootInodeId, directory_name})));
  std::multiset<std::string> listed_names;
  const std::unique_ptr<DirectoryStream> stream = client_->open_directory(directory.inode_id);
  while (true) {
    SHOAL_ASSIGN(const std::vector<DirectoryEntry> page, loop_.run_until_complete(stream->read_page()));
    if (page.empty()) break;
    for (const DirectoryEntry& entry : page) listed_names.insert(entry.name);
  }
  std::vector<Task<Status>> tasks;
  for (const auto& [name, size] : files) {
    if (listed_names.count(name) != 1 || listed_names.contains(name + ".tmp")) {
      return make_error(ErrorCode::kCorruption,
                        "the listing shows {} {} times, and its temporary name {} times", name,
                        listed_names.count(name), listed_names.count(name + ".tmp"));
    }
    tasks.push_back(verify_file(directory.inode_id, name, size));
  }
  return run_all(std::move(tasks));
}

BackgroundPublisher::BackgroundPublisher(const LocalCluster& cluster, std::string directory_name)
    : thread_([this, &cluster, name = std::move(directory_name)](const std::stop_token& stop_token) {
        publish_batches(cluster, name, stop_token);
      }) {
  wait_for_progress();
}

void BackgroundPublisher::publish_batches(const LocalCluster& cluster, const std::string& directory_name,
                                          const std::stop_token& stop_token) {
  TestClient client(cluster);
  while (status_ && !stop_token.stop_requested()) {
    const std::string prefix = fmt::format("batch-{}", batch_count_.load());
    FileSizes batch = make_file_sizes(prefix, 32);
    // Limits the data that a long test writes.
    if (batch_count_ % 32 != 0) batch.erase(prefix + "-striped");
    status_ = client.publish_files(directory_name, batch);
    files_.merge(batch);
    batch_count_ = status_ ? batch_count_ + 1 : -1;
    batch_count_.notify_all();
    client.get_loop().run_until_complete(sleep_for(client.get_loop(), 10ms));
  }
}

void BackgroundPublisher::wait_for_progress() const {
  if (const int count = batch_count_; count >= 0) batch_count_.wait(count);
}

Result<FileSizes> BackgroundPublisher::stop() {
  thread_.request_stop();
  thread_.join();
  SHOAL_TRY(status_);
  return files_;
}

}  // namespace shoal
