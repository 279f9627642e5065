// Usage: copy_files THREAD_COUNT EXPECTED_SIZE FILE...
// One thread opens each file and copies it with sendfile, while the others call realpath on it. Prints each
// short copy.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>

#include <barrier>
#include <cstdio>
#include <cstdlib>
#include <random>
#include <thread>
#include <vector>

int main(int argument_count, char** arguments) {
  const int thread_count = std::atoi(arguments[1]);
  const long expected_size = std::atol(arguments[2]);
  std::barrier barrier(thread_count);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (int thread_index = 0; thread_index < thread_count; ++thread_index) {
    threads.emplace_back([&, thread_index] {
      std::minstd_rand random(thread_index + 1);
      const int output = memfd_create("copy", 0);
      for (int index = 3; index < argument_count; ++index) {
        barrier.arrive_and_wait();
        if (const int max_delay_us = index % 5 * 100) usleep(random() % max_delay_us);
        if (thread_index != 0) {
          std::free(realpath(arguments[index], nullptr));
          continue;
        }
        const int input = open(arguments[index], O_RDONLY);
        if (input < 0) std::perror("open"), std::exit(2);
        long size = 0, length = 0;
        lseek(output, 0, SEEK_SET);
        while ((length = sendfile(output, input, nullptr, 1 << 20)) > 0) size += length;
        if (length < 0) std::perror("sendfile"), std::exit(2);
        if (size != expected_size)
          std::printf("%s: copied %ld of %ld bytes\n", arguments[index], size, expected_size);
        close(input);
      }
    });
  }
}
