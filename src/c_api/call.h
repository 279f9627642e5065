// What the exported functions share: the client handle, argument checks and error reporting.
#pragma once

#include <atomic>
#include <cerrno>
#include <initializer_list>

#include "base/settings/client_settings.h"
#include "base/settings/server_list_reloader.h"
#include "c_api/exit_handler.h"
#include "c_api/loop_thread.h"
#include "posix/volume.h"
#include "rpc/tcp_transport.h"
#include "shoal/shoal.h"

namespace shoal::c_api {

using posix::LastSymlink;
using posix::Volume;

// Created, used and destroyed on the loop's thread.
struct Connection {
  Connection(EpollEventLoop& loop, TlsContext tls_context, std::filesystem::path settings_path,
             const ClientSettings& settings, Caller identity)
      : transport(loop, std::move(tls_context)),
        server_list(loop, std::move(settings_path), settings.servers),
        client(transport, {.seed_addresses = settings.servers,
                           .request_timeout = settings.request_timeout,
                           .poll_seed_addresses = [this] { return server_list.poll_servers(); }}),
        volume(client, std::move(identity)) {}

  TcpTransport transport;
  ServerListReloader server_list;
  Client client;
  Volume volume;
};

// After dlopen, a thread's first use of a thread-local variable allocates it, and glibc ends the process if
// that fails. This makes the first use, or returns false if there is no memory for it.
bool try_allocate_thread_storage() noexcept;

// Saves the message for shoal_get_last_error, and returns the negative errno.
int report_error(const Error& error);
int report_error(int error_number, std::string_view message);
// Requires that an exception is being handled. Allocates no memory.
int report_current_exception() noexcept;

// These convert the result of a call's body for C. A number has been converted already.
inline int report_result(const Status& status) { return status ? 0 : report_error(status.error()); }
template <std::integral T>
ssize_t report_result(const Result<T>& count) {
  return count ? static_cast<ssize_t>(*count) : report_error(count.error());
}
inline ssize_t report_result(ssize_t number) { return number; }

// Runs the body of an exported function, which contains all of its code that can throw.
template <typename Body>
auto run_call(const Body& body) noexcept -> decltype(report_result(body())) {
  if (!try_allocate_thread_storage()) return -ENOMEM;
  try {
    return report_result(body());
  } catch (...) {
    return report_current_exception();
  }
}

struct PointerArgument {
  const char* name;
  const void* value;
};

Status check_not_null(std::initializer_list<PointerArgument> arguments);
// A buffer of 0 bytes may be NULL.
Status check_buffer(PointerArgument buffer, std::size_t length);
Status check_not_negative(std::string_view name, off_t value);
// Checks that the range lies within what an off_t can address.
Status check_offset_and_length(off_t offset, off_t length);
Result<RenameMode> parse_rename_flags(unsigned flags);

}  // namespace shoal::c_api

struct shoal_client {  // NOLINT(readability-identifier-naming): declared in the C header.
  // A failed client is never freed: its state may be inconsistent, and its stopped threads refer to it.
  struct Deleter {
    void operator()(shoal_client* client) const {
      const auto cleanup_lock = shoal::c_api::delay_openssl_cleanup();
      if (!cleanup_lock) return;  // The exit handler fails the client.
      shoal::c_api::unregister_client(client);
      if (client->thread.stop_loop()) delete client;
    }
  };

  // Calls `make_task` with the Volume on the loop's thread, and waits for the result.
  auto run_task(const auto& make_task) {
    return thread.run_task([&] { return make_task(connection->volume); });
  }

  // As run_task, for a task that resolves a path. Repeats it while inodes are freed after their lookup.
  auto run_path_task(const auto& make_task) {
    constexpr int kMaxAttemptCount = 100;
    for (int attempt_count = 1;; ++attempt_count) {
      auto result = run_task(make_task);
      if (result.code() != shoal::ErrorCode::kStaleHandle || attempt_count == kMaxAttemptCount) return result;
    }
  }

  shoal::c_api::LoopThread thread;
  // `connection` takes it over. Until then it is here, so that only Deleter can free it.
  std::optional<shoal::TlsContext> tls_context;
  std::unique_ptr<shoal::c_api::Connection> connection;
  std::atomic<std::size_t> open_handle_count = 0;
  std::atomic<bool> may_buffer_writes = false;  // A file has been opened with SHOAL_O_WRITE_BEHIND.
};
