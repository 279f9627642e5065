// Usage: delay_link TAP_A TAP_B DELAY_MS. Forwards frames between two new tap devices, each after DELAY_MS.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <deque>
#include <string>

namespace {

long get_time_ms() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
}

}  // namespace

int main(int, char** arguments) {
  const long delay_ms = std::stol(arguments[3]);
  pollfd taps[2];
  std::deque<std::pair<long, std::string>> queues[2];
  for (int index = 0; index < 2; ++index) {
    ifreq request{};
    request.ifr_flags = IFF_TAP | IFF_NO_PI;
    std::strncpy(request.ifr_name, arguments[1 + index], IFNAMSIZ - 1);
    taps[index] = {open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN, 0};
    if (ioctl(taps[index].fd, TUNSETIFF, &request) < 0) {
      std::perror("TUNSETIFF");
      return 2;
    }
  }
  std::puts("ready");
  std::fflush(stdout);
  for (char frame[65536];;) {
    long timeout_ms = 1000;
    for (int index = 0; index < 2; ++index) {
      auto& queue = queues[index];
      for (long size; (size = read(taps[index].fd, frame, sizeof frame)) > 0;)
        queue.emplace_back(get_time_ms() + delay_ms, std::string(frame, size));
      for (; !queue.empty() && queue.front().first <= get_time_ms(); queue.pop_front())
        (void)!write(taps[1 - index].fd, queue.front().second.data(), queue.front().second.size());
      if (!queue.empty()) timeout_ms = std::clamp(queue.front().first - get_time_ms(), 0L, timeout_ms);
    }
    poll(taps, 2, timeout_ms);
  }
}
