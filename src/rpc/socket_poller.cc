#include "rpc/socket_poller.h"

#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <system_error>

namespace shoal {
namespace {

// Further input waits in the kernel, so a batch holds at most kMaxReadyCount reads more than these limits.
constexpr std::size_t kMaxBatchReadCount = 64;
constexpr std::size_t kMaxBatchSize = 2 * kMiB;
constexpr int kMaxReadyCount = 16;

}  // namespace

bool SocketEventBatch::is_full() const {
  return read_count >= kMaxBatchReadCount || received_size >= kMaxBatchSize;
}

void SocketEventBatch::append_events(SocketEventBatch& other) {
  std::ranges::move(other.events, std::back_inserter(events));
  read_count += other.read_count;
  received_size += other.received_size;
  other.clear();
}

void SocketEventBatch::clear() {
  events.clear();
  read_count = 0;
  received_size = 0;
}

SocketPoller::SocketPoller(const FileDescriptor& wakeup_descriptor) : epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
  if (!epoll_ || ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wakeup_descriptor.get(), &event) < 0)
    throw std::system_error(errno, std::generic_category(), "cannot create an epoll set");
}

void SocketPoller::run_commands(std::vector<SocketCommand>& commands) {
  for (SocketCommand& command : commands) run_command(command);
  commands.clear();
  for (FrameStream* stream : unflushed_streams_) {
    const auto position = entries_.find(stream);
    if (position == entries_.end()) continue;
    send_batch(position->second);
    update_registration(position->second);
  }
  unflushed_streams_.clear();
}

void SocketPoller::run_command(SocketCommand& command) {
  FrameStream* const stream = command.stream;
  if (const auto* attach = std::get_if<SocketCommand::Attach>(&command.content)) {
    entries_.emplace(stream, Entry{stream, attach->handler});
    return;
  }
  Entry& entry = entries_.at(stream);
  if (const auto* frame = std::get_if<Frame>(&command.content)) {
    // Otherwise the stream is already listed, or waits for EPOLLOUT.
    if (stream->get_unsent_size() == 0) unflushed_streams_.push_back(stream);
    stream->send_queue.append_frame(*frame);
  } else if (const auto* read = std::get_if<SocketCommand::SetReadEnabled>(&command.content)) {
    entry.is_read_enabled = read->is_enabled;
    update_registration(entry);
  } else {
    entry.is_stopped = true;
    update_registration(entry);
    batch_.events.push_back({entry.handler, SocketEvent::Detached()});
    entries_.erase(stream);
  }
}

bool SocketPoller::poll_sockets(bool may_block) {
  std::array<epoll_event, kMaxReadyCount> events{};
  const int ready_count = ::epoll_wait(epoll_.get(), events.data(), kMaxReadyCount, may_block ? -1 : 0);
  SHOAL_CHECK(ready_count >= 0 || errno == EINTR, "epoll_wait failed: errno={}", errno);
  bool has_wakeup = false;
  for (const epoll_event& event : std::span(events).first(std::max(ready_count, 0))) {
    auto* const entry = static_cast<Entry*>(event.data.ptr);
    if (entry == nullptr) {
      has_wakeup = true;
      continue;
    }
    const bool has_error = (event.events & (EPOLLERR | EPOLLHUP)) != 0;
    const std::uint32_t ready_events = has_error ? entry->epoll_events : event.events;
    if ((ready_events & EPOLLIN) != 0) receive_batch(*entry);
    if ((ready_events & EPOLLOUT) != 0) send_batch(*entry);
    update_registration(*entry);
  }
  return has_wakeup;
}

void SocketPoller::receive_batch(Entry& entry) {
  const Result<std::size_t> size = entry.stream->receive_batch(
      buffers_, [&](Frame frame) { batch_.events.push_back({entry.handler, std::move(frame)}); });
  if (!size) return report_failure(entry, size.error());
  if (*size == 0) return;
  batch_.events.push_back({entry.handler, SocketEvent::BytesReceived{entry.stream->is_receiving_message()}});
  ++batch_.read_count;
  batch_.received_size += *size;
}

void SocketPoller::send_batch(Entry& entry) {
  if (entry.is_stopped) return;
  const std::size_t previous_size = entry.stream->get_unsent_size();
  if (const Status status = entry.stream->send_batch(buffers_); !status) {
    receive_batch(entry);  // The peer may have sent an alert or replies before it closed.
    return report_failure(entry, status.error());
  }
  const auto size_change = static_cast<std::ptrdiff_t>(entry.stream->get_unsent_size() - previous_size);
  batch_.events.push_back({entry.handler, SocketEvent::BytesSent{size_change}});
}

void SocketPoller::report_failure(Entry& entry, const Error& error) {
  if (!std::exchange(entry.is_stopped, true)) batch_.events.push_back({entry.handler, error});
}

void SocketPoller::update_registration(Entry& entry) {
  epoll_event event{.events = 0, .data = {.ptr = &entry}};
  if (!entry.is_stopped && entry.is_read_enabled) event.events |= EPOLLIN;
  if (!entry.is_stopped && entry.stream->get_unsent_size() > 0) event.events |= EPOLLOUT;
  if (event.events == entry.epoll_events) return;
  int operation = entry.epoll_events == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (event.events == 0) operation = EPOLL_CTL_DEL;
  if (::epoll_ctl(epoll_.get(), operation, entry.stream->socket.get(), &event) < 0) {
    // Only an addition allocates kernel memory.
    SHOAL_CHECK(operation == EPOLL_CTL_ADD, "epoll_ctl failed: operation={} errno={}", operation, errno);
    return report_failure(entry, make_socket_error(errno, "watch socket"));
  }
  entry.epoll_events = event.events;
}

}  // namespace shoal
