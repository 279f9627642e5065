// OpenSSL's exit handler frees state that the threads of a connected client use. The library disables it, but
// only the first initialization in a process can. Otherwise the registered clients fail before that cleanup.
// Thread safety: any thread may call these functions.
#pragma once

#include <shared_mutex>

#include "base/runtime/signals.h"
#include "shoal/shoal.h"

namespace shoal::c_api {

struct CleanupLock {
  explicit operator bool() const { return lock.owns_lock(); }

  // A signal handler that called exit would wait for its own thread's lock.
  BlockedSignalsScope blocked_signals;
  std::shared_lock<std::shared_mutex> lock;
};

// An application's thread holds this lock while it uses OpenSSL, and while it registers or frees a client.
// The result owns no lock if the cleanup has begun.
[[nodiscard]] CleanupLock delay_openssl_cleanup();
void register_client(shoal_client* client);
// Call it before the client's loop is stopped.
void unregister_client(shoal_client* client);

}  // namespace shoal::c_api
