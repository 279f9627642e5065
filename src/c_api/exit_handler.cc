#include "c_api/exit_handler.h"

#include <openssl/crypto.h>

#include <set>

#include "c_api/call.h"

namespace shoal::c_api {
namespace {

std::shared_mutex cleanup_mutex;
std::atomic<bool> has_cleanup_begun = false;
std::mutex clients_mutex;
// A child of fork has none of the clients' threads, and can inherit locked mutexes.
std::atomic<pid_t> registering_process_id = 0;
// OpenSSL's exit handler follows the library's destructors.
[[clang::no_destroy]] std::set<shoal_client*> clients;

// The transport's destructor joins every other thread of the client. The loop never continues, and a failed
// client is never freed, so nothing uses the transport again.
void stop_threads(shoal_client* client) {
  if (client->connection) std::destroy_at(&client->connection->transport);
  contain_fatal_error({EIO, "OpenSSL has been cleaned up"});
}

void stop_clients() {
  has_cleanup_begun = true;
  if (registering_process_id != ::getpid()) return;
  const std::lock_guard cleanup_lock(cleanup_mutex);
  const std::scoped_lock lock(clients_mutex);
  for (shoal_client* client : clients) {
    const int result =
        run_call([client] { return client->thread.post_callback([client] { stop_threads(client); }); });
    if (result == 0) client->thread.wait_until_stopped();
  }
}

[[gnu::constructor]] void install_exit_handler() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(stop_clients);
}

}  // namespace

std::shared_lock<std::shared_mutex> delay_openssl_cleanup() {
  registering_process_id = ::getpid();
  // cleanup_mutex prefers shared locks, so repeated calls could otherwise starve stop_clients.
  if (has_cleanup_begun) return {};
  std::shared_lock lock(cleanup_mutex);
  if (has_cleanup_begun) lock.unlock();
  return lock;
}

void register_client(shoal_client* client) {
  const std::scoped_lock lock(clients_mutex);
  clients.insert(client);
}

void unregister_client(shoal_client* client) {
  const std::scoped_lock lock(clients_mutex);
  clients.erase(client);
}

}  // namespace shoal::c_api
