#include "rpc/stream_threads.h"

#include "runtime/event_loop_thread.h"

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

  Worker(const spdlog::logger& logger, const TlsContext& tls_context, const TcpTransportOptions& options)
      : thread_("stream", std::make_shared<spdlog::logger>(logger)) {
    thread_.get_loop().post_from_other_thread([this, tls_context, options] {
      thread_.get_loop().set_spin_options({.max_duration = 0s});
      transport_.emplace(thread_.get_loop(), tls_context, options);
    });
  }
  ~Worker() { thread_.stop(); }

  void start_call(Call call) {
    thread_.get_loop().post_from_other_thread(
        [this, call = std::move(call)]() mutable { calls_.spawn(run_call(std::move(call))); });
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

StreamThreads::StreamThreads(AsioEventLoop& loop, TlsContext tls_context, const TcpTransportOptions& options)
    : loop_(loop), tls_context_(std::move(tls_context)), options_(options) {}

StreamThreads::~StreamThreads() {
  workers_.clear();
  for (const auto& [call_id, reply] : *replies_) {
    reply.set_value(Error{ErrorCode::kUnavailable, "the transport was destroyed"});
  }
}

void StreamThreads::start_call(const Address& address, Service service, Message request, Duration timeout,
                               Promise<Result<Message>> reply) {
  get_worker(address).start_call(
      {address, service, std::move(request), timeout, add_reply(std::move(reply))});
}

StreamThreads::Worker& StreamThreads::get_worker(const Address& address) {
  const std::size_t next_index = worker_indexes_.size() % options_.stream_thread_count;
  const std::size_t index = worker_indexes_.try_emplace(address, next_index).first->second;
  if (index == workers_.size()) {
    workers_.push_back(std::make_unique<Worker>(loop_.get_logger(), tls_context_, options_));
  }
  return *workers_[index];
}

absl::AnyInvocable<void(Result<Message>)> StreamThreads::add_reply(Promise<Result<Message>> reply) {
  replies_->emplace(++last_call_id_, std::move(reply));
  return [&loop = loop_, weak_replies = std::weak_ptr(replies_),
          call_id = last_call_id_](Result<Message> result) {
    loop.post_from_other_thread([weak_replies, call_id, result = std::move(result)]() mutable {
      if (const auto replies = weak_replies.lock())
        replies->extract(call_id).mapped().set_value(std::move(result));
    });
  };
}

}  // namespace shoal
