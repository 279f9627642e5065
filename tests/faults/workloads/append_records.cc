// Usage: append_records THREAD_COUNT FILE...
// One thread opens each file and appends "B;" with RWF_APPEND, while the others call realpath on it.
#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <barrier>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <thread>
#include <vector>

int main(int argument_count, char** arguments) {
  const int thread_count = std::atoi(arguments[1]);
  std::barrier barrier(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (int thread_index = 0; thread_index < thread_count; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      std::minstd_rand random(thread_index + 1);
      for (int index = 2; index < argument_count; ++index) {
        barrier.arrive_and_wait();
        if (const int max_delay_us = index % 5 * 100) usleep(random() % max_delay_us);
        if (thread_index != 0) {
          std::free(realpath(arguments[index], nullptr));
          continue;
        }
        char record[] = "B;";
        const iovec part{record, 2};
        const int file = open(arguments[index], O_WRONLY);
        if (pwritev2(file, &part, 1, -1, RWF_APPEND) != 2 || close(file) != 0) {
          std::perror(arguments[index]);
          std::exit(2);
        }
      }
    });
  }
}
