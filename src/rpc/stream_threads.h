// Runs the calls of Channel::kStream on other threads, since TLS and TCP limit one thread to about 1 GiB/s
// (journal/streaming.md). Each address belongs to one thread, which starts with its first call.
// Thread safety: belongs to the thread of `context.loop`, where the replies arrive.
// Lifetime: the destructor ends the threads and fails outstanding calls with kUnavailable.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "rpc/transport_context.h"

namespace shoal {

class StreamThreads {
 public:
  struct PendingReply {
    Promise<Result<Message>> promise;
    // Runs if the thread could not connect. Returns true if it has started the call elsewhere.
    absl::AnyInvocable<bool()> try_fallback;
  };

  explicit StreamThreads(const TransportContext& context);
  ~StreamThreads();

  // Returns false if there is no thread, and the process has run out of threads or descriptors.
  bool assign_thread(const Address& address);
  // As in Transport. Requires that assign_thread(address) has succeeded.
  void start_call(const Address& address, Service service, Message request, Duration timeout,
                  PendingReply reply);
  // Runs `update` on each thread, with its transport.
  void update_transports(const std::function<void(TcpTransport&)>& update);

 private:
  class Worker;
  using ReplyMap = absl::flat_hash_map<std::uint64_t, PendingReply>;

  // Returns a function that any thread may call with the result for `reply`.
  absl::AnyInvocable<void(Result<Message>)> add_reply(PendingReply reply);

  const TransportContext& context_;
  // By call id. A result that is already posted to the loop can outlive this object.
  const std::shared_ptr<ReplyMap> replies_ = std::make_shared<ReplyMap>();
  std::uint64_t last_call_id_ = 0;
  std::vector<std::unique_ptr<Worker>> workers_;
  absl::flat_hash_map<Address, std::size_t> worker_indexes_;
};

}  // namespace shoal
