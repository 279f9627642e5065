// The exported functions on a client as a whole.
#include <sys/mman.h>

#include "c_api/call.h"
#include "client/file_status.h"
#include "posix/process_identity.h"

namespace shoal::c_api {
namespace {

constexpr Duration kDisconnectTimeout = 2s;
// Several times what OpenSSL allocates for the first credential of a process.
constexpr std::size_t kTlsInitializationBytes = 4 * kMiB;

// OpenSSL builds the process's algorithm tables at their first use, and leaves them incomplete for good if an
// allocation fails meanwhile.
void require_tls_initialization_memory() {
  void* memory =
      ::mmap(nullptr, kTlsInitializationBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  ::munmap(memory, kTlsInitializationBytes);
}

Task<Status> open_connection(shoal_client& handle, const std::filesystem::path& settings_path,
                             const ClientSettings& settings, Caller identity, Duration timeout) {
  handle.connection =
      std::make_unique<Connection>(handle.thread.get_loop(), *std::exchange(handle.tls_context, {}),
                                   settings_path, settings, std::move(identity));
  handle.connection->client.describe_process();
  const Status status = co_await handle.connection->client.connect(timeout);
  if (!status) handle.connection.reset();
  co_return status;
}

Task<Status> close_connection(shoal_client& handle) {
  co_await handle.connection->client.disconnect(kDisconnectTimeout);
  handle.connection.reset();
  co_return {};
}

}  // namespace

extern "C" int shoal_connect(const char* config_path, unsigned timeout_ms, shoal_client** client) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"config_path", config_path}, {"client", static_cast<void*>(client)}}));
    if (timeout_ms == 0) return Error{ErrorCode::kInvalidArgument, "timeout_ms must be greater than 0"};
    SHOAL_ASSIGN(const ClientSettings settings, load_client_settings(config_path));
    const std::filesystem::path settings_path = std::filesystem::absolute(config_path);
    // It can be a pipe, so it is read before cleanup_lock blocks signals.
    SHOAL_ASSIGN(const std::string pem, read_pem_file(settings.credential));
    std::unique_ptr<shoal_client, shoal_client::Deleter> handle;
    Caller identity;
    {
      const auto cleanup_lock = delay_openssl_cleanup();
      if (!cleanup_lock) return Error{ErrorCode::kIo, "OpenSSL has been cleaned up"};
      require_tls_initialization_memory();
      SHOAL_ASSIGN(const TlsContext tls_context, TlsContext::parse_file_content(settings.credential, pem));
      SHOAL_ASSIGN(identity, get_process_identity(tls_context.get_role()));
      handle.reset(new shoal_client);
      handle->tls_context = tls_context;
      register_client(handle.get());
    }
    SHOAL_TRY(handle->thread.run_task(
        [&] { return open_connection(*handle, settings_path, settings, identity, timeout_ms * 1ms); }));
    *client = handle.release();
    return {};
  });
}

extern "C" int shoal_statvfs(shoal_client* client, struct statvfs* status) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"client", client}, {"status", status}}));
    SHOAL_ASSIGN(const Capacity capacity, client->run_task([](Volume& volume) {
      return volume.get_client().get_capacity(kRootInodeId);
    }));
    *status = to_statvfs(capacity);
    return {};
  });
}

extern "C" int shoal_disconnect(shoal_client* client) {
  return run_call([&]() -> Status {
    SHOAL_TRY(check_not_null({{"client", client}}));
    SHOAL_TRY(client->thread.check_process());
    client->thread.throw_if_failed();
    if (const std::size_t count = client->open_handle_count; count != 0) {
      return make_error(ErrorCode::kBusy, "{} files or directory streams are still open", count);
    }
    SHOAL_TRY(client->thread.run_task([&] { return close_connection(*client); }));
    shoal_client::Deleter()(client);
    return {};
  });
}

}  // namespace shoal::c_api
