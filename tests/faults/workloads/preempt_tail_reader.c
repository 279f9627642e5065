// Usage: preempt_tail_reader WRITTEN_PATH READ_PATH SECONDS PREEMPTION_MS CALL [mapped]
// A thread reads the end of a file with CALL, which is pread or sendfile. A real-time thread preempts it. If
// it is then in filemap_get_pages, it stays preempted until an append has returned, or for PREEMPTION_MS.
// Prints the numbers of appends and of reads that returned a zero.
#include <err.h>
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <time.h>
#include <unistd.h>

enum { kReadLength = 64, kMaxAppendCount = 40, kMappingLength = 4096 };

static int reader, appender;
static bool uses_sendfile;
static const volatile char* mapping;
static sem_t append_requests;
static atomic_int reader_thread_id, append_count, read_count, padded_read_count;

static double get_seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void* run_reads(void* unused) {
  int pipe_ends[2];
  if (pipe(pipe_ends) != 0) err(1, "pipe");
  reader_thread_id = gettid();
  while (true) {
    char content[kReadLength];
    off_t offset = 0;
    ssize_t length = uses_sendfile ? sendfile(pipe_ends[1], reader, &offset, kReadLength)
                                   : pread(reader, content, kReadLength, 0);
    if (uses_sendfile && length > 0) length = read(pipe_ends[0], content, kReadLength);
    if (length <= 0) err(1, "the read returned length=%zd", length);
    if (memchr(content, 0, length) != NULL) ++padded_read_count;
    if (mapping != NULL) (void)mapping[0];
    ++read_count;
  }
  return unused;
}

static void* run_appends(void* unused) {
  while (sem_wait(&append_requests) == 0) {
    if (write(appender, "x", 1) != 1) err(1, "append");
    ++append_count;
  }
  return unused;
}

static bool is_looking_up_pages(int stack_file) {
  char stack[4096] = {0};
  if (pread(stack_file, stack, sizeof(stack) - 1, 0) < 0) err(1, "reading the kernel stack");
  return strstr(stack, "filemap_get_pages") != NULL && strstr(stack, "fuse_read") == NULL &&
         strstr(stack, "page_cache_") == NULL && strstr(stack, "folio_wait") == NULL;
}

int main(int argument_count, char** arguments) {
  if (argument_count < 6) errx(1, "expected at least 5 arguments, got %d", argument_count - 1);
  reader = open(arguments[2], O_RDONLY);
  appender = open(arguments[1], O_WRONLY | O_APPEND);
  if (reader < 0 || appender < 0) err(1, "opening %s and %s", arguments[1], arguments[2]);
  uses_sendfile = strcmp(arguments[5], "sendfile") == 0;
  if (argument_count > 6) mapping = mmap(NULL, kMappingLength, PROT_READ, MAP_SHARED, reader, 0);
  if (mapping == MAP_FAILED) err(1, "mapping %s", arguments[2]);

  pthread_t thread;
  sem_init(&append_requests, 0, 0);
  pthread_create(&thread, NULL, run_appends, NULL);
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(sched_getcpu(), &cpus);
  if (sched_setaffinity(0, sizeof(cpus), &cpus) != 0) err(1, "sched_setaffinity");
  pthread_create(&thread, NULL, run_reads, NULL);
  while (read_count == 0) usleep(1000);
  char stack_path[64];
  snprintf(stack_path, sizeof(stack_path), "/proc/self/task/%d/stack", reader_thread_id);
  const int stack_file = open(stack_path, O_RDONLY);
  if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}) != 0) err(1, "sched_setscheduler");

  const double deadline = get_seconds() + atof(arguments[3]);
  while (get_seconds() < deadline && append_count < kMaxAppendCount) {
    usleep(100 + rand() % 200);
    if (!is_looking_up_pages(stack_file)) continue;
    const int former_append_count = append_count;
    const double resume_time = get_seconds() + atof(arguments[4]) / 1000;
    sem_post(&append_requests);
    while (append_count == former_append_count && get_seconds() < resume_time) continue;
    while (append_count == former_append_count) usleep(1000);
    for (const int former_read_count = read_count; read_count < former_read_count + 2;) usleep(1000);
  }
  printf("%d %d\n", append_count, padded_read_count);
  return 0;
}
