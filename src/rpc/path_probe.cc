#include "rpc/path_probe.h"

#include <array>
#include <cerrno>

namespace shoal {
namespace {

// A queue may give priority to packets without data.
constexpr std::array<char, 32> kProbeContent{};

}  // namespace

PathProbe::PathProbe(EpollEventLoop& loop, const SocketAddress& address, Duration connect_timeout,
                     Duration answer_timeout, std::function<void()> on_answer)
    : loop_(loop),
      address_(address),
      connect_timeout_(connect_timeout),
      answer_timeout_(answer_timeout),
      on_answer_(std::move(on_answer)) {
  start_attempt();
}

void PathProbe::start_attempt() {
  watch_.reset();
  socket_ = {};
  timer_.start(connect_timeout_, [this] { start_attempt(); });
  Result<FileDescriptor> socket = start_connect(address_);
  if (!socket) return;
  socket_ = *std::move(socket);
  watch_ = loop_.watch_descriptor(socket_.get(), [this] {
    char byte = 0;
    if (::recv(socket_.get(), &byte, 1, 0) >= 0 || errno != EAGAIN) report_answer();
  });
  watch_->wait_writable([this] { send_content(); });
}

void PathProbe::send_content() {
  if (::send(socket_.get(), kProbeContent.data(), kProbeContent.size(), MSG_NOSIGNAL) < 0)
    return errno == EAGAIN ? watch_->wait_writable([this] { send_content(); }) : report_answer();
  timer_.start(answer_timeout_, [this] { start_attempt(); });
}

void PathProbe::report_answer() {
  watch_.reset();
  timer_.cancel();
  std::exchange(on_answer_, nullptr)();
}

}  // namespace shoal
