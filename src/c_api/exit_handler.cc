#include "c_api/exit_handler.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <set>

#include "c_api/call.h"

namespace shoal::c_api {
namespace {

std::shared_mutex cleanup_mutex;
std::atomic<bool> has_cleanup_begun = false;
std::mutex clients_mutex;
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
  const std::lock_guard cleanup_lock(cleanup_mutex);
  const std::scoped_lock lock(clients_mutex);
  for (shoal_client* client : clients) {
    const int result =
        run_call([client] { return client->thread.post_callback([client] { stop_threads(client); }); });
    if (result == 0) client->thread.wait_until_stopped();
  }
}

// A child of fork has none of the clients' threads, and can inherit locked mutexes and an inconsistent set.
void reset_state_after_fork() {
  std::construct_at(&cleanup_mutex);
  std::construct_at(&clients_mutex);
  std::construct_at(&clients);
}

std::shared_lock<std::shared_mutex> try_lock_before_cleanup() {
  // cleanup_mutex prefers shared locks, so repeated calls could otherwise starve stop_clients.
  if (has_cleanup_begun) return {};
  std::shared_lock lock(cleanup_mutex);
  if (has_cleanup_begun) lock.unlock();
  return lock;
}

[[gnu::constructor]] void install_exit_handler() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  OPENSSL_atexit(stop_clients);
  ::pthread_atfork(nullptr, nullptr, reset_state_after_fork);
}

}  // namespace

CleanupLock delay_openssl_cleanup() { return {.blocked_signals = {}, .lock = try_lock_before_cleanup()}; }

void register_client(shoal_client* client) {
  const std::scoped_lock lock(clients_mutex);
  clients.insert(client);
}

void unregister_client(shoal_client* client) {
  const std::scoped_lock lock(clients_mutex);
  clients.erase(client);
}

}  // namespace shoal::c_api
