#include "fuse/request.h"

#include <cerrno>

#include "fuse/thread_status.h"

namespace shoal {
namespace {

// The kernel reports only the first signal of a request, and a fatal one may follow.
constexpr Duration kFatalSignalPollInterval = 100ms;

}  // namespace

Request::Request(EventLoop& loop, fuse_req_t handle, Caller caller, ThreadLookups lookups)
    : handle_(handle),
      thread_id_(fuse_req_ctx(handle)->pid),
      caller_(std::move(caller)),
      lookups_(std::move(lookups)),
      interrupt_timer_(loop) {}

Request::~Request() { send_reply(fuse_reply_err, ENOTCONN); }

void Request::enable_abandonment() {
  set_interrupt_handler([this] { abandon_if_killed(); });
}

void Request::set_interrupt_handler(Callback callback) {
  interrupt_handler_ = std::move(callback);
  // libfuse holds the request's lock during this callback, so the reply is sent from a timer.
  const auto start_handler = [](fuse_req_t /*handle*/, void* context) {
    auto* request = static_cast<Request*>(context);
    request->interrupt_timer_.start(0ms, [request] { request->interrupt_handler_(); });
  };
  fuse_req_interrupt_func(handle_, start_handler, this);
}

void Request::abandon_if_killed() {
  if (has_fatal_signal(thread_id_)) {
    send_reply(fuse_reply_err, EINTR);
  } else {
    interrupt_timer_.start(kFatalSignalPollInterval, [this] { abandon_if_killed(); });
  }
}

}  // namespace shoal
