#include "mount/kernel/blocking_reply.h"

#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <future>
#include <memory>
#include <string>

#include "base/common/units.h"
#include "mount/procfs/thread_status.h"

namespace shoal {
namespace {

constexpr Duration kPollInterval = 500us;

}  // namespace

ssize_t write_blocking_reply(KernelCaller& kernel, int descriptor, std::span<const iovec> parts) {
  std::string reply;
  for (const iovec& part : parts) reply.append(static_cast<const char*>(part.iov_base), part.iov_len);
  const ssize_t reply_size = std::ssize(reply);
  const auto thread_id = std::make_shared<std::atomic<pid_t>>();
  std::packaged_task<int()> write_task([descriptor, reply = std::move(reply), thread_id] {
    *thread_id = ::gettid();
    return ::write(descriptor, reply.data(), reply.size()) < 0 ? errno : 0;
  });
  std::future<int> error_number = write_task.get_future();
  kernel.get_thread_pool().submit(std::move(write_task), [] {});
  while (error_number.wait_for(kPollInterval) != std::future_status::ready) {
    if (*thread_id != 0 && !is_runnable(*thread_id)) return reply_size;
  }
  errno = error_number.get();
  return errno == 0 ? reply_size : -1;
}

}  // namespace shoal
