#include "rpc/stream_threads.h"

#include <system_error>

#include "base/runtime/event_loop_thread.h"

namespace shoal {

class StreamThreads::Worker {
 public:
  struct Call {
    Address address;
    Service service;
    Message request;
    Duration timeout;
    absl::AnyInvocable<void(Result<Message>)> on_complete;  // Runs on the worker's thread.
  };

  explicit Worker(const TransportContext& context)
      : thread_("stream", std::make_shared<spdlog::logger>(context.loop.get_logger())) {
    thread_.get_loop().post_from_other_thread(
        [this, &context, tls_context = context.tls_context, revocations = context.revocations] {
          thread_.get_loop().set_spin_options({.max_duration = 0s});
          TcpTransportOptions options = context.options;
          options.credential_poll_interval = 0s;
          options.receives_revocations = false;
          options.shared_content_call_count = 0;
          transport_.emplace(thread_.get_loop(), tls_context, options, context.resolver);
          transport_->set_revocations(revocations);
        });
  }
  ~Worker() { thread_.stop(); }

  void start_call(Call call) {
    thread_.get_loop().post_from_other_thread(
        [this, call = std::move(call)]() mutable { calls_.spawn(run_call(std::move(call))); });
  }

  void update_transport(std::function<void(TcpTransport&)> update) {
    thread_.get_loop().post_from_other_thread([this, update = std::move(update)] { update(*transport_); });
  }

 private:
  Task<> run_call(Call call) {
    call.on_complete(co_await transport_->call(call.address, Channel::kBulk, call.service,
                                               std::move(call.request), call.timeout));
  }

  EventLoopThread thread_;
  std::optional<TcpTransport> transport_;
  TaskScope calls_;
};

StreamThreads::StreamThreads(const TransportContext& context) : context_(context) {}

StreamThreads::~StreamThreads() {
  workers_.clear();
  for (const auto& [call_id, reply] : *replies_) {
    reply.promise.set_value(Error{ErrorCode::kUnavailable, "the transport was destroyed"});
  }
}

void StreamThreads::start_call(const Address& address, Service service, Message request, Duration timeout,
                               PendingReply reply) {
  workers_[worker_indexes_.at(address)]->start_call(
      {address, service, std::move(request), timeout, add_reply(std::move(reply))});
}

void StreamThreads::update_transports(const std::function<void(TcpTransport&)>& update) {
  for (const std::unique_ptr<Worker>& worker : workers_) worker->update_transport(update);
}

bool StreamThreads::assign_thread(const Address& address) {
  if (worker_indexes_.contains(address)) return true;
  try {
    if (workers_.size() < context_.options.stream_thread_count)
      workers_.push_back(std::make_unique<Worker>(context_));
  } catch (const std::system_error&) {
    if (workers_.empty()) return false;
  }
  worker_indexes_.emplace(address, worker_indexes_.size() % workers_.size());
  return true;
}

absl::AnyInvocable<void(Result<Message>)> StreamThreads::add_reply(PendingReply reply) {
  replies_->emplace(++last_call_id_, std::move(reply));
  return [&loop = context_.loop, weak_replies = std::weak_ptr(replies_),
          call_id = last_call_id_](Result<Message> result) {
    loop.post_from_other_thread([weak_replies, call_id, result = std::move(result)]() mutable {
      const auto replies = weak_replies.lock();
      if (!replies) return;
      PendingReply pending = std::move(replies->extract(call_id).mapped());
      const bool is_unreachable =
          result.code() == ErrorCode::kUnavailable && result.error().is_connect_failure;
      if (!is_unreachable || !pending.try_fallback()) pending.promise.set_value(std::move(result));
    });
  };
}

}  // namespace shoal
