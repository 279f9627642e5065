#include "rpc/socket_thread.h"

#include <pthread.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <system_error>

namespace shoal {
namespace {

FileDescriptor create_event_descriptor() {
  FileDescriptor descriptor(::eventfd(0, EFD_CLOEXEC));
  if (!descriptor) throw std::system_error(errno, std::generic_category(), "cannot create an eventfd");
  return descriptor;
}

void send_wakeup(const FileDescriptor& descriptor) { SHOAL_CHECK(::eventfd_write(descriptor.get(), 1) == 0); }

// A signal may end the wait early.
void receive_wakeup(const FileDescriptor& descriptor) {
  eventfd_t count = 0;
  ::eventfd_read(descriptor.get(), &count);
}

}  // namespace

SocketThread::SocketThread(EpollEventLoop& loop, IoScheduler* scheduler)
    : loop_(loop),
      scheduler_(scheduler),
      thread_wakeup_(create_event_descriptor()),
      loop_wakeup_(create_event_descriptor()),
      watch_(loop.watch_descriptor(loop_wakeup_.get(), [this] { take_events(); })),
      thread_("socket", [this] { run_poller(); }) {}

SocketThread::~SocketThread() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  send_wakeup(thread_wakeup_);
  thread_.join();
}

void SocketThread::attach_stream(FrameStream& stream, std::shared_ptr<SocketEventHandler> handler) {
  SocketEventHandler* const key = handler.get();
  handlers_.emplace(key, std::move(handler));
  add_command({&stream, SocketCommand::Attach{key}});
}

void SocketThread::add_command(SocketCommand command) {
  if (unsubmitted_commands_.empty()) {
    loop_.defer([this, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) submit_commands();
    });
  }
  unsubmitted_commands_.push_back(std::move(command));
}

Duration SocketThread::get_cpu_time() const {
  timespec time{};
  if (const clockid_t clock = cpu_clock_; clock != 0) ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

void SocketThread::submit_commands() {
  std::unique_lock lock(mutex_);
  if (!queued_commands_.empty()) {
    std::ranges::move(unsubmitted_commands_, std::back_inserter(queued_commands_));
    return unsubmitted_commands_.clear();
  }
  queued_commands_.swap(unsubmitted_commands_);
  lock.unlock();
  send_wakeup(thread_wakeup_);
}

void SocketThread::take_events() {
  receive_wakeup(loop_wakeup_);
  dispatched_batch_.clear();
  next_event_index_ = 0;
  {
    const std::scoped_lock lock(mutex_);
    std::swap(dispatched_batch_, queued_batch_);
  }
  if (dispatched_batch_.is_full()) send_wakeup(thread_wakeup_);
  dispatch_events();
}

void SocketThread::dispatch_events() {
  const std::weak_ptr lifetime = lifetime_;
  while (next_event_index_ < dispatched_batch_.events.size()) {
    SocketEvent event = std::move(dispatched_batch_.events[next_event_index_++]);
    const bool ends_read = std::holds_alternative<SocketEvent::BytesReceived>(event.content);
    if (std::holds_alternative<SocketEvent::Detached>(event.content)) {
      handlers_.extract(event.handler).mapped()->handle_socket_event(event);
    } else {
      event.handler->handle_socket_event(event);
    }
    if (lifetime.expired()) return;
    if (ends_read && scheduler_ != nullptr && !scheduler_->may_run_operation()) {
      watch_->set_read_enabled(false);
      return scheduler_->postpone_operation([this, lifetime] {
        if (!lifetime.expired()) dispatch_events();
      });
    }
  }
  watch_->set_read_enabled(true);
}

void SocketThread::run_poller() {
  clockid_t clock = 0;
  SHOAL_CHECK(::pthread_getcpuclockid(::pthread_self(), &clock) == 0);
  cpu_clock_ = clock;
  std::vector<SocketCommand> commands;
  while (true) {
    std::unique_lock lock(mutex_);
    const bool must_wake_loop = queued_batch_.events.empty() && !poller_.get_events().events.empty();
    queued_batch_.append_events(poller_.get_events());
    commands.swap(queued_commands_);
    const bool is_stopping = is_stopping_;
    const bool is_paused = queued_batch_.is_full();
    lock.unlock();
    if (must_wake_loop) send_wakeup(loop_wakeup_);
    poller_.run_commands(commands);
    if (is_stopping) return;
    // The events of the commands must be queued before the thread blocks.
    const bool may_block = poller_.get_events().events.empty();
    if (is_paused ? may_block : poller_.poll_sockets(may_block)) receive_wakeup(thread_wakeup_);
  }
}

}  // namespace shoal
