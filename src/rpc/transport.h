// Request-reply messaging between processes, real (TCP and TLS 1.3) or simulated.
// Protocol code must tolerate lost, delayed, reordered and repeated messages.
#pragma once

#include <absl/functional/any_invocable.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/common/bytes.h"
#include "base/common/result.h"
#include "base/runtime/future.h"
#include "rpc/admission_statistics.h"

namespace shoal {

// "host:port".
using Address = std::string;
using ConnectionId = std::uint64_t;

constexpr std::size_t kMaxMessageSize = 32 * kMiB;
constexpr std::size_t kMaxPayloadCount = 16384;

// Selects the handler. The numeric values are part of the wire format.
enum class Service : std::uint8_t {
  kRaft = 1,              // Between the members of one replica set.
  kSet = 2,               // File system requests to a storage server.
  kConfig = 3,            // Requests to a configuration server.
  kNode = 4,              // Control requests to one storage server, whatever its role.
  kClient = 5,            // Messages pushed to a client.
  kLayout = 6,            // Layout requests to any storage server.
  kCredentialNotice = 7,  // The transport sends and consumes these itself.
  kRevocation = 12,       // Requests to any server about revoked credentials.
  kRelay = 13,            // A storage server's request for kSet, which another storage server forwards.
};

// Each channel to an address is a separate connection, so bulk data does not delay small messages.
// A client's occasional calls with content to Service::kSet use the connection of kDefault.
// Until a connection for kBulk is open, its calls to Service::kSet use that of kDefault if it is idle.
// kStream is for calls with the content of large files. The peer cannot push over its connection.
// kHeartbeat also carries the renewals and probes that would wait behind the data on kDefault.
enum class Channel : std::uint8_t { kDefault, kBulk, kHeartbeat, kStream };
constexpr std::size_t kChannelCount = static_cast<std::size_t>(Channel::kStream) + 1;

// Proven by the peer's certificate.
enum class Role : std::uint8_t { kReadOnlyClient, kRootSquashClient, kClient, kServer, kAdministrator };

// What a certificate states.
struct CredentialIdentity {
  Role role = Role::kReadOnlyClient;
  std::string name;
  std::string authority;
  std::int64_t expiry_time = 0;  // In seconds since the Unix epoch. 0: never.

  auto operator<=>(const CredentialIdentity&) const = default;
};

struct ConnectionInfo {
  Address remote_address;
  CredentialIdentity credential;
};

struct Peer {
  ConnectionId connection_id = 0;
  Role role = Role::kReadOnlyClient;
  std::uint64_t call_id = 0;  // Identifies a request on its connection.
};

struct Message {
  Bytes body;                   // A serialized Protocol Buffers message.
  std::vector<Bytes> payloads;  // File data, which is not copied into the body.
  // Of a request with payloads: its handler never waits for a request with payloads that is not independent.
  // A share of the server's admission budget is reserved for such requests.
  bool is_independent = false;
  // Of a request that only checks on the server while other calls wait. Its connection still counts as idle.
  bool is_probe = false;
  // Of a request whose caller probes a silent server on the same channel. See QueueDelay.
  bool accepts_late_reply = false;
};

// Sends the reply. Call it at most once; it is safe to call after the connection has closed. Destroying
// it uncalled makes the call fail with kUnavailable. It is empty for a one-way message.
using Responder = absl::AnyInvocable<void(Message)>;
using Handler = absl::AnyInvocable<void(const Peer&, Message, Responder)>;
using DisconnectHandler = absl::AnyInvocable<void(ConnectionId)>;

class Transport {
 public:
  virtual ~Transport() = default;

  // Sets `reply` to the response, to kUnavailable as soon as the connection fails, to kAccessDenied if
  // either side rejects the other's credential (the call has then not run), or to kTimeout. The caller may
  // set `reply` earlier to abandon the call. Timeouts may fire up to 50 ms late. On kBulk and kStream they
  // fire up to a minute late while messages are being transferred, because a repeated call would add to the
  // load of a saturated link. A call to Service::kSet does not time out while the server has it queued for
  // admission (journal/specifications/admission.md).
  virtual void start_call(const Address& address, Channel channel, Service service, Message request,
                          Duration timeout, Promise<Result<Message>> reply) = 0;

  // Sends a one-way message, or drops it if the peer is unreachable or too much is already queued.
  virtual void send(const Address& address, Channel channel, Service service, Message message) = 0;
  // Sends a one-way message over a connection that the peer opened, or drops it if that has closed.
  virtual void push(ConnectionId connection_id, Service service, Message message) = 0;

  // A hint that `address` may be used later: a transport that resolves host names resolves this one now.
  virtual void prepare_address(const Address& /*address*/) {}
  // A hint that calls may follow: a transport that has connections opens this one if it is closed.
  virtual void prepare_connection(const Address& /*address*/, Channel /*channel*/) {}

  // An empty `handler` unregisters. Calls to a service without a handler fail with kUnavailable.
  virtual void set_handler(Service service, Handler handler) = 0;
  // `handler`, unless empty, is told of each connection that a peer opened and that has closed. That suggests
  // that the peer's process has ended, and proves nothing.
  virtual void set_disconnect_handler(DisconnectHandler handler) = 0;

  // For a connection that a peer opened. Returns no value once it has closed, or in the simulator.
  [[nodiscard]] virtual std::optional<ConnectionInfo> describe_connection(
      ConnectionId /*connection_id*/) const {
    return std::nullopt;
  }

  // Waits until the admission budget covers a reply of `size` bytes to the request of `peer`, which has no
  // payloads. The handler must refuse the request if the result is false.
  virtual Future<bool> admit_reply(const Peer& /*peer*/, std::size_t /*size*/) {
    const Promise<bool> is_admitted(get_loop());
    is_admitted.set_value(true);
    return is_admitted.get_future();
  }
  // If transfers on the connection of `peer` wait for admission, suspends the timeout of the request of
  // `peer` and returns true. Sets `is_due` when one of them leaves the queue, or the caller fails to answer a
  // poll.
  virtual bool try_defer_reply(const Peer& /*peer*/, const Promise<bool>& /*is_due*/) { return false; }
  [[nodiscard]] virtual AdmissionStatistics get_admission_statistics() const { return {}; }
  // When the last bytes arrived on an accepted connection that may be a client's. Handshakes and
  // partial messages count. A transport of whole messages returns no value.
  [[nodiscard]] virtual std::optional<MonotonicTime> get_last_client_input_time() const {
    return std::nullopt;
  }
  // The age of an accepted connection whose handshake is unfinished, or 0. `index` 0 is the oldest one.
  [[nodiscard]] virtual Duration get_handshake_age(int /*index*/) const { return {}; }

  virtual EventLoop& get_loop() = 0;

  Future<Result<Message>> call(const Address& address, Channel channel, Service service, Message request,
                               Duration timeout) {
    const Promise<Result<Message>> reply(get_loop());
    start_call(address, channel, service, std::move(request), timeout, reply);
    return reply.get_future();
  }
};

}  // namespace shoal
