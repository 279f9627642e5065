// Transport over TCP with mutual TLS 1.3. There is one outbound connection for each (address, channel),
// opened on first use, and its peer must present a server certificate. docs/wire-protocol.md has the format.
// Thread safety: belongs to the thread of its loop. Use one TcpTransport for each loop.
// Lifetime: the destructor closes every connection and fails outstanding calls with kUnavailable.
#pragma once

#include <functional>
#include <memory>

#include "base/runtime/epoll_event_loop.h"
#include "rpc/credentials.h"
#include "rpc/host_resolver.h"
#include "rpc/transport.h"

namespace shoal {

class RevocationList;

struct SocketThreadOptions {
  // The most threads for the connections of clients, and as many for those of servers. 0: the loop does all
  // I/O.
  std::size_t thread_count = 0;
  // The threads take over once the loop uses `min_core_usage` of a core during a `sample_interval`, and its
  // frames belong to `min_connection_count` connections. Small frames on few
  // connections share system calls, so threads would mostly add CPU time.
  double min_core_usage = 0.85;
  std::size_t min_connection_count = 256;
  Duration sample_interval = 100ms;
};

struct TcpTransportOptions {
  // A connection that owes a reply is probed at this interval, and less often while it answers the probes.
  Duration keepalive_interval = 500ms;
  // A connection that answers no probe for this long is closed, and replaced by the next call. One that
  // tolerates delays (see OutboundLink) gets a PathProbe instead.
  Duration silence_timeout = 2s;
  // A bulk or stream connection to a replica set is closed after one or two such periods without a call. It
  // exceeds the time for which a leader pushes to the connection of a request.
  Duration idle_bulk_timeout = 1min;
  // A client's default connection to a server carries this many calls with file content at once, and as many
  // again in each 10 s. Only further ones open a bulk or stream connection.
  int shared_content_call_count = 4;
  // A connection attempt waits this long for the name service, and then uses the last address, if any.
  Duration resolve_timeout = 50ms;
  Duration connect_timeout = 1s;
  // Long, because a new leader may have thousands of handshakes queued.
  Duration handshake_timeout = 30s;
  // Minimum time from a failed connection attempt to the next. Calls wait for that attempt.
  Duration reconnect_delay = 20ms;
  // Limit, for each connection, on unsent bytes and on the bytes of unanswered requests.
  std::size_t max_queued_bytes = 128 * kMiB;
  // Limit on the file content that the requests and replies of all accepted connections hold together.
  std::size_t admission_budget_bytes = kMaxAdmissionBudget;
  // Handshakes run off the loop, on threads that exist only while there are handshakes.
  std::size_t handshake_thread_count = 2;
  // The inbound handshakes whose first input is being processed. Further ones wait, without TLS state.
  std::size_t max_pending_handshake_count = 256;
  // The inbound handshakes with TLS state, including those that wait for the peer. A further one evicts one.
  std::size_t max_unfinished_handshake_count = 4096;
  // Accepted connections get a share of this, or of RLIMIT_NOFILE if that is lower.
  std::size_t max_descriptor_count = SIZE_MAX;
  // The most threads that run the calls of Channel::kStream. At least 1.
  std::size_t stream_thread_count = 4;
  // The credential's file, if any, is read again at this interval. 0: never.
  Duration credential_poll_interval = 2s;
  // Unless this side is a server, it refuses the servers that other servers report as revoked.
  bool receives_revocations = true;
  SocketThreadOptions socket_threads;

  // After an outage, TCP's next retransmission can be as late again. So this and the time to reconnect must
  // not exceed kMaxHolderOutage + kMaxRenewalRetryDelay together.
  [[nodiscard]] constexpr Duration get_max_silence() const { return 11 * silence_timeout; }
  // For a link that tolerates delays. TCP repeats its SYN after 1 and 3 s, so no gap exceeds 2 s.
  [[nodiscard]] constexpr Duration get_long_connect_timeout() const { return 5 * connect_timeout; }
};

class TcpTransport final : public Transport {
 public:
  // Raises the process's RLIMIT_NOFILE to its hard limit.
  TcpTransport(EpollEventLoop& loop, TlsContext tls_context, TcpTransportOptions options = {},
               std::shared_ptr<HostResolver> resolver = std::make_shared<HostResolver>());
  ~TcpTransport() override;

  // Accepts connections on `address`, whose port may be 0, and returns it with the bound port.
  // Call it at most once, during startup: it blocks while it resolves a host name.
  Result<Address> listen(const Address& address);

  // Uses `tls_context`, which has the same role, for new connections, and has the existing ones replaced
  // gradually.
  void replace_credential(const TlsContext& tls_context);
  // Closes the connections of the listed credentials in both directions, and refuses their new ones.
  // Sends the list to the callers that are no servers, which then refuse the listed servers.
  void set_revocations(const std::shared_ptr<const RevocationList>& revocations);
  // Credentials expire by `get_wall_time`, a time since the Unix epoch, or by this host's clock if it is
  // empty.
  void set_wall_clock(std::function<Duration()> get_wall_time);
  [[nodiscard]] const CredentialIdentity& get_credential() const;
  [[nodiscard]] const TlsContext& get_tls_context() const;
  // Returns the connections that peers have opened.
  [[nodiscard]] std::vector<ConnectionInfo> list_connections() const;

  void start_call(const Address& address, Channel channel, Service service, Message request, Duration timeout,
                  Promise<Result<Message>> reply) override;
  void send(const Address& address, Channel channel, Service service, Message message) override;
  void push(ConnectionId connection_id, Service service, Message message) override;
  void prepare_address(const Address& address) override;
  void prepare_connection(const Address& address, Channel channel) override;
  void set_handler(Service service, Handler handler) override;
  void set_disconnect_handler(DisconnectHandler handler) override;
  [[nodiscard]] std::optional<ConnectionInfo> describe_connection(ConnectionId connection_id) const override;
  Future<bool> admit_reply(const Peer& peer, std::size_t size) override;
  bool try_defer_reply(const Peer& peer, const Promise<bool>& is_due) override;
  [[nodiscard]] AdmissionStatistics get_admission_statistics() const override;
  [[nodiscard]] std::optional<MonotonicTime> get_last_client_input_time() const override;
  [[nodiscard]] Duration get_handshake_age(int index) const override;
  EventLoop& get_loop() override;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace shoal
