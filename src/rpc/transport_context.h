// What the connections of one TcpTransport share. A closed connection no longer uses it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/runtime/worker_pool.h"
#include "rpc/frame_stream.h"
#include "rpc/io_scheduler.h"
#include "rpc/received_revocations.h"
#include "rpc/socket_thread_pool.h"
#include "rpc/tcp_transport.h"

namespace shoal {

class Connection;

struct TransportContext {
  // Passes `message` to the handler of `service`. Without one, `responder` is destroyed uncalled.
  void dispatch_message(Service service, const Peer& peer, Message message, Responder responder) const {
    const auto position = handlers.find(service);
    if (position == handlers.end()) return;
    const std::shared_ptr<Handler> handler = position->second;  // A handler may unregister itself.
    (*handler)(peer, std::move(message), std::move(responder));
  }

  // Whether the servers that this side calls determine `revocations`.
  [[nodiscard]] bool receives_revocations() const {
    return options.receives_revocations && tls_context.get_role() != Role::kServer;
  }

  EpollEventLoop& loop;
  TlsContext tls_context;  // For new connections.
  const TcpTransportOptions options;
  const std::shared_ptr<HostResolver> resolver;  // Shared with the transports of the stream threads.
  absl::flat_hash_map<Service, std::shared_ptr<Handler>> handlers;
  DisconnectHandler on_disconnect;
  ConnectionId last_connection_id = 0;
  // From the last server that checked this side's certificate. New connections offer it.
  std::optional<SessionTicket> session_ticket;
  std::shared_ptr<const RevocationList> revocations = std::make_shared<RevocationList>();
  ReceivedRevocations received_revocations;       // See receives_revocations().
  std::function<void()> on_revocations_received;  // May be empty.
  // The time since the Unix epoch by which credentials expire. Empty: this host's clock.
  std::function<Duration()> get_wall_time;
  absl::flat_hash_set<Connection*> established_connections;
  MonotonicTime next_heartbeat_reconnect_time;

  IoBuffers io_buffers;
  IoScheduler read_scheduler{loop};
  IoScheduler write_scheduler{loop};
  SocketThreadPool socket_threads{loop, options.socket_threads, read_scheduler};

  WorkerPool handshake_pool{loop, "tls-handshake", options.handshake_thread_count, 1s};
  WorkerPool resolver_pool{loop, "resolver", 4, 1s};
  // Separate, so that no connection waits for the lookups of a whole layout.
  WorkerPool prefetch_pool{loop, "resolver", 2, 1s};
  // The pools' destructors wait for their work, so the transport first abandons the lookups.
  std::stop_source lookup_stop_source;
};

}  // namespace shoal
