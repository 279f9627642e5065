// Usage: time_file_calls append|load|truncate PATH SECONDS MAX_PAUSE_US MIN_SIZE
// Repeats one call for SECONDS. Prints the longest duration in seconds, the last errno and the SIGBUS count.
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static sigjmp_buf jump_buffer;
static char buffer[9000];
// These are static because siglongjmp may restore automatic variables.
static double start_time, max_seconds;
static int last_errno, sigbus_count;

static void handle_sigbus(int signal_number) { siglongjmp(jump_buffer, signal_number); }

static double get_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 6) errx(1, "expected 5 arguments");
  const int is_append = strcmp(arguments[1], "append") == 0;
  const int is_load = strcmp(arguments[1], "load") == 0;
  const double deadline = get_time() + atof(arguments[3]);
  const long max_pause_us = atol(arguments[4]), min_size = atol(arguments[5]);
  const int descriptor = open(arguments[2], is_load ? O_RDONLY : O_WRONLY | (is_append ? O_APPEND : 0));
  if (descriptor < 0) err(1, "open %s", arguments[2]);
  const volatile char* mapping = is_load ? mmap(NULL, min_size, PROT_READ, MAP_SHARED, descriptor, 0) : NULL;
  if (mapping == MAP_FAILED) err(1, "mmap %s", arguments[2]);
  signal(SIGBUS, handle_sigbus);
  srand(getpid());
  while ((start_time = get_time()) < deadline) {
    if (sigsetjmp(jump_buffer, 1) != 0) {
      ++sigbus_count;
    } else if (is_load) {
      (void)mapping[min_size - 1];
    } else if (is_append) {
      if (write(descriptor, buffer, 1 + rand() % sizeof buffer) < 0) last_errno = errno;
    } else if (ftruncate(descriptor, min_size) != 0) {
      last_errno = errno;
    }
    const double seconds = get_time() - start_time;
    if (seconds > max_seconds) max_seconds = seconds;
    usleep(rand() % max_pause_us);
  }
  printf("%.2f %d %d\n", max_seconds, last_errno, sigbus_count);
}
