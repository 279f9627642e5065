// What the exported functions share: the client handle, argument checks and error reporting.
#pragma once

#include <atomic>
#include <initializer_list>

#include "c_api/loop_thread.h"
#include "c_api/volume.h"
#include "rpc/tcp_transport.h"
#include "settings/client_settings.h"
#include "shoal/shoal.h"

namespace shoal::c_api {

// Created, used and destroyed on the loop's thread.
struct Connection {
  Connection(AsioEventLoop& loop, TlsContext tls_context, const ClientSettings& settings, Identity identity)
      : transport(loop, std::move(tls_context)),
        client(transport, {.seed_addresses = settings.servers, .request_timeout = settings.request_timeout}),
        volume(client, std::move(identity)) {}

  TcpTransport transport;
  Client client;
  Volume volume;
};

// Saves the message for shoal_get_last_error, and returns the negative errno.
int report_error(const Error& error);
int report_error(int error_number, std::string message);

// Runs the body of an exported function, and converts its Status, or its Result with a count, for C.
template <typename Body>
auto run_call(const Body& body) noexcept {
  const auto result = body();
  if constexpr (std::same_as<decltype(body()), Status>) {
    return result ? 0 : report_error(result.error());
  } else {
    return result ? static_cast<ssize_t>(*result) : report_error(result.error());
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
  std::unique_ptr<shoal::c_api::Connection> connection;
  std::atomic<std::size_t> open_handle_count = 0;
};
