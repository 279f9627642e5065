// Usage: preempt_reader WRITTEN_PATH READ_PATH SECONDS
// One thread reads the end of a file. Another waits for the same page at a higher priority, and so preempts
// it as it unlocks that page, for the time of an append of a nonzero byte. Prints the numbers of calls that
// returned a zero, of calls that returned content, and of appends.
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <time.h>
#include <unistd.h>

enum { kReadLength = 4096 };
static const double kMaxPreemptionSeconds = 0.1;

static atomic_bool is_finished;
static atomic_int padded_read_count, read_count, append_count;
static sem_t read_requests, append_requests;

static double get_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void* run_reads(void* path) {
  const int file = open(path, O_RDONLY);
  int pipe_ends[2];
  if (file < 0 || pipe(pipe_ends) != 0) err(1, "opening %s and a pipe", (const char*)path);
  if (sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}) != 0) err(1, "setting SCHED_BATCH");
  while (sem_wait(&read_requests) == 0 && !is_finished) {
    char content[kReadLength];
    off_t offset = append_count;
    ssize_t length = sendfile(pipe_ends[1], file, &offset, kReadLength);
    if (length > 0) length = read(pipe_ends[0], content, kReadLength);
    if (length <= 0) err(1, "reading %s", (const char*)path);
    if (memchr(content, 0, length) != NULL) ++padded_read_count;
    ++read_count;
  }
  return NULL;
}

static void* run_appends(void* path) {
  const int file = open(path, O_WRONLY | O_APPEND);
  while (sem_wait(&append_requests) == 0 && !is_finished) {
    if (write(file, "x", 1) != 1) err(1, "appending to %s", (const char*)path);
    ++append_count;
  }
  return NULL;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) errx(1, "expected 3 arguments, got %d", argument_count - 1);
  pthread_t appender, reader;
  sem_init(&read_requests, 0, 0);
  sem_init(&append_requests, 0, 0);
  pthread_create(&appender, NULL, run_appends, arguments[1]);
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(sched_getcpu(), &cpus);
  if (sched_setaffinity(0, sizeof(cpus), &cpus) != 0) err(1, "setting the CPU affinity");
  pthread_create(&reader, NULL, run_reads, arguments[2]);
  if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}) != 0) warn("setting SCHED_FIFO");
  const int file = open(arguments[2], O_RDONLY);
  const int null_device = open("/dev/null", O_WRONLY);
  const double deadline = get_seconds() + atof(arguments[3]);
  while (get_seconds() < deadline && padded_read_count == 0) {
    sem_post(&read_requests);
    usleep(rand() % 2000);
    if (sendfile(null_device, file, &(off_t){append_count}, 1) != 1) err(1, "reading %s", arguments[2]);
    const int count = append_count;
    const double resume_time = get_seconds() + kMaxPreemptionSeconds;
    sem_post(&append_requests);
    while (append_count == count) {
      if (get_seconds() >= resume_time) usleep(1000);
    }
    while (read_count != append_count) usleep(1000);
  }
  is_finished = true;
  sem_post(&read_requests);
  sem_post(&append_requests);
  pthread_join(appender, NULL);
  pthread_join(reader, NULL);
  printf("%d %d %d\n", padded_read_count, read_count, append_count);
  return 0;
}
